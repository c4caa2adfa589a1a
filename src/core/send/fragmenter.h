#pragma once

#include "core/path/path.h"
#include "core/send/outcome_tracker.h"
#include "core/send/send_queue.h"

namespace mpdgram::send {

/// Takes payloads from a SendQueue, whole or in fragments that fit their paths. A datagram takes
/// its sequence number with its last byte, so others can pass a message and need not wait for it.
class Fragmenter {
 public:
  Fragmenter(SendQueue& queue, OutcomeTracker& outcomes) : queue_(queue), outcomes_(outcomes) {}

  /// Moves as much of the next datagram of `channel` to `packet` as `path` carries. Sets its
  /// identifiers, and the fragment and the predecessors in its Datagram option.
  void take_payload(TimePoint now, ChannelQueue& channel, const path::Path& path,
                    path::OutgoingPacket& packet);
  /// Removes the oldest batch of `channel`, and refuses its datagrams for `reason`. A partly
  /// transmitted message cannot be refused: it takes a sequence number, so it becomes a gap and its
  /// outcome is unknown.
  void drop_batch(TimePoint now, ChannelQueue& channel, RefusalReason reason);

 private:
  void record_predecessor(std::optional<PathSlot> slot);

  SendQueue& queue_;
  OutcomeTracker& outcomes_;
  PayloadPool::Handle transmitted_payload_;
  std::uint32_t next_message_number_ = 0;
  /// The paths of the latest datagrams. An abandoned message has none.
  std::array<std::optional<PathSlot>, wire::kPredecessorCount> predecessor_slots_{};
};

}  // namespace mpdgram::send
