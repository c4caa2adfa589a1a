#pragma once

#include <functional>
#include <set>
#include <span>
#include <vector>

#include "lab/checker/lifecycle.h"
#include "lab/emulation/network_config.h"

namespace mpdgram::checker {

using RobotLinks = std::span<const emulation::LinkConfig* const>;
/// Times from the start of traffic.
using ChangeTimes = std::set<Duration>;

template <typename Value>
void add_change_times(const emulation::Schedule<Value>& schedule, ChangeTimes& times) {
  for (const auto& change : schedule.changes) {
    times.insert(change.time);
  }
}

[[nodiscard]] ChangeTimes collect_change_times(RobotLinks links);

/// Returns the maximal spans, in order, in which `is_included` holds. It takes a time from the
/// start of traffic, and must be constant between `change_times`.
[[nodiscard]] std::vector<TimeSpan> find_spans(const ChangeTimes& change_times,
                                               history::TrueTime traffic_start,
                                               const std::function<bool(Duration)>& is_included);

/// Returns the spans, in order, in which none of a robot's `links` works in some direction.
[[nodiscard]] std::vector<TimeSpan> find_outages(RobotLinks links, history::TrueTime traffic_start);

}  // namespace mpdgram::checker
