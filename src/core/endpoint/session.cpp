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
constexpr Duration kReportProbeInterval = 50ms;
constexpr Duration kReceiverFlushTimeout = 50ms;
constexpr Duration kOperatorRttTolerance = 5ms;
constexpr Duration kSummaryInterval = 1s;
constexpr Duration kMoveWritableTimeout = 1s;
/// An application that needs this much longer than it recently did holds only its own channels.
constexpr Duration kReadTimeMargin = 25ms;
/// Covers an operator's confirmation, which ends the hold of a relayed channel.
constexpr Duration kStalledReadTime = 1s;

}  // namespace

Session::Session(TimePoint now, const SessionSetup& setup, SessionContext& context,
                 RandomSource& random)
    : id_(setup.config.transfer.connection_id),
      context_(context),
      peer_(setup.config.transfer.peer),
      epoch_(setup.config.transfer.epoch),
      is_robot_(setup.config.transfer.is_robot),
      is_operator_(setup.is_operator || setup.config.transfer.is_operator),
      uses_previous_key_(setup.uses_previous_key),
      peer_version_(setup.peer_version),
      state_deadline_(now + kConnectTimeout +
                      kConnectRoundTripCount * (now - setup.first_subflow.send_time)),
      connection_(now, setup.config, setup.secret, setup.first_subflow, context.endpoint, random),
      reset_token_(setup.reset_token),
      peer_instance_(setup.peer_instance),
      opened_record_{id_, epoch_, setup.robot_key, setup.gateway_key, setup.peer_name} {}

bool Session::has_received_last_datagram() const {
  return is_downlink_ending_ && connection_.get_transfer().get_next_receive_sequence() >=
                                    connection_.get_peer_downlink_phase().sent_count;
}

bool Session::has_received_last_application_datagram() const {
  const wire::PhaseNotice& notice = connection_.get_peer_downlink_phase();
  return notice.phase >= wire::Phase::relaying &&
         connection_.get_transfer().get_next_receive_sequence() >= notice.sent_count;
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
    traffic_meter_.count_arrival();
    service_meter_.record_disposition(datagram->channel, Disposition::delivered);
  }
  return datagram;
}

std::optional<TakenDatagram> Session::take_datagram(TimePoint now) {
  if (const auto datagram = connection_.get_transfer().get_receiver().take_datagram(now)) {
    traffic_meter_.count_arrival();
    latest_taken_deadline_ = std::max(latest_taken_deadline_, now + datagram->remaining_lifetime);
    const DeliveryId id{id_, datagram->sequence, datagram->channel};
    reads_.record_take(now, id);
    const Payload bytes = context_.endpoint.delivered_payload->get_payload();
    return TakenDatagram{*datagram, id, bytes.first(bytes.size() - datagram->payload.size())};
  }
  return std::nullopt;
}

void Session::settle_datagram(TimePoint now, const DeliveryId& id, Disposition disposition) {
  reads_.record_settlement(now, id, disposition);
  service_meter_.record_disposition(id.channel, disposition);
  connection_.get_transfer().get_receiver().settle_datagram(id.sequence, disposition);
  if (state_ == SessionState::finished) {  // Its counters are already in the totals.
    count_disposition(disposition, context_.totals.datagrams);
  }
}

bool Session::has_unsettled_datagrams() {
  return connection_.get_transfer().get_receiver().has_unsettled_datagrams();
}

void Session::update_after_transfer(TimePoint now) {
  if (is_steady_ && connection_.is_control_plane_idle(now)) [[likely]] {
    update_reachability(now);
    update_relay_state(now);
  } else {
    update_state(now);
  }
}

bool Session::compute_is_steady(TimePoint now) const {
  const bool is_moving = is_leaving_ || is_draining_ || is_downlink_ending_ || has_peer_left() ||
                         connection_.get_peer_downlink_phase().phase >= wire::Phase::switching ||
                         connection_.get_move_intent() != wire::MoveIntent::none ||
                         connection_.has_permitted_departure() ||
                         (!is_robot_ && now < downlink_hold_end_);
  return !is_moving && connection_.is_established() && departure_gate_.is_idle() &&
         get_control_timeout() == kNever;
}

