#include "core/gateway/loss_monitor.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

namespace mpdgram::gateway {
namespace {

/// A difference in loss counts if it is at least this, and this many standard errors.
constexpr double kMinLossDifference = 0.0075;
constexpr double kMinLossZScore = 3;
/// From this loss on, the gateway reports a failure without any comparison.
constexpr double kSevereLoss = 0.04;
/// The estimate covers this many datagrams, within the two limits on its time constant.
constexpr double kCoveredDatagramCount = 2000;
constexpr double kMinMemorySeconds = 0.75;
constexpr double kMaxMemorySeconds = 4;
/// A robot weighs no more than one that sends this many datagrams per interval.
constexpr double kMaxIntervalWeight = 50;
constexpr double kMinRobotDatagramCount = 2;
constexpr double kMinMeasuredCount = 20;
/// A robot is affected while this much remains of its losses, and this share of the expected ones.
constexpr double kMinAffectedLostCount = 0.3;
constexpr double kMinAffectedShare = 0.2;
/// One outage spans at most this many intervals. A lasting loss has this many lost in the others.
constexpr std::ptrdiff_t kOutageIntervalCount = 2;
constexpr double kMinLastingLostCount = 4.5;
/// Fewer affected robots may all have bad links.
constexpr double kMinAffectedRobotCount = 3.5;
/// A gateway's loss spares at most this many robots more than expected, or this share of them.
constexpr double kMaxSparedRobotCount = 1.5;
constexpr double kMaxSparedRatio = 0.12;
/// The pool of a confirmed loss has as many datagrams as that loss needs for this many lost ones.
constexpr double kPoolLostCount = 40;
constexpr Duration kConfirmationTimeout = std::chrono::seconds{60};

/// Returns about the highest mean of a Poisson variable that `count` is consistent with.
double compute_upper_bound(double count) { return count + 2 * std::sqrt(count) + 3; }

bool is_clearly_greater(wire::LossEstimate first, wire::LossEstimate second) {
  const double difference = first.get_ratio() - second.get_ratio();
  return difference >= kMinLossDifference &&
         difference >= kMinLossZScore * std::hypot(first.get_error(), second.get_error());
}

}  // namespace

void LossMonitor::add_robot(const endpoint::TrafficMeter::Direction& robot, Sums& sums) const {
  const auto [count, lost_count] = robot.recent;
  if (count < kMinRobotDatagramCount) {
    return;
  }
  // Limiting each robot to what the mean explains makes the mean converge to the loss of the
  // majority, whatever the few with bad links lose.
  const double expected_count = mean_ratio_ * count;
  const double ratio =
      std::min(lost_count, expected_count + 2 * std::sqrt(expected_count) + 1.5) / count;
  const double weight = std::min(count, kMaxIntervalWeight / std::max(1 - decay_, 0.01));
  sums[robots] += 1;
  sums[affected_robots] +=
      lost_count >= std::max(kMinAffectedLostCount, kMinAffectedShare * expected_count) ? 1 : 0;
  sums[expected_affected_robots] -= std::expm1(-expected_count);
  sums[w] += weight;
  sums[w_r] += weight * ratio;
  sums[w2] += weight * weight;
  sums[w2_r] += weight * weight * ratio;
  sums[w2_r2] += weight * weight * ratio * ratio;
  sums[w2_per_n] += weight * weight / count;
  const double scale = lost_count > 0 ? ratio * count / lost_count : 1;
  sums[latest_total] += robot.latest.total * weight / count;
  sums[latest_lost] += robot.latest.lost * scale * weight / count;
}

void LossMonitor::publish_sums(TimePoint now, const Sums& previous, const Sums& current) {
  for (std::size_t index = 0; index < sum_count; ++index) {
    sums_.at(index) += current.at(index) - (index < latest_total ? previous.at(index) : 0);
  }
  TimePoint update_time = update_time_;
  if (now >= update_time && update_time_.compare_exchange_strong(update_time, kNever)) {
    update_estimates(now);
    update_time_ = now + kInterval * 9 / 10;
  }
}

LossMonitor::Sample LossMonitor::take_sample() {
  Sample sample{.counts = {sums_[latest_total].exchange(0), sums_[latest_lost].exchange(0)}};
  Sums sums{};
  std::ranges::copy(sums_, sums.begin());
  if (sums[w] < kMinMeasuredCount) {
    sample.estimate.error = 1;
    return sample;
  }
  const double mean = std::max(sums[w_r] / sums[w], 0.0);
  const double spread = sums[w2_r2] - 2 * mean * sums[w2_r] + mean * mean * sums[w2];
  const double chance = (mean + 1 / sums[w]) * sums[w2_per_n];
  sample.estimate = {mean, std::sqrt(std::max({spread, chance, 0.0})) / sums[w]};
  const double expected_spared_count = std::max(sums[robots] - sums[expected_affected_robots], 0.0);
  sample.is_widespread = sums[affected_robots] >= kMinAffectedRobotCount &&
                         sums[expected_affected_robots] - sums[affected_robots] <=
                             std::max({kMaxSparedRobotCount, kMaxSparedRatio * sums[robots],
                                       1.5 * std::sqrt(expected_spared_count)});
  return sample;
}

void LossMonitor::update_estimates(TimePoint now) {
  std::shift_right(history_.begin(), history_.end(), 1);
  const Sample& latest = history_.front() = take_sample();
  mean_ratio_ = latest.estimate.ratio;
  Counts recent;
  Estimate lowest = latest.estimate;
  Estimate highest = latest.estimate;
  for (const auto& [counts, estimate, is_widespread] :
       std::span{history_}.first(kConfirmationCount)) {
    recent = {recent.total + counts.total, recent.lost + counts.lost};
    highest.ratio = std::max(highest.ratio, estimate.ratio);
    // The mean of a brief outage decays slowly, but the later intervals have no loss.
    const double bound = compute_upper_bound(counts.lost) / std::max(counts.total, 1.0);
    lowest = std::min(
        lowest, {is_widespread ? std::min(estimate.ratio, bound) : 0, estimate.error},
        [](const Estimate& left, const Estimate& right) { return left.ratio < right.ratio; });
  }
  const double rate = std::max(recent.total, 1.0) / (kConfirmationCount * to_seconds(kInterval));
  decay_ = std::exp(-to_seconds(kInterval) /
                    std::clamp(kCoveredDatagramCount / rate, kMinMemorySeconds, kMaxMemorySeconds));
  // Gateways with different time constants must agree about a loss that begins or ends everywhere.
  if (recent.total >= kMinMeasuredCount) {
    highest.ratio = std::max(highest.ratio, recent.lost / recent.total);
    lowest.ratio = std::min(lowest.ratio, compute_upper_bound(recent.lost) / recent.total);
  }
  lowest.ratio = is_lasting() ? lowest.ratio : 0;
  if (latest.estimate.error < 1) {
    highest_ = wire::LossEstimate::make(highest.ratio, highest.error);
    is_measured_ = true;
  }
  if (is_confirmed(now)) {
    lowest = follow_confirmed_loss(latest.counts);
  } else if (is_clearly_greater(wire::LossEstimate::make(lowest.ratio, lowest.error), {})) {
    episode_loss_ = latest.estimate;
    const double error = std::max(episode_loss_.error, 1e-6);
    const double count = episode_loss_.ratio / (error * error);
    pool_ = {count, count * episode_loss_.ratio};
  }
  const auto stated = wire::LossEstimate::make(lowest.ratio, lowest.error);
  stated_ = is_clearly_greater(stated, {}) ? stated : wire::LossEstimate{};
  is_failing_ = is_confirmed(now) || stated_.load().get_ratio() >= kSevereLoss;
}

bool LossMonitor::is_lasting() const {
  std::array<double, kHistorySize> lost_counts{};
  std::ranges::transform(history_, lost_counts.begin(),
                         [](const Sample& sample) { return sample.counts.lost; });
  std::ranges::sort(lost_counts);
  return std::accumulate(lost_counts.begin(), lost_counts.end() - kOutageIntervalCount, 0.0) >=
         kMinLastingLostCount;
}

LossMonitor::Estimate LossMonitor::follow_confirmed_loss(const Counts& latest) {
  if (has_trial_begun_.exchange(false)) {
    pool_ = {};
  }
  pool_ = {pool_.total + latest.total, pool_.lost + latest.lost};
  if (pool_.total < 1) {
    return {};
  }
  const double scale = std::min(kPoolLostCount / episode_loss_.ratio / pool_.total, 1.0);
  pool_ = {scale * pool_.total, scale * pool_.lost};
  if (compute_upper_bound(pool_.lost) < pool_.total * episode_loss_.ratio / 2) {
    confirmation_end_ = TimePoint::min();
    return {};
  }
  // The loss has been confirmed, so it needs less evidence than a new one.
  return {pool_.lost / pool_.total, std::sqrt(pool_.lost) / pool_.total * 0.7};
}

bool LossMonitor::is_better_than(wire::LossEstimate other) const {
  return is_measured_ && is_clearly_greater(other, highest_);
}

bool LossMonitor::is_worse_than(wire::LossEstimate other) const {
  return sums_[robots] >= kMinAffectedRobotCount && is_clearly_greater(highest_, other);
}

bool LossMonitor::needs_trial(wire::LossEstimate other) const {
  return !is_measured_ && other.get_ratio() >= kSevereLoss;
}

void LossMonitor::handle_departure(TimePoint now) {
  if (stated_.load() != wire::LossEstimate{}) {
    has_trial_begun_ = false;
    confirmation_end_ = now + kConfirmationTimeout;
  }
}

void LossMonitor::add_state(wire::ServiceSet service, ServiceStates& states) const {
  const bool is_used = sums_[robots] > 0.5;
  states.used |= is_used ? service : 0;
  states.working |= is_used && !is_failing_ ? service : 0;
  states.failing |= is_failing_ ? service : 0;
}

}  // namespace mpdgram::gateway
