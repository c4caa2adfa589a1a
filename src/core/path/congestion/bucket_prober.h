#pragma once

#include "core/path/estimation/sent_packets.h"
#include "core/path/estimation/shaper_meter.h"

namespace mpdgram::congestion {

/// Tests with trains of padding whether a token bucket still exists. A batch that exceeds even the
/// full bucket uses no tokens, so it cannot show that, and to admit it would make other traffic
/// late. Traffic that uses up the tokens could show it only by its own losses. Each train exceeds
/// the tokens, or the previous train that passed, by only a little.
class BucketProber {
 public:
  /// Takes a refusal while `bucket` has `tokens`. Returns the bytes of the train to send now, or 0.
  [[nodiscard]] double plan_train(TimePoint now, const estimation::TokenBucket& bucket,
                                  double tokens);
  [[nodiscard]] bool is_due(TimePoint now) const { return now >= next_time_; }
  /// Returns true if `packet` belongs to the latest train, and that has not passed.
  [[nodiscard]] bool is_in_train(const estimation::SentPacket& packet) const;
  [[nodiscard]] double get_train_tokens() const { return train_tokens_; }
  /// Delays the next train, because the traffic itself tests the bucket.
  void defer_train(TimePoint now) { next_time_ = now + kTrainInterval; }
  /// Takes an acknowledged `packet`, which has waited for at most `queue_delay`. Returns true once
  /// the trains have disproved `bucket`.
  [[nodiscard]] bool add_delivery(const estimation::SentPacket& packet, Duration queue_delay,
                                  const estimation::TokenBucket& bucket);

 private:
  static constexpr Duration kTrainInterval = 2s;

  TimePoint next_time_ = kDistantPast;
  TimePoint train_time_ = kDistantPast;  ///< Of the train whose result is open.
  double train_tokens_ = 0;
  double delivered_bytes_ = 0;
  int pass_count_ = 0;  ///< The latest consecutive trains that exceeded the bucket.
};

}  // namespace mpdgram::congestion