[[gnu::noinline]] void Session::update_state(TimePoint now) {
  is_steady_ = false;
  if (state_ == SessionState::finished) {
    write_last_records(now);
    return;
  }
  duplicates_.update_state(now);
  const bool is_connecting = state_ == SessionState::connecting || !connection_.is_established();
  if (is_connecting && now >= state_deadline_ && !connection_.get_reset_reason()) {
    connection_.abort(now, ResetReason::timeout);
  }
  if (!connection_.get_reset_reason()) {
    const connection::Transfer& transfer = connection_.get_transfer();
    update_phase(now);
    update_downlink_phase(now);
    update_report_probes(now);
    if (now >= writable_deadline_) {
      emit_due_writable();
    }
    if (state_ == SessionState::connected) {
      update_connected_state(now);
      is_steady_ = compute_is_steady(now);
      return;
    }
    if (state_ == SessionState::closing) {
      update_closing_state(now);
    } else if (transfer.is_ready()) {
      state_ = SessionState::standby;
    }
  }
  if (const auto reason = connection_.get_reset_reason(); reason && !flush_receiver(now)) {
    finish(now, *reason);
  }
}

void Session::update_closing_state(TimePoint now) {
  if (is_robot_) {
    context_.log.schedule_commit(now + kClosingCommitInterval);
  }
  if (now >= state_deadline_ && now < get_silence_deadline() &&
      connection_.get_transfer().has_pending_outcomes()) {
    state_deadline_ = std::min(now + silence_timeout_, max_close_time_);
  }
  if (now >= get_abort_time()) {
    connection_.abort(now, close_reason_);
  } else if (now >= state_deadline_ ||
             (!is_move_incomplete() && !connection_.get_transfer().has_pending_outcomes())) {
    connection_.close(now, close_reason_);
  }
}

/// After its robot's move, only keepalives would carry an operator's delivery reports. Behind a
/// datagram with the maximum lifetime, they would then miss the relay's receipt timeout.
void Session::update_report_probes(TimePoint now) {
  if (!is_draining_ || !is_driven() || is_leaving_) {
    report_probe_time_ = kNever;
  } else if (report_probe_time_ == kNever && has_unsettled_datagrams() &&
             latest_taken_deadline_ > now + kDefaultLifetime) {
    report_probe_time_ = now + kReportProbeInterval;
  } else if (now >= report_probe_time_) {
    report_probe_time_ = now + kReportProbeInterval;
    connection_.get_transfer().request_probes(now);
  }
}

void Session::update_connected_state(TimePoint now) {
  update_reachability(now);
  departure_gate_.update_state(now);
  if (is_robot_) {
    update_relay_state(now);
    const auto& request = connection_.get_move_request();
    is_draining_ |= request && request->cause == wire::MoveCause::drain;
  } else {
    answer_move_intent(now);
    update_relay_state(now);
    update_downlink_hold(now);
  }
  if (const auto notice = is_robot_ ? connection_.poll_reader_notice() : std::nullopt) {
    // A notice replaces its predecessor, whose new readers are then unknown.
    const bool is_consecutive = notice->number == std::exchange(reader_notice_, *notice).number + 1;
    push_event(
        ReadChannels{list_channels(notice->channels),
                     list_channels(is_consecutive ? notice->new_channels : notice->channels)});
  }
}

void Session::update_relay_state(TimePoint now) {
  if (is_robot_ && !is_idle_operator(now)) {
    connection_.announce_relay_delay(now, context_.endpoint.relay_delay);
  } else if (!is_robot_ && is_operator_) {
    report_paths_to_operator(now);
  }
}

TimePoint Session::get_next_timeout() const {
  const TimePoint timeout =
      std::min(connection_.get_next_timeout(), is_steady_ ? kNever : get_control_timeout());
  return state_ == SessionState::connected && is_reachable_
             ? std::min(timeout, get_silence_deadline())
             : timeout;
}

[[gnu::noinline]] TimePoint Session::get_control_timeout() const {
  if (state_ == SessionState::finished) {
    return kNever;
  }
  TimePoint timeout =
      std::min({phase_.get_next_timeout(), downlink_phase_.get_next_timeout(), report_probe_time_});
  if (!connection_.get_reset_reason()) {
    timeout = std::min(
        {timeout, writable_deadline_, flush_report_deadline_, duplicates_.get_next_timeout()});
  }
  if (state_ == SessionState::connected) {
    return std::min(timeout, writable_deadline_ != kNever ? downlink_hold_end_ : kNever);
  }
  if (state_ == SessionState::closing) {
    return std::min({timeout, state_deadline_, get_abort_time()});
  }
  return state_ == SessionState::connecting ? std::min(timeout, state_deadline_) : timeout;
}

