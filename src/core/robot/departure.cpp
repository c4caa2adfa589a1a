#include "core/robot/departure.h"

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// How long a move waits for the standby's other paths to join.
constexpr Duration kJoinTimeout = 300ms;
/// How long it waits for a moment at which the robot's short send queue is empty.
constexpr Duration kQueueFlushTimeout = 50ms;
/// Limits all waits together, so that a move ends well within a gateway's drain.
constexpr Duration kPreparationTimeout = 1500ms;

}  // namespace

TimePoint Departure::prepare(TimePoint now, const endpoint::Session& current,
                             const endpoint::Session& standby, TimePoint open_time) {
  const connection::Connection& connection = current.get_connection();
  if (now < open_time + kJoinTimeout && standby.get_connection().count_responsive_paths(now) <
                                            connection.count_responsive_paths(now)) {
    return open_time + kJoinTimeout;
  }
  const TimePoint deadline = open_time + kPreparationTimeout;
  const endpoint::DepartureGate& gate = current.get_departure_gate();
  if (!has_announced_ && gate.is_open(now)) {
    announce_intent(now, current.get_id(), wire::MoveIntent::leave);
  } else if (gate.has_long_queue()) {  // The gateway would refuse its own messages meanwhile.
    cancel(now, current.get_id());
  }
  if (!has_announced_ || !connection.is_departure_permitted()) {
    return deadline;
  }
  // A batch that waits in the old queue would block its channel on the new connection.
  flush_deadline_ = std::min(flush_deadline_, now + kQueueFlushTimeout);
  return connection.get_transfer().has_queued_datagrams() ? flush_deadline_ : now;
}

void Departure::cancel(TimePoint now, ConnectionId current_id) {
  if (has_announced_) {
    announce_intent(now, current_id, wire::MoveIntent::none);
  }
}

void Departure::finish(TimePoint now, ConnectionId old_id, ConnectionId new_id) {
  has_announced_ = false;
  if (const endpoint::Session* previous = sessions_.find_session(old_id)) {
    sessions_.modify_session(now, new_id, [&](endpoint::Session& session) {
      session.get_connection().inherit_paths(now, previous->get_connection());
    });
  }
}

void Departure::announce_intent(TimePoint now, ConnectionId id, wire::MoveIntent intent) {
  has_announced_ = intent == wire::MoveIntent::leave;
  flush_deadline_ = kNever;
  sessions_.modify_session(now, id, [&](endpoint::Session& session) {
    session.get_connection().announce_intent(now, intent);
  });
}

}  // namespace mpdgram::robot
