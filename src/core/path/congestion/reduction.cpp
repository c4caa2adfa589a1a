#include "core/path/congestion/reduction.h"

#include <utility>

namespace mpdgram::congestion {
namespace {

/// Senders at one bottleneck notice its overload within this time of each other.
constexpr Duration kSettlingTime = 150ms;
/// A drain withholds a little more than the queue, so that the base delay becomes visible.
constexpr double kDrainFactor = 1.2;
constexpr Duration kMaxDrainTime = 360ms;
/// An effective reduction takes the queue below this share of its peak.
constexpr double kEffectiveShare = 0.7;

}  // namespace

Reduction::Classification Reduction::add_sample(QueueTrend::Sample sample) {
  if (!is_pending_) {
    return Classification::none;
  }
  peak_delay_ = std::max(peak_delay_, sample.delay);
  // The delay of a full queue shows neither overload nor its end.
  const bool is_overflowing = lost_count_ > 1;
  Classification classification = Classification::none;
  if (const auto slope = measure_slope(sample); slope && expected_slope_ > 0) {
    const bool is_growing = *slope > std::exchange(expected_slope_, 0) / 3;
    classification = is_growing || is_overflowing ? Classification::none : Classification::spurious;
  } else if (sample.send_time > time_ &&
             sample.delay < scale_duration(peak_delay_, kEffectiveShare)) {
    classification = Classification::effective;
  } else if (has_settled(sample.send_time)) {
    classification = is_overflowing ? Classification::effective : Classification::ineffective;
  }
  is_pending_ = classification == Classification::none;
  return classification;
}

Duration Reduction::extend_drain(Duration queue_delay) {
  const TimePoint end = std::max(
      drain_end_, time_ + std::min(scale_duration(queue_delay, kDrainFactor), kMaxDrainTime));
  return end - std::exchange(drain_end_, end);
}

std::optional<double> Reduction::measure_slope(QueueTrend::Sample sample) const {
  const Duration distance = sample.send_time - cause_.send_time;
  if (sample.send_time >= time_ || distance < QueueTrend::kShortestInterval) {
    return std::nullopt;
  }
  return divide_durations(sample.delay - cause_.delay, distance);
}

bool Reduction::has_settled(TimePoint send_time) const {
  return send_time >= drain_end_ + kSettlingTime;
}

}  // namespace mpdgram::congestion
