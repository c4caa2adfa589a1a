#include "core/send/send_queue.h"

#include <ranges>

namespace mpdgram::send {
namespace {

/// A batch waits for this share of its remaining lifetime behind lower priorities of its channel.
constexpr int kPreemptionWaitDivisor = 3;
constexpr Duration kMaxShortLifetime = 2 * kDefaultLifetime;
constexpr Duration kShortestLifetimeMemory = std::chrono::seconds{1};
/// A small batch still fits a busy link, because it goes first once its deadline is the earliest.
constexpr std::size_t kMaxPassingFactor = 4;

/// The batch that leaves next among those of one priority, and the urgency of all of them.
struct Candidate {
  std::pair<Priority, TimePoint> rank{Priority::low, kNever};
  QueuedBatch* batch = nullptr;
};

std::uint64_t get_channel_key(const QueuedBatch& batch) {
  return make_channel_key({.channel = batch.channel, .subchannel = batch.subchannel});
}

}  // namespace

void SendQueue::push_batch(TimePoint now, QueuedBatch batch, Batch payloads, PayloadPool& pool) {
  const std::size_t index = find_channel(get_channel_key(batch));
  active_count_ = std::max(active_count_, index + 1);
  Channel& channel = index < channels_.size() ? channels_[index] : channels_.emplace_back();
  channel.key = get_channel_key(batch);
  std::size_t byte_count = 0;
  for (const Payload payload : payloads) {
    channel.payloads.push_back(pool.copy_payload(payload));
    byte_count += count_packet_bytes(payload.size());
  }
  set_remaining_bytes(channel, batch, byte_count);
  const auto level = static_cast<std::size_t>(batch.priority);
  if (batch.lifetime <= kMaxShortLifetime) {
    short_rates_[level].add_amount(now, static_cast<double>(byte_count));
    if (batch.deadline - now <= shortest_lifetime_.remaining_time ||
        now >= shortest_lifetime_.expiry) {
      shortest_lifetime_ = {batch.deadline - now, now + kShortestLifetimeMemory};
    }
  }
  const bool follows_lower_priority = std::ranges::any_of(
      std::span{channel.bytes}.subspan(level + 1), [](std::size_t bytes) { return bytes > 0; });
  channel.batches.push_back({.value = batch,
                             .priority = batch.priority,
                             .deadline = follows_lower_priority
                                             ? now + (batch.deadline - now) / kPreemptionWaitDivisor
                                             : kNever});
}

SendQueue::NextBatches SendQueue::list_next_batches() {
  std::array<Candidate, kPriorityCount> candidates;
  for (std::size_t index = 0; index < active_count_; ++index) {
    QueuedBatch& batch = update_oldest_batch(index);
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
  const std::size_t index = find_channel(make_channel_key(options));
  return index < active_count_ ? &update_oldest_batch(index) : nullptr;
}

QueuedBatch& SendQueue::find_first_to_preempt() {
  return update_oldest_batch(std::ranges::min(
      std::views::iota(std::size_t{0}, active_count_), {},
      [this](std::size_t index) { return update_oldest_batch(index).preemption_time; }));
}

std::size_t SendQueue::get_bytes_ahead(const SendOptions& options, TimePoint deadline) const {
  const auto level = static_cast<std::size_t>(options.priority);
  std::size_t byte_count = bytes_[level];
  for (const Channel& channel : std::span{channels_}.first(active_count_)) {
    if (const QueuedBatch& oldest = channel.batches[0].value;
        oldest.deadline > deadline && oldest.is_first_datagram &&
        channel.key != make_channel_key(options)) {
      byte_count -= channel.bytes[level];
    }
  }
  return byte_count;
}

std::size_t SendQueue::estimate_passing_bytes(TimePoint now, const SendOptions& options,
                                              std::size_t batch_bytes) const {
  if (options.lifetime <= kMaxShortLifetime) {
    return 0;
  }
  double rate = 0;
  for (const RateMeter& meter :
       std::span{short_rates_}.first(static_cast<std::size_t>(options.priority) + 1)) {
    rate += meter.get_rate(now);
  }
  return std::min(static_cast<std::size_t>(rate * to_seconds(options.lifetime - kDefaultLifetime)),
                  kMaxPassingFactor * batch_bytes);
}

Payload SendQueue::get_remaining_payload(const QueuedBatch& batch) const {
  const Channel& channel = channels_[find_channel(get_channel_key(batch))];
  return channel.payloads.front()->get_payload().subspan(batch.message.offset);
}

void SendQueue::advance_offset(QueuedBatch& batch, std::size_t size) {
  const std::size_t remaining_size = get_remaining_payload(batch).size();
  set_remaining_bytes(channels_[find_channel(get_channel_key(batch))], batch,
                      batch.remaining_bytes - count_packet_bytes(remaining_size) +
                          count_packet_bytes(remaining_size - size));
  batch.message.offset += size;
}

PayloadPool::Handle SendQueue::pop_payload(QueuedBatch& batch) {
  const std::size_t index = find_channel(get_channel_key(batch));
  Channel& channel = channels_[index];
  PayloadPool::Handle payload = channel.payloads.pop_front();
  set_remaining_bytes(channel, batch,
                      batch.remaining_bytes -
                          count_packet_bytes(payload->get_payload().size() - batch.message.offset));
  ++batch.next_send_id;
  batch.next_token = advance_token(batch.next_token, 1);
  batch.is_first_datagram = false;
  batch.message = {};
  if (--batch.remaining_count == 0) {
    channel.batches.extract(0);
  }
  if (channel.batches.empty()) {
    const auto later_channels = std::span{channels_}.first(active_count_--).subspan(index);
    std::ranges::rotate(later_channels, later_channels.begin() + 1);
  }
  return payload;
}

std::size_t SendQueue::find_channel(std::uint64_t key) const {
  const auto channels = std::span{channels_}.first(active_count_);
  return std::ranges::find(channels, key, &Channel::key) - channels.begin();
}

QueuedBatch& SendQueue::update_oldest_batch(std::size_t channel_index) {
  DeadlineQueue<QueuedBatch>& batches = channels_[channel_index].batches;
  QueuedBatch& batch = batches.get_value(0);
  batch.inherited_priority = batches[0].priority;
  batch.shortest_lifetime = shortest_lifetime_;
  batch.preemption_time = batch.inherited_priority < batch.priority ? batches[0].deadline : kNever;
  return batch;
}

void SendQueue::set_remaining_bytes(Channel& channel, QueuedBatch& batch, std::size_t byte_count) {
  const auto level = static_cast<std::size_t>(batch.priority);
  const std::size_t change =
      byte_count - std::exchange(batch.remaining_bytes, byte_count);  // Modulo 2^64.
  channel.bytes[level] += change;
  for (std::size_t& bytes : std::span{bytes_}.subspan(level)) {
    bytes += change;
  }
}

}  // namespace mpdgram::send
