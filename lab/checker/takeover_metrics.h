#pragma once

#include <vector>

#include <nlohmann/json_fwd.hpp>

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
  };
  struct RobotMetrics {
    Counts commands;
    Counts uplink;
    Counts last_second;  ///< Both directions, of takeovers that last until the end of the traffic.
    std::optional<Duration> longest_command_gap;
    std::optional<Duration> longest_uplink_gap;
    std::size_t grant_count = 0;
    std::size_t planned_move_count = 0;
    std::size_t lost_count = 0;     ///< Accepted datagrams of any flow that did not arrive.
    std::size_t blocked_count = 0;  ///< Those that a send call refused as would_block.
    std::size_t unplanned_reset_count = 0;
  };

  static void measure_gaps(const TakeoverHistory& history, history::TrueTime start_time,
                           RobotMetrics& metrics);

  std::vector<RobotMetrics> robots_;
};

}  // namespace mpdgram::checker
