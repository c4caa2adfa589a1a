#pragma once

#include <cstdint>

#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// Decides when to request a keyframe from the encoder.
class KeyframeScheduler {
 public:
  explicit KeyframeScheduler(Duration min_interval) : min_interval_(min_interval) {}

  void require_keyframe() { is_required_ = true; }
  /// A loss before the latest keyframe is repaired already.
  void handle_lost_frame(std::uint64_t frame_number) {
    is_required_ |= frame_number >= keyframe_number_;
  }
  void handle_sent_keyframe(std::uint64_t frame_number) {
    keyframe_number_ = frame_number;
    is_required_ = false;
  }

  /// Returns true at most once per interval, until a keyframe is sent.
  [[nodiscard]] bool poll_request(TimePoint now) {
    if (!is_required_ || now < next_request_time_) {
      return false;
    }
    next_request_time_ = now + min_interval_;
    return true;
  }

 private:
  Duration min_interval_;
  TimePoint next_request_time_ = TimePoint::min();
  std::uint64_t keyframe_number_ = 0;
  bool is_required_ = false;
};

}  // namespace mpdgram::gstreamer
