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

double compute_percent(std::uint64_t count, std::uint64_t total_count) {
  return count == 0
             ? 0
             : 100 * static_cast<double>(count) / static_cast<double>(std::max(count, total_count));
}

}  // namespace

StreamCounts& StreamCounts::operator+=(const StreamCounts& other) {
  arrived += other.arrived;
  unread += other.unread;
  lost += other.lost;
  gateway_drops += other.gateway_drops;
  second_leg_gaps += other.second_leg_gaps;
  robot_unconfirmed += other.robot_unconfirmed;
  gateway_unconfirmed += other.gateway_unconfirmed;
  return *this;
}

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

/// Each leg loses the operator's datagrams at the rate at which it loses all that it carries,
/// unless the unknown outcomes show that they have a larger part of the losses.
double HealthMonitor::compute_miss_percent(const Interval& sum) {
  const StreamCounts& stream = sum.stream;
  const std::uint64_t drop_count = std::min(stream.lost, stream.gateway_drops);
  const std::uint64_t gap_count = std::min(stream.lost - drop_count, stream.second_leg_gaps);
  double percent = compute_percent(sum.missed_count + drop_count, sum.offered_count + drop_count);
  for (const double leg_percent : {compute_percent(stream.lost - drop_count - gap_count,
                                                   stream.lost + stream.arrived + stream.unread),
                                   compute_percent(gap_count, gap_count + stream.arrived)}) {
    percent += (100 - percent) * leg_percent / 100;
  }
  const std::uint64_t lost_count = std::min(
      stream.lost, std::max(stream.robot_unconfirmed, drop_count + stream.gateway_unconfirmed));
  return std::max(percent,
                  compute_percent(sum.missed_count + lost_count, sum.offered_count + lost_count));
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
      sum.stream += interval.stream;
    } else {
      sum.stream.gateway_drops += interval.stream.gateway_drops;
    }
  }
  const std::uint64_t missed_count = sum.missed_count + sum.stream.lost;
  const double percent = compute_miss_percent(sum);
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
