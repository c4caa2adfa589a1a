#pragma once

#include "core/path/congestion/congestion_episode.h"
#include "core/path/congestion/loss_limiter.h"
#include "core/path/congestion/queue_drain.h"
#include "core/path/congestion/step_detector.h"
#include "core/path/estimation/filters.h"

namespace mpdgram::congestion {

/// The default controller: a byte window that steers the forward queue delay to a target.
///
/// Without a queue the window is far larger than the traffic needs, so a keyframe or a failover
/// passes at once. When a queue appears, the window first drops to what is in use. Each priority
/// counts only its own and higher priorities' bytes, so video never takes the room of control data.
class DelayTarget final : public Controller {
 public:
  void handle_data_sent(TimePoint now, std::size_t size, const estimation::Flight& flight) override;
  void handle_feedback(const Feedback& feedback) override;
  void handle_refusal(TimePoint now) override { drain_.handle_refusal(now); }
  void handle_surge(TimePoint now, double fitting_share) override;
  [[nodiscard]] double get_admissible_bytes(TimePoint now, const estimation::Flight& flight,
                                            Priority priority) const override;
  [[nodiscard]] bool may_transmit(TimePoint /*now*/,
                                  const estimation::Flight& /*flight*/) const override {
    return true;
  }
  [[nodiscard]] double get_window_bytes() const override { return window_; }
  [[nodiscard]] double get_allowed_rate(Duration rtt) const override;

 private:
  static constexpr double kOpenWindow = 48 * kSegmentSize;

  /// Returns how much of the measured queue delay is attributed to jitter.
  [[nodiscard]] Duration get_jitter_allowance(const Feedback& feedback) const;
  void discount_own_burst(const Feedback& feedback);
  void adjust_to_delay(const Feedback& feedback);
  /// Returns true during lasting congestion of a queue that other senders share.
  [[nodiscard]] bool is_contended(const Feedback& feedback) const;
  [[nodiscard]] double get_max_window(const Feedback& feedback) const;

  double window_ = kOpenWindow;
  Duration queue_delay_{};  ///< Above the floor that `drain_` has found, less jitter.
  estimation::WindowedMaximum<double, 2> recent_peak_{60ms};
  estimation::WindowedMaximum<double, 4> sustained_peak_{1s};
  TimePoint reduction_time_ = kDistantPast;
  TimePoint surge_time_ = kDistantPast;
  double surge_peak_ = 0;  ///< The bytes in flight at `surge_time_`.
  TimePoint short_queue_time_ = kDistantPast;
  TimePoint sample_time_ = kDistantPast;
  CongestionEpisode episode_;
  StepDetector step_detector_;
  QueueDrain drain_;
  LossLimiter loss_limiter_;
};

}  // namespace mpdgram::congestion
