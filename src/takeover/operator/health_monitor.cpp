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

void HealthMonitor::count_offered(Direction direction, std::uint64_t count) {
  get_meter(direction).intervals.back().offered_count += count;
}

void HealthMonitor::count_missed(Direction direction, std::uint64_t count) {
  get_meter(direction).intervals.back().missed_count += count;
}

void HealthMonitor::attribute_misses(const DropReport& report) {
  Interval& interval = get_meter(report.direction).intervals.back();
  interval.cause_counts[static_cast<std::size_t>(report.cause)] += report.count;
}

void HealthMonitor::record_status(const LeaseStatus& status, Duration age_bound,
                                  bool is_own_lease) {
  uplink_.age_bounds.push_back(age_bound);
  commands_.age_bounds.push_back(status.request_age);
  uplink_.lifetime = status.uplink_lifetime;
  // A request can overtake commands of a lower priority, so a miss must be in two statuses.
  const std::uint64_t reported_count = is_own_lease ? status.missed_command_count : 0;
  const std::uint64_t confirmed_count =
      std::min(reported_count, std::exchange(reported_missed_count_, reported_count));
  const std::uint64_t previous_count = std::exchange(counted_missed_count_, confirmed_count);
  count_missed(Direction::commands, confirmed_count - std::min(confirmed_count, previous_count));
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
