#include "lab/checker/outages.h"

#include <algorithm>
#include <set>

namespace mpdgram::lab {
namespace {

using emulation::Direction;
using emulation::LinkConfig;
using emulation::LinkParameters;
using emulation::LinkState;
using Links = std::span<const LinkConfig* const>;

const LinkParameters& get_parameters(const LinkConfig& link, Direction direction, Duration time) {
  const auto& schedule = link.parameters[direction];
  const auto next = std::ranges::partition_point(
      schedule.changes, [&](const auto& change) { return change.time <= time; });
  return next == schedule.changes.begin() ? schedule.initial : std::prev(next)->value;
}

bool has_working_path(Links links, Direction direction, Duration time) {
  return std::ranges::any_of(links, [&](const LinkConfig* link) {
    const LinkParameters& parameters = get_parameters(*link, direction, time);
    const Direction reverse = direction == Direction::up ? Direction::down : Direction::up;
    // A robot that was told that a link is down uses neither direction.
    return parameters.state == LinkState::up && parameters.loss_ratio < 1 &&
           parameters.bits_per_second > 0 &&
           get_parameters(*link, reverse, time).state != LinkState::down;
  });
}

}  // namespace

std::vector<TimeSpan> find_outages(Links links, TrueTime traffic_start) {
  std::set<Duration> change_times{Duration::min()};
  for (const LinkConfig* link : links) {
    for (const Direction direction : emulation::kDirections) {
      for (const auto& change : link->parameters[direction].changes) {
        change_times.insert(change.time);
      }
    }
  }
  std::vector<TimeSpan> outages;
  for (const Duration time : change_times) {
    const TrueTime true_time = time == Duration::min() ? time : traffic_start + time;
    if (!outages.empty()) {
      outages.back().end = std::min(outages.back().end, true_time);
    }
    if (!has_working_path(links, Direction::up, time) ||
        !has_working_path(links, Direction::down, time)) {
      outages.push_back({true_time, kEndOfTime});
    }
  }
  return outages;
}

}  // namespace mpdgram::lab
