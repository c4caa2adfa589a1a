#pragma once

#include <set>
#include <vector>

#include "api/internal_endpoint.h"
#include "daemon/takeover/takeover_table.h"

namespace mpdgram::daemon {

/// Sends operators' commands to the robots of one worker, and reports those that it drops to both.
///
/// A robot whose gateway is silent opens a standby connection a round trip or two before it moves.
/// Its operator is told at once, so commands already wait here when the robot connects.
class CommandForwarder {
 public:
  CommandForwarder(RelayExchange& exchange, const TakeoverTable& table)
      : exchange_(exchange), table_(table) {}

  void forward_commands(const ToRobotLeg& message);
  /// Forwards or drops the commands that need not wait any longer.
  void retry_waiting_commands();
  /// Tells the operators of robots with a standby connection. Cheap enough for every wake-up.
  void announce_standbys();

  void report_refusal(const TakeoverTable::Request& request, RefusalReason reason,
                      std::size_t count);
  void add_gap(PeerId robot) { robots_with_pending_gap_.insert(robot); }
  void send_pending_gap(PeerId robot);

 private:
  [[nodiscard]] bool may_command(const TakeoverTable::Request& request) const;
  [[nodiscard]] bool is_moving_here(PeerId robot) const {
    return table_.find_connection(robot) == nullptr && exchange_.get_gateway().has_standby(robot);
  }

  RelayExchange& exchange_;
  const TakeoverTable& table_;
  std::vector<ToRobotLeg> waiting_commands_;
  std::set<PeerId> robots_with_pending_gap_;
  TimePoint announcement_time_;
};

}  // namespace mpdgram::daemon
