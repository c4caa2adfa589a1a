#pragma once

#include <array>
#include <bitset>
#include <vector>

#include <boost/container/static_vector.hpp>

#include "base/deadline_queue.h"
#include "base/path_slot.h"
#include "base/payload_pool.h"
#include "base/rate_meter.h"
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

/// What was transmitted of a message whose last fragment was not.
struct PartialMessage {
  std::uint32_t offset = 0;
  std::uint32_t number = 0;
  std::bitset<kMaxSubflows> slots;
};

/// The least time that a recent batch with a short lifetime had left when it was admitted.
struct ShortestLifetime {
  Duration remaining_time{};
  TimePoint expiry = kDistantPast;
};

/// What remains of an admitted batch.
struct QueuedBatch {
  [[nodiscard]] bool has_started() const { return !is_first_datagram || has_partial_message(); }
  [[nodiscard]] bool has_partial_message() const { return message.offset > 0; }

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
  std::uint16_t subchannel = 0;
  Priority priority = Priority::normal;

  // SendQueue sets the members below, the first three when it returns the batch.

  /// The highest priority of this batch and those behind it on its channel.
  Priority inherited_priority = Priority::normal;
  /// When the batch is dropped, because one of a higher priority waits behind it on its channel.
  TimePoint preemption_time = kNever;
  /// Of the traffic that may have to follow this batch through a link's queue.
  ShortestLifetime shortest_lifetime;
  std::size_t remaining_bytes = 0;  ///< By count_packet_bytes.
  bool is_first_datagram = true;    ///< Whether the next datagram is the batch's first.
  PartialMessage message;
};

/// The admitted batches that are not wholly transmitted.
///
/// They leave by priority, and within a priority by deadline, so that a long message delays no
/// datagram with a shorter lifetime. There are two exceptions. A batch never passes an earlier one
/// of its channel, which inherits its priority instead. And no datagram comes between the first and
/// the last of another batch of the same priority.
///
/// An operation takes time proportional to the number of channels with batches, however long they
/// are.
class SendQueue {
 public:
  using NextBatches = boost::container::static_vector<QueuedBatch*, kPriorityCount>;

  void push_batch(TimePoint now, QueuedBatch batch, Batch payloads, PayloadPool& pool);
  /// Returns the batches that may transmit next, at most one of each priority, the most urgent
  /// first. They are valid until the queue changes.
  [[nodiscard]] NextBatches list_next_batches();
  /// Returns the oldest batch on the channel of `options`, or null.
  [[nodiscard]] QueuedBatch* find_predecessor(const SendOptions& options);
  /// Returns the batch with the earliest `preemption_time`. The queue must not be empty.
  [[nodiscard]] QueuedBatch& find_first_to_preempt();
  /// Returns the bytes of the next datagram of `batch` that were not transmitted yet.
  [[nodiscard]] Payload get_remaining_payload(const QueuedBatch& batch) const;
  /// Notes the transmission of `size` of those bytes, which are not all of them.
  void advance_offset(QueuedBatch& batch, std::size_t size);
  /// Removes the next datagram of `batch`, and with its last datagram the batch.
  PayloadPool::Handle pop_payload(QueuedBatch& batch);

  [[nodiscard]] bool empty() const { return active_count_ == 0; }
  /// Returns the UDP payload bytes of the queued packets that have `priority` or a higher one.
  [[nodiscard]] std::size_t get_bytes(Priority priority) const {
    return bytes_[static_cast<std::size_t>(priority)];
  }
  /// Returns those of them that would precede a new batch with `options` and `deadline`.
  [[nodiscard]] std::size_t get_bytes_ahead(const SendOptions& options, TimePoint deadline) const;
  /// Returns how many bytes with short lifetimes are expected to arrive and to pass a new batch of
  /// `batch_bytes` with `options`, before its deadline.
  [[nodiscard]] std::size_t estimate_passing_bytes(TimePoint now, const SendOptions& options,
                                                   std::size_t batch_bytes) const;

  /// Prefetches the storage that the next batch takes if the queue is empty.
  void prefetch_state() const {
    if (!channels_.empty()) {
      channels_.front().batches.prefetch_back();
      channels_.front().payloads.prefetch_back();
    }
  }

 private:
  static constexpr Duration kRateTime = std::chrono::seconds{1};

  struct Channel {
    std::uint64_t key = 0;
    std::array<std::size_t, kPriorityCount> bytes{};  ///< Of each priority by itself.
    /// The deadline of an entry ends its wait behind lower priorities.
    DeadlineQueue<QueuedBatch> batches;
    RingQueue<PayloadPool::Handle> payloads;
  };

  /// Returns the index of the channel with `key`, or `active_count_`.
  [[nodiscard]] std::size_t find_channel(std::uint64_t key) const;
  [[nodiscard]] QueuedBatch& update_oldest_batch(std::size_t channel_index);
  void set_remaining_bytes(Channel& channel, QueuedBatch& batch, std::size_t byte_count);

  std::array<std::size_t, kPriorityCount> bytes_{};
  /// The bytes per second of the batches with short lifetimes, by priority.
  std::array<RateMeter, kPriorityCount> short_rates_{RateMeter{kRateTime}, RateMeter{kRateTime},
                                                     RateMeter{kRateTime}};
  ShortestLifetime shortest_lifetime_;
  /// The first `active_count_` have batches, in order of arrival. The others keep their storage.
  std::vector<Channel> channels_;
  std::size_t active_count_ = 0;
};

}  // namespace mpdgram::send
