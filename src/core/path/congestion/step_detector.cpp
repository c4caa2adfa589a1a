#include "core/path/congestion/step_detector.h"

namespace mpdgram::congestion {
namespace {

/// A step starts with this rise in delay between two packets sent at most this far apart.
constexpr Duration kMinJump = 12ms;
constexpr Duration kMaxJumpDuration = 70ms;
/// It is confirmed once the delay has stayed within this tolerance for this long.
constexpr Duration kLevelTolerance = 6ms;
constexpr Duration kLevelDuration = 60ms;

}  // namespace

bool StepDetector::detect_step(const Feedback& feedback, bool is_congested) {
  const TimePoint send_time = feedback.latest_packet.send_time;
  const Duration rise = feedback.delay - std::exchange(previous_delay_, feedback.delay);
  const Duration interval = send_time - std::exchange(previous_send_time_, send_time);
  if (jump_send_time_ == kNever) {
    if (!is_congested && rise >= kMinJump && interval <= kMaxJumpDuration) {
      jump_delay_ = feedback.delay;
      jump_send_time_ = send_time;
    }
    return false;
  }
  // A level delay with losses is a queue that has filled up.
  const bool is_level =
      std::chrono::abs(feedback.delay - jump_delay_) <= kLevelTolerance && feedback.lost_count == 0;
  if (is_level && send_time - jump_send_time_ < kLevelDuration) {
    return false;
  }
  jump_send_time_ = kNever;
  return is_level;
}

}  // namespace mpdgram::congestion
