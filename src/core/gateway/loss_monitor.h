#pragma once

#include <array>
#include <atomic>

#include "core/endpoint/traffic_meter.h"
#include "core/gateway/service_states.h"
#include "core/wire/control_options.h"

namespace mpdgram::gateway {

/// Estimates the share of datagrams that nearly all robots of a gateway lose in one direction. The
/// workers share one for each direction, and it takes no lock.
///
/// That loss may be the carriers'. It counts as this gateway's only once another one, whose own
/// estimate is clearly lower, has accepted a robot for it (journal/lossy-gateways.md).
class LossMonitor {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds{250};

  enum Sum : std::uint8_t {
    // Over the robots, each with a weight w, a loss ratio r and n recent datagrams.
    robots,
    affected_robots,
    expected_affected_robots,  ///< If all had the estimated loss.
    w,
    w_r,
    w2,
    w2_r,
    w2_r2,
    w2_per_n,
    // Of the latest interval.
    latest_total,
    latest_lost,
    sum_count
  };
  using Sums = std::array<double, sum_count>;

  /// Returns the decay for TrafficMeter::finish_interval. Sparse traffic needs more time.
  [[nodiscard]] double get_decay() const { return decay_; }
  void add_robot(const endpoint::TrafficMeter::Direction& robot, Sums& sums) const;
  /// Call it every kInterval on each worker with sessions. `previous` is from its previous call.
  void publish_sums(TimePoint now, const Sums& previous, const Sums& current);

  /// Returns the loss for migration offers, which is zero unless it is lasting and widespread.
  [[nodiscard]] wire::LossEstimate get_stated_loss() const { return stated_; }
  /// Returns true if this gateway clearly loses less than one that has stated `other`.
  [[nodiscard]] bool is_better_than(wire::LossEstimate other) const;
  /// Returns the highest of the recent estimates. It outlasts the robots.
  [[nodiscard]] wire::LossEstimate get_highest_loss() const { return highest_; }
  /// Returns true if the robots here clearly lose more than `other`, from get_highest_loss.
  [[nodiscard]] bool is_worse_than(wire::LossEstimate other) const;
  /// Returns true if a robot is worth trying, because no datagram has been measured here.
  [[nodiscard]] bool needs_trial(wire::LossEstimate other) const;

  /// Reports that another gateway has accepted a robot because of the stated loss.
  void handle_departure(TimePoint now);
  /// Returns true from then on, until the loss has clearly fallen or no robot has left for long.
  [[nodiscard]] bool is_confirmed(TimePoint now) const { return now < confirmation_end_.load(); }
  /// Discards the evidence of robots that have left, so that the next one shows the present loss.
  void handle_trial() { has_trial_begun_ = true; }
  /// Adds the bit `service` to the sets of `states` that apply.
  void add_state(wire::ServiceSet service, ServiceStates& states) const;

 private:
  using Counts = endpoint::TrafficMeter::Counts;
  struct Estimate {
    double ratio = 0;
    double error = 0;  ///< The standard error of `ratio`.
  };
  struct Sample {
    Counts counts;
    Estimate estimate;
    bool is_widespread = false;
  };
  /// A loss must last for this many intervals, by when a common one has reached every gateway.
  static constexpr std::size_t kConfirmationCount = 4;
  static constexpr std::size_t kHistorySize = 8;

  [[nodiscard]] Sample take_sample();
  void update_estimates(TimePoint now);
  /// Returns false if one brief outage explains the recent losses.
  [[nodiscard]] bool is_lasting() const;
  /// Returns the loss to state while it is confirmed.
  [[nodiscard]] Estimate follow_confirmed_loss(const Counts& latest);

  std::array<std::atomic<double>, sum_count> sums_{};
  std::atomic<double> decay_ = 1;
  std::atomic<double> mean_ratio_ = 0;
  std::atomic<wire::LossEstimate> stated_;
  std::atomic<wire::LossEstimate> highest_;
  std::atomic<bool> is_measured_ = false;
  std::atomic<bool> is_failing_ = false;  ///< As of the latest update.
  std::atomic<bool> has_trial_begun_ = false;
  std::atomic<TimePoint> confirmation_end_ = TimePoint::min();
  /// The worker that changes this to kNever has the remaining members to itself.
  std::atomic<TimePoint> update_time_ = TimePoint::min();
  std::array<Sample, kHistorySize> history_;  ///< The latest first.
  Estimate episode_loss_;  ///< The latest stated loss from before its confirmation.
  /// The latest datagrams since then, which stay while robots leave.
  Counts pool_;
};

}  // namespace mpdgram::gateway
