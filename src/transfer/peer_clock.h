#pragma once

#include <optional>

#include "estimation/peer_time.h"
#include "wire/transfer_options.h"

namespace mpdgram::transfer {

using estimation::PeerTime;

/// Rounds `time` down.
[[nodiscard]] wire::Timestamp make_timestamp(TimePoint time);
/// Returns the time nearest to `reference` that has `timestamp`.
[[nodiscard]] TimePoint expand_timestamp(wire::Timestamp timestamp, TimePoint reference);

/// A provable lower bound on the peer's clock, from which the age bound follows.
///
/// When a packet with the peer's timestamp T has arrived, the peer's clock reads at least T. The
/// sender of a datagram converts its deadline with that bound, and the receiver compares the result
/// with its own clock. A deadline is thus early by the smallest reverse delay, and never late.
class PeerClock {
 public:
  /// The largest difference between the two clocks' rates for which the bound holds.
  static constexpr double kMaxDrift = 500e-6;

  /// Unwraps a timestamp that the peer took shortly before `now`.
  [[nodiscard]] PeerTime expand_peer_timestamp(TimePoint now, wire::Timestamp timestamp);
  /// Records that the peer's clock reads at least `time` at `now`.
  void add_sample(TimePoint now, PeerTime time);
  [[nodiscard]] bool has_sample() const { return sample_time_ != kDistantPast; }
  /// Returns the least that the peer's clock reads at `local_time`, which may be in the future.
  [[nodiscard]] PeerTime get_lower_bound(TimePoint local_time) const;

 private:
  TimePoint sample_time_ = kDistantPast;
  /// The peer's clock less the local one. Until the first sample, only good enough for unwrapping.
  std::optional<Duration> offset_;
};

}  // namespace mpdgram::transfer
