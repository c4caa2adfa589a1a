#include "lab/checker/promise_windows.h"

#include <algorithm>

#include "lab/checker/path_conditions.h"

namespace mpdgram::checker {
namespace {

/// How long the transport may take to use a path or a process that works again.
constexpr Duration kRecoveryTime = std::chrono::seconds{5};
/// Traffic starts with the first subflow, so the others may still be joining.
constexpr Duration kJoinTime = std::chrono::seconds{1};
constexpr Duration kFailoverTime = std::chrono::milliseconds{500};
/// The largest payload that fits every path with an MTU of 1,500 bytes.
constexpr std::uint32_t kMaxCoveredSize = 1316;

bool contains_time(std::span<const TimeSpan> spans, history::TrueTime time) {
  return std::ranges::any_of(spans, [time](const TimeSpan& span) { return span.contains(time); });
}

/// Returns whether `link` drops all packets in both directions, those in flight too.
bool is_dead(const emulation::LinkConfig& link, Duration time) {
  return std::ranges::all_of(emulation::kDirections, [&](emulation::Direction direction) {
    const emulation::LinkParameters& parameters = link.parameters[direction].get_value(time);
    return parameters.state != emulation::LinkState::up &&
           parameters.failure_location == emulation::FailureLocation::path;
  });
}

}  // namespace

PromiseWindows::PromiseWindows(const scenario::Scenario& scenario,
                               const emulation::NetworkConfig& network, std::uint32_t robot,
                               RobotLinks links, history::TrueTime traffic_start)
    : traffic_start_(traffic_start),
      deadline_(scenario.deadline),
      is_traffic_covered_(std::ranges::all_of(scenario.traffic,
                                              [&](const scenario::Traffic& flow) {
                                                return flow.lifetime.value_or(deadline_) >=
                                                           kDefaultLifetime &&
                                                       flow.size_bytes.max <= kMaxCoveredSize;
                                              })),
      settings_(scenario::make_robot_schedule(scenario, robot)) {
  ChangeTimes change_times = collect_change_times(links);
  add_change_times(settings_, change_times);
  for (const emulation::BottleneckConfig& bottleneck : network.bottlenecks) {
    add_change_times(bottleneck.bulk_flow_count, change_times);  // Its schedules change together.
  }
  // `links` and RobotSettings::paths are both in the order of the scenario's paths.
  const auto is_usable = [&](std::size_t index, Duration time) {
    const auto& paths = settings_.get_value(time).paths;
    for (std::size_t other = 0; other < links.size(); ++other) {
      if (paths[other].priority > paths[index].priority && !is_dead(*links[other], time) &&
          !meets_path_conditions(scenario, network, *links[other], time)) {
        return false;  // The application prefers a path that works badly.
      }
    }
    return paths[index].priority > 0 &&
           meets_path_conditions(scenario, network, *links[index], time);
  };
  for (std::size_t index = 0; index < links.size(); ++index) {
    const std::vector<TimeSpan> spans = find_spans(
        change_times, traffic_start, [&](Duration time) { return is_usable(index, time); });
    for (const auto& [begin, end] : spans) {
      good_paths_.push_back(
          {std::max(begin + kRecoveryTime, traffic_start + kJoinTime), end - deadline_});
    }
    add_link_changes(*links[index], spans);
  }
  add_process_faults(scenario, robot);
}

PromisePhase PromiseWindows::get_phase(history::TrueTime offer_time) const {
  if (!is_traffic_covered_ || !contains_time(good_paths_, offer_time) ||
      contains_time(process_faults_, offer_time) || contains_time(transients_, offer_time)) {
    return PromisePhase::none;
  }
  return contains_time(failovers_, offer_time) ? PromisePhase::failover : PromisePhase::steady;
}

Duration PromiseWindows::measure_healthy_time(TimeSpan span) const {
  Duration longest{};
  for (const auto& [begin, end] : good_paths_) {
    const TimeSpan common{std::max(begin, span.begin), std::min(end, span.end)};
    longest = std::max(longest, measure_outside(common, process_faults_));
  }
  return longest;
}

void PromiseWindows::add_link_changes(const emulation::LinkConfig& link,
                                      std::span<const TimeSpan> good_spans) {
  for (const Duration time : collect_change_times(std::array{&link})) {
    const bool was_dead = is_dead(link, time - Duration{1});
    if (was_dead || contains_time(good_spans, traffic_start_ + time)) {
      continue;
    }
    // After any other fault, feedback keeps arriving for a time in which no sender can know of it.
    if (is_dead(link, time) && settings_.get_value(time).profile == Profile::resilient) {
      add_transient(time, {});
      failovers_.push_back({traffic_start_ + time, traffic_start_ + time + kFailoverTime});
    } else {
      add_transient(time, kFailoverTime);
    }
  }
  for (const Duration time : link.rebind_times) {
    add_transient(time, kFailoverTime);
  }
}

void PromiseWindows::add_process_faults(const scenario::Scenario& scenario, std::uint32_t robot) {
  using enum scenario::EventKind;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const scenario::Event& event = scenario.events[index];
    if ((event.kind == kill || event.kind == pause || event.kind == drain ||
         event.kind == change_gateway) &&
        (event.gateway || event.robots.contains(robot))) {
      const auto [at, until] = scenario::get_event_window(scenario, index, robot);
      process_faults_.push_back(
          {traffic_start_ + at - deadline_,
           until ? traffic_start_ + *until + kRecoveryTime : history::kEndOfTime});
    }
  }
  if (std::min(scenario.gateway_capacity_pps, scenario.gateway_ingress_pps) !=
      emulation::kUnlimitedRate) {
    process_faults_.push_back({traffic_start_, history::kEndOfTime});
  }
  if (const auto start = scenario::get_late_start(scenario, robot)) {
    process_faults_.push_back({traffic_start_, traffic_start_ + *start + kRecoveryTime});
  }
}

void PromiseWindows::add_transient(Duration time, Duration duration) {
  transients_.push_back({traffic_start_ + time - deadline_, traffic_start_ + time + duration});
}

}  // namespace mpdgram::checker
