#include "core/path/congestion/delay_ramp.h"

#include <algorithm>

namespace mpdgram::congestion {
namespace {

/// The most samples in a window. One without as many keeps older ones, up to the second count.
constexpr int kMaxSampleCount = 40;
constexpr std::size_t kMinSampleCount = 5;
/// A rise has ended if it adds less than this in an eighth of the window.
constexpr Duration kMinProgress = 3750us;

}  // namespace

void DelayRamp::add_sample(TimePoint send_time, Duration delay, Duration jitter) {
  for (std::size_t count = samples_.size(); count > 0 && samples_[count - 1].delay > delay;) {
    samples_[--count].delay = delay;
  }
  if (!samples_.empty() && send_time - samples_.back().send_time < window_ / kMaxSampleCount) {
    return;
  }
  while (samples_.size() >= kMinSampleCount && send_time - samples_.front().send_time > window_) {
    samples_.pop_front();
  }
  samples_.push_back({send_time, delay, jitter});
}

DelayRamp::Rise DelayRamp::measure_rise() const {
  const Duration level = samples_.front().delay + 2 * samples_.front().jitter + 1ms;
  Duration largest{};
  Duration second_largest{};
  std::size_t index = samples_.size() - 1;
  for (; samples_[index].delay > level; --index) {
    const Duration increment = samples_[index].delay - samples_[index - 1].delay;
    second_largest = std::max(second_largest, std::min(increment, largest));
    largest = std::max(largest, increment);
  }
  const Sample& start = samples_[index];
  const Sample& last = samples_.back();
  if (&start == &last) {
    return {};
  }
  const Sample& recent = find_sample(window_ / 8);
  const Duration height = last.delay - start.delay - 4 * start.jitter;
  return {.start = start.send_time,
          .start_delay = start.delay,
          .height = height,
          .sustained_height = height - largest,
          .smooth_height = height - largest - second_largest,
          .slope = divide_durations(last.delay - start.delay,
                                    std::max<Duration>(last.send_time - start.send_time, 10ms)),
          .has_ended = divide_durations(last.delay - recent.delay, kMinProgress) <
                       divide_durations(last.send_time - recent.send_time, window_ / 8)};
}

const DelayRamp::Sample& DelayRamp::find_sample(Duration duration) const {
  std::size_t index = samples_.size() - 1;
  while (index > 0 && samples_.back().send_time - samples_[index].send_time < duration) {
    --index;
  }
  return samples_[index];
}

}  // namespace mpdgram::congestion
