#include "core/send/send_queue.h"

#include <ranges>

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>

namespace mpdgram::send {
namespace {

/// A batch waits for this share of its remaining lifetime behind lower priorities of its channel.
constexpr int kPreemptionWaitDivisor = 3;
constexpr Duration kMaxShortLifetime = 2 * kDefaultLifetime;

using ChannelSet = boost::container::flat_set<std::uint64_t, std::less<>,
                                              boost::container::small_vector<std::uint64_t, 16>>;

/// The batch that leaves next among those of one priority, and the urgency of all of them.
struct Candidate {
  std::pair<Priority, TimePoint> rank{Priority::low, kNever};
  QueuedBatch* batch = nullptr;
};

}  // namespace

void SendQueue::push_batch(TimePoint now, QueuedBatch batch, Batch payloads, PayloadPool& pool) {
  const std::uint64_t channel =
      make_channel_key({.channel = batch.channel, .subchannel = batch.subchannel});
  if (get_bytes(Priority::low) > get_bytes(batch.priority)) {
    const TimePoint preemption_time = now + (batch.deadline - now) / kPreemptionWaitDivisor;
    for (std::size_t index = 0; index < batches_.size(); ++index) {
      if (QueuedBatch& earlier = batches_.get_value(index);
          batches_[index].channel == channel && earlier.priority > batch.priority) {
        earlier.preemption_time = std::min(earlier.preemption_time, preemption_time);
      }
    }
  }
  batch.payload_index = first_payload_index_ + payloads_.size();
  std::size_t byte_count = 0;
  for (const Payload payload : payloads) {
    payloads_.push_back(pool.copy_payload(payload));
    byte_count += count_packet_bytes(payload.size());
  }
  set_remaining_bytes(batch, byte_count);
  if (batch.lifetime <= kMaxShortLifetime) {
    short_rates_[static_cast<std::size_t>(batch.priority)].add_amount(
        now, static_cast<double>(byte_count));
  }
  batches_.push_back({.value = batch, .channel = channel, .priority = batch.priority});
}

SendQueue::NextBatches SendQueue::list_next_batches() {
  std::array<Candidate, kPriorityCount> candidates;
  ChannelSet channels;
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    if (!channels.insert(batches_[index].channel).second) {
      continue;
    }
    QueuedBatch& batch = batches_.get_value(index);
    batch.inherited_priority = batches_[index].priority;
    const std::pair rank{batch.inherited_priority, batch.deadline};
    Candidate& best = candidates[static_cast<std::size_t>(batch.priority)];
    if (best.batch == nullptr || !batch.is_first_datagram ||
        (best.batch->is_first_datagram && rank < best.rank)) {
      best.batch = &batch;
    }
    best.rank = std::min(best.rank, rank);
  }
  std::ranges::sort(candidates, {}, &Candidate::rank);
  NextBatches batches;
  for (const Candidate& candidate : candidates) {
    if (candidate.batch != nullptr) {
      batches.push_back(candidate.batch);
    }
  }
  return batches;
}

QueuedBatch* SendQueue::find_predecessor(const SendOptions& options) {
  const auto index = batches_.find_first(
      [&](const auto& entry) { return entry.channel == make_channel_key(options); });
  return index ? &batches_.get_value(*index) : nullptr;
}

QueuedBatch& SendQueue::find_first_to_preempt() {
  return batches_.get_value(std::ranges::min(
      std::views::iota(std::size_t{0}, batches_.size()), {},
      [this](std::size_t index) { return batches_[index].value.preemption_time; }));
}

std::size_t SendQueue::get_bytes_ahead(const SendOptions& options, TimePoint deadline) const {
  std::size_t byte_count = get_bytes(options.priority);
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    if (const QueuedBatch& batch = batches_[index].value;
        batch.priority == options.priority && batch.deadline > deadline &&
        batch.is_first_datagram && batches_[index].channel != make_channel_key(options)) {
      byte_count -= batch.remaining_bytes;
    }
  }
  if (options.lifetime > kMaxShortLifetime) {
    for (const RateMeter& meter :
         std::span{short_rates_}.first(static_cast<std::size_t>(options.priority) + 1)) {
      byte_count += static_cast<std::size_t>(meter.get_rate(deadline - options.lifetime) *
                                             to_seconds(options.lifetime - kDefaultLifetime));
    }
  }
  return byte_count;
}

Payload SendQueue::get_remaining_payload(const QueuedBatch& batch) const {
  return payloads_[batch.payload_index - first_payload_index_]->get_payload().subspan(
      batch.message.offset);
}

void SendQueue::advance_offset(QueuedBatch& batch, std::size_t size) {
  const std::size_t remaining_size = get_remaining_payload(batch).size();
  set_remaining_bytes(batch, batch.remaining_bytes - count_packet_bytes(remaining_size) +
                                 count_packet_bytes(remaining_size - size));
  batch.message.offset += size;
}

PayloadPool::Handle SendQueue::pop_payload(QueuedBatch& batch) {
  set_remaining_bytes(
      batch, batch.remaining_bytes - count_packet_bytes(get_remaining_payload(batch).size()));
  PayloadPool::Handle payload = std::move(payloads_[batch.payload_index++ - first_payload_index_]);
  for (; !payloads_.empty() && !payloads_.front(); ++first_payload_index_) {
    payloads_.pop_front();
  }
  ++batch.next_send_id;
  batch.next_token = advance_token(batch.next_token, 1);
  batch.is_first_datagram = false;
  batch.message = {};
  if (--batch.remaining_count == 0) {
    batches_.extract(
        *batches_.find_first([&](const auto& entry) { return &entry.value == &batch; }));
  }
  return payload;
}

void SendQueue::set_remaining_bytes(QueuedBatch& batch, std::size_t byte_count) {
  for (std::size_t& bytes : std::span{bytes_}.subspan(static_cast<std::size_t>(batch.priority))) {
    bytes = bytes - batch.remaining_bytes + byte_count;
  }
  batch.remaining_bytes = byte_count;
}

}  // namespace mpdgram::send
