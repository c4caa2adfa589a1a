#include "lab/checker/outages.h"

#include <algorithm>

namespace mpdgram::checker {
namespace {

using emulation::Direction;
using emulation::LinkConfig;
using emulation::LinkParameters;
using emulation::LinkState;

bool has_working_path(RobotLinks links, Direction direction, Duration time) {
  return std::ranges::any_of(links, [&](const LinkConfig* link) {
    const LinkParameters& parameters = link->parameters[direction].get_value(time);
    const Direction reverse = direction == Direction::up ? Direction::down : Direction::up;
    // A robot that was told that a link is down uses neither direction.
    return parameters.state == LinkState::up && parameters.loss_ratio < 1 &&
           parameters.bits_per_second > 0 &&
           link->parameters[reverse].get_value(time).state != LinkState::down;
  });
}

}  // namespace

ChangeTimes collect_change_times(RobotLinks links) {
  ChangeTimes times;
  for (const LinkConfig* link : links) {
    add_change_times(link->parameters.up, times);
    add_change_times(link->parameters.down, times);
  }
  return times;
}

std::vector<TimeSpan> find_spans(const ChangeTimes& change_times, history::TrueTime traffic_start,
                                 const std::function<bool(Duration)>& is_included) {
  std::vector<TimeSpan> spans;
  if (is_included(Duration::min())) {
    spans.push_back({history::TrueTime::min(), history::kEndOfTime});
  }
  for (const Duration time : change_times) {
    const bool is_open = !spans.empty() && spans.back().end == history::kEndOfTime;
    if (is_included(time) == is_open) {
      continue;
    }
    if (is_open) {
      spans.back().end = traffic_start + time;
    } else {
      spans.push_back({traffic_start + time, history::kEndOfTime});
    }
  }
  return spans;
}

std::vector<TimeSpan> find_outages(RobotLinks links, history::TrueTime traffic_start) {
  return find_spans(collect_change_times(links), traffic_start, [&](Duration time) {
    return !has_working_path(links, Direction::up, time) ||
           !has_working_path(links, Direction::down, time);
  });
}

}  // namespace mpdgram::checker
