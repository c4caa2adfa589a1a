#include "bindings/gstreamer/pipeline_delay.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace mpdgram::gstreamer {
namespace {

/// A longer delay becomes the usual one after this many frames.
constexpr std::size_t kWindowSize = 8;
/// A smaller decrease between the halves of the window is jitter.
constexpr Duration kMinDrainedDelay = std::chrono::milliseconds{10};

}  // namespace

Duration PipelineDelayEstimator::update_delay(Duration age) {
  if (ages_.empty()) {
    ages_.assign(kWindowSize, age);
  }
  ages_.pop_front();
  ages_.push_back(age);
  delay_ = is_draining() ? std::min(delay_, age) : get_extrapolated_minimum();
  return delay_;
}

bool PipelineDelayEstimator::is_draining() const {
  const auto middle = ages_.begin() + kWindowSize / 2;
  return *std::min_element(middle, ages_.end()) + kMinDrainedDelay <
         *std::min_element(ages_.begin(), middle);
}

Duration PipelineDelayEstimator::get_extrapolated_minimum() const {
  std::vector<Duration> steps(kWindowSize);
  std::adjacent_difference(ages_.begin(), ages_.end(), steps.begin());
  const auto median = steps.begin() + kWindowSize / 2;
  std::nth_element(steps.begin() + 1, median, steps.end());
  const Duration drift = std::max(*median, Duration::zero());
  return std::accumulate(
      ages_.begin() + 1, ages_.end(), ages_.front(),
      [&](Duration minimum, Duration age) { return std::min(minimum + drift, age); });
}

}  // namespace mpdgram::gstreamer
