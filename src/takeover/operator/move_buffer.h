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

/// Returns a copy of `datagram` that is due shortly before its deadline.
[[nodiscard]] inline DeadlineQueue<HeldDatagram>::Entry make_held_entry(
    Link& link, const Delivery& delivery, const RelayedDatagram& datagram) {
  // Leaves an application time to read the datagram.
  constexpr Duration kReadMargin = std::chrono::milliseconds{10};
  HeldDatagram held{&link, delivery, datagram, {datagram.payload.begin(), datagram.payload.end()}};
  held.delivery.payload = held.datagram.payload = {};
  return {.value = std::move(held), .deadline = delivery.deadline - kReadMargin};
}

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
    held_.push_back(make_held_entry(link, delivery, datagram));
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
  Epoch previous_epoch_ = 0;
  DeadlineQueue<HeldDatagram> held_;
};

}  // namespace mpdgram::takeover
