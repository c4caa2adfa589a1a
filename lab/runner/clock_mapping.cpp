#include "lab/runner/clock_mapping.h"

#include <algorithm>

namespace mpdgram::runner {
namespace {

/// The best sample of each period of this length is a candidate.
constexpr Duration kSelectionPeriod = std::chrono::seconds{2};
/// A candidate is dropped if its error exceeds twice the smallest by more than this.
constexpr Duration kErrorMargin = std::chrono::microseconds{500};
/// The drift that is assumed before the first and after the last selected sample.
constexpr double kMaxDriftRatio = 100e-6;

}  // namespace

ClockSample make_clock_sample(history::TrueTime request_time, history::TrueTime reference_time,
                              history::TrueTime reply_time) {
  const Duration error = (reply_time - request_time) / 2;
  return {request_time + error, reference_time - (request_time + error), error};
}

ClockMapping::ClockMapping(std::span<const ClockSample> samples) {
  if (samples.empty()) {
    return;
  }
  begin_time_ = samples.front().local_time;
  const auto get_period = [&](const ClockSample& sample) {
    return (sample.local_time - begin_time_) / kSelectionPeriod;
  };
  for (const ClockSample& sample : samples) {
    if (best_samples_.empty() || get_period(sample) != get_period(best_samples_.back())) {
      best_samples_.push_back(sample);
    } else if (sample.error < best_samples_.back().error) {
      best_samples_.back() = sample;
    }
  }
  const Duration min_error = std::ranges::min(best_samples_, {}, &ClockSample::error).error;
  std::erase_if(best_samples_, [&](const ClockSample& sample) {
    return sample.error > 2 * min_error + kErrorMargin;
  });
}

history::TrueTime ClockMapping::to_reference_time(history::TrueTime local_time) const {
  if (best_samples_.empty()) {
    return local_time;
  }
  const auto next =
      std::ranges::upper_bound(best_samples_, local_time, {}, &ClockSample::local_time);
  if (next == best_samples_.begin()) {
    return local_time + next->offset;
  }
  const ClockSample& previous = *std::prev(next);
  if (next == best_samples_.end()) {
    return local_time + previous.offset;
  }
  const double fraction =
      1.0 * (local_time - previous.local_time) / (next->local_time - previous.local_time);
  return local_time + previous.offset +
         duration_cast<Duration>((next->offset - previous.offset) * fraction);
}

Duration ClockMapping::get_max_error(history::TrueTime end_time) const {
  if (best_samples_.empty()) {
    return {};
  }
  const Duration extrapolation = std::max(best_samples_.front().local_time - begin_time_,
                                          end_time - best_samples_.back().local_time);
  return std::ranges::max(best_samples_, {}, &ClockSample::error).error +
         duration_cast<Duration>(extrapolation * kMaxDriftRatio);
}

}  // namespace mpdgram::runner
