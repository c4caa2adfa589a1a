#include "core/endpoint/read_tracker.h"

#include <algorithm>
#include <functional>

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
         (channel.latest_result == ReadResult::read ||
          (channel.latest_result == ReadResult::partly_read && channel.unsettled_count > 0));
}

ChannelSet ReadTracker::get_pending_channels() const {
  return select_channels(std::bind_front(&ReadTracker::is_held, this));
}

bool ReadTracker::has_withdrawable_copies() const {
  return std::ranges::any_of(channels_, [](const auto& entry) {
    const Channel& channel = entry.second;
    return channel.unreleased_count >
           (channel.latest_result == ReadResult::relayed ? 0 : channel.unsettled_count);
  });
}

bool ReadTracker::awaits_applications() const {
  return select_channels(std::bind_front(&ReadTracker::is_pending, this)).any();
}

ChannelSet ReadTracker::get_stalled_channels() const {
  return select_channels([this](ChannelId id, const Channel& channel) {
    return is_held(id, channel) && channel.latest_result == ReadResult::missed;
  });
}

ChannelSet ReadTracker::get_delivered_channels() const {
  return select_channels([](ChannelId id, const Channel& channel) {
    return channel.is_latest_delivered && id != kReservedChannel;
  });
}

}  // namespace mpdgram::endpoint
