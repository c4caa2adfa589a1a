#pragma once

#include "core/endpoint/session_table.h"

namespace mpdgram::robot {

/// Keeps the order of both directions across a planned move, and loses nothing, for an application
/// that both gateways serve, whatever their distances.
///
/// Uplink: new datagrams wait until the old gateway reports that it has settled the earlier ones,
/// or until those have expired. Downlink: the new session's datagrams wait for the last one of the
/// old session. The robot has the old gateway end its downlink once the application has evidently
/// switched, or earlier if a datagram could not wait for that request's round trip. In both
/// directions, the sender refuses a datagram that would expire while it waits.
class Handover {
 public:
  explicit Handover(endpoint::SessionTable& sessions) : sessions_(sessions) {}

  /// Notes a batch that the current session has accepted.
  void record_batch(TimePoint now, const SendOptions& options);
  /// See RobotCore::set_relay_delay.
  void set_relay_delay(Duration delay) { relay_delay_ = delay; }
  /// Starts the move from `old_id` to `new_id`, which must be live sessions.
  void start(TimePoint now, ConnectionId old_id, ConnectionId new_id);
  /// Call it after every input to either session.
  void update_state(TimePoint now);
  /// Closes the old session, and holds nothing any longer.
  void finish(TimePoint now);

  [[nodiscard]] bool is_holding_uplink() const { return uplink_end_time_ != kNever; }
  /// While the uplink is held: returns from when `channel` needs no report of the old gateway.
  [[nodiscard]] TimePoint get_release_time(ChannelId channel) const {
    return is_exempt(channel)
               ? kDistantPast
               : std::min(std::max(old_channel_deadlines_[channel], flush_time_), uplink_end_time_);
  }
  /// Returns true if the uplink is held, but not `channel`.
  [[nodiscard]] bool is_exempt(ChannelId channel) const {
    return is_holding_uplink() && (exempt_mask_ & wire::MoveTiming::get_channel_bit(channel)) != 0;
  }
  /// Returns that time, or the earlier one at which the report is expected.
  [[nodiscard]] TimePoint predict_release_time(TimePoint now, ChannelId channel) const {
    return std::min(get_release_time(channel), now < report_time_ ? report_time_ : kNever);
  }
  /// Returns the lifetime that a held batch needs after its release, on all of its legs.
  [[nodiscard]] Duration get_transit_time() const { return transit_time_ + new_relay_delay_; }
  /// Returns the old session's last send rate.
  [[nodiscard]] SendRate get_old_rate() const { return old_rate_; }
  [[nodiscard]] bool is_active() const { return get_next_timeout() != kNever; }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min({uplink_end_time_, overlap_end_time_, downlink_end_time_, failure_time_});
  }

 private:
  /// Sets `overlap_end_time_`, and returns for how long the new session's datagrams may then wait.
  [[nodiscard]] wire::DownlinkHold plan_downlink(TimePoint now,
                                                 const connection::Connection& old_connection,
                                                 const connection::Connection& new_connection);
  /// Returns true if the old gateway has not ended its downlink and is unreachable, and the new one
  /// has since answered a probe, which rules out a coverage gap.
  [[nodiscard]] bool has_old_gateway_failed(TimePoint now, const endpoint::Session& old_session,
                                            const endpoint::Session& new_session);
  void close_old_session(TimePoint now);
  void update_downlink(TimePoint now, const endpoint::Session& old_session,
                       const endpoint::Session& new_session);
  void release_uplink(TimePoint now);
  void switch_downlink(TimePoint now);

  endpoint::SessionTable& sessions_;
  ConnectionId old_id_{};
  ConnectionId new_id_{};
  SendRate old_rate_;
  Duration relay_delay_{};
  /// The round trip between the new gateway and the operator, or 0 without one.
  Duration new_relay_delay_{};
  Duration transit_time_{};
  std::uint16_t exempt_mask_ = 0;
  /// Whether has_old_gateway_failed has closed the old session, which the uplink's hold outlasts.
  bool has_closed_old_session_ = false;
  TimePoint probe_time_ = kNever;  ///< When that function probed the new session.
  TimePoint uplink_end_time_ = kNever;
  TimePoint flush_time_;   ///< Until then a channel also waits for the other channels.
  TimePoint report_time_;  ///< When the old gateway's report is expected.
  /// When the robot asks the old gateway to end its downlink at the latest.
  TimePoint overlap_end_time_ = kNever;
  TimePoint downlink_end_time_ = kNever;
  /// When the first datagram arrived on the new session.
  TimePoint arrival_time_ = kNever;
  /// When the old gateway counts as failed, unless it answers before.
  TimePoint failure_time_ = kNever;
  /// The latest deadline on each channel: at present, and at the start of the move.
  std::array<TimePoint, ChannelSet{}.size()> channel_deadlines_{};
  std::array<TimePoint, ChannelSet{}.size()> old_channel_deadlines_{};
};

}  // namespace mpdgram::robot
