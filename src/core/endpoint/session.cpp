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
/// Datagrams may arrive this long after the notice that follows them, even on short paths.
constexpr Duration kMinFlushTime = 40ms;
/// A robot that moves holds a datagram with the default lifetime for over this less a round trip.
constexpr Duration kMaxHoldTime = 115ms;
constexpr Duration kJitterMargin = 5ms;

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
    return TakenDatagram{*datagram, {id_, datagram->sequence, datagram->channel}};
  }
  return std::nullopt;
}

void Session::settle_datagram(const DeliveryId& id, Disposition disposition) {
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
  if (const auto reason = connection_.get_reset_reason()) {
    finish(now, *reason);
  }
}

void Session::update_connected_state(TimePoint now) {
  update_reachability(now);
  departure_gate_.update_state(now);
  answer_move_intent(now);
  if (const auto notice = is_robot_ ? connection_.poll_reader_notice() : std::nullopt) {
    push_event(ReadChannels{list_channels(notice->channels)});
  }
}

TimePoint Session::get_next_timeout() const {
  const TimePoint timeout = connection_.get_next_timeout();
  if (state_ == SessionState::connected) {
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
    announce_phase(now, wire::Phase::active);
  }
}

std::optional<RefusalReason> Session::send_batch(TimePoint now, SendId first_send_id, Batch batch,
                                                 const SendOptions& options) {
  if (state_ != SessionState::connected || (is_downlink_ending_ && !is_robot_) ||
      (departure_gate_.record_offer(now, batch, options.lifetime) && is_departing())) {
    return RefusalReason::not_connected;
  }
  latest_send_deadline_ =
      std::max(latest_send_deadline_, options.capture_time.value_or(now) + options.lifetime);
  return connection_.send_batch(now, first_send_id, batch, options);
}

void Session::announce_read_channels(TimePoint now, const ChannelSet& channels) {
  read_channels_ = channels;
  connection_.send_message(now, wire::ReaderNotice{channels});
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
  if (is_leaving_ && !transfer.has_queued_datagrams()) {
    announce_phase(now, wire::Phase::leaving);
  }
  if (const wire::PhaseNotice& peer = connection_.get_peer_phase();
      peer.phase == wire::Phase::leaving) {
    if (is_active_) {
      limit_wait(now, peer.sent_count);
      end_residence();
    }
    if (transfer.get_next_receive_sequence() >= peer.sent_count) {
      announce_phase(now, wire::Phase::flushed);
    }
  }
}

void Session::update_downlink_phase(TimePoint now) {
  const wire::PhaseNotice& peer = connection_.get_peer_downlink_phase();
  if (is_robot_) {
    if (peer.phase == wire::Phase::finished && !std::exchange(is_downlink_ending_, true)) {
      limit_wait(now, peer.sent_count);
    }
    return;
  }
  const bool is_requested = peer.phase == wire::Phase::switching;
  const bool has_left = connection_.get_peer_phase().phase == wire::Phase::leaving;
  is_downlink_ending_ |= (is_requested && downlink_source_ != DownlinkSource::relay) ||
                         (has_left && downlink_source_ == DownlinkSource::relay_finished);
  if (is_downlink_ending_ && !connection_.get_transfer().has_queued_datagrams()) {
    announce_phase(now, wire::Phase::finished);
  }
}

/// An operator selects the moment of its own switch, so its gateway need not wait.
void Session::answer_move_intent(TimePoint now) {
  if (is_robot_ || connection_.get_move_intent() != wire::MoveIntent::leave) {
    is_departure_permitted_ = false;
  } else if (!is_departure_permitted_ &&
             (downlink_source_ != DownlinkSource::applications || departure_gate_.is_open(now))) {
    is_departure_permitted_ = true;
    connection_.permit_departure(now);
  }
}

bool Session::is_departing() const {
  return downlink_source_ == DownlinkSource::applications &&
         (is_departure_permitted_ || connection_.get_peer_phase().phase == wire::Phase::leaving);
}

/// The datagrams of the next connection cannot wait for the deadline of one that was lost.
void Session::limit_wait(TimePoint now, SequenceNumber sent_count) {
  const auto [min_rtt, max_rtt] = connection_.get_rtt_range();
  Duration wait = std::max(max_rtt, kMinFlushTime);
  if (!is_robot_) {  // A distant robot can hold its next datagrams only briefly.
    wait =
        std::min(wait, std::max(kMaxHoldTime - min_rtt, (max_rtt - min_rtt) / 2 + kJitterMargin));
  }
  connection_.get_transfer().limit_wait(now, sent_count, now + wait);
}

void Session::announce_phase(TimePoint now, wire::Phase phase) {
  const wire::PhaseNotice notice{phase, connection_.get_transfer().get_next_send_sequence()};
  if (wire::Phase& latest = notice.is_for_downlink() ? downlink_phase_ : phase_; phase > latest) {
    latest = phase;
    connection_.send_message(now, notice);
  }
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
    const bool has_left = is_leaving_ || connection_.get_peer_phase().phase == wire::Phase::leaving;
    push_event(Reset{reason, has_left});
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
