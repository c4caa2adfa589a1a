#pragma once

#include <optional>

#include "core/path/congestion/controller.h"

namespace mpdgram::congestion {

/// Limits the rate on a path that drops packets without queueing them first, such as a policer.
///
/// Heavy loss is either overload or a bad radio link, and only an experiment tells them apart. The
/// limiter lowers the rate to what was delivered. If the loss goes away, the limit stays and rises
/// again. If not, the limit is lifted, and that much loss is tolerated.
class LossLimiter {
 public:
  void handle_data_sent(TimePoint now, std::size_t size);
  /// Loss while the path `has_queue` is overload, and needs no experiment.
  void handle_feedback(const Feedback& feedback, bool has_queue);

  /// Both return infinity while there is no limit.
  [[nodiscard]] double get_admissible_bytes(TimePoint now, Priority priority) const;
  [[nodiscard]] double get_rate_limit() const;

 private:
  /// The Data packets sent since `start` whose fate is known.
  struct Round {
    TimePoint start = kNever;
    std::size_t acknowledged_bytes = 0;
    std::size_t packet_count = 0;
    std::size_t lost_count = 0;
    std::size_t loss_event_count = 0;
    std::size_t overflow_event_count = 0;  ///< The loss events that came with a queue.
  };

  void finish_round(TimePoint now, Duration duration);
  void raise_limit(const Feedback& feedback);
  [[nodiscard]] double get_tokens(TimePoint now) const;

  std::optional<double> rate_limit_;  ///< Bytes per second.
  double tokens_ = 0;
  TimePoint token_time_;
  TimePoint reduction_time_;
  Duration recovery_time_{};
  Round round_;
  /// The loss ratio of the previous round, if that round lowered the limit.
  std::optional<double> loss_before_reduction_;
  double tolerated_loss_ = 0;
};

}  // namespace mpdgram::congestion
