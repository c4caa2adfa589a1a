#pragma once

#include "core/path/congestion/policer_detector.h"
#include "mpdgram/datagram.h"

namespace mpdgram::congestion {

/// A token bucket that is no larger and no faster than the one that drops a subflow's packets.
///
/// Its rate grows only while the traffic uses up the tokens, until the next losses measure it
/// again.
class PolicerModel {
 public:
  PolicerModel() = default;
  /// The bucket is empty at `now`.
  PolicerModel(TimePoint now, const PolicerDetector::Bucket& bucket);

  void handle_packet_sent(TimePoint now, double size);
  /// In bytes per second.
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] double get_measured_rate() const { return measured_rate_; }
  [[nodiscard]] double get_depth() const { return depth_; }
  /// Returns the bytes that `priority` may send at `now`, which may be negative.
  [[nodiscard]] double get_credit(TimePoint now, Priority priority) const;

 private:
  double measured_rate_ = 0;
  double rate_ = 0;
  double depth_ = 0;
  double tokens_ = 0;
  TimePoint token_time_ = kDistantPast;
  /// The bytes sent with few tokens left, in units of those after which the rate has doubled.
  double age_ = 0;
  double doubling_bytes_ = 0;
};

}  // namespace mpdgram::congestion
