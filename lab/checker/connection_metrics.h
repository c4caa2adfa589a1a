#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "lab/checker/lifecycle.h"
#include "lab/checker/robot_history.h"

namespace mpdgram::checker {

/// Figures about the connections of a set of robots.
struct ConnectionMetrics {
  void merge_with(const ConnectionMetrics& other);

  Duration max_path_disagreement{};
  Duration max_reset_notice{};
  Duration max_reconnect{};
  /// How many connections each gateway accepted.
  std::map<std::uint32_t, std::uint64_t> gateway_connections;
  PerRole<std::map<ResetReason, std::uint64_t>> resets;
};

/// `outages` is the result of find_outages for the robot of `history`.
[[nodiscard]] ConnectionMetrics measure_connections(const RobotHistory& history,
                                                    const Lifecycle& lifecycle,
                                                    const std::vector<TimeSpan>& outages);

}  // namespace mpdgram::checker
