#pragma once

#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "lab/checker/latency_histogram.h"
#include "lab/checker/takeover_history.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::checker {

/// The traffic between operators and their robots, from the first grant to the end of each.
class TakeoverMetrics {
 public:
  void add_robot(const TakeoverHistory& history, const Lifecycle& lifecycle,
                 const scenario::Scenario& scenario);
  void merge_with(const TakeoverMetrics& other);
  /// Returns the report's `takeovers`.
  [[nodiscard]] nlohmann::ordered_json describe() const;

 private:
  struct Counts {
    /// Counts the datagrams of operators' flows that were offered in `span`.
    void add_datagrams(std::span<const TakeoverHistory::Datagram> datagrams, TimeSpan span,
                       const scenario::Scenario& scenario);

    std::uint64_t offered = 0;
    std::uint64_t delivered = 0;
    std::uint64_t forwarded = 0;
    std::uint64_t bursts = 0;
    std::uint64_t complete_bursts = 0;
    history::TrueTime first_offer_time = history::kEndOfTime;
    history::TrueTime last_offer_time = history::TrueTime::min();
  };
  struct RobotMetrics {
    Counts commands;
    Counts uplink;
    Counts observed;     ///< Once for each process with the role `observer`.
    Counts last_second;  ///< Of the takeovers and observers that last until the end of the traffic.
    std::optional<Duration> longest_command_gap;
    std::optional<Duration> longest_uplink_gap;
    std::size_t grant_count = 0;
    std::size_t planned_move_count = 0;
    std::size_t lost_count = 0;     ///< Accepted datagrams of any flow that did not arrive.
    std::size_t blocked_count = 0;  ///< Those that a send call refused as would_block.
    std::size_t unplanned_reset_count = 0;
  };

  /// Counts what `observer` should have read: all accepted datagrams since its first delivery.
  /// Does nothing for another role.
  static void add_observer(const TakeoverHistory& history, const Lifecycle& lifecycle,
                           const scenario::Scenario& scenario, history::ProcessId observer,
                           RobotMetrics& metrics);
  /// Measures the latencies and gaps. `metrics` must already have its counts.
  void measure_deliveries(const TakeoverHistory& history, history::TrueTime start_time,
                          RobotMetrics& metrics);
  [[nodiscard]] nlohmann::ordered_json describe_counts(Counts RobotMetrics::*member) const;

  std::vector<RobotMetrics> robots_;
  LatencyHistogram command_latencies_;
  LatencyHistogram uplink_latencies_;
  LatencyHistogram downlink_latencies_;  ///< Of the gateways' applications.
};

}  // namespace mpdgram::checker
