#pragma once

#include <array>
#include <bitset>
#include <vector>

#include <boost/container/static_vector.hpp>

#include "base/deadline_queue.h"
#include "base/path_slot.h"
#include "base/payload_pool.h"
#include "base/rate_meter.h"
#include "core/path/endpoint_context.h"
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

/// The least time that a recent batch with a short lifetime had left when it was admitted.
struct ShortestLifetime {
  Duration remaining_time{};
  Duration relay_delay{};  ///< The part of it that a second leg needs.
  TimePoint time = kDistantPast;
  TimePoint expiry = kDistantPast;  ///< Follows the latest of all such batches.
};

/// What remains of a batch.
struct QueuedBatch {
  QueuedBatch() = default;
  QueuedBatch(TimePoint now, SendId first_send_id, Batch payloads, const SendOptions& options);

  [[nodiscard]] bool has_started() const { return !is_first_datagram || offset > 0; }

  SendId next_send_id = 0;
  SendToken next_token = 0;
  TimePoint deadline;
  /// Ends the wait for a congestion window, which would otherwise fill with nearly late packets.
  TimePoint start_deadline;
  Duration lifetime{};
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
  bool is_first_datagram = true;  ///< Whether the next datagram is the batch's first.
};

/// The batches of one channel, which leave in order. It is never empty.
class ChannelQueue {
 public:
  [[nodiscard]] QueuedBatch& get_oldest_batch() { return batches_.get_value(0); }
  /// Returns the highest priority of all batches, which the oldest one inherits.
  [[nodiscard]] Priority get_priority() const { return batches_[0].priority; }
  /// Returns when the oldest batch is dropped, because one of a higher priority waits behind it.
  [[nodiscard]] TimePoint get_preemption_time() const {
    return get_priority() < batches_[0].value.priority ? batches_[0].deadline : kNever;
  }
  /// Returns the bytes of the next datagram that were not transmitted yet.
  [[nodiscard]] Payload get_remaining_payload() const {
    return payloads_.front()->get_payload().subspan(batches_[0].value.offset);
  }
  /// Notes the transmission of `size` of those bytes, which are not all of them.
  void advance_offset(std::size_t size);

 private:
  friend class SendQueue;

  void remove_bytes(std::size_t byte_count);

  std::uint64_t key_ = 0;
  std::array<std::size_t, kPriorityCount> bytes_{};  ///< Of each priority by itself.
  /// The deadline of an entry ends its wait behind lower priorities.
  DeadlineQueue<QueuedBatch> batches_;
  RingQueue<PayloadPool::Handle> payloads_;
};

/// The admitted batches that are not wholly transmitted.
///
/// They leave by priority, and within a priority by deadline, so that a long message delays no
/// datagram with a shorter lifetime. There are two exceptions. A batch never passes an earlier one
/// of its channel, which inherits its priority instead. And no datagram comes between the first and
/// the last of another batch of the same priority.
///
/// The time of an operation depends on the number of channels with batches, and not on their
/// length.
class SendQueue {
 public:
  using NextChannels = boost::container::static_vector<ChannelQueue*, kPriorityCount>;

  void push_batch(TimePoint now, const QueuedBatch& batch, Batch payloads,
                  const SendOptions& options, path::EndpointContext& endpoint);
  /// Returns the channels whose oldest batches may transmit next, at most one batch of each
  /// priority, the most urgent first. They are valid until the queue changes.
  [[nodiscard]] NextChannels list_next_channels();
  [[nodiscard]] std::span<ChannelQueue> list_channels() {
    return {channels_.data(), active_count_};
  }
  /// Returns null if no batch waits on the channel of `options`.
  [[nodiscard]] ChannelQueue* find_channel(const SendOptions& options);
  /// Removes the next datagram of `channel`, and with its last datagram the batch.
  PayloadPool::Handle pop_payload(ChannelQueue& channel);

  [[nodiscard]] bool empty() const { return active_count_ == 0; }
  /// Returns the UDP payload bytes of the queued packets that have `priority` or a higher one.
  [[nodiscard]] std::size_t get_bytes(Priority priority) const;
  /// Returns those of them that would precede a new batch with `options` and `deadline`.
  [[nodiscard]] std::size_t get_bytes_ahead(const SendOptions& options, TimePoint deadline) const;
  /// Returns how many bytes with short lifetimes are expected to arrive and to pass a new batch of
  /// `batch_bytes` with `options`, before its deadline.
  [[nodiscard]] std::size_t estimate_passing_bytes(TimePoint now, const SendOptions& options,
                                                   std::size_t batch_bytes) const;
  /// Describes the traffic that may have to follow a batch through a link's queue.
  [[nodiscard]] const ShortestLifetime& get_shortest_lifetime() const { return shortest_lifetime_; }

  /// Prefetches the storage that the next batch takes if the queue is empty.
  void prefetch_state() const {
    if (!channels_.empty()) {
      channels_.front().batches_.prefetch_back();
      channels_.front().payloads_.prefetch_back();
    }
  }

 private:
  static constexpr Duration kRateTime = std::chrono::seconds{1};

  /// The bytes per second of the batches with short lifetimes, by priority.
  std::array<RateMeter, kPriorityCount> short_rates_{RateMeter{kRateTime}, RateMeter{kRateTime},
                                                     RateMeter{kRateTime}};
  ShortestLifetime shortest_lifetime_;
  /// The first `active_count_` have batches. The others keep their storage.
  std::vector<ChannelQueue> channels_;
  std::size_t active_count_ = 0;
};

}  // namespace mpdgram::send
