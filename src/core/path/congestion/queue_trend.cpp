#include "core/path/congestion/queue_trend.h"

namespace mpdgram::congestion {
namespace {

/// The intervals are 1, 2, 4 and so on up to this many times the shortest one.
constexpr std::size_t kMaxScale = 8;
/// A rise between two of the shortest intervals must exceed this multiple of the jitter.
constexpr double kJitterFactor = 2;
/// Any rise must exceed this.
constexpr Duration kMinRise = 3ms;

}  // namespace

void QueueTrend::add_sample(TimePoint send_time, Duration delay) {
  base_delay_.add_sample(send_time, delay);
  if (send_time >= interval_end_) {
    if (minima_.size() == 3 * kMaxScale) {
      minima_.pop_front();
    }
    minima_.push_back({send_time, delay});
    interval_end_ = send_time + kShortestInterval;
  } else if (delay < minima_.back().delay) {
    minima_.back() = {send_time, delay};
  }
}

QueueTrend::Sample QueueTrend::get_latest() const {
  return minima_.empty()
             ? Sample{}
             : Sample{minima_.back().send_time, minima_.back().delay - base_delay_.get_value()};
}

Duration QueueTrend::get_standing_delay() const {
  return minima_.size() < 3 ? 0s : find_minimum(minima_.size(), 3).delay - base_delay_.get_value();
}

double QueueTrend::get_slope(Duration jitter) const {
  const std::size_t end = minima_.size();
  for (std::size_t scale = 1; 3 * scale <= end; scale *= 2) {
    const Sample first = find_minimum(end - 2 * scale, scale);
    const Sample second = find_minimum(end - scale, scale);
    const Sample third = find_minimum(end, scale);
    const auto [least, greatest] =
        std::minmax({second.delay - first.delay, third.delay - second.delay});
    if (least > kMinRise + scale_duration(jitter, kJitterFactor / static_cast<double>(scale)) &&
        greatest < 2 * least) {
      return std::min(
          divide_durations(second.delay - first.delay, second.send_time - first.send_time),
          divide_durations(third.delay - second.delay, third.send_time - second.send_time));
    }
  }
  return 0;
}

QueueTrend::Sample QueueTrend::find_minimum(std::size_t end, std::size_t count) const {
  Sample minimum = minima_[end - count];
  for (std::size_t index = end - count + 1; index < end; ++index) {
    minimum.delay = std::min(minimum.delay, minima_[index].delay);
  }
  return minimum;
}

}  // namespace mpdgram::congestion
