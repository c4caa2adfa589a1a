#pragma once

#include <algorithm>
#include <optional>

#include "bindings/gstreamer/video_types.h"

namespace mpdgram::gstreamer {

/// Finds out at the sender that the viewer gets no picture, and why. A stall is a period in which a
/// keyframe is required again and again, and none is delivered.
class StallDetector {
 public:
  static constexpr Duration kStallDuration = std::chrono::seconds{2};

  void handle_input(TimePoint now, bool is_keyframe) {
    input_time_ = now;
    keyframe_time_ = is_keyframe ? now : keyframe_time_;
  }
  void expect_input(TimePoint now) { input_time_ = std::min(input_time_, now); }
  /// No input is expected while the pipeline is paused or has ended.
  void suspend_input_timeout() { input_time_ = kNever; }
  void handle_failure(TimePoint now, StallCause cause) {
    failure_time_ = now;
    failure_cause_ = cause;
  }
  /// The viewer cannot decode a frame that follows the latest keyframe. If it could not before
  /// that keyframe either, the keyframe is the suspect.
  void handle_viewer_request(TimePoint now) {
    if (request_time_ >= start_time_ && request_time_ < keyframe_time_) {
      handle_failure(now, StallCause::keyframes_lost);
    }
    request_time_ = now;
  }
  void handle_delivered_keyframe() { start_time_ = kNever; }
  [[nodiscard]] bool is_recovering() const { return start_time_ != kNever; }

  /// Returns the cause if there has been no picture for kStallDuration.
  [[nodiscard]] std::optional<StallCause> update_cause(TimePoint now, bool is_keyframe_required) {
    if (is_keyframe_required) {
      start_time_ = std::min(start_time_, now);
      required_time_ = now;
    } else if (required_time_ < now - kRecoveryDuration) {
      start_time_ = kNever;
    }
    const TimePoint window_start = now - kStallDuration;
    if (input_time_ < window_start) {
      return StallCause::no_input;
    }
    if (start_time_ > window_start || input_time_ == kNever) {
      return std::nullopt;
    }
    if (failure_time_ >= window_start) {
      return failure_cause_;
    }
    return keyframe_time_ < window_start ? std::optional{StallCause::no_keyframe} : std::nullopt;
  }

 private:
  /// A keyframe that nobody has reported as missing for this long has arrived, or has no viewer.
  static constexpr Duration kRecoveryDuration = std::chrono::seconds{1};

  TimePoint start_time_ = kNever;
  TimePoint required_time_ = TimePoint::min();
  TimePoint request_time_ = TimePoint::min();
  TimePoint input_time_ = kNever;
  TimePoint keyframe_time_ = TimePoint::min();
  TimePoint failure_time_ = TimePoint::min();
  StallCause failure_cause_ = StallCause::not_connected;
};

}  // namespace mpdgram::gstreamer
