#pragma once

#include <set>
#include <string>

#include "takeover/operator/command_route.h"
#include "takeover/operator/health_monitor.h"
#include "takeover/operator/lease_client.h"
#include "takeover/operator/link.h"
#include "takeover/operator/robot_selector.h"
#include "takeover/operator/uplink_writer.h"
#include "takeover/stream/robot_stream.h"

namespace mpdgram::takeover {

struct TakeoverConfig {
  std::string robot_name;
  SessionId session{};
  Duration acquire_timeout{};
  /// The longest lifetime of the operator's channels. No lease is requested for a robot that is
  /// too distant for it.
  Duration max_lifetime = kMaxLifetime;
  /// What the previous takeover of this robot has last passed to `store_raised_epoch`.
  Epoch raised_epoch = 0;
  /// Called with each new epoch before the applications see it.
  std::function<void(Epoch)> store_raised_epoch = [](Epoch /*epoch*/) {};
};

/// An operator's side of a takeover. It presents the links to all gateways to the applications as
/// one connection to the robot, and sends commands on the link through which the robot last sent.
class TakeoverClient {
 public:
  TakeoverClient(TimePoint now, TakeoverConfig config, api::InternalStation& station, Host& host);

  void handle_delivery(const Delivery& delivery);
  void handle_event(const Event& event);
  /// Repeats the request. Must be called every kTickInterval.
  void handle_tick(TimePoint now);
  /// Must be called at get_next_timeout, which only handle_delivery can make earlier.
  void handle_timeout(TimePoint now) { receiver_.handle_timeout(now); }
  [[nodiscard]] TimePoint get_next_timeout() const { return receiver_.get_next_timeout(); }
  /// Each link has its own SendIds, so `options` needs a token, which the outcomes return.
  [[nodiscard]] SendResult send_commands(Batch batch, const SendOptions& options);
  [[nodiscard]] DatagramPosition get_next_command_position() const {
    return {events_.get_epoch(), commands_.get_next_sequence()};
  }
  /// Tells the gateways at once if an application reads a further channel.
  void announce_readers();
  void release_lease(TimePoint now);

  /// A silent robot may have restarted with other settings, or without a record of its lease.
  [[nodiscard]] bool may_have_exempt_channels() const {
    return has_exempt_channels_ || !is_robot_reachable_;
  }
  /// Returns the link through which the robot last sent, or the first one until it has answered.
  [[nodiscard]] const Link& get_main_link() const {
    return robot_link_ != nullptr ? *robot_link_ : links_.front();
  }
  [[nodiscard]] const LeaseClient& get_lease() const { return lease_; }
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now) const;

 private:
  void add_new_links();
  [[nodiscard]] Link& get_link(PeerId gateway);
  void handle_relayed_message(Link& link, const Delivery& delivery, const RelayedMessage& relayed);
  /// Follows the robot to the connection `epoch` that has brought `status`. Returns false if the
  /// status is outdated or from another robot.
  [[nodiscard]] bool follow_robot(Link& link, const Delivery& delivery, Epoch epoch,
                                  const LeaseStatus& status);
  void handle_relayed_reset(const Link& link, const RelayedReset& reset);
  void end_connection(TimePoint now, const Reset& reset);
  void record_arrival(TimePoint now);
  [[nodiscard]] bool is_robot_silent(TimePoint now) const;
  /// See OperatorState::is_searching. Returns its value in a request on `link`.
  [[nodiscard]] bool is_searching(TimePoint now, const Link& link) const;
  void write_delivery(const Delivery& delivery);
  void write_gap(std::uint64_t count);
  void set_route(Link& link, bool is_planned_move);
  void update_route();
  void handle_robot_message(TimePoint now, TimePoint send_time, const ControlMessage& message);
  void handle_drop_report(const DropReport& report, std::string_view reporter_name);
  /// Logs and returns a refusal that no endpoint has seen.
  [[nodiscard]] SendResult refuse_commands(Batch batch, RefusalReason reason) const;
  void attribute_refusal(RefusalReason reason, std::uint64_t count);
  /// Counts only while the lease is held, because no datagram is relayed otherwise.
  void count_stream(const StreamCounts& counts);
  void handle_link_reset(const Link& link, const Reset& reset);
  /// Has the applications try again if a batch was refused as would_block.
  void unblock_senders();
  /// Sends the request on all links, or only on `only_link`.
  void send_requests(const Link* only_link = nullptr, std::uint16_t subchannel = 0,
                     Priority priority = kControlSendOptions.priority);
  /// Returns why the lease may not be requested yet, or an empty string.
  [[nodiscard]] std::string check_route(TimePoint now) const;
  /// Returns why the lease is not held or the robot is not heard, or an empty string.
  [[nodiscard]] std::string describe_blocking_reason(TimePoint now) const;

  TakeoverConfig config_;
  api::InternalStation& station_;
  Host& host_;
  std::deque<Link> links_;
  Link* robot_link_ = nullptr;
  CommandRoute route_;     ///< Its link differs from `robot_link_` before a failover.
  Epoch robot_epoch_ = 0;  ///< Of the robot's latest connection that has brought a status.
  Epoch first_epoch_ = 0;  ///< See LeaseStatus.
  Epoch ended_epoch_ = 0;  ///< Of the latest connection that has ended outside a planned move.
  /// Set while the robot has left `robot_epoch_` in a planned move, and no status has followed.
  TimePoint move_deadline_ = kNever;
  bool is_move_planned_ = false;  ///< No Reset has followed the robot's latest message.
  bool has_waited_for_holder_ = false;
  bool is_stream_expected_ = false;
  RobotSelector selector_;
  CommandTracker commands_{config_.session};
  UplinkWriter events_{host_, config_.robot_name, commands_, config_.raised_epoch};
  LeaseClient lease_;
  RobotStream receiver_{
      config_.robot_name,
      [this](Direction /*direction*/, const Delivery& delivery) { write_delivery(delivery); },
      [this](Direction /*direction*/, std::uint64_t count) { write_gap(count); }};
  HealthMonitor monitor_;
  HealthReporter reporter_;
  api::DropTally unconsumed_datagrams_;
  ChannelSet read_channels_;          ///< Those of the latest announce_readers.
  std::uint32_t reader_version_ = 0;  ///< See OperatorState.
  /// Those on which no command can overtake the latest request. Used only during a preemption.
  std::set<std::uint16_t> ordered_subchannels_;
  bool is_blocked_ = false;
  bool has_exempt_channels_ = true;
  TimePoint start_time_;
  std::string incompatibility_;  ///< Describes the latest Unsupported message.
  TimePoint blocking_reason_log_time_;
  TimePoint last_arrival_time_ = kNever;  ///< Of the robot's datagrams.
  Duration longest_arrival_interval_{};   ///< Among the recent ones.
  bool is_robot_reachable_ = true;
};

}  // namespace mpdgram::takeover
