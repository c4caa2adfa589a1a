#pragma once

#include <array>
#include <bitset>

#include "base/deadline_queue.h"
#include "base/duration_math.h"
#include "base/path_slot.h"
#include "base/payload_pool.h"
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

/// A batch of this size, by count_packet_bytes, delays others by under 1 ms at 4 Mbit/s.
inline constexpr std::size_t kMaxSmallBatchBytes = 400;

/// What remains of a batch.
struct QueuedBatch {
  QueuedBatch() = default;
  QueuedBatch(TimePoint now, SendId first_send_id, Batch payloads, const SendOptions& options);

  [[nodiscard]] bool has_started() const { return !is_first_datagram || offset > 0; }
  /// Orders the batches of one priority: the sparse ones first, and then by deadline.
  [[nodiscard]] TimePoint get_sort_time() const {
    return deadline - (is_sparse ? kMaxLifetime : sort_lead);
  }
  /// Returns true for lease messages, and for the `high` datagrams of a takeover.
  [[nodiscard]] bool is_takeover_control() const {
    return channel == kReservedChannel && priority == Priority::high;
  }

  SendId next_send_id = 0;
  SendToken next_token = 0;
  TimePoint deadline;
  /// Ends the wait for a congestion window, which would otherwise fill with nearly late packets.
  TimePoint start_deadline;
  /// The latest sort time of this batch and of those before it on its channel.
  TimePoint effective_sort_time;
  Duration lifetime{};
  Duration sort_lead{};  ///< By how much it is more urgent than its deadline.
  std::size_t remaining_count = 0;
  std::size_t remaining_bytes = 0;  ///< By count_packet_bytes.
  std::size_t packet_count = 0;     ///< Of the whole batch, by count_packets.
  std::size_t max_payload_size = 0;
  /// Of the next datagram: the bytes that have left as fragments, their number and their paths.
  std::uint32_t offset = 0;
  std::uint32_t message_number = 0;
  std::bitset<kMaxSubflows> message_slots;
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  bool is_first_datagram = true;   ///< Whether the next datagram is the batch's first.
  bool is_sparse = false;          ///< See SparseChannelDetector.
  bool is_relayed_stream = false;  ///< It is of a substream of a takeover.
  bool has_relay_header = false;
};

/// The batches of one channel, which leave in order. Only `empty` and `push_batch` need no batch.
class ChannelQueue {
 public:
  void push_batch(TimePoint now, const QueuedBatch& batch, Batch payloads, PayloadPool& pool);
  /// For SendQueue::pop_payload, which counts the bytes.
  PayloadPool::Handle pop_payload();

  [[nodiscard]] bool empty() const { return batches_.empty(); }
  [[nodiscard]] std::size_t get_batch_count() const { return batches_.size(); }
  [[nodiscard]] QueuedBatch& get_oldest_batch() { return batches_.front(); }
  [[nodiscard]] const QueuedBatch& get_newest_batch() const { return batches_.back(); }
  /// Returns the highest priority of all batches, which the oldest one inherits.
  [[nodiscard]] Priority get_priority() const;
  /// Returns when the oldest batch is dropped even if it is not next: at its deadline, or earlier
  /// because one of a higher priority waits behind it.
  [[nodiscard]] TimePoint get_preemption_time() const;
  /// Returns the bytes of the next datagram that were not transmitted yet.
  [[nodiscard]] Payload get_remaining_payload() const {
    return payloads_.front()->get_payload().subspan(batches_.front().offset);
  }

  void prefetch_back() const {
    batches_.prefetch_back();
    payloads_.prefetch_back();
  }

 private:
  RingQueue<QueuedBatch> batches_;
  RingQueue<PayloadPool::Handle> payloads_;
  /// By priority, for each batch: when it or a later one has waited too long for lower priorities.
  std::array<RingQueue<TimePoint>, kPriorityCount> wait_ends_;
};

}  // namespace mpdgram::send
