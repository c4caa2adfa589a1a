#pragma once

#include <algorithm>
#include <concepts>
#include <span>
#include <vector>

#include "lab/scenario/timeline.h"

namespace mpdgram::scenario {

/// The events that have started and not ended, in the order in which they started.
using ActiveEvents = std::span<const Event* const>;

/// Returns the schedule of `compute_value(ActiveEvents)` over the events that satisfy
/// `is_relevant(Event)`, at the times of `robot`.
///
/// The end of an event removes only that event, so a value is well defined when events overlap.
template <std::invocable<ActiveEvents> Function>
[[nodiscard]] auto make_event_schedule(const Scenario& scenario, std::uint32_t robot,
                                       const std::predicate<const Event&> auto& is_relevant,
                                       const Function& compute_value) {
  struct Transition {
    Duration time;
    const Event* event;
  };
  std::vector<Transition> transitions;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    if (const Event& event = scenario.events[index]; is_relevant(event)) {
      const EventWindow window = get_event_window(scenario, index, robot);
      transitions.push_back({window.at, &event});
      if (window.until) {
        transitions.push_back({*window.until, &event});
      }
    }
  }
  std::ranges::sort(transitions, {}, [](const Transition& transition) {
    return std::pair{transition.time, transition.event};
  });

  std::vector<const Event*> active_events;
  emulation::Schedule<std::invoke_result_t<Function, ActiveEvents>> schedule{
      compute_value(active_events)};
  for (const auto& [time, event] : transitions) {
    if (std::erase(active_events, event) == 0) {
      active_events.push_back(event);
    }
    if (!schedule.changes.empty() && schedule.changes.back().time == time) {
      schedule.changes.pop_back();
    }
    schedule.changes.push_back({time, compute_value(active_events)});
  }
  return schedule;
}

}  // namespace mpdgram::scenario
