#include "core/robot/handover.h"

namespace mpdgram::robot {
namespace {

/// How long an application may go on sending through the old gateway.
constexpr Duration kDownlinkOverlap = std::chrono::seconds{1};
/// A waiting datagram is released this long before its deadline, so that it can be read in time.
constexpr Duration kReadMargin = std::chrono::milliseconds{15};
/// The old gateway has failed if its answer is overdue by the first time, and the second has passed
/// since a datagram of the new one proved that the network works.
constexpr Duration kMaxAnswerLateness = std::chrono::milliseconds{50};
constexpr Duration kMaxArrivalSkew = std::chrono::milliseconds{15};

}  // namespace

void Handover::start(TimePoint now, ConnectionId old_id, ConnectionId new_id) {
  old_id_ = old_id;
  new_id_ = new_id;
  overlap_end_time_ = now + kDownlinkOverlap;
  downlink_end_time_ = overlap_end_time_ + kMaxLifetime;
  sessions_.modify_session(now, old_id, [&](endpoint::Session& session) {
    // Without the gateway's report, the expiry of all earlier datagrams ends the wait.
    uplink_end_time_ = session.get_latest_send_deadline();
    old_rate_ = session.get_connection().get_transfer().get_send_rate(now);
    session.leave();
  });
  sessions_.modify_session(now, new_id,
                           [](endpoint::Session& session) { session.set_delivery_paused(true); });
  update_state(now);
}

void Handover::update_state(TimePoint now) {
  if (!is_active()) {
    return;
  }
  const endpoint::Session* old_session = sessions_.find_session(old_id_);
  const endpoint::Session* new_session = sessions_.find_session(new_id_);
  if (old_session == nullptr || new_session == nullptr) {
    finish(now);
    return;
  }
  if (now >= uplink_end_time_ || old_session->is_flushed()) {
    uplink_end_time_ = kNever;
  }
  if (!is_holding_uplink() && !old_session->is_reachable()) {
    // A silent gateway reports neither the end of its downlink nor any outcome.
    sessions_.abort_session(now, old_id_, ResetReason::drained);
    finish(now);
  }
  if (downlink_end_time_ == kNever) {
    return;
  }
  const TimePoint deadline =
      new_session->get_connection().get_transfer().get_earliest_receive_deadline();
  if (deadline != kNever) {
    downlink_end_time_ = std::min(downlink_end_time_, deadline - kReadMargin);
    arrival_time_ = std::min(arrival_time_, now);
    const TimePoint due_time = old_session->get_answer_due_time();
    failure_time_ = due_time == kNever
                        ? kNever
                        : std::max(due_time + kMaxAnswerLateness, arrival_time_ + kMaxArrivalSkew);
  }
  if (now >= failure_time_) {
    finish(now);
  } else if (now >= downlink_end_time_ || old_session->has_received_last_datagram()) {
    switch_downlink(now);
  } else if (overlap_end_time_ != kNever && (deadline != kNever || now >= overlap_end_time_)) {
    overlap_end_time_ = kNever;
    sessions_.modify_session(
        now, old_id_, [&](endpoint::Session& session) { session.request_downlink_end(now); });
  }
}

void Handover::finish(TimePoint now) {
  uplink_end_time_ = kNever;
  if (downlink_end_time_ != kNever) {
    switch_downlink(now);
  }
}

void Handover::switch_downlink(TimePoint now) {
  overlap_end_time_ = downlink_end_time_ = arrival_time_ = failure_time_ = kNever;
  sessions_.modify_session(
      now, old_id_, [&](endpoint::Session& session) { session.close(now, ResetReason::drained); });
  sessions_.modify_session(now, new_id_,
                           [](endpoint::Session& session) { session.set_delivery_paused(false); });
}

}  // namespace mpdgram::robot
