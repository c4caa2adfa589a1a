#pragma once

#include "takeover/host.h"

namespace mpdgram::takeover {

/// Passes one robot's datagrams and events to an operator's applications, as those of an endpoint:
/// an epoch's Connected is first, its Reset is last, and its sequence numbers increase. An event
/// without a connection has epoch 0. An epoch outlasts the robot's planned moves.
class UplinkWriter {
 public:
  UplinkWriter(Host& host, PeerId peer, std::string robot_name)
      : host_(host), peer_(peer), robot_name_(std::move(robot_name)) {}

  void write_event(const EventDetail& detail) {
    if (const auto* access = std::get_if<AccessChange>(&detail)) {
      is_observed_ = access->observation != AccessState::none;
    }
    host_.write_event({peer_, epoch_, detail}, robot_name_);
  }
  /// Ends an open epoch. An observation has no hole between the two, so its epoch ends as in a
  /// planned move, and its readers lose no queued datagram.
  void write_connected(Epoch epoch) {
    const bool is_reachable = std::exchange(is_reachable_, true) || epoch_ == 0;
    if (epoch_ != 0 && !is_observed_) {
      write_reset({ResetReason::closed});
    }
    const Epoch previous = std::exchange(epoch_, epoch);
    next_sequence_ = 0;
    write_event(Connected{});
    if (previous != 0) {
      host_.write_event({peer_, previous, Reset{ResetReason::closed, true}}, robot_name_);
    }
    set_reachability(is_reachable);
  }
  void write_reset(const Reset& reset) {
    write_event(reset);
    epoch_ = 0;
  }
  void write_delivery(Delivery delivery) {
    delivery.peer = peer_;
    delivery.epoch = epoch_;
    delivery.sequence = std::exchange(next_sequence_, next_sequence_ + 1);
    host_.write_delivery(delivery, robot_name_);
  }
  void write_gap(std::uint64_t count) {
    write_event(Gap{std::exchange(next_sequence_, next_sequence_ + count), count});
  }
  void set_reachability(bool is_reachable) {
    if (std::exchange(is_reachable_, is_reachable) != is_reachable && epoch_ != 0) {
      write_event(Reachability{is_reachable});
    }
  }

  [[nodiscard]] PeerId get_peer() const { return peer_; }
  [[nodiscard]] const std::string& get_robot_name() const { return robot_name_; }
  /// Returns 0 without a connection.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  /// Returns false if the robot has answered, and is now silent.
  [[nodiscard]] bool is_reachable() const { return is_reachable_; }

 private:
  Host& host_;
  PeerId peer_;
  std::string robot_name_;
  Epoch epoch_ = 0;
  bool is_reachable_ = true;
  bool is_observed_ = false;  ///< By the latest AccessChange.
  SequenceNumber next_sequence_ = 0;
};

}  // namespace mpdgram::takeover
