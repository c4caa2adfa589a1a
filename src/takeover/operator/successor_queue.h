#pragma once

#include "takeover/batch_guard.h"
#include "takeover/operator/move_buffer.h"
#include "takeover/operator/relay_receiver.h"

namespace mpdgram::takeover {

/// Holds the robot's datagrams that an operator's applications may not get yet, at most until
/// shortly before their deadlines.
///
/// A deferred batch is released at once and between the stream's batches, because other datagrams
/// of its priority may arrive while it does.
class SuccessorQueue {
 public:
  /// Both must outlive this object.
  SuccessorQueue(const RelayReceiver& receiver, const BatchGuard& batches)
      : receiver_(receiver), batches_(batches) {}

  /// Returns true if `datagram`, which is no placeholder, must be held.
  [[nodiscard]] bool must_wait(const RelayedDatagram& datagram) const;
  /// Holds `datagram` as a deferred one, so it needs a placeholder.
  void hold_datagram(Link& link, const Delivery& delivery, RelayedDatagram datagram);
  /// Removes the oldest datagram that need not or cannot wait any longer.
  [[nodiscard]] std::optional<HeldDatagram> release_datagram(TimePoint now);

  [[nodiscard]] TimePoint get_next_timeout() const { return held_.get_earliest_deadline(); }

 private:
  [[nodiscard]] bool has_predecessor(const RelayedDatagram& datagram) const;
  /// Returns true if no further datagram of the batch of `datagram` will arrive.
  [[nodiscard]] bool has_batch_end(const RelayedDatagram& datagram) const;

  const RelayReceiver& receiver_;
  const BatchGuard& batches_;
  DeadlineQueue<HeldDatagram> held_;
};

}  // namespace mpdgram::takeover
