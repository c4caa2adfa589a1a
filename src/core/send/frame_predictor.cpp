#include "core/send/frame_predictor.h"

#include <algorithm>

namespace mpdgram::send {
namespace {

constexpr std::size_t kMaxSourceCount = 4;
/// How long a batch, a misprediction, and at least a fit are remembered.
constexpr Duration kMemoryTime = 1s;
/// A frame that is further from its predicted time misses its confirmation.
constexpr Duration kMaxPredictionError = 4ms;

}  // namespace

void FramePredictor::handle_offer(TimePoint now, std::size_t batch_size) {
  if (batch_size > 1) {
    latest_batch_time_ = now;
  } else if (now - latest_batch_time_ < kMemoryTime) {
    return;
  }
  if (frame_count_ > 0 && now - frame_times_.front() < kMaxCallInterval) {
    return;
  }
  if (frame_count_ > kIntervalCount &&
      predict_frame(now - kMaxPredictionError).value_or(kNever) > now + kMaxPredictionError) {
    misprediction_time_ = now;
  }
  std::shift_right(frame_times_.begin(), frame_times_.end(), 1);
  frame_times_.front() = now;
  if (++frame_count_ <= kIntervalCount) {
    return;
  }
  for (std::size_t stride = 1; stride <= kMaxSourceCount; ++stride) {
    if (frame_count_ % stride == 0 && fit_frames(stride)) {
      return;
    }
  }
}

bool FramePredictor::fit_frames(std::size_t stride) {
  const Duration mean_interval = (frame_times_.front() - frame_times_.back()) / kIntervalCount;
  Duration sum{};
  Duration least{};
  Duration greatest{};
  for (std::size_t index = 0; index < kIntervalCount; index += stride) {
    const Duration residual =
        frame_times_[index] + mean_interval * static_cast<int>(index) - frame_times_.front();
    sum += residual;
    least = std::min(least, residual);
    greatest = std::max(greatest, residual);
  }
  if (greatest - least > mean_interval / 3) {
    return false;
  }
  period_ = mean_interval * static_cast<int>(stride);
  phase_ = frame_times_.front() + sum / static_cast<int>(kIntervalCount / stride);
  return true;
}

bool FramePredictor::is_periodic(TimePoint now) const {
  return now - misprediction_time_ > kMemoryTime;
}

bool FramePredictor::is_irregular(TimePoint now) const {
  if (frame_count_ < 3 || frame_count_ > kIntervalCount + 1) {
    return !is_periodic(now);
  }
  return std::chrono::abs((frame_times_[0] - frame_times_[1]) -
                          (frame_times_[1] - frame_times_[2])) > kMaxPredictionError;
}

std::optional<TimePoint> FramePredictor::predict_frame(TimePoint earliest) const {
  // A fit outlasts an extra or a missing frame, which spoils the next kIntervalCount fits.
  if (earliest - phase_ > std::max<Duration>(kMemoryTime, 2 * int{kIntervalCount} * period_)) {
    return std::nullopt;
  }
  return phase_ + (earliest - phase_ + period_ - 1ns) / period_ * period_;
}

}  // namespace mpdgram::send
