#include "core/path/peer_clock.h"

namespace mpdgram::path {
namespace {

/// Keeps the arithmetic on PeerTime from overflowing, whatever timestamps a peer sends.
constexpr Duration kMaxOffset = Duration::max() / 16;
/// Covers the rounding of timestamps, and the conversion of the kernel's arrival times.
constexpr Duration kStepTolerance = std::chrono::milliseconds{1};

Duration compute_offset(TimePoint local_time, PeerTime peer_time) {
  return std::clamp(estimation::subtract_clocks(peer_time, local_time), -kMaxOffset, kMaxOffset);
}

}  // namespace

bool PeerClock::add_sample(TimePoint now, PeerTime time) {
  if (has_sample() && time <= get_proven_lower_bound(now)) {
    if (reduced_sample_ && time > reduced_sample_->get_lower_bound(now)) {
      reduced_sample_ = {now, compute_offset(now, time)};
    }
    return false;
  }
  if (exceeds_upper_bound(now, time)) {
    restart_estimate(now, time);
    return true;
  }
  sample_time_ = now;
  offset_ = compute_offset(now, time);
  reduced_sample_.reset();
  return false;
}

bool PeerClock::add_acknowledgement(TimePoint now, TimePoint send_time, PeerTime arrival_time,
                                    PeerTime report_time) {
  if (send_time <= step_time_) {
    return false;
  }
  if (get_proven_lower_bound(send_time) > arrival_time + kStepTolerance) {
    restart_estimate(now, report_time);
    return true;
  }
  if (!upper_sample_ || arrival_time < upper_sample_->get_upper_bound(send_time)) {
    const Duration offset = compute_offset(send_time, arrival_time);
    if (upper_sample_ && offset < upper_sample_->offset - kStepTolerance && has_sample()) {
      // The forward delay has fallen, or the peer's clock has omitted that time.
      const PeerTime bound = get_reduced_lower_bound(now) - (upper_sample_->offset - offset);
      reduced_sample_ = {now, compute_offset(now, std::max(bound, report_time))};
    }
    upper_sample_ = {send_time, offset};
  }
  return false;
}

void PeerClock::add_wall_clock_sample(TimePoint now, PeerTime send_time, Duration transit_time,
                                      Duration rtt) {
  const PeerTime time = send_time + transit_time;
  wall_clock_sample_.reset();
  if (transit_time <= rtt && !exceeds_upper_bound(now, time)) {
    wall_clock_sample_ = {now, estimation::subtract_clocks(time, now)};
  }
}

PeerTime PeerClock::get_lower_bound(TimePoint local_time) const {
  const PeerTime bound = get_reduced_lower_bound(local_time);
  return wall_clock_sample_ ? std::max(bound, wall_clock_sample_->get_lower_bound(local_time))
                            : bound;
}

PeerTime PeerClock::get_proven_lower_bound(TimePoint local_time) const {
  return Sample{sample_time_, offset_.value_or(Duration::zero())}.get_lower_bound(local_time);
}

PeerTime PeerClock::get_reduced_lower_bound(TimePoint local_time) const {
  return reduced_sample_ ? reduced_sample_->get_lower_bound(local_time)
                         : get_proven_lower_bound(local_time);
}

bool PeerClock::exceeds_upper_bound(TimePoint now, PeerTime time) const {
  return upper_sample_ && time > upper_sample_->get_upper_bound(now) + kStepTolerance;
}

void PeerClock::restart_estimate(TimePoint now, PeerTime time) {
  step_time_ = sample_time_ = now;
  offset_ = compute_offset(now, time);
  upper_sample_.reset();
  reduced_sample_.reset();
  wall_clock_sample_.reset();
}

Duration PeerClock::Sample::get_max_drift(TimePoint local_time) const {
  return scale_duration(std::chrono::abs(local_time - time), kMaxDrift);
}

}  // namespace mpdgram::path
