#pragma once

#include "core/path/congestion/controller.h"

namespace mpdgram::congestion {

/// Tests whether the overload that caused a rate limit has ended, as it has after a dip.
///
/// While packets meet no queue, a probe multiplies the limit by a factor that grows fast. The first
/// queue resets the factor, so lasting overload gets an excess for only a round trip, and the
/// senders' shares do not change. The next probe then needs a longer time without a queue.
class RecoveryProber {
 public:
  /// See OnsetDetector::add_sample. A limit `is_in_use` if it delays or refuses batches.
  void add_sample(const PathConditions& path, TimePoint send_time, Duration interval,
                  bool is_in_use);
  /// Ends the probe. Packets that are sent before `start_time` do not count towards the next one.
  void reset_probe(TimePoint start_time);

  [[nodiscard]] double get_factor() const { return factor_; }
  /// Returns true if the packets up to `send_time` show that the whole traffic causes no queue.
  [[nodiscard]] bool has_succeeded(TimePoint send_time) const;

 private:
  double factor_ = 1;
  TimePoint empty_since_ = kDistantPast;
  TimePoint growth_time_ = kDistantPast;
  /// For how long the queue must be empty before a probe starts.
  Duration start_delay_{};
};

}  // namespace mpdgram::congestion
