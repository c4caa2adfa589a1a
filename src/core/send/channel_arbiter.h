#pragma once

#include <array>
#include <vector>

#include "base/rate_meter.h"
#include "core/send/channel_queue.h"

namespace mpdgram::send {

/// Shares the capacity among the channels of one priority. Admission follows the order of the
/// calls, so a batch leaves room for the periodic ones that are about to follow it and have been
/// refused more. journal/fair-channels.md has the measurements.
class ChannelArbiter {
 public:
  /// Returns the bytes that a batch of `bytes` must leave, on paths that carry `rate` bytes/s.
  [[nodiscard]] std::size_t compute_reserved_bytes(TimePoint now, const SendOptions& options,
                                                   std::size_t bytes, double rate) const;
  void record_offer(TimePoint now, const SendOptions& options, std::size_t bytes, bool is_refused);
  /// Returns false, and records only refusals, while there has been none for a long time.
  [[nodiscard]] bool is_active(TimePoint now) const { return now < refusal_time_ + kMemoryTime; }

 private:
  static constexpr Duration kMemoryTime = 8s;

  /// The ordinary batches of a channel, or its large ones, such as keyframes.
  struct Flow {
    TimePoint offer_time = kDistantPast;
    Duration interval{};
    double bytes = 0;  ///< Offered at `offer_time`, in one call or several.
    RateMeter offered_rate{kMemoryTime};
    RateMeter refused_rate{kMemoryTime};
  };

  struct Channel {
    [[nodiscard]] bool is_large(std::size_t bytes) const { return bytes > 2 * mean_bytes; }
    /// Returns how much `flow` deserves to be admitted: the more, the lighter the channel is.
    [[nodiscard]] double compute_claim(TimePoint now, const Flow& flow) const;

    std::uint64_t key = 0;
    Priority priority = Priority::normal;
    Duration lifetime{};
    std::size_t mean_bytes = 0;
    std::array<Flow, 2> flows;  ///< Indexed by is_large.
  };

  TimePoint refusal_time_ = kDistantPast;
  std::vector<Channel> channels_;
};

}  // namespace mpdgram::send
