#include "core/send/send_queue.h"

#include <bit>

namespace mpdgram::send {
namespace {

/// A small batch still fits a busy link, because it goes first once its deadline is the earliest.
constexpr std::size_t kMaxPassingFactor = 4;
/// Bounds the memory of small datagrams with long lifetimes. Batches that pass most of the queue
/// may double it, so that a channel which has filled the queue blocks no urgent one.
constexpr std::size_t kMaxQueuedDatagramCount = 16384;

/// A takeover sends only single `high` datagrams on this subchannel, and no application's.
constexpr SendOptions kLeaseMessageOptions{.channel = kReservedChannel, .subchannel = 0};

/// Returns true if lease messages pass `started`. They outlive a batch with a short lifetime.
bool admits_lease_messages(const QueuedBatch& started) {
  return started.priority == Priority::high && started.lifetime > kMaxShortLifetime;
}

/// Returns 0 up to kMaxShortLifetime, and one more for each doubling.
std::size_t get_lifetime_class(Duration lifetime) {
  return std::bit_width(static_cast<std::size_t>((lifetime - 1ns) / kMaxShortLifetime));
}

TimePoint round_sort_time(TimePoint time) {
  return std::chrono::floor<std::chrono::duration<std::int64_t, std::ratio<1, 250>>>(time);
}

}  // namespace

void SendQueue::push_batch(TimePoint now, const QueuedBatch& batch, Batch payloads,
                           const SendOptions& options, path::EndpointContext& endpoint) {
  std::unique_ptr<Entry>& channel = channels_[make_channel_key(options)];
  if (channel) {
    unindex_channel(*channel);
  } else if (free_entries_.empty()) {
    channel = std::make_unique<Entry>();
  } else {
    channel = std::move(free_entries_.back());
    free_entries_.pop_back();
  }
  channel->key = make_channel_key(options);
  channel->push_batch(now, batch, payloads, endpoint.payload_pool);
  index_channel(*channel);
  datagram_count_ += payloads.size();
  Level& level = get_level(batch.priority);
  level.bytes += batch.remaining_bytes;
  level.bytes_by_time[round_sort_time(channel->get_newest_batch().effective_sort_time)] +=
      batch.remaining_bytes;
  level.rates[get_lifetime_class(batch.lifetime)].add_amount(
      now, static_cast<double>(batch.remaining_bytes));
  if (batch.lifetime <= kMaxShortLifetime) {
    expect_lifetime(now, batch.deadline - now, endpoint.relay_delay);
    short_batch_bytes_ = std::max(short_batch_bytes_ * 63 / 64, batch.remaining_bytes);
  }
}

void SendQueue::expect_lifetime(TimePoint now, Duration remaining_time, Duration relay_delay,
                                Duration extension) {
  if (remaining_time > 0s && remaining_time <= kMaxShortLifetime) {
    shortest_lifetime_.add_batch(now, remaining_time, relay_delay, extension);
  }
}

void SendQueue::index_channel(Entry& channel) {
  const QueuedBatch& batch = channel.get_oldest_batch();
  channel.rank = {channel.get_priority(), batch.get_sort_time(), batch.next_send_id};
  channel.preemption_time = channel.get_preemption_time();
  get_level(batch.priority).channels.insert(channel);
  by_preemption_time_.insert(channel);
}

void SendQueue::unindex_channel(Entry& channel) {
  auto& channels = get_level(channel.get_oldest_batch().priority).channels;
  channels.erase(channels.iterator_to(channel));
  by_preemption_time_.erase(by_preemption_time_.iterator_to(channel));
}

SendQueue::NextChannels SendQueue::list_next_channels() {
  boost::container::static_vector<Level*, kPriorityCount> levels;
  const auto get_rank = [](const Level* level) { return level->channels.begin()->rank; };
  for (Level& level : levels_) {
    if (!level.channels.empty()) {
      levels.insert(std::ranges::upper_bound(levels, get_rank(&level), {}, get_rank), &level);
    }
  }
  NextChannels next_channels;
  for (Level* const level : levels) {
    next_channels.push_back(select_channel(*level));
  }
  return next_channels;
}

ChannelQueue* SendQueue::select_channel(Level& level) const {
  if (level.started_channel == nullptr) {
    return &*level.channels.begin();
  }
  const QueuedBatch& started = level.started_channel->get_oldest_batch();
  if (ChannelQueue* const channel =
          admits_lease_messages(started) ? find_channel(kLeaseMessageOptions) : nullptr) {
    // An expired batch is dropped only when it is next, which a backlog of them must not prevent.
    const QueuedBatch& message = channel->get_oldest_batch();
    if (message.priority == Priority::high &&
        message.deadline - message.lifetime < started.deadline) {
      return channel;
    }
  }
  return level.started_channel;
}

ChannelQueue* SendQueue::find_channel(const SendOptions& options) const {
  const auto entry = channels_.find(make_channel_key(options));
  return entry == channels_.end() ? nullptr : entry->second.get();
}

void SendQueue::subtract_bytes(QueuedBatch& batch, std::size_t byte_count) {
  batch.remaining_bytes -= byte_count;
  Level& level = get_level(batch.priority);
  level.bytes -= byte_count;
  const auto entry = level.bytes_by_time.find(round_sort_time(batch.effective_sort_time));
  entry->second -= byte_count;
  if (entry->second == 0) {
    level.bytes_by_time.erase(entry);
  }
}

void SendQueue::advance_offset(ChannelQueue& channel, std::size_t size) {
  const std::size_t remaining_size = channel.get_remaining_payload().size();
  subtract_bytes(channel.get_oldest_batch(),
                 count_packet_bytes(remaining_size) - count_packet_bytes(remaining_size - size));
  channel.get_oldest_batch().offset += size;
}

PayloadPool::Handle SendQueue::pop_payload(ChannelQueue& channel) {
  auto& entry = static_cast<Entry&>(channel);
  QueuedBatch& batch = channel.get_oldest_batch();
  --datagram_count_;
  subtract_bytes(batch, count_packet_bytes(channel.get_remaining_payload().size()));
  // A batch that is dropped may pass the started one.
  if (Entry*& started = get_level(batch.priority).started_channel;
      started == nullptr || started == &entry) {
    started = batch.remaining_count > 1 ? &entry : nullptr;
  }
  if (batch.remaining_count > 1) {
    return channel.pop_payload();
  }
  unindex_channel(entry);
  PayloadPool::Handle payload = channel.pop_payload();
  if (!channel.empty()) {
    index_channel(entry);
  } else if (auto node = channels_.extract(entry.key);
             free_entries_.size() < decltype(free_entries_)::static_capacity) {
    free_entries_.push_back(std::move(node.mapped()));
  }
  return payload;
}

bool SendQueue::is_full(std::size_t bytes_ahead) const {
  return datagram_count_ >=
         (2 * bytes_ahead > get_bytes(Priority::low) ? 1 : 2) * kMaxQueuedDatagramCount;
}

std::size_t SendQueue::get_bytes(Priority priority) const {
  std::size_t byte_count = 0;
  for (const Level& level : std::span{levels_}.first(static_cast<std::size_t>(priority) + 1)) {
    byte_count += level.bytes;
  }
  return byte_count;
}

std::size_t SendQueue::get_bytes_ahead(const SendOptions& options, TimePoint sort_time) const {
  if (const ChannelQueue* const channel = find_channel(options)) {
    sort_time = std::max(sort_time, channel->get_newest_batch().effective_sort_time);
  }
  const Level& level = levels_[static_cast<std::size_t>(options.priority)];
  std::size_t byte_count = get_bytes(options.priority);
  for (auto later = level.bytes_by_time.upper_bound(sort_time); later != level.bytes_by_time.end();
       ++later) {
    byte_count -= later->second;
  }
  if (level.started_channel != nullptr) {
    const QueuedBatch& started = level.started_channel->get_oldest_batch();
    const bool is_passed = admits_lease_messages(started) &&
                           make_channel_key(options) == make_channel_key(kLeaseMessageOptions);
    if (!is_passed && round_sort_time(started.effective_sort_time) > sort_time) {
      byte_count += started.remaining_bytes;
    }
  }
  return byte_count;
}

double SendQueue::get_short_lifetime_rate(TimePoint now) const {
  double rate = 0;
  for (const Level& level : levels_) {
    rate += level.rates.front().get_rate(now);
  }
  return rate;
}

std::size_t SendQueue::estimate_passing_bytes(TimePoint now, const SendOptions& options,
                                              std::size_t batch_bytes,
                                              std::size_t bytes_ahead) const {
  const Duration remaining_time = options.capture_time.value_or(now) + options.lifetime - now;
  double higher_bytes = 0;
  double equal_bytes = 0;
  for (std::size_t index = 0; index < get_lifetime_class(options.lifetime); ++index) {
    // The same priority passes only while its deadlines are earlier.
    for (std::size_t level = 0; level <= static_cast<std::size_t>(options.priority); ++level) {
      const bool is_higher = static_cast<Priority>(level) < options.priority;
      const Duration lead = kDefaultLifetime * (is_higher ? 1 : 1 << index);
      (is_higher ? higher_bytes : equal_bytes) += levels_[level].rates[index].get_rate(now) *
                                                  std::max(to_seconds(remaining_time - lead), 0.0);
    }
  }
  // A higher priority also passes during the whole wait, however small the batch is.
  const auto clamp_bytes = [](double byte_count, std::size_t waiting_bytes) {
    return std::min(static_cast<std::size_t>(byte_count), kMaxPassingFactor * waiting_bytes);
  };
  return std::max(clamp_bytes(higher_bytes + equal_bytes, batch_bytes),
                  clamp_bytes(higher_bytes, batch_bytes + bytes_ahead));
}

}  // namespace mpdgram::send
