#pragma once

#include <optional>

#include "core/path/estimation/peer_time.h"
#include "core/wire/transfer_options.h"
#include "core/wire/truncated_number.h"

namespace mpdgram::path {

using estimation::PeerTime;

template <typename Time>
[[nodiscard]] std::int64_t count_timestamp_ticks(Time time) {
  return std::chrono::floor<wire::TimestampTicks>(time.time_since_epoch()).count();
}

/// Rounds `time`, a TimePoint or a PeerTime, down.
template <typename Time>
[[nodiscard]] wire::Timestamp make_timestamp(Time time) {
  return wire::Timestamp{static_cast<std::uint32_t>(count_timestamp_ticks(time))};
}

/// Returns the time nearest to `reference` that has `timestamp`.
template <typename Time>
[[nodiscard]] Time expand_timestamp(wire::Timestamp timestamp, Time reference) {
  return Time{wire::TimestampTicks{wire::expand_number<32>(static_cast<std::uint32_t>(timestamp),
                                                           count_timestamp_ticks(reference))}};
}

/// A provable lower bound on the peer's clock, from which the age bound follows.
///
/// When a packet with the peer's timestamp T has arrived, the peer's clock reads at least T. The
/// sender of a datagram converts its deadline with that bound, and the receiver compares the result
/// with its own clock. A deadline is thus early by the smallest reverse delay, and never late.
///
/// Each acknowledgement gives an upper bound too. Bounds that contradict each other prove a step,
/// such as a pause that a virtual machine's clock omits, and only the newer one is then kept.
/// A smaller step only lowers the upper bound, so deadlines follow each such fall, proven or not.
class PeerClock {
 public:
  /// The largest difference between the two clocks' rates for which the bound holds.
  static constexpr double kMaxDrift = 500e-6;

  /// Unwraps a timestamp that the peer took shortly before `now`.
  [[nodiscard]] PeerTime expand_peer_timestamp(TimePoint now, wire::Timestamp timestamp) {
    const PeerTime time = expand_timestamp(
        timestamp, estimation::to_peer_time(now, offset_.value_or(Duration::zero())));
    if (!offset_) {
      offset_ = estimation::subtract_clocks(time, now);
    }
    return time;
  }
  /// Records that the peer's clock reads at least `time` at `now`. Returns true if that proves a
  /// step.
  bool add_sample(TimePoint now, PeerTime time);
  /// Records that the packet sent at `send_time` had arrived by `arrival_time`, according to a
  /// report that the peer sent at `report_time`. Returns true if that proves a step.
  bool add_acknowledgement(TimePoint now, TimePoint send_time, PeerTime arrival_time,
                           PeerTime report_time);
  /// Records that, by the two wall clocks and their stated errors, the packet sent at `send_time`
  /// took at least `transit_time`. That is no proof, so only the latest sample counts, and only if
  /// the `rtt` of the packet's path allows it.
  void add_wall_clock_sample(TimePoint now, PeerTime send_time, Duration transit_time,
                             Duration rtt);
  [[nodiscard]] bool has_sample() const { return sample_time_ != kDistantPast; }
  /// Returns the least that the peer's clock reads at `local_time`, which may be in the future.
  [[nodiscard]] PeerTime get_lower_bound(TimePoint local_time) const;

 private:
  struct Sample {
    TimePoint time;
    Duration offset{};
    [[nodiscard]] Duration get_max_drift(TimePoint local_time) const;
    [[nodiscard]] PeerTime get_lower_bound(TimePoint local_time) const {
      return estimation::to_peer_time(local_time, offset - get_max_drift(local_time));
    }
    [[nodiscard]] PeerTime get_upper_bound(TimePoint local_time) const {
      return estimation::to_peer_time(local_time, offset + get_max_drift(local_time));
    }
  };

  [[nodiscard]] PeerTime get_proven_lower_bound(TimePoint local_time) const;
  [[nodiscard]] PeerTime get_reduced_lower_bound(TimePoint local_time) const;
  [[nodiscard]] bool exceeds_upper_bound(TimePoint now, PeerTime time) const;
  /// Discards all samples except that the peer's clock reads at least `time` at `now`.
  void restart_estimate(TimePoint now, PeerTime time);

  TimePoint sample_time_ = kDistantPast;
  /// The peer's clock less the local one. Until the first sample, only good enough for unwrapping.
  std::optional<Duration> offset_;
  std::optional<Sample> upper_sample_;
  /// The lower bound if the falls of the upper bound since `sample_time_` were steps.
  std::optional<Sample> reduced_sample_;
  /// When the latest step was proven. A packet that was sent earlier may precede the step.
  TimePoint step_time_ = kDistantPast;
  std::optional<Sample> wall_clock_sample_;
};

}  // namespace mpdgram::path
