#pragma once

#include <array>
#include <bitset>

#include "base/path_slot.h"
#include "base/payload_pool.h"
#include "base/ring_queue.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::send {

/// Returns how many packets carry a payload of `size` bytes on a path with the full MTU.
[[nodiscard]] constexpr std::size_t count_packets(std::size_t size) {
  return size <= kMaxPayloadSize ? 1 : 1 + (size - 1) / (kMaxPayloadSize - wire::kFragmentOverhead);
}

/// Returns about how many UDP payload bytes those packets have.
[[nodiscard]] constexpr std::size_t count_packet_bytes(std::size_t size) {
  return size + count_packets(size) * wire::kDataPacketOverhead;
}

/// What remains of an admitted batch.
struct QueuedBatch {
  [[nodiscard]] bool has_started() const { return paced_slots.any(); }

  SendId next_send_id = 0;
  SendToken next_token = 0;
  std::size_t remaining_count = 0;
  std::size_t packet_count = 0;  ///< Of the whole batch, by count_packets.
  std::size_t max_payload_size = 0;
  TimePoint deadline;
  /// When the batch is refused if it has not started.
  TimePoint start_deadline;
  Duration lifetime{};
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  /// Whether the next datagram is the batch's first, and how many of its bytes were transmitted.
  bool is_first_datagram = true;
  std::uint32_t offset = 0;
  /// The paths whose pacers let the batch start, and which therefore take all of it.
  std::bitset<kMaxSubflows> paced_slots;
};

/// The admitted batches that are not wholly transmitted, in order of arrival for each priority.
class SendQueue {
 public:
  void push_batch(const QueuedBatch& description, Batch payloads, PayloadPool& pool);
  /// Returns the oldest batch of `priority`, or null.
  [[nodiscard]] QueuedBatch* find_batch(Priority priority);
  /// Returns the bytes of that batch's next datagram that were not transmitted yet.
  [[nodiscard]] Payload get_remaining_payload(Priority priority) const;
  /// Notes the transmission of `size` of those bytes, which are not all of them.
  void advance_offset(Priority priority, std::size_t size);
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

  void subtract_bytes(Priority priority, std::size_t byte_count);

  std::array<std::size_t, kPriorityCount> bytes_{};
  std::array<Level, kPriorityCount> levels_;
};

}  // namespace mpdgram::send
