#include "lab/scenario/timeline.h"

#include <algorithm>
#include <utility>

#include "base/duration_math.h"
#include "lab/emulation/random_stream.h"
#include "lab/scenario/event_schedule.h"
#include "takeover/lease_policy.h"

namespace mpdgram::scenario {
namespace {

RobotSettings::PathSettings compute_path_settings(const Scenario& scenario, std::size_t path,
                                                  ActiveEvents events) {
  RobotSettings::PathSettings settings{.path = path, .priority = scenario.paths[path].priority};
  for (const Direction direction : emulation::kDirections) {
    auto state = scenario.paths[path].link[direction].state;
    for (const Event* event : events) {
      if (event->path == path && event->link[direction].state) {
        state = event->link[direction].state;
      }
    }
    settings.is_available = settings.is_available && state != emulation::LinkState::down;
  }
  for (const Event* event : events) {
    if (event->path == path && event->kind == EventKind::set_priority) {
      settings.priority = event->value;
    }
  }
  return settings;
}

RobotSettings compute_robot_settings(const Scenario& scenario, std::uint32_t robot,
                                     ActiveEvents events) {
  TransportPolicy policy{.profile = scenario.profile};
  bool is_driven = false;
  for (const Group& group : scenario.groups) {
    if (group.robots.contains(robot)) {
      policy.profile = group.profile.value_or(policy.profile);
      policy.weight = group.weight.value_or(policy.weight);
      is_driven = group.is_driven.value_or(is_driven);
    }
  }
  if (is_driven) {
    policy = takeover::make_lease_policy(policy);
  }
  RobotSettings settings{.profile = policy.profile, .weight = policy.weight};
  for (const Event* event : events) {
    if (event->kind == EventKind::set_profile) {
      settings.profile = event->profile;
    } else if (event->kind == EventKind::set_weight) {
      settings.weight = event->value;
    }
  }
  for (std::size_t path = 0; path < scenario.paths.size(); ++path) {
    if (scenario.paths[path].robots.contains(robot)) {
      settings.paths.push_back(compute_path_settings(scenario, path, events));
    }
  }
  return settings;
}

/// If events overlap, the greatest state applies.
enum class ProcessState : std::uint8_t { running, paused, drained, killed };

ProcessState get_process_state(const Event& event) {
  switch (event.kind) {
    case EventKind::pause:
      return ProcessState::paused;
    case EventKind::drain:
      return ProcessState::drained;
    case EventKind::kill:
      return ProcessState::killed;
    default:
      return ProcessState::running;
  }
}

/// Adds the pauses of the stall event `event_index` to `schedule`, wherever the process runs.
/// `index` selects the random stream.
void add_stalls(const Scenario& scenario, std::size_t event_index, std::uint32_t index,
                emulation::Schedule<ProcessState>& schedule) {
  const auto& [duration_ms, mean_interval] = scenario.events[event_index].stall_settings;
  const EventWindow window = get_event_window(scenario, event_index, index);
  const Duration end = std::min(window.until.value_or(scenario.duration), scenario.duration);
  emulation::RandomStream random{
      scenario.seed, emulation::RandomPurpose::stall, {event_index, index}};
  auto& changes = schedule.changes;
  for (Duration time = window.at; time < end;) {
    const Duration start = time + from_seconds(random.draw_exponential(to_seconds(mean_interval)));
    time = start +
           from_seconds(std::lerp(duration_ms.min, duration_ms.max, random.draw_fraction()) / 1000);
    const auto next = std::ranges::upper_bound(changes, start, {},
                                               &emulation::Schedule<ProcessState>::Change::time);
    if (time < end && schedule.get_value(start) == ProcessState::running &&
        (next == changes.end() || next->time > time)) {
      changes.insert(next, {{start, ProcessState::paused}, {time, ProcessState::running}});
    }
  }
}

emulation::Schedule<ProcessState> make_process_schedule(const Scenario& scenario, ProcessRole role,
                                                        std::uint32_t index) {
  const bool is_robot = role != ProcessRole::gateway;
  if (role == ProcessRole::operator_station) {  // Events name it by its clients, like robots.
    index = scenario.operators[index].clients.begin;
  }
  const auto is_target = [&](const Event& event) {
    return is_robot ? !event.gateway && event.robots.contains(index) : event.gateway == index;
  };
  auto schedule = make_event_schedule(
      scenario, index,
      [&](const Event& event) {
        return get_process_state(event) != ProcessState::running && is_target(event);
      },
      [](ActiveEvents events) {
        ProcessState state = ProcessState::running;
        for (const Event* event : events) {
          state = std::max(state, get_process_state(*event));
        }
        return state;
      });
  if (const auto start = is_robot ? get_late_start(scenario, index) : std::nullopt) {
    auto& changes = schedule.changes;
    const auto later =
        std::ranges::find_if(changes, [&](const auto& change) { return change.time > *start; });
    const ProcessState state =
        later == changes.begin() ? schedule.initial : std::prev(later)->value;
    changes.insert(changes.erase(changes.begin(), later), {*start, state});
    schedule.initial = ProcessState::killed;
  }
  for (std::size_t event_index = 0; event_index < scenario.events.size(); ++event_index) {
    if (const Event& event = scenario.events[event_index];
        event.kind == EventKind::stall && is_target(event)) {
      add_stalls(scenario, event_index, index, schedule);
    }
  }
  return schedule;
}

/// Returns the actions that take a process from `previous` to `next`.
std::vector<ProcessActionKind> get_transition_actions(ProcessState previous, ProcessState next) {
  using enum ProcessActionKind;
  if (next == previous || (previous == ProcessState::killed && next == ProcessState::drained)) {
    return {};
  }
  if (next == ProcessState::killed) {
    return {kill};
  }
  std::vector<ProcessActionKind> actions;
  if (previous != ProcessState::running) {
    actions.push_back(previous == ProcessState::paused ? resume : start);
  }
  if (next != ProcessState::running) {
    actions.push_back(next == ProcessState::paused ? pause : drain);
  }
  return actions;
}

}  // namespace

EventWindow get_event_window(const Scenario& scenario, std::size_t event_index,
                             std::uint32_t robot) {
  const Event& event = scenario.events[event_index];
  emulation::RandomStream random{
      scenario.seed, emulation::RandomPurpose::event_spread, {event_index, robot}};
  const Duration shift = random.draw_duration(event.spread);
  return {event.at + shift, event.until ? std::optional{*event.until + shift} : std::nullopt};
}

bool is_robot_affected(const Scenario& scenario, const Event& event, std::uint32_t robot) {
  if (!event.robots.contains(robot)) {
    return false;
  }
  if (event.bottleneck) {
    return std::ranges::any_of(scenario.paths, [&](const PathSpec& path) {
      return path.robots.contains(robot) && std::ranges::count(path.via, *event.bottleneck) != 0;
    });
  }
  return !event.path || scenario.paths[*event.path].robots.contains(robot);
}

emulation::Schedule<RobotSettings> make_robot_schedule(const Scenario& scenario,
                                                       std::uint32_t robot) {
  return make_event_schedule(
      scenario, robot,
      [&](const Event& event) {
        const bool changes_settings =
            event.link.up.state || event.link.down.state || event.kind == EventKind::set_priority ||
            event.kind == EventKind::set_profile || event.kind == EventKind::set_weight;
        return changes_settings && is_robot_affected(scenario, event, robot);
      },
      [&](ActiveEvents events) { return compute_robot_settings(scenario, robot, events); });
}

std::optional<Duration> get_late_start(const Scenario& scenario, std::uint32_t robot) {
  std::optional<Duration> start;
  for (const Group& group : scenario.groups) {
    if (group.robots.contains(robot) && group.start) {
      start = group.start;
    }
  }
  for (const Operator& entry : scenario.operators) {
    if (entry.clients.contains(robot)) {
      start = entry.start;
    }
  }
  return start;
}

emulation::Schedule<GatewayConditions> make_gateway_schedule(const Scenario& scenario,
                                                             std::uint32_t gateway) {
  return make_event_schedule(
      scenario, gateway,
      [&](const Event& event) {
        return event.kind == EventKind::change_gateway && event.gateway == gateway;
      },
      [&](ActiveEvents events) {
        GatewayConditions conditions{.capacity_pps = scenario.gateway_capacity_pps,
                                     .ingress_pps = scenario.gateway_ingress_pps};
        for (const Event* event : events) {
          const GatewaySettings& settings = event->gateway_settings;
          conditions.capacity_pps = settings.capacity_pps.value_or(conditions.capacity_pps);
          conditions.ingress_pps = settings.ingress_pps.value_or(conditions.ingress_pps);
          conditions.application = settings.application.value_or(conditions.application);
          conditions.is_disk_full = settings.is_disk_full.value_or(conditions.is_disk_full);
          for (const Direction direction : emulation::kDirections) {
            if (const auto loss_percent = settings.loss_percent[direction]) {
              conditions.loss_ratio[direction] = *loss_percent / 100;
            }
          }
        }
        return conditions;
      });
}

std::vector<ProcessAction> make_process_actions(const Scenario& scenario) {
  std::vector<ProcessAction> actions;
  for (const auto& [role, count] :
       {std::pair{ProcessRole::gateway, scenario.gateway_count},
        std::pair{ProcessRole::robot, scenario.robot_count},
        std::pair{ProcessRole::operator_station,
                  static_cast<std::uint32_t>(scenario.operators.size())}}) {
    for (std::uint32_t index = 0; index < count; ++index) {
      const auto schedule = make_process_schedule(scenario, role, index);
      ProcessState previous = schedule.initial;
      for (const auto& [time, state] : schedule.changes) {
        for (const ProcessActionKind kind : get_transition_actions(previous, state)) {
          actions.push_back({time, role, index, kind});
        }
        previous = state;
      }
    }
  }
  std::ranges::stable_sort(actions, {}, &ProcessAction::time);
  return actions;
}

}  // namespace mpdgram::scenario
