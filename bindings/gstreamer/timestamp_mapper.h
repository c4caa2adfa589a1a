#pragma once

#include <algorithm>
#include <optional>

#include "bindings/gstreamer/video_types.h"

namespace mpdgram::gstreamer {

/// Finds the offset from the sender's timestamps to the receiver's running time. It is constant, so
/// that a recording has the sender's timing, until the two differ by more than a limit.
class TimestampMapper {
 public:
  /// Returns the offset for `message`, which has a presentation time. Its lifetime started at the
  /// receiver's running time `send_time`.
  [[nodiscard]] Duration update_offset(const FrameMessage& message, Duration send_time,
                                       Duration max_drift) {
    const Duration presentation_time = *message.presentation_time;
    const Duration time =
        std::min(presentation_time, message.decode_time.value_or(presentation_time));
    const bool is_keyframe = message.type == MessageType::keyframe;
    const bool is_out_of_order = offset_ && presentation_time + *offset_ < min_next_time_;
    has_reordering_ |= time != presentation_time || (is_out_of_order && !is_keyframe);
    // Between keyframes, a new offset could swap reordered frames.
    if (!offset_ || (is_keyframe && is_out_of_order) || time + *offset_ < Duration::zero() ||
        ((is_keyframe || !has_reordering_) &&
         std::chrono::abs(time + *offset_ - send_time) > max_drift)) {
      offset_ = std::max(send_time, min_next_time_) - time;
    }
    const bool is_late = send_time - (time + *offset_) > max_drift;
    if (!is_late) {
      request_time_.reset();
    } else if (!request_time_) {
      request_time_ = std::max(send_time + kMinLateDuration, min_request_time_);
    }
    min_next_time_ =
        std::max(min_next_time_,
                 std::min(presentation_time + *offset_, send_time + kMaxLead) + kMinFrameInterval);
    return *offset_;
  }

  /// Returns whether to request a keyframe, because reordered frames stay late until the next one.
  /// Call it after update_offset, with the same `send_time`.
  [[nodiscard]] bool poll_keyframe_request(Duration send_time) {
    if (!request_time_ || send_time < *request_time_) {
      return false;
    }
    min_request_time_ = send_time + kRequestInterval;
    request_time_ = min_request_time_;
    return true;
  }

 private:
  /// Longer than a run of B-frames, which can be late although the offset is right.
  static constexpr Duration kMinLateDuration = std::chrono::milliseconds{250};
  static constexpr Duration kRequestInterval = std::chrono::seconds{2};
  /// The resolution of Matroska's timestamps.
  static constexpr Duration kMinFrameInterval = std::chrono::milliseconds{1};
  /// Limits the effect of one wrong timestamp on the later frames.
  static constexpr Duration kMaxLead = std::chrono::seconds{1};

  std::optional<Duration> offset_;
  Duration min_next_time_{};              ///< Just after every presentation time so far.
  std::optional<Duration> request_time_;  ///< Set while every frame is late.
  Duration min_request_time_{};
  bool has_reordering_ = false;
};

}  // namespace mpdgram::gstreamer
