#pragma once

#include "core/path/congestion/queue_trend.h"

namespace mpdgram::congestion {

/// Follows one reduction of a rate limit through the delays of the packets around it, which show
/// whether it was justified.
class Reduction {
 public:
  enum class Classification : std::uint8_t {
    none,
    spurious,     ///< The delay had stopped growing before the reduction could have had an effect.
    effective,    ///< The queue has shrunk.
    ineffective,  ///< The queue has outlasted the drain.
  };

  Reduction() = default;
  /// `cause` is the latest sample before the reduction at `now`. The growth that `expected_slope`
  /// predicts is verified, unless that is 0.
  Reduction(TimePoint now, QueueTrend::Sample cause, double expected_slope)
      : time_(now),
        drain_end_(now),
        cause_(cause),
        expected_slope_(expected_slope),
        peak_delay_(cause.delay),
        is_pending_(true) {}

  /// Takes the queue delays of packets in sending order. Returns each classification at most once.
  [[nodiscard]] Classification add_sample(QueueTrend::Sample sample);
  void count_losses(int count) { lost_count_ += count; }
  /// Makes the drain long enough for `queue_delay`, and returns by how much it has grown.
  Duration extend_drain(Duration queue_delay);

  /// Returns the growth of the queue up to `sample`, if that packet was under way at the reduction
  /// and is far enough from the cause. It shows the overload better than the first sign of it did.
  [[nodiscard]] std::optional<double> measure_slope(QueueTrend::Sample sample) const;
  [[nodiscard]] TimePoint get_time() const { return time_; }
  [[nodiscard]] TimePoint get_drain_end() const { return drain_end_; }
  /// Returns true if a packet sent at `send_time` shows the effect of all senders' reductions.
  [[nodiscard]] bool has_settled(TimePoint send_time) const;

 private:
  TimePoint time_ = kDistantPast;
  TimePoint drain_end_ = kDistantPast;
  QueueTrend::Sample cause_;
  double expected_slope_ = 0;
  Duration peak_delay_{};
  int lost_count_ = 0;
  bool is_pending_ = false;
};

}  // namespace mpdgram::congestion
