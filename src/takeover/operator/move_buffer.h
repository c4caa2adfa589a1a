#pragma once

#include <optional>

#include "base/deadline_queue.h"
#include "takeover/operator/link.h"

namespace mpdgram::takeover {

/// A relayed datagram that owns its payload.
struct HeldDatagram {
  Link* link = nullptr;
  Delivery delivery;         ///< Without its payload.
  RelayedDatagram datagram;  ///< Without its payload.
  std::vector<std::byte> payload;
};

/// Holds what a robot's new gateway relays in a planned move, until the stream from the old gateway
/// has ended. Either gateway may be the nearer one.
class MoveBuffer {
 public:
  /// Starts to hold the datagrams of the connections after `previous_epoch`.
  void start_holding(Epoch previous_epoch) { previous_epoch_ = previous_epoch; }
  /// Returns false if `datagram` need not wait.
  [[nodiscard]] bool hold_datagram(Link& link, const Delivery& delivery,
                                   const RelayedDatagram& datagram) {
    if (previous_epoch_ == 0 || datagram.epoch <= previous_epoch_) {
      return false;
    }
    HeldDatagram held{
        &link, delivery, datagram, {datagram.payload.begin(), datagram.payload.end()}};
    held.delivery.payload = held.datagram.payload = {};
    held_.push_back({.value = std::move(held), .deadline = delivery.deadline - kReadMargin});
    return true;
  }
  /// Ends the holding, and returns the oldest datagram that is still held.
  [[nodiscard]] std::optional<HeldDatagram> release_datagram() {
    previous_epoch_ = 0;
    return held_.pop_due(kNever);
  }

  /// Returns the connection whose end the datagrams wait for, or 0.
  [[nodiscard]] Epoch get_previous_epoch() const { return previous_epoch_; }
  /// Returns when the datagrams can wait no longer. The oldest has the earliest time of all.
  [[nodiscard]] TimePoint get_release_time() const {
    return held_.empty() ? kNever : held_[0].deadline;
  }

 private:
  /// Leaves an application time to read a datagram.
  static constexpr Duration kReadMargin = std::chrono::milliseconds{10};

  Epoch previous_epoch_ = 0;
  DeadlineQueue<HeldDatagram> held_;
};

}  // namespace mpdgram::takeover
