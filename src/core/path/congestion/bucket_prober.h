#pragma once

#include "core/path/estimation/sent_packets.h"
#include "core/path/estimation/shaper_meter.h"

namespace mpdgram::congestion {

/// Tests with trains of padding whether a token bucket still exists. A batch that exceeds even the
/// full bucket uses no tokens, so it cannot show that, and to admit it would make other traffic
/// late. Each train exceeds the bucket, or the previous train that passed, by only a little.
class BucketProber {
 public:
  /// Takes a refusal at a full `bucket`. Returns the bytes of the train to send now, or 0.
  [[nodiscard]] double plan_train(TimePoint now, const estimation::TokenBucket& bucket);
  /// Delays the next train, because the traffic itself tests the bucket.
  void defer_train(TimePoint now) { next_time_ = now + kInterval; }
  /// Takes an acknowledged `packet`, which has waited for at most `queue_delay`. Returns true once
  /// the trains have disproved `bucket`.
  [[nodiscard]] bool add_delivery(const estimation::SentPacket& packet, Duration queue_delay,
                                  const estimation::TokenBucket& bucket);

 private:
  static constexpr Duration kInterval = 2s;

  TimePoint next_time_ = kDistantPast;
  TimePoint train_time_ = kDistantPast;  ///< Of the train whose result is open.
  double delivered_bytes_ = 0;
  int pass_count_ = 0;  ///< The latest consecutive trains that exceeded the bucket.
};

}  // namespace mpdgram::congestion
