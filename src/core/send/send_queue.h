#pragma once

#include <array>
#include <bitset>

#include "base/path_slot.h"
#include "base/payload_pool.h"
#include "base/ring_queue.h"

namespace mpdgram::transfer {

/// What remains of an admitted batch.
struct QueuedBatch {
  [[nodiscard]] bool has_started() const { return paced_slots.any(); }

  SendId next_send_id = 0;
  std::size_t remaining_count = 0;
  std::size_t max_payload_size = 0;
  TimePoint deadline;
  /// When the batch is refused if it has not started.
  TimePoint start_deadline;
  Duration lifetime{};
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  /// The paths whose pacers let the batch start, and which therefore take all of it.
  std::bitset<kMaxSubflows> paced_slots;
};

/// The admitted batches that are not wholly transmitted, in order of arrival for each priority.
class SendQueue {
 public:
  void push_batch(const QueuedBatch& description, Batch payloads, PayloadPool& pool);
  /// Returns the oldest batch of `priority`, or null.
  [[nodiscard]] QueuedBatch* find_batch(Priority priority);
  /// Removes the next datagram of that batch, and with its last datagram the batch.
  PayloadPool::Handle pop_payload(Priority priority);

  [[nodiscard]] bool empty() const { return get_bytes(Priority::low) == 0; }
  /// Returns the UDP payload bytes of the queued packets that have `priority` or a higher one.
  [[nodiscard]] std::size_t get_bytes(Priority priority) const {
    return bytes_[static_cast<std::size_t>(priority)];
  }

 private:
  struct Level {
    RingQueue<QueuedBatch> batches;
    RingQueue<PayloadPool::Handle> payloads;
  };

  std::array<std::size_t, kPriorityCount> bytes_{};
  std::array<Level, kPriorityCount> levels_;
};

}  // namespace mpdgram::transfer
