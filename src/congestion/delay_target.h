#pragma once

#include "congestion/controller.h"
#include "estimation/filters.h"

namespace mpdgram::congestion {

/// The default controller: a byte window that steers the forward queue delay to a target.
///
/// Without a queue the window is far larger than the traffic needs, so a keyframe or a failover
/// passes at once. When a queue appears, the window first drops to what is in use.
class DelayTarget final : public Controller {
 public:
  void handle_data_sent(TimePoint now, const estimation::Flight& flight) override;
  void handle_feedback(const Feedback& feedback) override;
  void handle_refusal(TimePoint /*now*/) override {}
  [[nodiscard]] double get_admissible_bytes(TimePoint now, const estimation::Flight& flight,
                                            Priority priority) const override;
  [[nodiscard]] bool may_transmit(TimePoint /*now*/,
                                  const estimation::Flight& /*flight*/) const override {
    return true;
  }
  [[nodiscard]] double get_window_bytes() const override { return window_; }

 private:
  static constexpr double kOpenWindow = 48 * kSegmentSize;

  double window_ = kOpenWindow;
  estimation::WindowedMaximum<double, 2> recent_peak_{60ms};
  estimation::WindowedMaximum<double, 4> sustained_peak_{1s};
  TimePoint reduction_time_ = kDistantPast;
};

}  // namespace mpdgram::congestion
