#pragma once

#include "core/endpoint/load_monitor.h"

namespace mpdgram::load {

/// The datagrams per second that a worker lets all its peers send together.
///
/// A saturated worker's throughput is its capacity. The budget is that capacity, corrected by a
/// proportional and an integral term so that the socket's queue settles at a short delay. While the
/// queue is empty, idle CPU time raises the estimate, and the budget probes beyond it, slowly at
/// first.
class ReceiveBudget {
 public:
  /// `datagram_rate` is the throughput during `sample`. `is_limiting` tells whether peers are being
  /// held to the budget.
  void handle_sample(const endpoint::LoadSample& sample, double datagram_rate, bool is_limiting);

  /// Both are 0 until the first saturated sample.
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] double get_capacity() const { return capacity_; }
  [[nodiscard]] double get_max_utilization() const { return max_utilization_; }

 private:
  double rate_ = 0;
  double capacity_ = 0;
  double max_utilization_ = 1;  ///< What the worker gets of its core when it is saturated.
  /// Compensates for what limits do not control, and for shares that peers leave unused.
  double correction_ = 1;
  Duration unsaturated_time_ = std::chrono::hours{1};
};

/// Returns the gain of an exponential moving average with `time_constant` for a sample of `length`.
[[nodiscard]] double compute_gain(Duration length, Duration time_constant);

}  // namespace mpdgram::load
