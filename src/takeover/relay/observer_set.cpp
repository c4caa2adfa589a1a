#include "takeover/relay/observer_set.h"

namespace mpdgram::takeover {
namespace {

constexpr RateLimit kKeyframeLimit{.events_per_second = 1, .burst_size = 1};

}  // namespace

void ObserverSet::set_observers(std::vector<Observer> observers) {
  // Other workers may still read the previous list.
  observers_ = std::make_shared<const std::vector<Observer>>(std::move(observers));
  worker_channels_.clear();
  channels_ = {};
  for (const Observer& observer : *observers_) {
    for (std::size_t index = 0; index < channels_.size(); ++index) {
      worker_channels_[observer.route.worker_index][index] |= observer.channels[index];
      channels_[index] |= observer.channels[index];
    }
  }
}

void ObserverSet::post_batch(Direction direction, ChannelId channel, const RelayBatch& batch) {
  for (const auto& [index, channels] : worker_channels_) {
    if (channels[static_cast<std::size_t>(direction)][channel]) {
      forwarder_.post_message(index, ObservedBatch{observers_, robot_, direction, channel, batch},
                              kObserverQueueCapacity);
    }
  }
}

void ObserverSet::handle_connect() {
  numbered_channels_.set();
  announced_channels_ = get_channels();
  keyframe_channels_.reset();
}

ChannelSet ObserverSet::update_announcement(const ChannelSet& other_channels, bool is_driven) {
  const ChannelSet channels = get_channels() & numbered_channels_;
  const ChannelSet changed_channels = (channels ^ announced_channels_) & ~other_channels;
  const bool needs_keyframe = (keyframe_channels_ & channels).any() && !has_unnumbered_channels();
  if ((changed_channels.any() || needs_keyframe) &&
      !connection_.keyframe_limiter.take_token(forwarder_.get_time(), kKeyframeLimit) &&
      (is_driven || (changed_channels & channels).none())) {
    return {};
  }
  announced_channels_ = channels;
  return needs_keyframe ? std::exchange(keyframe_channels_, {}) : ChannelSet{};
}

}  // namespace mpdgram::takeover
