#pragma once

#include <list>
#include <set>

#include "takeover/operator/command_route.h"
#include "takeover/operator/command_tracker.h"
#include "takeover/operator/health_monitor.h"
#include "takeover/operator/lease_client.h"
#include "takeover/operator/robot_locator.h"
#include "takeover/operator/robot_selector.h"
#include "takeover/stream/robot_stream.h"

namespace mpdgram::takeover {

struct StationConfig {
  Duration acquire_timeout = std::chrono::seconds{5};
  /// The longest lifetime of the operator's channels. No lease is requested for a robot that is
  /// too distant for it.
  Duration max_lifetime = kMaxLifetime;
  /// The applications read a driver's commands on channel N as the observed robot's channel
  /// N + this. By default, no channel is that high.
  ChannelId command_channel_offset = kControlChannel;
  /// What the previous process has last passed to `store_epoch`.
  Epoch latest_epoch = 0;
  /// Called with each new epoch before the applications see it.
  std::function<void(Epoch)> store_epoch = [](Epoch /*epoch*/) {};
  /// Whether a new epoch is at least the robot's. That can have 61 bits, and raises all later ones.
  bool follows_robot_epochs = true;
};

/// What the robots of an OperatorStation share.
struct StationContext {
  StationConfig config;
  api::InternalStation& endpoint;
  Host& host;
  std::deque<Link> links;
  std::string incompatibility;  ///< Describes the latest Unsupported message of a gateway.
  TimePoint timeout = kNever;   ///< No robot needs handle_timeout earlier.
  std::uint64_t max_bits_per_second = 0;        ///< See OperatorStation::limit_rate.
  GrantError grant_refusal = GrantError::none;  ///< See GrantRenewer::get_refusal.
  /// Whether the latest grant lets the operator drive the named robot. Null: it is not known.
  std::function<bool(std::string_view)> may_drive_robot;

  /// Logs and returns a refusal that the endpoint has not seen.
  [[nodiscard]] SendResult refuse_commands(Batch batch, RefusalReason reason) const;
};

/// Observes or drives one robot. It presents the links to all gateways to the applications as one
/// connection to the robot, and sends commands on the link through which the robot last sent.
/// OperatorStation documents the functions that it forwards.
class RobotClient {
 public:
  RobotClient(StationContext& context, PeerId peer, std::string_view name);
  RobotClient(const RobotClient&) = delete;
  RobotClient& operator=(const RobotClient&) = delete;

  void acquire_lease(LeaseId lease_id);
  void release_lease();
  void set_observing(bool is_observing);
  [[nodiscard]] SendResult send_commands(Batch batch, const SendOptions& options);
  void announce_readers();

  /// The gateway of `link` has sent each message at or after `send_time`.
  void handle_message(Link& link, TimePoint send_time, const RelayedMessage& relayed);
  void handle_message(Link& link, TimePoint send_time, const RelayedReset& reset);
  void handle_message(Link& link, TimePoint send_time, const GatewayAnswer& answer);
  void handle_datagram(const Link& link, const Delivery& delivery, const RelayedDatagram& datagram);
  void handle_drop_report(const DropReport& report, std::string_view reporter_name);
  /// The gateway of `link` has accepted a renewal, which may permit more or less.
  void handle_new_grant(const Link& link);
  void handle_event(const Link& link, const Event& event);
  /// Returns false once it has ended all access, reported all outcomes and closed all leases.
  [[nodiscard]] bool handle_tick(TimePoint now);
  void handle_timeout(TimePoint now);

  [[nodiscard]] const std::string& get_name() const { return events_.get_robot_name(); }
  [[nodiscard]] StreamId get_stream_id() const { return stream_.get_id().value_or(StreamId{}); }
  [[nodiscard]] const AccessChange& get_access() const { return access_; }
  [[nodiscard]] const std::string& get_holder_name() const { return view_.get_holder_name(); }
  /// Returns true until all takeovers have finished, and their commands have their outcomes.
  [[nodiscard]] bool has_takeover() const;
  /// Returns false if it only repeats a release, of which the applications learn nothing.
  [[nodiscard]] bool has_access() const { return is_observing_ || has_takeover(); }
  /// Returns true while an exit would leave a lost command without a gap at the robot.
  [[nodiscard]] bool delays_exit() const;
  /// Returns the link through which the robot last sent, or null.
  [[nodiscard]] const Link* get_link() const { return robot_link_; }
  [[nodiscard]] DatagramPosition get_next_command_position() const;
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now) const;

 private:
  struct Takeover {
    LeaseClient lease;
    CommandTracker commands;
    /// Another one than the selected, at a gateway that had not answered before the acquisition.
    std::optional<InstanceId> late_instance;
  };

