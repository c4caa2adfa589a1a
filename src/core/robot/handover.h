#pragma once

#include "core/robot/uplink_hold.h"

namespace mpdgram::robot {

/// Keeps the order of both directions across a planned move, and loses nothing, for an application
/// that both gateways serve, whatever their distances.
///
/// Uplink: new datagrams wait in the UplinkHold. Downlink: the new session's datagrams wait for the
/// last one of the old session. The robot has the old gateway end its downlink once the application
/// has evidently switched, or earlier if a datagram could not wait for that request's round trip.
/// A driven robot receives from both sessions at once, because its commands have their own order.
/// In both directions, the sender refuses a datagram that would expire while it waits.
class Handover {
 public:
  explicit Handover(endpoint::SessionTable& sessions) : sessions_(sessions) {}

  /// See RobotCore::set_relay_delay.
  void set_relay_delay(Duration delay) { relay_delay_ = delay; }
  /// Starts the move from `old_id` to `new_id`, which must be live sessions.
  void start(TimePoint now, ConnectionId old_id, ConnectionId new_id);
  /// Call it after every input to either session.
  void update_state(TimePoint now);
  /// Closes the old session, and ends the hold of the downlink. That of the uplink outlasts it.
  void finish(TimePoint now);

  [[nodiscard]] UplinkHold& get_uplink_hold() { return uplink_hold_; }
  [[nodiscard]] const UplinkHold& get_uplink_hold() const { return uplink_hold_; }
  /// Returns the lifetime that a held batch needs after its release, on all of its legs.
  [[nodiscard]] Duration get_transit_time() const { return transit_time_ + new_relay_delay_; }
  /// Returns the old session's last send rate.
  [[nodiscard]] SendRate get_old_rate() const { return old_rate_; }
  /// Returns true if the old session, which delivers beside the new one, may still have a datagram
  /// of its gateway's applications.
  [[nodiscard]] bool awaits_old_applications() const;
  /// Returns true if nothing remains but the operator's commands through the old gateway.
  [[nodiscard]] bool awaits_only_operator() const {
    return is_overlapping_ && !uplink_hold_.is_active() && !awaits_old_applications();
  }
  /// Returns true if the latest move's new session exists, and its old one delivers nothing more.
  [[nodiscard]] bool has_old_downlink_ended() const {
    return downlink_end_time_ == kNever && sessions_.find_session(new_id_) != nullptr;
  }
  [[nodiscard]] bool is_active() const { return get_next_timeout() != kNever; }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min({uplink_hold_.get_next_timeout(), overlap_end_time_, downlink_end_time_,
                     failure_time_, probe_timeout_});
  }

 private:
  /// Sets `overlap_end_time_`, and returns for how long the new session's datagrams may then wait.
  [[nodiscard]] wire::DownlinkHold plan_downlink(TimePoint now,
                                                 const connection::Connection& old_connection,
                                                 const connection::Connection& new_connection);
  /// Returns true if the old gateway has not ended its downlink, is unreachable and has left a
  /// probe unanswered, and the new one has answered one. That rules out a slow path and a coverage
  /// gap.
  [[nodiscard]] bool has_old_gateway_failed(TimePoint now, const endpoint::Session& old_session,
                                            const endpoint::Session& new_session);
  void update_downlink(TimePoint now, const endpoint::Session& old_session,
                       const endpoint::Session& new_session);
  void switch_downlink(TimePoint now);

  endpoint::SessionTable& sessions_;
  UplinkHold uplink_hold_{sessions_};
  ConnectionId old_id_{};
  ConnectionId new_id_{};
  SendRate old_rate_;
  Duration relay_delay_{};
  /// The round trip between the new gateway and the operator, or 0 without one.
  Duration new_relay_delay_{};
  Duration transit_time_{};
  bool is_finished_ = true;
  /// Both sessions deliver at once, because the takeover's streams restore the order.
  bool is_overlapping_ = false;
  TimePoint probe_time_ = kNever;     ///< When has_old_gateway_failed probed the sessions.
  TimePoint probe_timeout_ = kNever;  ///< While the old gateway may still answer its probe.
  /// When the robot asks the old gateway to end its downlink at the latest.
  TimePoint overlap_end_time_ = kNever;
  TimePoint downlink_end_time_ = kNever;
  /// When the first datagram arrived on the new session.
  TimePoint arrival_time_ = kNever;
  /// When the old gateway counts as failed, unless it answers before.
  TimePoint failure_time_ = kNever;
};

}  // namespace mpdgram::robot
