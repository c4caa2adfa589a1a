#include "core/endpoint/session.h"

#include <algorithm>
#include <utility>

#include "base/datagram_counters.h"

namespace mpdgram::endpoint {
namespace {

using namespace std::chrono_literals;

/// No join is possible before the first subflow is open, so if its path dies during the handshake,
/// only a new handshake can use the other paths.
constexpr Duration kConnectTimeout = 1s;
constexpr int kConnectRoundTripCount = 4;
/// Covers a datagram's default lifetime, the peer's group commit and its delivery report.
constexpr Duration kOutcomeTimeout = 1s;
/// The last delivery report of a robot need not wait for the regular commit.
constexpr Duration kClosingCommitInterval = 20ms;
constexpr Duration kReceiverFlushTimeout = 50ms;
constexpr Duration kOperatorRttTolerance = 5ms;
constexpr Duration kSummaryInterval = 1s;

}  // namespace

Session::Session(TimePoint now, const SessionSetup& setup, SessionContext& context,
                 RandomSource& random)
    : context_(context),
      id_(setup.config.transfer.connection_id),
      peer_(setup.config.transfer.peer),
      epoch_(setup.config.transfer.epoch),
      is_robot_(setup.config.transfer.is_robot),
      is_operator_(setup.is_operator),
      uses_previous_key_(setup.uses_previous_key),
      peer_version_(setup.peer_version),
      state_deadline_(now + kConnectTimeout +
                      kConnectRoundTripCount * (now - setup.first_subflow.send_time)),
      connection_(now, setup.config, setup.secret, setup.first_subflow, context.endpoint, random),
      reset_token_(setup.reset_token),
      opened_record_{id_, epoch_, setup.robot_key, setup.gateway_key, setup.peer_name} {}

bool Session::is_activated_by_peer() const {
  // A datagram implies the notice, which may have been lost.
  return state_ == SessionState::standby &&
         (connection_.get_peer_phase().phase != wire::Phase::standby ||
          connection_.get_transfer().is_readable());
}

bool Session::has_received_last_datagram() const {
  return is_downlink_ending_ && connection_.get_transfer().get_next_receive_sequence() >=
                                    connection_.get_peer_downlink_phase().sent_count;
}

bool Session::is_readable() const {
  return (state_ == SessionState::connected || state_ == SessionState::closing) &&
         !is_delivery_paused_ && connection_.get_transfer().is_readable();
}

bool Session::is_stateless_reset(const wire::PacketView& view) const {
  if (view.header.type != wire::PacketType::reset || !reset_token_) {
    return false;
  }
  const auto token = wire::find_option(view.options, wire::OptionType::reset_token);
  return token && crypto::is_equal_in_constant_time(*token, *reset_token_);
}

std::optional<Datagram> Session::receive(TimePoint now) {
  auto datagram = connection_.receive(now);
  if (datagram) {
    service_meter_.count_arrival();
    service_meter_.record_disposition(datagram->channel, Disposition::delivered);
  }
  return datagram;
}

std::optional<TakenDatagram> Session::take_datagram(TimePoint now) {
  if (const auto datagram = connection_.get_transfer().get_receiver().take_datagram(now)) {
    service_meter_.count_arrival();
    ++unsettled_counts_[datagram->channel % unsettled_counts_.size()];
    if (!settlement_sample_ &&
        (get_relay_only_mask() & wire::MoveTiming::get_channel_bit(datagram->channel)) == 0) {
      settlement_sample_ = {datagram->sequence, now};
    }
    return TakenDatagram{*datagram, {id_, datagram->sequence, datagram->channel}};
  }
  return std::nullopt;
}

void Session::settle_datagram(TimePoint now, const DeliveryId& id, Disposition disposition) {
  if (settlement_sample_ && settlement_sample_->first == id.sequence) {
    max_settlement_time_.add_sample(now, now - settlement_sample_->second);
    settlement_sample_.reset();
  }
  --unsettled_counts_[id.channel % unsettled_counts_.size()];
  service_meter_.record_disposition(id.channel, disposition);
  connection_.get_transfer().get_receiver().settle_datagram(id.sequence, disposition);
  if (state_ == SessionState::finished) {  // Its counters are already in the totals.
    count_disposition(disposition, context_.totals.datagrams);
  }
}

bool Session::has_unsettled_datagrams() {
  return connection_.get_transfer().get_receiver().has_unsettled_datagrams();
}

void Session::update_state(TimePoint now) {
  if (state_ == SessionState::finished) {
    write_last_records(now);
    return;
  }
  const bool is_connecting = state_ == SessionState::connecting || !connection_.is_established();
  if (is_connecting && now >= state_deadline_ && !connection_.get_reset_reason()) {
    connection_.abort(now, ResetReason::timeout);
  }
  if (!connection_.get_reset_reason()) {
    const connection::Transfer& transfer = connection_.get_transfer();
    update_phase(now);
    update_downlink_phase(now);
    if (state_ == SessionState::connected) {
      update_connected_state(now);
      return;
    }
    if (state_ == SessionState::closing) {
      if (is_robot_) {
        context_.log.schedule_commit(now + kClosingCommitInterval);
      }
      if (now >= state_deadline_ || !transfer.has_pending_outcomes()) {
        connection_.close(now, close_reason_);
      }
    } else if (transfer.is_ready()) {
      state_ = SessionState::standby;
    }
  }
  if (const auto reason = connection_.get_reset_reason(); reason && !flush_receiver(now)) {
    finish(now, *reason);
  }
}

void Session::update_connected_state(TimePoint now) {
  update_reachability(now);
  departure_gate_.update_state(now);
  if (is_robot_) {
    connection_.announce_relay_delay(now, context_.endpoint.relay_delay);
  } else {
    answer_move_intent(now);
    report_paths_to_operator(now);
    update_downlink_hold(now);
  }
  if (const auto notice = is_robot_ ? connection_.poll_reader_notice() : std::nullopt) {
    push_event(ReadChannels{list_channels(notice->channels)});
  }
}

TimePoint Session::get_next_timeout() const {
  TimePoint timeout = connection_.get_next_timeout();
  if (state_ != SessionState::finished) {
    timeout = std::min({timeout, phase_.get_next_timeout(), downlink_phase_.get_next_timeout()});
  }
  if (state_ == SessionState::connected) {
    timeout = std::min(timeout, is_writable_due_ ? downlink_hold_end_ : kNever);
    return is_reachable_ ? std::min(timeout, get_silence_deadline()) : timeout;
  }
  const bool has_deadline = state_ == SessionState::connecting || state_ == SessionState::closing;
  return has_deadline ? std::min(timeout, state_deadline_) : timeout;
}

void Session::activate(TimePoint now) {
  state_ = SessionState::connected;
  context_.log.get_pending_batch(now).opened.push_back(std::move(opened_record_));
  is_active_ = true;
  *context_.active_session_count += is_operator_ ? 0 : 1;
  ++context_.totals.connections_established;
  push_event(Connected{});
  connection_.enable_path_events();
  if (is_robot_) {
    connection_.repeat_opening_ack(now);
    phase_.announce_phase(now, wire::Phase::active);
  }
}

std::optional<RefusalReason> Session::send_batch(TimePoint now, SendId first_send_id, Batch batch,
                                                 const SendOptions& options) {
  if (state_ != SessionState::connected || (is_downlink_ending_ && !is_robot_)) {
    return RefusalReason::not_connected;
  }
  // An operator has already accepted what a relay offers, and selects the moment of its own switch.
  const bool is_refusable = options.channel != kReservedChannel;
  const bool is_switching = connection_.get_peer_downlink_phase().phase == wire::Phase::switching;
  if ((!departure_gate_.admit_offer(now, batch, options) || is_switching) && is_refusable) {
    return RefusalReason::not_connected;
  }
  if (is_refusable && expires_in_hold(now, options)) {
    request_writable();
    return RefusalReason::would_block;
  }
  latest_send_deadline_ =
      std::max(latest_send_deadline_, options.capture_time.value_or(now) + options.lifetime);
  return connection_.send_batch(now, first_send_id, batch, options);
}

void Session::announce_read_channels(TimePoint now, const ChannelSet& channels) {
  read_channels_ = channels;
  connection_.send_message(now, wire::ReaderNotice{channels});
}

void Session::announce_operator(TimePoint now, const wire::OperatorNotice& notice) {
  if (notice.presence != operator_notice_.presence ||
      std::chrono::abs(notice.rtt - operator_notice_.rtt) > kOperatorRttTolerance) {
    operator_notice_ = notice;
    connection_.send_message(now, notice);
  }
}

void Session::inherit_paths(TimePoint now, const Session& previous) {
  connection_.inherit_paths(now, previous.connection_);
  connection_.get_transfer().expect_lifetime(now,
                                             previous.departure_gate_.get_min_remaining_lifetime());
}

void Session::probe_peer(TimePoint now) {
  if (probe_time_ <= connection_.get_last_answer_time()) {
    probe_time_ = now;
  }
  connection_.get_transfer().request_probes(now);
}

void Session::close(TimePoint now, ResetReason reason) {
  if (state_ <= SessionState::standby) {
    connection_.abort(now, reason);
  } else if (state_ == SessionState::connected) {
    state_ = SessionState::closing;
    state_deadline_ = now + kOutcomeTimeout;
    close_reason_ = reason;
    connection_.get_transfer().stop_receiving();
    if (is_robot_) {  // Each further datagram would be a gap, whose report the close waits for.
      request_downlink_end(now);
    }
  }
}

void Session::count_refusals(RefusalReason reason, std::uint64_t count) {
  refusals_.refused[static_cast<std::size_t>(reason)] += count;
}

ConnectionStatistics Session::get_statistics(TimePoint now) const {
  ConnectionStatistics statistics = connection_.get_statistics(now);
  statistics.uses_previous_key = uses_previous_key_;
  statistics.peer_version = format_version(peer_version_);
  statistics.is_reachable = is_reachable_;
  add_counters(statistics.datagrams, refusals_);
  return statistics;
}

void Session::fill_health(TimePoint now, ConnectionStatistics& statistics) const {
  connection_.fill_health(now, statistics);
  statistics.is_reachable = is_reachable_;
  add_counters(statistics.datagrams, refusals_);
}

TimePoint Session::get_silence_start() const {
  // The data plane does not see the packets of path management.
  const TimePoint answer_time = connection_.get_last_answer_time();
  const TimePoint start = std::max(connection_.get_transfer().get_unanswered_since(), answer_time);
  return probe_time_ > answer_time ? std::min(start, probe_time_) : start;
}

TimePoint Session::get_answer_due_time() const {
  // A path that was already overdue at the latest answer has failed by itself.
  const TimePoint due_time =
      connection_.get_transfer().find_feedback_due_time(connection_.get_last_answer_time());
  const TimePoint start = get_silence_start();
  return start == kNever ? due_time : std::min(due_time, start + connection_.get_rtt_range().max);
}

TimePoint Session::get_silence_deadline() const {
  const TimePoint start = get_silence_start();
  return start == kNever ? kNever : start + silence_timeout_;
}

void Session::update_reachability(TimePoint now) {
  bool is_reachable = now < get_silence_deadline();
  if (is_reachable_ && !is_reachable) {
    silence_timeout_ = std::max(kSilenceTimeout, 2 * connection_.get_rtt_range().min);
    is_reachable = now < get_silence_deadline();
  }
  if (is_reachable != is_reachable_) {
    is_reachable_ = is_reachable;
    push_event(Reachability{is_reachable});
  }
}

void Session::update_phase(TimePoint now) {
  connection::Transfer& transfer = connection_.get_transfer();
  phase_.handle_timeout(now);
  if (is_leaving_ && !transfer.has_queued_datagrams()) {
    phase_.announce_phase(now, wire::Phase::leaving);
  }
  if (has_peer_left()) {
    const wire::PhaseNotice& peer = connection_.get_peer_phase();
    transfer.limit_wait(now, peer);
    end_residence();
    if (has_taken_last_datagram() && !awaits_applications()) {
      phase_.announce_phase(now, wire::Phase::flushed);
    }
  }
}

void Session::update_downlink_phase(TimePoint now) {
  const wire::PhaseNotice& peer = connection_.get_peer_downlink_phase();
  downlink_phase_.handle_timeout(now);
  if (is_robot_) {
    if (peer.phase == wire::Phase::finished) {
      is_downlink_ending_ = true;
      connection_.get_transfer().limit_wait(now, peer);
    }
    return;
  }
  const bool is_requested = peer.phase == wire::Phase::switching;
  is_downlink_ending_ |= (is_requested && downlink_source_ != DownlinkSource::relay) ||
                         (has_peer_left() && downlink_source_ == DownlinkSource::relay_finished);
  if (is_downlink_ending_ && !connection_.get_transfer().has_queued_datagrams()) {
    downlink_phase_.announce_phase(now, wire::Phase::finished);
  }
}

void Session::answer_move_intent(TimePoint now) {
  const wire::MoveIntent intent = connection_.get_move_intent();
  if (intent >= wire::MoveIntent::leave && !connection_.has_permitted_departure() &&
      departure_gate_.is_open(now)) {
    wire::MoveTiming timing = departure_gate_.commit_timing(now);
    timing.settlement_time = max_settlement_time_.get_value();
    timing.relay_only_mask = get_relay_only_mask();
    connection_.permit_departure(now, timing);
  }
  const bool is_departing = connection_.has_permitted_departure() || has_peer_left();
  departure_gate_.set_limited(is_departing || intent == wire::MoveIntent::leave_urgently);
  // A hold would exceed the flush time in the permission.
  connection_.get_transfer().set_hold_enabled(!is_departing);
}

/// An operator has no time to ask for the summaries when its robot has moved.
void Session::report_paths_to_operator(TimePoint now) {
  if (is_operator_ && now >= summary_time_ &&
      connection_.get_move_intent() == wire::MoveIntent::none) {
    summary_time_ = now + kSummaryInterval;
    connection_.send_path_summaries(
        now, {.downlink_flush_time = connection_.get_rtt_range().min,
              .min_downlink_lifetime = departure_gate_.get_min_remaining_lifetime()});
  }
}

void Session::set_application_channels(const ChannelSet& channels) {
  application_channel_mask_ = 0;
  for (const ChannelId channel : list_channels(channels)) {
    application_channel_mask_ |= wire::MoveTiming::get_channel_bit(channel);
  }
}

std::uint16_t Session::get_relay_only_mask() const {
  return downlink_source_ == DownlinkSource::applications ? 0 : ~application_channel_mask_;
}

bool Session::awaits_applications() const {
  for (unsigned index = 0; index < unsettled_counts_.size(); ++index) {
    if (unsettled_counts_[index] > 0 && (get_relay_only_mask() >> index & 1U) == 0) {
      return true;
    }
  }
  return false;
}

void Session::update_downlink_hold(TimePoint now) {
  const auto& [phase, sent_count, slot_mask, hold] = connection_.get_peer_phase();
  if (phase != wire::Phase::standby && now < downlink_hold_end_) {
    downlink_hold_end_ = hold == wire::DownlinkHold{}
                             ? now
                             : connection_.get_transfer().to_local_deadline(now, hold.end_time);
  }
  if (now >= downlink_hold_end_) {
    emit_due_writable();
  }
}

void Session::emit_due_writable() {
  if (std::exchange(is_writable_due_, false)) {
    push_event(Writable{});
  }
}

bool Session::expires_in_hold(TimePoint now, const SendOptions& options) const {
  return !is_robot_ &&
         options.capture_time.value_or(now) + options.lifetime <
             std::min(downlink_hold_end_, now + connection_.get_peer_phase().hold.max_wait);
}

/// A robot that learns of a gateway's revocation leaves at once, although both ends work.
bool Session::flush_receiver(TimePoint now) {
  if (is_robot_ || !connection_.is_aborted_by_peer() ||
      connection_.get_reset_reason() != ResetReason::revoked) {
    return false;
  }
  if (state_ == SessionState::connected) {
    state_ = SessionState::closing;
    state_deadline_ = now + kReceiverFlushTimeout;
    receive::Receiver& receiver = connection_.get_transfer().get_receiver();
    receiver.limit_wait(now, receiver.get_buffer().get_end_sequence(), now);
  }
  return now < state_deadline_ && is_readable();
}

void Session::end_residence() {
  service_meter_.withdraw();
  if (std::exchange(is_active_, false)) {
    *context_.active_session_count -= is_operator_ ? 0 : 1;
  }
}

void Session::finish(TimePoint now, ResetReason reason) {
  if (state_ <= SessionState::standby) {
    connection_.get_transfer().disable_events();
  }
  const SequenceNumber first_undelivered_sequence = connection_.get_transfer().finish(now);
  end_residence();
  add_counters(context_.totals.datagrams, get_statistics(now).datagrams);
  if (std::exchange(state_, SessionState::finished) > SessionState::standby) {
    closed_record_ = {id_, reason, first_undelivered_sequence};
    write_last_records(now);
    ++context_.totals.resets[static_cast<std::size_t>(reason)];
    emit_due_writable();
    push_event(Reset{reason, is_leaving_ || has_peer_left()});
  }
}

void Session::write_last_records(TimePoint now) {
  if (closed_record_ && !has_unsettled_datagrams()) {
    LogBatch& batch = context_.log.get_pending_batch(now);
    connection_.get_transfer().collect_log_records(batch);
    batch.closed.push_back(*std::exchange(closed_record_, std::nullopt));
  }
}

void Session::push_event(EventDetail detail) {
  context_.endpoint.events.push_back({peer_, epoch_, std::move(detail)});
}

}  // namespace mpdgram::endpoint
