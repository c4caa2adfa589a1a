#include "core/path/estimation/surge_detector.h"

#include <algorithm>
#include <cmath>

namespace mpdgram::estimation {
namespace {

constexpr Duration kSurgeInterval = 10ms;
/// More than one connection can contribute in an interval.
constexpr double kMinSampleCount = 6;
/// The least growth of the mean delay per unit of arrival time, in every interval. A queue cannot
/// grow as fast as time passes, so anything near that is a step in the base delay.
constexpr double kMinSlope = 0.15;
constexpr double kMaxSlope = 0.9;
/// By how many standard errors the mean must have risen.
constexpr double kSignificance = 6;
constexpr Duration kSurgeDuration = 50ms;

}  // namespace

void SurgeDetector::add_sample(TimePoint now, Duration rise) {
  if (now - interval_start_ >= kSurgeInterval) {
    if (now - interval_start_ < 2 * kSurgeInterval) {
      detect_surge(now);
      std::shift_left(intervals_.begin(), intervals_.end(), 1);
      intervals_.back() = {};
    } else {
      intervals_ = {};
    }
    interval_start_ = now;
  }
  Interval& interval = intervals_.back();
  const double seconds = to_seconds(rise);
  interval.count += 1;
  interval.sum += seconds;
  interval.square_sum += seconds * seconds;
}

void SurgeDetector::detect_surge(TimePoint now) {
  if (std::ranges::min(intervals_, {}, &Interval::count).count < kMinSampleCount) {
    return;
  }
  double slope = 0;
  for (std::size_t index = 1; index < intervals_.size(); ++index) {
    slope = (intervals_[index].get_mean() - intervals_[index - 1].get_mean()) /
            to_seconds(kSurgeInterval);
    if (slope < kMinSlope || slope > kMaxSlope) {
      return;
    }
  }
  const Interval& latest = intervals_.back();
  // With few samples, the variance of a single interval is often too small by chance.
  const double variance = std::ranges::max(intervals_, {}, &Interval::get_variance).get_variance();
  const double rise = latest.get_mean() - intervals_.front().get_mean();
  if (rise * rise * latest.count > kSignificance * kSignificance * variance) {
    rate_factor_ = 1 - slope;
    surge_end_ = now + kSurgeDuration;
  }
}

}  // namespace mpdgram::estimation
