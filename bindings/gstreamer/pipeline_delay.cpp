#include "bindings/gstreamer/pipeline_delay.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace mpdgram::gstreamer {
namespace {

/// A longer delay becomes the usual one after this many frames.
constexpr std::ptrdiff_t kWindowSize = 8;
/// Frames that always come in long bursts resemble a backlog, so they need this many.
constexpr std::ptrdiff_t kHistorySize = 128;
/// A smaller decrease between the halves of the window is jitter.
constexpr Duration kMinDrainedDelay = std::chrono::milliseconds{10};

}  // namespace

Duration PipelineDelayEstimator::update_delay(Duration age) {
  if (ages_.empty()) {
    ages_.assign(kHistorySize, age);
  }
  ages_.pop_front();
  ages_.push_back(age);
  steady_count_ = is_falling(kWindowSize) ? 0 : steady_count_ + 1;
  // The median also shows a backlog that a further stall has interrupted. Short bursts of frames
  // have a negative median too, but their least ages never fall.
  if (steady_count_ > kWindowSize ||
      (steady_count_ > 0 && get_median_step() * (kWindowSize / 2) >= -kMinDrainedDelay)) {
    delay_ = get_extrapolated_minimum();
  } else if (!is_falling(kHistorySize)) {
    delay_ = std::max(delay_, std::ranges::min(ages_));
  }
  delay_ = std::min(delay_, age);
  return delay_;
}

bool PipelineDelayEstimator::is_falling(std::ptrdiff_t count) const {
  const auto middle = ages_.end() - count / 2;
  return *std::min_element(middle, ages_.end()) + kMinDrainedDelay <
         *std::min_element(ages_.end() - count, middle);
}

Duration PipelineDelayEstimator::get_median_step() const {
  std::vector<Duration> steps(kWindowSize);
  std::adjacent_difference(ages_.end() - kWindowSize, ages_.end(), steps.begin());
  const auto median = steps.begin() + kWindowSize / 2;
  std::nth_element(steps.begin() + 1, median, steps.end());
  return *median;
}

Duration PipelineDelayEstimator::get_extrapolated_minimum() const {
  const Duration drift = std::max(get_median_step(), Duration::zero());
  const auto first = ages_.end() - kWindowSize;
  return std::accumulate(first + 1, ages_.end(), *first, [&](Duration minimum, Duration age) {
    return std::min(minimum + drift, age);
  });
}

}  // namespace mpdgram::gstreamer
