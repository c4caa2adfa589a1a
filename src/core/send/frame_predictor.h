#pragma once

#include <array>
#include <optional>

#include "base/duration_math.h"

namespace mpdgram::send {

/// Predicts when a periodic source offers its next frame. A frame is a batch of several datagrams,
/// or any datagram while there are no such batches. Of several cameras with one frame rate, the
/// predictor follows one.
class FramePredictor {
 public:
  /// An application may offer one frame in several calls, which are closer together than this.
  static constexpr Duration kMaxCallInterval = 1ms;

  void handle_offer(TimePoint now, std::size_t batch_size);
  /// Returns the first frame time from `earliest` on, unless the frames are irregular.
  [[nodiscard]] std::optional<TimePoint> predict_frame(TimePoint earliest) const;
  /// Returns false for a while after a frame whose time was not predicted.
  [[nodiscard]] bool is_periodic(TimePoint now) const;
  /// Returns true if the latest frame, offered at `now`, has shown that the source has no period.
  [[nodiscard]] bool is_irregular(TimePoint now) const;
  [[nodiscard]] Duration get_period() const { return period_; }

 private:
  /// Divisible by every number of interleaved sources.
  static constexpr std::size_t kIntervalCount = 12;

  /// Fits a period and a phase to every `stride`-th frame. Returns false if they do not fit.
  bool fit_frames(std::size_t stride);

  std::array<TimePoint, kIntervalCount + 1> frame_times_{};  ///< Latest first.
  std::size_t frame_count_ = 0;
  TimePoint latest_batch_time_ = kDistantPast;
  TimePoint misprediction_time_ = kDistantPast;
  TimePoint phase_ = kDistantPast;
  Duration period_{};
};

}  // namespace mpdgram::send
