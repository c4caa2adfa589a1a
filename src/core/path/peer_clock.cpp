#include "core/path/peer_clock.h"

namespace mpdgram::path {
namespace {

/// Keeps the arithmetic on PeerTime from overflowing, whatever timestamps a peer sends.
constexpr Duration kMaxOffset = Duration::max() / 16;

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
                                      Duration rtt) {
  const Sample sample{now, estimation::subtract_clocks(send_time + transit_time, now)};
  wall_clock_sample_ = transit_time <= rtt ? std::optional{sample} : std::nullopt;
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
