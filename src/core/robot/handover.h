#pragma once

#include "core/endpoint/session_table.h"

namespace mpdgram::robot {

/// Keeps the order of both directions across a planned move, and loses nothing, for an application
/// that both gateways serve, whatever their distances.
///
/// Uplink: new datagrams wait until the old gateway reports that it has handed over the earlier
/// ones. Downlink: the old session keeps delivering until the application has evidently switched
/// to the new gateway. The robot then has the old gateway end its downlink, and the new session's
/// datagrams wait for the last one of that. In both directions, no datagram waits until it is late.
class Handover {
 public:
  explicit Handover(endpoint::SessionTable& sessions) : sessions_(sessions) {}

  /// Starts the move from `old_id` to `new_id`, which must be live sessions.
  void start(TimePoint now, ConnectionId old_id, ConnectionId new_id);
  /// Call it after every input to either session.
  void update_state(TimePoint now);
  /// Closes the old session, and holds nothing any longer.
  void finish(TimePoint now);

  [[nodiscard]] bool is_holding_uplink() const { return uplink_end_time_ != kNever; }
  /// Returns the old session's last send rate while the uplink is held, and 0 otherwise.
  [[nodiscard]] SendRate get_old_rate() const {
    return is_holding_uplink() ? old_rate_ : SendRate{};
  }
  [[nodiscard]] bool is_active() const { return get_next_timeout() != kNever; }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min({uplink_end_time_, overlap_end_time_, downlink_end_time_, failure_time_});
  }

 private:
  void switch_downlink(TimePoint now);

  endpoint::SessionTable& sessions_;
  ConnectionId old_id_{};
  ConnectionId new_id_{};
  SendRate old_rate_;
  TimePoint uplink_end_time_ = kNever;
  /// When the robot asks the old gateway to end its downlink at the latest.
  TimePoint overlap_end_time_ = kNever;
  TimePoint downlink_end_time_ = kNever;
  /// When the first datagram arrived on the new session.
  TimePoint arrival_time_ = kNever;
  /// When the old gateway counts as failed, unless it answers before.
  TimePoint failure_time_ = kNever;
};

}  // namespace mpdgram::robot