void Session::activate(TimePoint now) {
  state_ = SessionState::connected;
  context_.log.get_pending_batch(now).opened.push_back(std::move(opened_record_));
  is_active_ = true;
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
  const bool is_admitted = departure_gate_.admit_offer(now, batch, options);
  is_steady_ &= departure_gate_.is_idle();
  if ((!is_admitted || is_switching) && is_refusable) {
    return RefusalReason::not_connected;
  }
  if (is_refusable && expires_in_hold(now, options)) {
    request_writable(now);
    return RefusalReason::would_block;
  }
  const TimePoint deadline = options.capture_time.value_or(now) + options.lifetime;
  latest_send_deadline_ = std::max(latest_send_deadline_, deadline);
  const auto refusal = connection_.send_batch(now, first_send_id, batch, options);
  if (!refusal && is_refusable) {
    latest_accepted_deadline_ = std::max(latest_accepted_deadline_, deadline);
  }
  return refusal;
}

void Session::announce_read_channels(TimePoint now, const ChannelSet& channels,
                                     const ChannelSet& new_channels) {
  reader_notice_ = {channels, channels & (new_channels | ~reader_notice_.channels),
                    reader_notice_.number + 1};
  connection_.send_message(now, reader_notice_);
}

void Session::announce_operator(TimePoint now, const wire::OperatorNotice& notice) {
  if (notice.presence != operator_notice_.presence ||
      notice.observer_count != operator_notice_.observer_count ||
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
    if (reason == ResetReason::closed) {
      state_deadline_ =
          std::max(now, latest_accepted_deadline_ - kDefaultLifetime) + kOutcomeTimeout;
    } else if (is_robot_ && (is_leaving_ || is_driven())) {
      const int leg_count = is_driven() ? 2 : 1;
      max_close_time_ = std::max(latest_accepted_deadline_, latest_taken_deadline_) -
                        kDefaultLifetime + leg_count * kOutcomeTimeout;
    }
    if (is_move_incomplete() && now >= get_silence_deadline()) {
      // One unanswered packet on a slow or lossy path is silence too. A working gateway answers the
      // request below.
      min_abort_time_ = now + silence_timeout_;
    }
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
  statistics.has_duplicate_peer = duplicates_.has_duplicate(now);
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

[[gnu::flatten]] TimePoint Session::get_answer_due_time() const {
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

TimePoint Session::get_abort_time() const {
  return is_move_incomplete() ? std::max(get_silence_deadline(), min_abort_time_) : kNever;
}

void Session::update_reachability(TimePoint now) {
  if ((now < get_silence_deadline()) != is_reachable_) [[unlikely]] {
    change_reachability(now);
  }
}

[[gnu::noinline]] void Session::change_reachability(TimePoint now) {
  if (is_reachable_) {
    silence_timeout_ = std::max(kSilenceTimeout, 2 * connection_.get_rtt_range().min);
    if (now < get_silence_deadline()) {
      return;
    }
  }
  is_reachable_ = !is_reachable_;
  push_event(Reachability{is_reachable_});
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
    if (has_taken_last_datagram()) {
      report_flush(now);
    }
  }
}

/// The wait for the applications keeps the order across channels. The robot has admitted batches by
/// their recent read time, so the wait cannot last much longer.
void Session::report_flush(TimePoint now) {
  if (!has_reported_flush_ && reads_.awaits_applications()) {
    if (flush_report_deadline_ == kNever) {
      flush_report_deadline_ = now + reads_.get_max_read_time() + kReadTimeMargin;
    }
    if (now < flush_report_deadline_) {
      return;
    }
  }
  has_reported_flush_ = true;
  flush_report_deadline_ = kNever;
  phase_.announce_phase(now, wire::Phase::flushed, {}, reads_.get_pending_channels());
  if (reads_.has_withdrawable_copies()) {
    context_.waiting_peers.insert(peer_);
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
  } else if ((is_requested || is_downlink_ending_) &&
             downlink_source_ != DownlinkSource::applications &&
             downlink_phase_.get_phase() < wire::Phase::relaying &&
             !connection_.get_transfer().has_queued_batch([](const send::QueuedBatch& batch) {
               return batch.channel != kReservedChannel;
             })) {
    downlink_phase_.announce_phase(now, wire::Phase::relaying);
  }
}

void Session::answer_move_intent(TimePoint now) {
  const wire::MoveIntent intent = connection_.get_move_intent();
  if (intent >= wire::MoveIntent::leave && !connection_.has_permitted_departure() &&
      departure_gate_.is_open(now)) {
    wire::MoveTiming timing = departure_gate_.commit_timing(now);
    // A stalled channel is held until its deadlines, so the robot must not admit batches by the
    // read time if a working reader would miss them.
    const ChannelSet stalled = reads_.get_stalled_channels();
    const ChannelSet working = reads_.get_delivered_channels();
    timing.settlement_time = reads_.get_max_read_time();
    if ((wire::MoveTiming::to_mask(stalled) & wire::MoveTiming::to_mask(working)) != 0) {
      const Duration read_time = std::exchange(timing.settlement_time, kStalledReadTime);
      timing.exact_settlement_time =
          (stalled & working).any() ? kStalledReadTime : std::max<Duration>(read_time, 1ms);
    }
    timing.relay_only_mask = get_relay_only_mask();
    connection_.permit_departure(now, timing);
  }
  const bool is_departing = connection_.has_permitted_departure() || has_peer_left();
  departure_gate_.set_limited(is_departing || intent == wire::MoveIntent::leave_urgently);
  // A hold would exceed the flush time in the permission.
  connection_.get_transfer().set_hold_enabled(!is_departing);
}

/// An operator has no time to ask for the summaries when its robot has moved.
[[gnu::noinline]] void Session::report_paths_to_operator(TimePoint now) {
  if (now >= summary_time_ && !is_idle_operator(now) &&
      connection_.get_move_intent() == wire::MoveIntent::none) {
    summary_time_ = now + kSummaryInterval;
    connection_.send_path_summaries(
        now, {.downlink_flush_time = connection_.get_rtt_range().min,
              .min_downlink_lifetime = departure_gate_.get_min_remaining_lifetime()});
  }
}

void Session::set_downlink_source(DownlinkSource source) {
  downlink_source_ = source;
  reads_.set_relay_only_channels(get_relay_only_channels());
}

void Session::set_application_channels(const ChannelSet& channels) {
  application_channels_ = channels;
  reads_.set_relay_only_channels(get_relay_only_channels());
}

ChannelSet Session::get_relay_only_channels() const {
  return downlink_source_ == DownlinkSource::applications ? ChannelSet{} : ~application_channels_;
}

std::uint16_t Session::get_relay_only_mask() const {
  return downlink_source_ == DownlinkSource::applications
             ? 0
             : static_cast<std::uint16_t>(~wire::MoveTiming::to_mask(application_channels_));
}

void Session::update_downlink_hold(TimePoint now) {
  const wire::DownlinkHold& hold = connection_.get_peer_phase().hold;
  if (connection_.get_peer_phase().phase != wire::Phase::standby && now < downlink_hold_end_) {
    downlink_hold_end_ = hold == wire::DownlinkHold{}
                             ? now
                             : connection_.get_transfer().to_local_deadline(now, hold.end_time);
  }
  if (now >= downlink_hold_end_) {
    emit_due_writable();
  }
}

void Session::request_writable(TimePoint now, TimePoint due_time) {
  is_steady_ = false;
  writable_deadline_ = std::min({writable_deadline_, due_time, now + kMoveWritableTimeout});
}

void Session::emit_due_writable() {
  if (std::exchange(writable_deadline_, kNever) != kNever) {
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
  is_active_ = false;
}

void Session::finish(TimePoint now, ResetReason reason) {
  const bool has_gateway_failed = is_move_incomplete() && (now >= get_silence_deadline() ||
                                                           reason == ResetReason::peer_restarted ||
                                                           reason == ResetReason::closed_by_peer);
  if (state_ <= SessionState::standby) {
    connection_.get_transfer().disable_events();
  }
  if (is_robot_ ? is_downlink_ending_ : has_peer_left()) {
    // A planned Reset replaces no Gap, and the probes for Transfer::limit_wait may have been lost.
    const wire::PhaseNotice& notice =
        is_robot_ ? connection_.get_peer_downlink_phase() : connection_.get_peer_phase();
    connection_.get_transfer().get_receiver().limit_wait(now, notice.sent_count, now);
  }
  const SequenceNumber first_undelivered_sequence = connection_.get_transfer().finish(now);
  end_residence();
  add_counters(context_.totals.datagrams, get_statistics(now).datagrams);
  if (std::exchange(state_, SessionState::finished) > SessionState::standby) {
    closed_record_ = {id_, reason, first_undelivered_sequence};
    write_last_records(now);
    ++context_.totals.resets[static_cast<std::size_t>(reason)];
    emit_due_writable();
    // A gateway whose application has stopped receiving never reports the end of the uplink.
    const bool has_lost_uplink =
        !is_flushed() &&
        connection_.get_transfer().get_counters().unknown > departure_unknown_count_;
    push_event(
        Reset{reason, (is_leaving_ && !has_gateway_failed && !has_lost_uplink) || has_peer_left()});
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
