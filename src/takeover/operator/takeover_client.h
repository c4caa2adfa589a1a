#pragma once

#include <set>
#include <string>

#include "takeover/operator/command_route.h"
#include "takeover/operator/event_sequencer.h"
#include "takeover/operator/health_monitor.h"
#include "takeover/operator/lease_client.h"
#include "takeover/operator/link.h"
#include "takeover/operator/move_buffer.h"
#include "takeover/operator/relay_receiver.h"
#include "takeover/operator/robot_selector.h"
#include "takeover/operator/successor_queue.h"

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
  /// Called with each new RelayReceiver::get_raised_epoch, before the applications see that epoch.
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
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(move_buffer_.get_release_time(), successors_.get_next_timeout());
  }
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
  void handle_relayed_datagram(Link& link, const Delivery& delivery,
                               const RelayedDatagram& datagram);
  /// `message` is the decoded payload of a datagram on kControlChannel.
  void append_to_stream(Link& link, const Delivery& delivery, const RelayedDatagram& datagram,
                        const std::optional<ControlMessage>& message);
  void release_successors(TimePoint now);
  void accept_datagram(Link& link, const Delivery& delivery, const RelayedDatagram& datagram,
                       const std::optional<ControlMessage>& message);
  void record_arrival(TimePoint now, Link& link, Epoch epoch);
  [[nodiscard]] bool is_robot_silent(TimePoint now) const;
  /// See OperatorState::is_searching. Returns its value in a request on `link`.
  [[nodiscard]] bool is_searching(TimePoint now, const Link& link) const;
  void write_delivery(Delivery delivery);
  void handle_planned_move(const Link& link, Epoch previous_epoch, Epoch epoch);
  void route_commands(Link& link, Epoch epoch);
  void update_route();
  /// Returns true if the robot's control message belongs to the selected instance's stream.
  [[nodiscard]] bool check_sender(TimePoint now, TimePoint send_time, Epoch epoch,
                                  const ControlMessage& message);
  void handle_robot_message(TimePoint now, TimePoint send_time, const ControlMessage& message);
  void handle_drop_report(const DropReport& report, std::string_view reporter_name);
  /// Logs and returns a refusal that no endpoint has seen.
  [[nodiscard]] SendResult refuse_commands(Batch batch, RefusalReason reason) const;
  void attribute_refusal(RefusalReason reason, std::uint64_t count);
  /// Counts only while the lease is held, because no datagram is relayed otherwise.
  void count_stream(const StreamCounts& counts);
  void write_stream_events();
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
  const Link* previous_link_ = nullptr;  ///< The `robot_link_` before the latest change.
  CommandRoute route_;                   ///< Its link differs from `robot_link_` during a move.
  Epoch moving_epoch_ = 0;  ///< The latest connection that has begun with a planned move.
  Epoch status_epoch_ = 0;  ///< Of the selected instance's latest status.
  MoveBuffer move_buffer_;
  RobotSelector selector_;
  CommandTracker commands_{config_.session};
  EventSequencer events_{host_, config_.robot_name, commands_};
  LeaseClient lease_;
  RelayReceiver receiver_{config_.raised_epoch};
  BatchGuard batches_;
  SuccessorQueue successors_{receiver_, batches_};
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
