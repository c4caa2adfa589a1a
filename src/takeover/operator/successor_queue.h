#pragma once

#include <map>
#include <set>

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

  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  using Position = std::pair<Epoch, SequenceNumber>;
  struct Entry {
    HeldDatagram held;
    TimePoint deadline;
    std::uint64_t arrival_index = 0;
  };
  /// Is never empty. Only its first datagram can leave, so no operation scans the others.
  struct Channel {
    std::multimap<Position, Entry> datagrams;
    std::multiset<TimePoint> deadlines;
    Position last_boundary;  ///< Of the datagrams that start or end a batch.
  };

  const RelayReceiver& receiver_;
  const BatchGuard& batches_;
  std::map<ChannelId, Channel> channels_;
  std::uint64_t arrival_count_ = 0;
};

}  // namespace mpdgram::takeover
