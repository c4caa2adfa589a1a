#pragma once

#include "core/endpoint/load_monitor.h"

namespace mpdgram::load {

/// Estimates the utilization at which a worker saturates. That is below 1 while other threads or
/// virtual machines compete for its core (journal/gateway-balance.md).
class CpuShare {
 public:
  [[nodiscard]] double get_value() const { return value_; }

  /// Reports a persistent overload at `utilization`.
  void handle_overload(TimePoint now, double utilization);
  /// Returns to 1 once the samples show that the competition has ended. `utilization` is smoothed.
  void handle_sample(TimePoint now, const endpoint::LoadSample& sample, double utilization);

 private:
  double value_ = 1;
  TimePoint overload_time_ = TimePoint::min();
  TimePoint reset_time_ = TimePoint::min();
  /// False if an overload followed the latest reset, so that short delays are no evidence.
  bool trusts_delays_ = true;
  Duration prompt_time_{};  ///< For how long packets have been read without delay.
};

}  // namespace mpdgram::load
