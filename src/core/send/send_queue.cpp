#include "core/send/send_queue.h"

#include <numeric>
#include <tuple>

namespace mpdgram::send {
namespace {

/// A batch waits for this share of its remaining lifetime behind lower priorities of its channel.
constexpr int kPreemptionWaitDivisor = 3;
constexpr Duration kMaxShortLifetime = 2 * kDefaultLifetime;
constexpr Duration kShortestLifetimeMemory = std::chrono::seconds{1};
/// A small batch still fits a busy link, because it goes first once its deadline is the earliest.
constexpr std::size_t kMaxPassingFactor = 4;

}  // namespace

QueuedBatch::QueuedBatch(TimePoint now, SendId first_send_id, Batch payloads,
                         const SendOptions& options)
    : next_send_id(first_send_id),
      next_token(options.token),
      deadline(options.capture_time.value_or(now) + options.lifetime),
      start_deadline(std::min(deadline, now + std::max(options.lifetime, kDefaultLifetime) / 2)),
      lifetime(options.lifetime),
      remaining_count(payloads.size()),
      channel(options.channel),
      priority(options.priority) {
  for (const Payload payload : payloads) {
    max_payload_size = std::clamp(payload.size(), max_payload_size, kMaxPayloadSize);
    remaining_bytes += count_packet_bytes(payload.size());
    packet_count += count_packets(payload.size());
  }
}

void ChannelQueue::advance_offset(std::size_t size) {
  const std::size_t remaining_size = get_remaining_payload().size();
  remove_bytes(count_packet_bytes(remaining_size) - count_packet_bytes(remaining_size - size));
  get_oldest_batch().offset += size;
}

void ChannelQueue::remove_bytes(std::size_t byte_count) {
  get_oldest_batch().remaining_bytes -= byte_count;
  bytes_[static_cast<std::size_t>(get_oldest_batch().priority)] -= byte_count;
}

void SendQueue::push_batch(TimePoint now, const QueuedBatch& batch, Batch payloads,
                           const SendOptions& options, path::EndpointContext& endpoint) {
  ChannelQueue* channel = find_channel(options);
  if (channel == nullptr) {
    channels_.resize(std::max(channels_.size(), ++active_count_));
    channel = &list_channels().back();
    channel->key_ = make_channel_key(options);
  }
  for (const Payload payload : payloads) {
    channel->payloads_.push_back(endpoint.payload_pool.copy_payload(payload));
  }
  const auto level = static_cast<std::size_t>(batch.priority);
  const Duration remaining_time = batch.deadline - now;
  channel->bytes_[level] += batch.remaining_bytes;
  if (batch.lifetime <= kMaxShortLifetime) {
    short_rates_[level].add_amount(now, static_cast<double>(batch.remaining_bytes));
    ShortestLifetime& shortest = shortest_lifetime_;
    if (remaining_time <= shortest.remaining_time ||
        now - shortest.time >= kShortestLifetimeMemory) {
      shortest = {remaining_time, endpoint.relay_delay, now};
    }
    shortest.expiry = now + kShortestLifetimeMemory;
  }
  const bool follows_lower_priority = std::ranges::any_of(
      std::span{channel->bytes_}.subspan(level + 1), [](std::size_t bytes) { return bytes > 0; });
  channel->batches_.push_back({.value = batch,
                               .priority = batch.priority,
                               .deadline = follows_lower_priority
                                               ? now + remaining_time / kPreemptionWaitDivisor
                                               : kNever});
}

SendQueue::NextChannels SendQueue::list_next_channels() {
  if (active_count_ == 1) {
    return {channels_.data()};
  }
  std::ranges::sort(list_channels(), {}, [](const ChannelQueue& channel) {
    const QueuedBatch& batch = channel.batches_[0].value;
    return std::tuple{channel.get_priority(), batch.deadline, batch.next_send_id};
  });
  NextChannels next_channels;
  for (ChannelQueue& channel : list_channels()) {
    const QueuedBatch& batch = channel.get_oldest_batch();
    const auto rival = std::ranges::find(next_channels, batch.priority, [](ChannelQueue* other) {
      return other->get_oldest_batch().priority;
    });
    if (rival == next_channels.end()) {
      next_channels.push_back(&channel);
    } else if (!batch.is_first_datagram) {
      *rival = &channel;
    }
  }
  return next_channels;
}

ChannelQueue* SendQueue::find_channel(const SendOptions& options) {
  const auto channel =
      std::ranges::find(list_channels(), make_channel_key(options), &ChannelQueue::key_);
  return channel == list_channels().end() ? nullptr : &*channel;
}

PayloadPool::Handle SendQueue::pop_payload(ChannelQueue& channel) {
  channel.remove_bytes(count_packet_bytes(channel.get_remaining_payload().size()));
  PayloadPool::Handle payload = channel.payloads_.pop_front();
  QueuedBatch& batch = channel.get_oldest_batch();
  ++batch.next_send_id;
  batch.next_token = advance_token(batch.next_token, 1);
  batch.is_first_datagram = false;
  batch.offset = 0;
  if (--batch.remaining_count == 0) {
    channel.batches_.extract(0);
  }
  if (!channel.batches_.empty()) {
    // After a hold, the next datagram follows at once and is no longer in the cache.
    prefetch_object(channel.batches_[0]);
    prefetch_object(*channel.payloads_.front());
  } else if (&channel != &channels_[--active_count_]) {
    std::swap(channel, channels_[active_count_]);
  }
  return payload;
}

std::size_t SendQueue::get_bytes(Priority priority) const {
  std::size_t byte_count = 0;
  for (const ChannelQueue& channel : std::span{channels_}.first(active_count_)) {
    byte_count =
        std::accumulate(channel.bytes_.begin(),
                        channel.bytes_.begin() + static_cast<int>(priority) + 1, byte_count);
  }
  return byte_count;
}

std::size_t SendQueue::get_bytes_ahead(const SendOptions& options, TimePoint deadline) const {
  std::size_t byte_count = get_bytes(options.priority);
  for (const ChannelQueue& channel : std::span{channels_}.first(active_count_)) {
    if (const QueuedBatch& oldest = channel.batches_[0].value;
        oldest.deadline > deadline && oldest.is_first_datagram &&
        channel.key_ != make_channel_key(options)) {
      byte_count -= channel.bytes_[static_cast<std::size_t>(options.priority)];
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

}  // namespace mpdgram::send
