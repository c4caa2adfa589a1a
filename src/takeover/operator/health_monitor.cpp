#include "takeover/operator/health_monitor.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace mpdgram::takeover {
namespace {

/// A direction is faulty if more than 1% of its datagrams, and at least this many, are missed.
constexpr std::uint64_t kMinFaultyMissCount = 2;
/// The misses of the latest intervals are not evaluated yet, because their drop reports may follow.
constexpr std::size_t kUnsettledIntervalCount = 2;
/// With less of the lifetime left than this, serialization and jitter cause misses.
constexpr Duration kMinLifetimeSlack = std::chrono::milliseconds{20};

}  // namespace

void HealthMonitor::count_datagrams(Direction direction, std::uint64_t offered_count,
                                    std::uint64_t missed_count) {
  get_interval(direction).offered_count += offered_count;
  get_interval(direction).missed_count += missed_count;
}

void HealthMonitor::attribute_misses(const DropReport& report) {
  get_interval(report.direction).cause_counts[static_cast<std::size_t>(report.cause)] +=
      report.count;
}

void HealthMonitor::record_status(const LeaseStatus& status, Duration age_bound,
                                  bool is_own_lease) {
  uplink_.age_bounds.push_back(age_bound);
  commands_.age_bounds.push_back(status.request_age);
  uplink_.lifetime = status.uplink_lifetime;
  const std::uint64_t count = is_own_lease ? status.missed_command_count : 0;
  count_datagrams(Direction::commands, 0,
                  count - std::min(count, std::exchange(gap_count_, count)));
}

void HealthMonitor::record_reset() {
  commands_.intervals.back().has_reset = uplink_.intervals.back().has_reset = true;
}

void HealthMonitor::start_interval() {
  commands_.intervals.push_back();
  uplink_.intervals.push_back();
}

Duration HealthMonitor::Meter::get_base_age() const {
  return age_bounds.empty() ? Duration{} : *std::min_element(age_bounds.begin(), age_bounds.end());
}

TakeoverHealth HealthMonitor::get_health() const {
  return {
      evaluate_meter(commands_), evaluate_meter(uplink_),
      std::chrono::ceil<Milliseconds>(std::max(commands_.get_base_age(), uplink_.get_base_age()))};
}

DirectionHealth HealthMonitor::evaluate_meter(const Meter& meter) {
  Interval sum;
  for (std::size_t index = 0; index < kIntervalCount; ++index) {
    const Interval& interval = meter.intervals[index];
    std::ranges::transform(sum.cause_counts, interval.cause_counts, sum.cause_counts.begin(),
                           std::plus{});
    sum.has_reset = sum.has_reset || interval.has_reset;
    if (index + kUnsettledIntervalCount < kIntervalCount) {
      sum.offered_count += interval.offered_count;
      sum.missed_count += interval.missed_count;
    }
  }
  const std::uint64_t missed_count = sum.missed_count;
  const double percent =
      100 * static_cast<double>(missed_count) /
      static_cast<double>(std::max({missed_count, sum.offered_count, std::uint64_t{1}}));
  if (missed_count < kMinFaultyMissCount || percent <= 1) {
    return {};
  }
  const std::uint64_t attributed_count =
      std::accumulate(sum.cause_counts.begin(), sum.cause_counts.end(), std::uint64_t{0});
  sum.cause_counts[static_cast<std::size_t>(sum.has_reset ? MissCause::disconnected
                                                          : MissCause::lost)] +=
      missed_count - std::min(missed_count, attributed_count);
  auto cause =
      static_cast<MissCause>(std::ranges::max_element(sum.cause_counts) - sum.cause_counts.begin());
  const bool may_be_lateness = cause == MissCause::lost || cause == MissCause::robot_link_full ||
                               cause == MissCause::operator_link_full;
  if (may_be_lateness && meter.get_base_age() + kMinLifetimeSlack > meter.lifetime) {
    cause = MissCause::too_slow;
  }
  return {static_cast<std::uint8_t>(percent), cause};
}

}  // namespace mpdgram::takeover
