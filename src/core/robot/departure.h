#pragma once

#include "core/endpoint/session_table.h"

namespace mpdgram::robot {

/// Prepares a planned move, so that Handover finds a short send queue at both ends of the old
/// connection, and the new one knows its paths.
///
/// Once the standby has all paths, the robot tells its gateway that it is about to leave. The
/// gateway answers when its DepartureGate is open, and keeps its queue short from then on.
/// If the traffic leaves no such moment, both ends refuse long batches until there is one.
class Departure {
 public:
  explicit Departure(endpoint::SessionTable& sessions) : sessions_(sessions) {}

  struct Conditions {
    bool is_permitted =
        true;  ///< While it is false, only the preparation's timeout starts the move.
    bool may_await_observers = true;
    TimePoint drain_time = kNever;  ///< When the current gateway began to drain, if it has.
  };

  /// Call it after every input to either session. `standby` was opened at `open_time`. Returns
  /// `now` if the move can begin, and otherwise when to call again at the latest.
  [[nodiscard]] TimePoint prepare(TimePoint now, const endpoint::Session& current,
                                  const endpoint::Session& standby, TimePoint open_time,
                                  Conditions conditions);
  /// Tells the gateway of `current_id` that the robot stays.
  void cancel(TimePoint now, ConnectionId current_id);
  /// Has `new_id` inherit the paths of `old_id`, if that session still exists.
  void finish(TimePoint now, ConnectionId old_id, ConnectionId new_id);

 private:
  /// Like prepare, without the probes of `standby`.
  [[nodiscard]] TimePoint negotiate_departure(TimePoint now, const endpoint::Session& current,
                                              const endpoint::Session& standby, TimePoint open_time,
                                              bool is_permitted);
  void announce_intent(TimePoint now, ConnectionId id, wire::MoveIntent intent);

  endpoint::SessionTable& sessions_;
  wire::MoveIntent intent_ = wire::MoveIntent::none;  ///< As announced to the current gateway.
  /// When the move begins although the robot's send queue is not empty.
  TimePoint flush_deadline_ = kNever;
  /// Until when the move has waited for observers. That time does not count towards its timeouts.
  TimePoint observer_wait_end_ = kDistantPast;
  TimePoint probe_time_ = kDistantPast;  ///< When the standby is next probed.
};

}  // namespace mpdgram::robot
