#include "core/endpoint/read_tracker.h"

#include <algorithm>

namespace mpdgram::endpoint {
namespace {

/// A move withdraws the copies of a second reader with a longer read time instead of waiting.
constexpr Duration kMaxSecondReadTime = std::chrono::milliseconds{90};

}  // namespace

ReadTracker::Channel& ReadTracker::get_channel(ChannelId id) {
  for (auto& [other_id, channel] : channels_) {
    if (other_id == id) {
      return channel;
    }
  }
  return channels_.emplace_back(id, Channel{}).second;
}

void ReadTracker::record_take(TimePoint now, const DeliveryId& id) {
  Channel& channel = get_channel(id.channel);
  ++channel.unreleased_count;
  ++channel.unsettled_count;
  if (!channel.sample && !relay_only_channels_[id.channel]) {
    channel.sample = {id.sequence, now};
  }
}

void ReadTracker::record_release(TimePoint now, const DeliveryId& id, ReadResult result) {
  Channel& channel = get_channel(id.channel);
  const bool is_slow_second_reader = channel.unsettled_count < channel.unreleased_count &&
                                     channel.sample &&
                                     now > channel.sample->second + kMaxSecondReadTime;
  --channel.unreleased_count;
  channel.latest_result = result;
  end_sample(now, channel, id.sequence, result == ReadResult::read && !is_slow_second_reader);
}

void ReadTracker::record_settlement(TimePoint now, const DeliveryId& id, Disposition disposition) {
  Channel& channel = get_channel(id.channel);
  --channel.unsettled_count;
  channel.is_latest_delivered = is_success(disposition);
  if (channel.latest_result == ReadResult::partly_read) {
    end_sample(now, channel, id.sequence, channel.is_latest_delivered);
  }
}

void ReadTracker::end_sample(TimePoint now, Channel& channel, SequenceNumber sequence,
                             bool is_valid) {
  if (channel.sample && channel.sample->first == sequence) {
    max_read_time_.add_sample(now, is_valid ? now - channel.sample->second : Duration{});
    channel.sample.reset();
  }
}

bool ReadTracker::is_pending(ChannelId id, const Channel& channel) const {
  // A reader that misses its datagrams is not waited for if another reader confirms them.
  return is_held(id, channel) &&
         (channel.latest_result == ReadResult::read || channel.unsettled_count > 0);
}

std::uint16_t ReadTracker::get_pending_mask() const {
  unsigned mask = 0;
  for (const auto& [id, channel] : channels_) {
    mask |= is_held(id, channel) ? wire::MoveTiming::get_channel_bit(id) : 0;
  }
  return static_cast<std::uint16_t>(mask);
}

bool ReadTracker::has_confirmed_copies() const {
  return std::ranges::any_of(channels_, [](const auto& entry) {
    return entry.second.unreleased_count > entry.second.unsettled_count;
  });
}

bool ReadTracker::awaits_applications() const {
  return std::ranges::any_of(channels_, [this](const auto& entry) {
    return is_pending(entry.first, entry.second) &&
           entry.second.latest_result != ReadResult::missed;
  });
}

bool ReadTracker::has_shared_stall() const {
  unsigned stalled_mask = 0;
  unsigned delivered_mask = 0;
  for (const auto& [id, channel] : channels_) {
    const unsigned bit = wire::MoveTiming::get_channel_bit(id);
    stalled_mask |= is_held(id, channel) && channel.latest_result == ReadResult::missed ? bit : 0;
    delivered_mask |= channel.is_latest_delivered && id != kReservedChannel ? bit : 0;
  }
  return (stalled_mask & delivered_mask) != 0;
}

}  // namespace mpdgram::endpoint
