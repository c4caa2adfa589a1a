#include "core/gateway/load/receive_budget.h"

#include <algorithm>
#include <cmath>

#include "base/duration_math.h"

namespace mpdgram::load {
namespace {

constexpr Duration kTargetQueueDelay = std::chrono::milliseconds{10};
/// An excess queue is drained in this time. A limit takes up to 200 ms to have its effect, and the
/// loop does not oscillate if this is e times as long.
constexpr Duration kQueueDrainTime = std::chrono::milliseconds{500};
constexpr Duration kIntegralTime = 4 * kQueueDrainTime;
constexpr double kMaxCorrection = 1.25;
constexpr Duration kCapacityTimeConstant = std::chrono::milliseconds{250};
/// The throughput of a worker that discards understates what it can do under limits.
constexpr Duration kDiscardingTimeConstant = std::chrono::seconds{1};
/// Without saturation, the budget grows by exp((time / kGrowthTime)^3), up to kMaxProbeRatio times
/// the capacity or to what a whole core could process.
constexpr Duration kGrowthTime = std::chrono::seconds{1};
constexpr double kMaxProbeRatio = 1.15;

}  // namespace

double compute_gain(Duration length, Duration time_constant) {
  return -std::expm1(-to_seconds(length) / to_seconds(time_constant));
}

void ReceiveBudget::handle_sample(const endpoint::LoadSample& sample, double datagram_rate,
                                  bool is_limiting) {
  unsaturated_time_ = std::min(unsaturated_time_ + sample.length, 4 * kGrowthTime);
  if (sample.is_saturated) {
    // Without limits the estimate is not kept up to date, so an old one has no weight.
    const double gain = compute_gain(
        is_limiting ? sample.length : unsaturated_time_,
        is_limiting && sample.has_discards ? kDiscardingTimeConstant : kCapacityTimeConstant);
    capacity_ += gain * (std::max(datagram_rate, 1.0) - capacity_);
    max_utilization_ += gain * (sample.utilization - max_utilization_);
    unsaturated_time_ = {};
  } else if (is_limiting && sample.utilization > 0) {
    const double extrapolated_rate = datagram_rate * max_utilization_ / sample.utilization;
    capacity_ += compute_gain(sample.length, kCapacityTimeConstant) *
                 std::max(extrapolated_rate - capacity_, 0.0);
  }
  const double excess = std::min(
      to_seconds(sample.queue_delay - kTargetQueueDelay) / to_seconds(kQueueDrainTime), 0.5);
  correction_ -= excess * compute_gain(sample.length, kIntegralTime);
  correction_ = is_limiting ? std::clamp(correction_, 1 / kMaxCorrection, kMaxCorrection) : 1;
  const double growth = to_seconds(unsaturated_time_) / to_seconds(kGrowthTime);
  double probed_rate = capacity_ * std::exp(growth * growth * growth);
  if (sample.utilization > 0) {
    probed_rate = std::min(
        probed_rate, std::max(kMaxProbeRatio * capacity_, datagram_rate / sample.utilization));
  }
  rate_ = probed_rate * correction_ * (1 - excess);
}

}  // namespace mpdgram::load
