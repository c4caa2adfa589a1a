#pragma once

#include "base/mechanisms.h"
#include "core/path/congestion/controller.h"
#include "core/path/congestion/policer_model.h"

namespace mpdgram::congestion {

/// Makes packets wait for the tokens of a policer or a shaper, for as long as that exists.
///
/// Trains of padding test that. A batch that exceeds even the full bucket uses no tokens, and
/// traffic that uses them up could show the bucket's end only by its own losses. Each train exceeds
/// the tokens, or the previous train that passed, by only a little.
class TokenBucketLimit {
 public:
  explicit TokenBucketLimit(Mechanisms mechanisms) : mechanisms_(mechanisms) {}

  /// Starts the limit at the bucket that `get_model` has just measured or been given.
  void start_limit(TimePoint now);
  void remove_limit() { measurement_time_.reset(); }
  /// Both need an active limit. The second ends it once the trains have disproved the bucket.
  void handle_packet_sent(const estimation::SentPacket& packet);
  void handle_delivery(const PathConditions& path, const estimation::SentPacket& packet);
  /// See Controller for these three.
  [[nodiscard]] double handle_refusal(TimePoint now);
  [[nodiscard]] bool is_loss_expected(const estimation::SentPacket& packet) const;
  [[nodiscard]] TimePoint get_policer_time() const;

  [[nodiscard]] bool is_active(TimePoint now) const {
    return measurement_time_ && now - *measurement_time_ < kLifetime;
  }
  [[nodiscard]] SendLimit get_limit(TimePoint now, Priority priority) const;
  [[nodiscard]] PolicerModel& get_model() { return model_; }
  [[nodiscard]] const PolicerModel& get_model() const { return model_; }

 private:
  /// A bucket that has not been measured for this long is forgotten.
  static constexpr Duration kLifetime = 30s;

  struct Train {
    TimePoint time;
    double tokens = 0;  ///< In the bucket at `time`.
    double delivered_bytes = 0;
  };

  /// Returns the bytes of a train that exceeds `tokens`, or 0 if it would be too long.
  [[nodiscard]] double plan_train(TimePoint now, double tokens);
  /// Returns by how many bytes each train exceeds the previous one.
  [[nodiscard]] double compute_train_excess() const;
  [[nodiscard]] bool is_in_train(const estimation::SentPacket& packet) const;

  Mechanisms mechanisms_;
  PolicerModel model_;
  std::optional<TimePoint> measurement_time_;
  TimePoint low_priority_time_ = kDistantPast;  ///< When `low` last took tokens.
  std::optional<Train> train_;                  ///< The latest one, unless it has passed.
  TimePoint next_train_time_ = kDistantPast;
  int pass_count_ = 0;  ///< The latest consecutive trains that exceeded the bucket.
};

}  // namespace mpdgram::congestion
