#include "core/robot/departure.h"

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// How long a move waits for the standby's other paths to join, besides two round trips.
constexpr Duration kJoinTimeout = 250ms;
/// How long it waits for a moment at which the robot's short send queue is empty.
constexpr Duration kQueueFlushTimeout = 50ms;
/// How long it waits for a pause between long batches before it refuses them.
constexpr Duration kPauseTimeout = 1s;
/// By this time every batch from before those refusals has left its queue or has expired.
constexpr Duration kPreparationTimeout = kPauseTimeout + kMaxLifetime;
/// One sample of the standby's delay or of its peer's clock may include the old connection's queue.
constexpr Duration kStandbyProbeInterval = 20ms;
/// An observer contacts a restarted gateway within 1 s.
constexpr Duration kObserverTimeout = 1200ms;
/// Later in a drain, the wait for observers would leave less than kPreparationTimeout until the
/// gateway closes the connection.
constexpr Duration kMaxObserverWaitInDrain = 1700ms;

std::uint32_t count_observers(const endpoint::Session& session) {
  return session.get_connection().get_operator_notice().observer_count;
}

}  // namespace

TimePoint Departure::prepare(TimePoint now, const endpoint::Session& current,
                             const endpoint::Session& standby, TimePoint open_time,
                             Conditions conditions) {
  if (conditions.may_await_observers && now < open_time + kObserverTimeout &&
      now - kMaxObserverWaitInDrain < conditions.drain_time &&
      count_observers(standby) < count_observers(current)) {
    observer_wait_end_ = now;
    conditions.is_permitted = false;
  }
  if (now >= probe_time_) {
    probe_time_ = now + kStandbyProbeInterval;
    sessions_.modify_session(now, standby.get_id(), [&](endpoint::Session& session) {
      session.get_connection().get_transfer().request_probes(now);
    });
    sessions_.modify_session(now, current.get_id(), [&](endpoint::Session& session) {
      session.get_connection().get_transfer().expect_move(now);
    });
  }
  return std::min(negotiate_departure(now, current, standby, open_time, conditions.is_permitted),
                  probe_time_);
}

TimePoint Departure::negotiate_departure(TimePoint now, const endpoint::Session& current,
                                         const endpoint::Session& standby, TimePoint open_time,
                                         bool is_permitted) {
  const connection::Connection& connection = current.get_connection();
  const TimePoint start_time = std::max(open_time, observer_wait_end_);
  const TimePoint urgent_time = start_time + kPauseTimeout;
  const TimePoint join_deadline =
      std::min(open_time + kJoinTimeout + 2 * connection.get_rtt_range().max, urgent_time);
  if (now < join_deadline && standby.get_connection().count_responsive_paths(now) <
                                 connection.count_responsive_paths(now)) {
    return join_deadline;
  }
  const endpoint::DepartureGate& gate = current.get_departure_gate();
  if (now >= urgent_time) {
    announce_intent(now, current.get_id(), wire::MoveIntent::leave_urgently);
  } else if (gate.has_long_queue() || !is_permitted) {
    cancel(now, current.get_id());  // The gateway would refuse its own messages meanwhile.
  } else if (gate.is_open(now)) {
    announce_intent(now, current.get_id(), wire::MoveIntent::leave);
  }
  if (intent_ == wire::MoveIntent::none || gate.has_long_queue() || !is_permitted ||
      !connection.get_departure_permission()) {
    return now < urgent_time ? urgent_time : start_time + kPreparationTimeout;
  }
  // Handover admits batches by the standby's delay, which the answer to a probe shows.
  if (now < join_deadline &&
      standby.get_connection().get_transfer().get_acknowledged_send_time() < open_time) {
    return join_deadline;
  }
  // A batch that waits in the old queue prolongs the hold of the new ones.
  flush_deadline_ = std::min(flush_deadline_, now + kQueueFlushTimeout);
  return connection.get_transfer().has_queued_datagrams() ? flush_deadline_ : now;
}

void Departure::cancel(TimePoint now, ConnectionId current_id) {
  announce_intent(now, current_id, wire::MoveIntent::none);
}

void Departure::finish(TimePoint now, ConnectionId old_id, ConnectionId new_id) {
  intent_ = wire::MoveIntent::none;
  if (const endpoint::Session* previous = sessions_.find_session(old_id)) {
    sessions_.modify_session(
        now, new_id, [&](endpoint::Session& session) { session.inherit_paths(now, *previous); });
  }
}

void Departure::announce_intent(TimePoint now, ConnectionId id, wire::MoveIntent intent) {
  if (std::exchange(intent_, intent) == intent) {
    return;
  }
  flush_deadline_ = kNever;
  sessions_.modify_session(now, id, [&](endpoint::Session& session) {
    session.get_departure_gate().set_limited(intent == wire::MoveIntent::leave_urgently);
    session.get_connection().announce_intent(now, intent);
  });
}

}  // namespace mpdgram::robot
