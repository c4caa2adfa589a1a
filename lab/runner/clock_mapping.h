#pragma once

#include <span>
#include <vector>

#include "lab/history/record.h"

namespace mpdgram::runner {

/// One exchange with host 0, whose clock is the reference of a run.
struct ClockSample {
  history::TrueTime local_time{};  ///< The midpoint between request and reply.
  Duration offset{};               ///< The reference clock less the local clock.
  Duration error{};  ///< Half the round-trip time, which bounds the error of `offset`.
};

/// Host 0 read `reference_time` between the local `request_time` and `reply_time`.
[[nodiscard]] ClockSample make_clock_sample(history::TrueTime request_time,
                                            history::TrueTime reference_time,
                                            history::TrueTime reply_time);

/// Converts one host's times to the reference clock, by linear interpolation between the samples
/// with the shortest round trips. Interpolation removes drift, which reaches milliseconds in a run.
class ClockMapping {
 public:
  /// `samples` are in order of time. Without any, the mapping is the identity.
  explicit ClockMapping(std::span<const ClockSample> samples);

  [[nodiscard]] history::TrueTime to_reference_time(history::TrueTime local_time) const;
  /// Returns a bound on the error of to_reference_time from the first sample until `end_time`.
  [[nodiscard]] Duration get_max_error(history::TrueTime end_time) const;

 private:
  history::TrueTime begin_time_{};
  std::vector<ClockSample> best_samples_;
};

}  // namespace mpdgram::runner
