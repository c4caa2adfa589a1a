#pragma once

#include <functional>

#include "api/internal_endpoint.h"
#include "takeover/drop_counters.h"
#include "takeover/lease/command_ledger.h"
#include "takeover/lease/command_recorder.h"
#include "takeover/lease/downlink_writer.h"
#include "takeover/lease/lease.h"
#include "takeover/lease/link_reporter.h"
#include "takeover/lease/move_coordinator.h"
#include "takeover/lease_policy.h"
#include "takeover/lease_view.h"
#include "takeover/stream/stream_sender.h"

namespace mpdgram::takeover {

struct LeaseServerConfig {
  LeaseSettings lease;
  RobotIdentity identity;
  TransportPolicy policy;  ///< Applies while nobody holds the lease.
  /// The shortest lifetime of the robot's channels.
  Duration uplink_lifetime = kDefaultLifetime;
  /// What the robot's previous process has last passed to `store_lease`.
  std::optional<StoredLease> previous_lease;
  /// Called before each change of the lease takes effect.
  std::function<void(const std::optional<StoredLease>&)> store_lease;
};

/// A robot's side of a takeover. It stands between the endpoint and the applications: it answers
/// operators, passes on only the commands that the lease permits, and reports the robot's own
/// drops.
class LeaseServer {
 public:
  LeaseServer(LeaseServerConfig config, api::InternalRobot& robot, Host& host);

  void handle_delivery(const Delivery& delivery);
  /// Also passes `event` to the applications.
  void handle_event(const Event& event);
  void handle_tick(TimePoint now);
  /// Must be called at get_next_timeout, and after each run of the endpoint unless that is kNever.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(commands_.get_stream().get_next_timeout(), writer_.get_next_timeout());
  }
  /// Starts an orderly shutdown, which is complete when the endpoint is closed.
  ///
  /// A driven robot obeys its operator while it collects the outcomes of its own datagrams, and
  /// then resets the connection at once. A restart thus interrupts commands no longer than a crash.
  void start_shutdown();

  /// `options` needs a token.
  [[nodiscard]] SendResult send_batch(Batch batch, SendOptions options);
  /// Returns the rate of the slower leg while the lease is held.
  [[nodiscard]] SendRate get_send_rate() const;
  /// Returns an empty string if nobody holds the lease.
  [[nodiscard]] const std::string& get_holder_name() const { return view_.get_holder_name(); }
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now) const {
    return health_.get_diagnosis(now);
  }

 private:
  void handle_command(TimePoint now, const Delivery& delivery, const Command& command);
  void resume_command(const Delivery& delivery);
  void handle_request(TimePoint now, const Delivery& delivery, const LeaseRequest& request);
  void handle_connected(TimePoint now, const Event& event);
  void handle_reset(TimePoint now, Epoch epoch, const Reset& reset);
  void write_command(LeaseId lease_id, const Delivery& delivery);
  void drop_command(const Delivery& delivery);
  /// Returns false if `gap` can only be of commands and control messages.
  [[nodiscard]] bool can_have_gateway_datagram(TimePoint now, Epoch epoch, const Gap& gap) const;
  [[nodiscard]] bool has_subscribers() const {
    return !get_holder_name().empty() || observed_channels_.any();
  }
  [[nodiscard]] RouteId get_route() const { return RouteId{std::uint64_t{epoch_}}; }
  void detect_pause(TimePoint now);
  void apply_lease_change(TimePoint now);
  void continue_shutdown(TimePoint now);
  [[nodiscard]] std::uint32_t get_sequence_excess() const;
  void repeat_status(TimePoint now);
  void send_status(TimePoint now, std::optional<LinkQuality> link_quality = std::nullopt,
                   std::uint64_t closed_lease_digest = 0);
  bool send_message(const ControlMessage& message);

  LeaseServerConfig config_;
  api::InternalRobot& robot_;
  Host& host_;
  Lease lease_;
  std::optional<StoredLease> stored_lease_ = config_.previous_lease;
  LeaseView view_;
  DownlinkWriter writer_{robot_, host_,
                         config_.lease.exempt_channels.empty()
                             ? DownlinkWriter::CommandHandler{}
                             : std::bind_front(&LeaseServer::resume_command, this)};
  CommandLedger commands_{config_.identity.instance,
                          std::bind_front(&LeaseServer::write_command, this),
                          [this](std::string_view operator_name, std::uint64_t count) {
                            writer_.write_gap(0, {0, count}, operator_name);
                          }};
  /// By connection, the sequence number from which the gateway's applications have sent nothing
  /// because of the lease, or nothing while the gateway states that they may.
  std::map<Epoch, std::optional<SequenceNumber>> exclusive_starts_;
  StreamSender uplink_;
  BatchBuffer stream_batch_;
  MoveCoordinator moves_{robot_, lease_};
  LinkReporter links_;
  CommandRecorder recorder_{robot_, config_.identity.instance};
  HealthReporter health_{host_, "robot"};
  std::optional<SendRate> operator_rate_;
  DropCounters drops_;
  api::DropTally unconsumed_commands_;
  ChannelSet observed_channels_;       ///< Those that a recent request has named.
  ChannelSet next_observed_channels_;  ///< Replaces them at `observation_expiry_`.
  TimePoint observation_expiry_ = TimePoint::min();
  Epoch epoch_ = 0;                 ///< Of the latest connection.
  SequenceNumber arrived_end_ = 0;  ///< Follows the latest datagram of that connection.
  Epoch first_epoch_ = 0;           ///< See LeaseStatus.
  bool is_connected_ = false;
  /// No request has arrived on the latest connection, so its gateway may have no status.
  bool is_status_due_ = false;
  TimePoint status_time_ = TimePoint::min();  ///< Of the latest status.
  /// Until then, a gateway may have missed the end of the lease.
  TimePoint announced_expiry_ = TimePoint::min();
  TimePoint run_time_ = kNever;  ///< Of the latest tick or delivery.
  SendOptions control_options_ = kControlSendOptions;
  Milliseconds request_age_{};               ///< See LeaseStatus.
  std::uint64_t pending_outcome_count_ = 0;  ///< Of the applications' datagrams.
  TimePoint shutdown_deadline_ = kNever;
  /// Until then, statuses report that another robot has displaced this one.
  TimePoint displacement_expiry_ = TimePoint::min();
};

}  // namespace mpdgram::takeover
