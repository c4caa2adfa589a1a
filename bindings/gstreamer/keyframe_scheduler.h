#pragma once

#include <algorithm>
#include <cstdint>

#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// Decides when to request a keyframe from the encoder.
class KeyframeScheduler {
 public:
  explicit KeyframeScheduler(Duration min_interval) : min_interval_(min_interval) {}

  /// Whether the viewer probably cannot decode the next delta frame.
  [[nodiscard]] bool is_required() const { return is_required_; }

  void require_keyframe() { is_required_ = true; }
  /// Returns false if the latest keyframe has already repaired the loss.
  bool handle_lost_frame(std::uint64_t frame_number) {
    is_required_ |= frame_number >= keyframe_number_;
    return frame_number >= keyframe_number_;
  }
  void handle_keyframe(std::uint64_t frame_number) {
    keyframe_number_ = frame_number;
    is_required_ = is_request_pending_ = false;
  }
  /// Ends the backoff, because a keyframe has arrived or the connection has changed.
  void reset_backoff() { request_count_ = 0; }

  /// Returns whether to make a request now. The interval grows while keyframes keep failing.
  [[nodiscard]] bool poll_request(TimePoint now) {
    if (!is_required_ || now < request_time_ + get_interval()) {
      return false;
    }
    const bool is_repeated = now < request_time_ + 2 * kMaxInterval;
    request_count_ = is_repeated ? std::min(request_count_ + 1, kMaxRequestCount) : 1;
    request_time_ = now;
    return is_request_pending_ = true;
  }

 private:
  /// Also the time that the encoder has for its answer.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds{500};
  static constexpr int kRequestsBeforeBackoff = 3;
  static constexpr int kMaxRequestCount = 16;

  [[nodiscard]] Duration get_interval() const {
    const Duration backoff_interval =
        min_interval_ * (1 << std::max(request_count_ - kRequestsBeforeBackoff, 0));
    return std::max(min_interval_,
                    is_request_pending_ ? kMaxInterval : std::min(backoff_interval, kMaxInterval));
  }

  Duration min_interval_;
  TimePoint request_time_ = TimePoint::min();
  int request_count_ = 0;
  std::uint64_t keyframe_number_ = 0;
  bool is_required_ = false;
  bool is_request_pending_ = false;
};

}  // namespace mpdgram::gstreamer
