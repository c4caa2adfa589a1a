#pragma once

#include <algorithm>
#include <vector>

#include "base/rate_meter.h"
#include "core/send/channel_queue.h"

namespace mpdgram::send {

/// Finds the `high` batches of the channels that use little of a link, such as lease messages and
/// an emergency stop. Only those pass the queue budgets and rate limits, and all other `high`
/// traffic. Together they cannot fill the link.
class SparseChannelDetector {
 public:
  /// Notes a `high` batch of `bytes`, admitted or not. Returns true if it is sparse: if no channel
  /// offered more than its own, all of them would fit in a share of `link_rate` (bytes/s).
  [[nodiscard]] bool classify_offer(TimePoint now, const SendOptions& options, std::size_t bytes,
                                    double link_rate) {
    int key = (options.channel << 16) + options.subchannel;
    if (std::ranges::count(channels_, key, &Channel::key) == 0) {
      std::erase_if(channels_,
                    [now](const Channel& other) { return other.rate.get_rate(now) < 1; });
      // Further subchannels of a channel share a meter, which bounds their number.
      key = channels_.size() < kMaxSubchannelCount
                ? key
                : -1 - 2 * options.channel - (options.subchannel > 0 ? 1 : 0);
      if (std::ranges::count(channels_, key, &Channel::key) == 0) {
        channels_.push_back({key});
      }
    }
    RateMeter& meter = std::ranges::find(channels_, key, &Channel::key)->rate;
    // The first packet counts only for later batches, so a single one is sparse on any link.
    const std::size_t first_bytes = std::min(bytes, count_packet_bytes(kMaxPayloadSize));
    meter.add_amount(now, static_cast<double>(bytes - first_bytes));
    const double own_rate = meter.get_rate(now);
    double total_rate = 0;
    for (const Channel& channel : channels_) {
      total_rate += std::min(channel.rate.get_rate(now), own_rate);
    }
    meter.add_amount(now, static_cast<double>(first_bytes));
    const bool is_sparse = total_rate <= kMaxShare * link_rate;
    sparse_time_ = is_sparse ? now : sparse_time_;
    return is_sparse;
  }

  [[nodiscard]] bool has_recent_sparse_batch(TimePoint now) const {
    return now - sparse_time_ < 1s;
  }

 private:
  /// The product of these is the longest queue that a burst of sparse batches causes.
  static constexpr double kMaxShare = 0.4;
  static constexpr Duration kRateTime = 100ms;
  static constexpr std::size_t kMaxSubchannelCount = 32;

  struct Channel {
    int key = 0;
    RateMeter rate{kRateTime};
  };

  std::vector<Channel> channels_;
  TimePoint sparse_time_ = kDistantPast;
};

}  // namespace mpdgram::send
