#pragma once

#include "takeover/host.h"
#include "takeover/operator/command_tracker.h"

namespace mpdgram::takeover {

/// Passes all datagrams and events to an operator's applications, as those of an endpoint: an
/// epoch's Connected is first, its Reset is last, and its sequence numbers increase. An event
/// without a connection has epoch 0. An epoch outlasts the robot's planned moves.
class UplinkWriter {
 public:
  /// `previous_epoch` is the last one of the previous takeover of this robot.
  UplinkWriter(Host& host, std::string robot_name, CommandTracker& commands, Epoch previous_epoch)
      : host_(host),
        robot_name_(std::move(robot_name)),
        commands_(commands),
        latest_epoch_(previous_epoch) {}

  /// Returns the epoch of the next write_connected, if the robot's is `robot_epoch`.
  [[nodiscard]] Epoch get_next_epoch(Epoch robot_epoch) const {
    return std::max(robot_epoch, latest_epoch_ + 1);
  }
  void write_connected(Epoch epoch);
  /// A Reset may have to stop a robot, so the outcomes of the commands on `link` are `unknown` at
  /// once.
  void write_reset(const Reset& reset, const Link* link);
  void write_delivery(Delivery delivery);
  void write_gap(std::uint64_t count);
  /// Also logs which commands on `link` an unknown outcome refers to.
  void write_event(const EventDetail& detail, const Link* link = nullptr);
  void set_reachability(bool is_reachable);
  /// Writes the PendingCommands to the log of `link` if they have changed.
  void record_pending_commands(const Link& link);

  /// Returns 0 without a connection.
  [[nodiscard]] Epoch get_epoch() const { return is_connected_ ? latest_epoch_ : Epoch{}; }

 private:
  Host& host_;
  std::string robot_name_;
  CommandTracker& commands_;
  Epoch latest_epoch_;
  bool is_connected_ = false;
  bool is_reachable_ = true;
  SequenceNumber next_sequence_ = 0;
  std::optional<PendingCommands> recorded_commands_;
};

}  // namespace mpdgram::takeover
