#pragma once

#include "core/path/congestion/controller.h"

namespace mpdgram::congestion {

/// Recognizes a step in the base delay, as after a handover: on a path without a queue, the delay
/// jumps and then stays level although the sender has not yet reacted. An overloaded queue would
/// keep growing.
class StepDetector {
 public:
  /// Returns true once a step is confirmed. `is_congested` describes the time before `feedback`.
  bool detect_step(const Feedback& feedback, bool is_congested);

 private:
  Duration previous_delay_{};
  TimePoint previous_send_time_ = kDistantPast;
  Duration jump_delay_{};
  TimePoint jump_send_time_ = kNever;  ///< kNever unless a jump awaits confirmation.
};

}  // namespace mpdgram::congestion