  /// Returns the oldest takeover that has not finished, or null.
  [[nodiscard]] Takeover* find_takeover() const;
  /// Returns the takeover that the requests describe, or null. A later one waits for its closure.
  [[nodiscard]] Takeover* find_requesting_takeover() const;
  /// Leaves the applications as a removal of this object would, while a closure may continue.
  void end_access();
  void abandon_closures();
  void handle_status(Link& link, TimePoint send_time, Epoch epoch, LeaseStatus& status);
  [[nodiscard]] bool is_holder() const;
  /// Follows the robot to the connection `epoch` that has brought `status`. Returns false if the
  /// status is outdated or from another robot.
  [[nodiscard]] bool follow_robot(Link& link, TimePoint send_time, Epoch epoch,
                                  const LeaseStatus& status);
  void inherit_paths(const Link& link, const Link& source);
  /// Gives `link`, if it is idle, the rates and the reorder tolerance of a busy one, so that the
  /// robot's first datagrams there are not lost to learning them.
  void prepare_idle_link(const Link& link);
  /// Gives the applications an epoch above all earlier ones, of any robot.
  void start_epoch();
  /// Keeps the time since the previous subscription out of the gaps. Until then, the last datagrams
  /// of that one need the gaps between them.
  void start_subscription();
  void update_stream(TimePoint now, const LeaseStatus& status, bool is_own);
  void apply_status(TimePoint now, TimePoint send_time, LeaseStatus status);
  void end_connection(const Reset& reset);
  void record_arrival(TimePoint now);
  [[nodiscard]] bool is_robot_silent(TimePoint now) const;
  /// Returns true if the robot is connected to a gateway that answers the operator.
  [[nodiscard]] bool has_reachable_gateway() const;
  /// Returns from when the robot may be at a gateway that the operator cannot reach, or kNever.
  [[nodiscard]] TimePoint get_search_start(TimePoint now) const;
  /// Returns true if `link` has a much shorter round trip than the robot's.
  [[nodiscard]] bool is_faster_link(const Link& link) const;
  [[nodiscard]] bool has_faster_link() const;
  [[nodiscard]] bool is_searching(TimePoint now) const;
  /// Returns OperatorState::is_searching for a request on `link`.
  [[nodiscard]] bool is_searching_at(TimePoint now, const Link& link) const;
  void write_delivery(Direction direction, Delivery delivery);
  void set_route(Link& link, bool is_planned_move);
  void update_route();
  void attribute_refusal(RefusalReason reason, std::uint64_t count);
  /// Has the applications try again if a batch was refused as would_block.
  void unblock_senders();
  [[nodiscard]] bool is_route_grant_outdated() const;
  void update_lease(TimePoint now, LeaseClient& lease, std::string_view blocking_reason);
  void update_health(TimePoint now);
  /// Starts to acquire if that is due, and reports a change of the access, or any if `is_forced`.
  void update_access(bool is_forced = false);

  [[nodiscard]] ChannelSet get_read_channels(Direction direction) const;
  /// Sends a request to each gateway that needs one. See RobotLocator::take_request.
  void send_requests(Duration interval = {});
  void send_request(const Link& link, const SendOptions& options);
  /// Returns why the lease may not be requested yet, or an empty string.
  [[nodiscard]] std::string check_route(TimePoint now) const;
  /// Returns why the robot is not heard or its lease is not held, or an empty string.
  [[nodiscard]] std::string describe_blocking_reason(TimePoint now) const;

  StationContext& context_;
  UplinkWriter events_;
  LeaseView view_;
  RobotLocator locator_{context_.links};
  RobotSelector selector_;
  RobotStream stream_;
  /// A finished one stays until its commands have their outcomes, and its lease is closed.
  mutable std::list<Takeover> takeovers_;
  bool is_observing_ = false;
  AccessChange access_;  ///< The latest that was reported.
  std::string failure_;  ///< Of the latest takeover.
  std::string logged_reason_;
  TimePoint reason_log_time_;
  bool is_lease_forbidden_ = false;  ///< A gateway has said so of the grant, during this takeover.
  std::string incompatibility_;      ///< Describes the robot's latest Unsupported message.

  Link* robot_link_ = nullptr;
  CommandRoute route_;     ///< Its link differs from `robot_link_` before a failover.
  Epoch robot_epoch_ = 0;  ///< Of the robot's latest connection that has brought a status.
  Epoch first_epoch_ = 0;  ///< See LeaseStatus.
  Epoch ended_epoch_ = 0;  ///< Of the latest connection that has ended outside a planned move.
  std::uint32_t term_ = 0;
  /// Set while the robot has left `robot_epoch_` in a planned move, and no status has followed.
  TimePoint move_deadline_ = kNever;
  bool is_move_planned_ = false;  ///< No Reset has followed the robot's latest message.
  bool has_waited_for_holder_ = false;
  bool is_stream_expected_ = false;
  TimePoint last_arrival_time_;      ///< Of the robot's datagrams, or else of the first request.
  TimePoint silence_time_ = kNever;  ///< When the robot counts as unreachable.
  /// Since when the commands outlast their lifetime on the robot's link, beside a faster one.
  TimePoint slow_route_time_ = kNever;
  Duration longest_arrival_interval_{};  ///< Among the recent ones.

  HealthMonitor monitor_;
  HealthReporter reporter_;
  api::DropTally unconsumed_datagrams_;
  SendOptions control_options_ = kControlSendOptions;
  ChannelSet read_channels_;          ///< Those of the latest announce_readers.
  std::uint32_t reader_version_ = 0;  ///< See OperatorState.
  /// Those on which no command can overtake the latest request. Used only during a preemption.
  std::set<std::uint16_t> ordered_subchannels_;
  bool is_blocked_ = false;
};

}  // namespace mpdgram::takeover
