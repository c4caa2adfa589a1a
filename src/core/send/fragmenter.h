#pragma once

#include "core/path/path.h"
#include "core/send/send_queue.h"

namespace mpdgram::send {

/// A datagram or fragment that has left the queue.
struct Transmission {
  PathSlot slot = 0;
  SequenceNumber sequence = 0;
  estimation::PeerTime deadline;
  wire::DatagramOption option;
  Payload payload;  ///< Valid until the next transmission.
};

/// Takes payloads from a SendQueue, whole or in fragments that fit their paths, and records which
/// paths the latest datagrams took.
class Fragmenter {
 public:
  /// The datagram of which only some fragments were transmitted. No other datagram may leave before
  /// the rest, because the receiver infers losses from the order on each subflow.
  struct PartialMessage {
    SequenceNumber sequence = 0;
    Priority priority = Priority::normal;
    PathSlot latest_slot = 0;
    std::bitset<kMaxSubflows> slots;
  };

  /// Moves as much of the next datagram of `batch` from `queue` to `transmission` as `path`
  /// carries.
  void take_payload(SendQueue& queue, const QueuedBatch& batch, const path::Path& path,
                    Transmission& transmission);
  /// Ends the partial message, whose remainder the caller has removed from the queue.
  void abandon_message();

  [[nodiscard]] const std::optional<PartialMessage>& get_partial_message() const {
    return partial_message_;
  }

 private:
  void record_predecessor(PathSlot slot);

  std::optional<PartialMessage> partial_message_;
  PayloadPool::Handle transmitted_payload_;
  std::array<PathSlot, wire::kPredecessorCount> predecessor_slots_{};
};

}  // namespace mpdgram::send
