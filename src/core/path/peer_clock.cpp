#include "core/path/peer_clock.h"

namespace mpdgram::path {
namespace {

/// Keeps the arithmetic on PeerTime from overflowing, whatever timestamps a peer sends.
constexpr Duration kMaxOffset = Duration::max() / 16;
/// The error of two samples, in each of which two hosts read a wall clock and a monotonic one.
constexpr Duration kWallClockReadError = 500us;

}  // namespace

PeerTime PeerClock::expand_peer_timestamp(TimePoint now, wire::Timestamp timestamp) {
  const PeerTime time = expand_timestamp(
      timestamp, estimation::to_peer_time(now, offset_.value_or(Duration::zero())));
  if (!offset_) {
    offset_ = estimation::subtract_clocks(time, now);
  }
  return time;
}

void PeerClock::add_sample(TimePoint now, PeerTime time) {
  if (!has_sample() || time > get_lower_bound(now)) {
    sample_time_ = now;
    offset_ = std::min(estimation::subtract_clocks(time, now), kMaxOffset);
  }
}

void PeerClock::add_wall_clock_sample(TimePoint now, PeerTime send_time, Duration transit_time,
                                      Duration stated_error, Duration rtt) {
  const Sample sample{now, estimation::subtract_clocks(send_time + transit_time, now)};
  const Duration tolerance = 2 * stated_error + kWallClockReadError;
  has_wall_clock_stepped_ =
      has_wall_clock_stepped_ ||
      (wall_clock_sample_ && sample.offset - wall_clock_sample_->offset >
                                 tolerance + wall_clock_sample_->get_max_drift(now));
  if (has_wall_clock_stepped_) {
    return;
  }
  const bool is_plausible = transit_time >= -2 * tolerance && transit_time <= rtt;
  wall_clock_sample_ = is_plausible ? std::optional{sample} : std::nullopt;
}

PeerTime PeerClock::get_lower_bound(TimePoint local_time) const {
  const PeerTime bound =
      Sample{sample_time_, offset_.value_or(Duration::zero())}.get_lower_bound(local_time);
  return wall_clock_sample_ ? std::max(bound, wall_clock_sample_->get_lower_bound(local_time))
                            : bound;
}

Duration PeerClock::Sample::get_max_drift(TimePoint local_time) const {
  return scale_duration(std::chrono::abs(local_time - time), kMaxDrift);
}

}  // namespace mpdgram::path
