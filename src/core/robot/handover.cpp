#include "core/robot/handover.h"

namespace mpdgram::robot {
namespace {

/// How long an application may go on sending through the old gateway.
constexpr Duration kDownlinkOverlap = std::chrono::seconds{1};
/// A waiting datagram is released this long before its deadline, so that it can be read in time.
constexpr Duration kMinReadMargin = std::chrono::milliseconds{10};
/// The plan leaves more, because the datagram may also wait in its gateway's send queue.
constexpr Duration kReadMargin = std::chrono::milliseconds{15};
/// Allows for a late timer and for a lost copy of a notice.
constexpr Duration kNoticeMargin = std::chrono::milliseconds{5};
/// A held batch is admitted only if it is expected to arrive this long before its deadline.
constexpr Duration kTransitMargin = std::chrono::milliseconds{8};
/// A request that is sent on a timer leaves this much earlier, in case a host is briefly busy.
constexpr Duration kStallMargin = std::chrono::milliseconds{25};
/// The old gateway has failed if its answer is overdue by the first time, and the second has passed
/// since a datagram of the new one proved that the network works.
constexpr Duration kMaxAnswerLateness = std::chrono::milliseconds{50};
constexpr Duration kMaxArrivalSkew = std::chrono::milliseconds{15};

/// A flush time has the least delay of one direction, and a likely one of the other. Uniform jitter
/// spans four mean deviations.
Duration compute_jitter_margin(TimePoint now, const connection::Connection& connection) {
  return 4 * connection.get_transfer().estimate_rtt_jitter(now);
}

}  // namespace

void Handover::start(TimePoint now, ConnectionId old_id, ConnectionId new_id) {
  old_id_ = old_id;
  new_id_ = new_id;
  is_finished_ = false;
  is_overlapping_ = relay_delay_ > Duration{};
  probe_time_ = probe_timeout_ = kNever;
  const endpoint::Session& old_session = *sessions_.find_session(old_id);
  const connection::Connection& old_connection = old_session.get_connection();
  const auto permission = old_connection.get_departure_permission().value_or(wire::MoveTiming{});
  const Duration settlement_time = permission.exact_settlement_time > Duration{}
                                       ? permission.exact_settlement_time
                                       : permission.settlement_time;
  uplink_hold_.add_predecessor(now, old_session,
                               now + old_connection.get_transfer().estimate_flush_time(now, 0) +
                                   compute_jitter_margin(now, old_connection) + kNoticeMargin +
                                   settlement_time);
  old_rate_ = old_connection.get_transfer().get_send_rate(now);
  downlink_end_time_ = now + kDownlinkOverlap + kMaxLifetime;
  sessions_.modify_session(now, new_id, [&](endpoint::Session& session) {
    new_relay_delay_ = session.get_connection().get_operator_notice().rtt;
    transit_time_ =
        session.get_connection().get_transfer().estimate_transit_time(now) + kTransitMargin;
    session.set_delivery_paused(!is_overlapping_);
    session.announce_downlink_hold(now,
                                   plan_downlink(now, old_connection, session.get_connection()));
  });
  sessions_.modify_session(now, old_id, [](endpoint::Session& session) { session.leave(); });
  update_state(now);
}

wire::DownlinkHold Handover::plan_downlink(TimePoint now,
                                           const connection::Connection& old_connection,
                                           const connection::Connection& new_connection) {
  const wire::MoveTiming timing = old_connection.get_departure_permission().value_or(
      wire::MoveTiming{.downlink_flush_time = old_connection.get_rtt_range().min,
                       .min_downlink_lifetime = kDefaultLifetime});
  const Duration answer_time =
      timing.downlink_flush_time + compute_jitter_margin(now, old_connection) + kReadMargin;
  const auto [min_rtt, max_rtt] = new_connection.get_rtt_range();
  const Duration transit_time = (min_rtt + max_rtt) / 2;
  const Duration slack = timing.min_downlink_lifetime - answer_time - kNoticeMargin;
  const Duration overlap =
      slack >= transit_time ? kDownlinkOverlap : std::max(slack - kStallMargin, Duration{});
  const Duration extra_rtt = min_rtt - old_connection.get_rtt_range().min;
  // An earlier request could arrive before the new gateway's Connected, and then neither would
  // send.
  const Duration min_overlap = (extra_rtt + compute_jitter_margin(now, old_connection)) / 2;
  if (relay_delay_ > Duration{}) {
    // The old gateway waits for the operator, who learns of the move through the new one.
    const Duration detour = (relay_delay_ + new_relay_delay_ + extra_rtt) / 2;
    overlap_end_time_ = now + std::max(overlap, std::min(min_overlap, detour));
    return {path::make_timestamp(now + detour + answer_time), detour + answer_time};
  }
  overlap_end_time_ = now + std::max(overlap, min_overlap);
  return {path::make_timestamp(overlap_end_time_ + answer_time), transit_time + answer_time};
}

void Handover::update_state(TimePoint now) {
  uplink_hold_.update_state(now);
  if (is_finished_) {
    return;
  }
  const endpoint::Session* old_session = sessions_.find_session(old_id_);
  const endpoint::Session* new_session = sessions_.find_session(new_id_);
  if (old_session == nullptr || new_session == nullptr ||
      has_old_gateway_failed(now, *old_session, *new_session)) {
    finish(now);
  } else if (!uplink_hold_.is_active() && !old_session->is_reachable() &&
             !old_session->is_move_incomplete()) {
    sessions_.abort_session(now, old_id_, ResetReason::drained);  // It reports no more outcomes.
    finish(now);
  } else if (downlink_end_time_ != kNever) {
    update_downlink(now, *old_session, *new_session);
  }
  if (!is_active()) {
    finish(now);
  }
}

bool Handover::awaits_old_applications() const {
  const endpoint::Session* old_session = sessions_.find_session(old_id_);
  return is_overlapping_ && downlink_end_time_ != kNever && old_session != nullptr &&
         !old_session->has_received_last_application_datagram();
}

bool Handover::has_old_gateway_failed(TimePoint now, const endpoint::Session& old_session,
                                      const endpoint::Session& new_session) {
  if (old_session.is_reachable() || !old_session.is_move_incomplete()) {
    probe_time_ = probe_timeout_ = kNever;
  } else if (probe_time_ == kNever) {
    probe_time_ = now;
    probe_timeout_ = now + old_session.get_connection().get_rtt_range().min + kMaxAnswerLateness;
    for (const ConnectionId id : {old_id_, new_id_}) {
      sessions_.modify_session(now, id,
                               [&](endpoint::Session& session) { session.probe_peer(now); });
    }
  } else if (now >= probe_timeout_) {
    probe_timeout_ = kNever;
  }
  return probe_timeout_ == kNever &&
         new_session.get_connection().get_last_answer_time() > probe_time_;
}

void Handover::update_downlink(TimePoint now, const endpoint::Session& old_session,
                               const endpoint::Session& new_session) {
  const TimePoint deadline =
      new_session.get_connection().get_transfer().get_earliest_receive_deadline();
  if (deadline != kNever && !is_overlapping_) {
    downlink_end_time_ = std::min(downlink_end_time_, deadline - kMinReadMargin);
    arrival_time_ = std::min(arrival_time_, now);
    const TimePoint due_time = old_session.get_answer_due_time();
    failure_time_ = due_time == kNever
                        ? kNever
                        : std::max(due_time + kMaxAnswerLateness, arrival_time_ + kMaxArrivalSkew);
  }
  if (now >= std::min(failure_time_, downlink_end_time_) ||
      old_session.has_received_last_datagram()) {
    switch_downlink(now);
  } else if (overlap_end_time_ != kNever && (deadline != kNever || now >= overlap_end_time_)) {
    overlap_end_time_ = kNever;
    sessions_.modify_session(
        now, old_id_, [&](endpoint::Session& session) { session.request_downlink_end(now); });
  }
}

void Handover::finish(TimePoint now) {
  if (std::exchange(is_finished_, true)) {
    return;
  }
  probe_timeout_ = kNever;
  if (downlink_end_time_ != kNever) {
    switch_downlink(now);
  }
  sessions_.modify_session(
      now, old_id_, [&](endpoint::Session& session) { session.close(now, ResetReason::drained); });
}

void Handover::switch_downlink(TimePoint now) {
  overlap_end_time_ = downlink_end_time_ = arrival_time_ = failure_time_ = kNever;
  sessions_.modify_session(now, old_id_, [&](endpoint::Session& session) {
    session.get_connection().get_transfer().stop_receiving();
    session.request_downlink_end(now);
  });
  sessions_.modify_session(now, new_id_, [&](endpoint::Session& session) {
    session.set_delivery_paused(false);
    session.announce_downlink_hold(now, {});
  });
}

}  // namespace mpdgram::robot
