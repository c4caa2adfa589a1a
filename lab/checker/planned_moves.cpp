#include "lab/checker/planned_moves.h"

#include <algorithm>

namespace mpdgram::checker {
namespace {

using namespace std::chrono_literals;

/// Offers in this span around the robot's new connection can be affected by the move, unless they
/// expire before it.
constexpr Duration kMoveLead = 500ms;
constexpr Duration kMoveTail = 1500ms;
/// For this long before and after that span, a flow must miss nothing to be checked.
constexpr Duration kBaselineDuration = 700ms;
/// How long the transport may need to recover from an event.
constexpr Duration kEventRecoveryTime = 1s;

bool is_lossless(const scenario::PathSpec& path) {
  return path.via.empty() && std::ranges::all_of(emulation::kDirections, [&](auto direction) {
           const scenario::LinkSettings& link = path.link[direction];
           return !link.trace && !link.state &&
                  std::ranges::all_of(link.numbers, [](const auto& entry) {
                    using enum scenario::LinkKey;
                    return entry.first == delay_ms || entry.first == jitter_ms ||
                           entry.first == rate_mbps;
                  });
         });
}

/// `span` counts from the start of traffic. The drain that causes the move is no disturbance.
bool has_disturbance(const scenario::Scenario& scenario, TimeSpan span, Duration move_time) {
  std::size_t cause_count = 0;
  for (const scenario::Event& event : scenario.events) {
    const Duration end =
        event.until ? *event.until + event.spread + kEventRecoveryTime : history::kEndOfTime;
    if (event.at >= span.end || end <= span.begin) {
      continue;
    }
    const bool is_cause = event.kind == scenario::EventKind::drain && event.gateway &&
                          event.at <= move_time &&
                          event.until.value_or(history::kEndOfTime) >= move_time + kMoveTail;
    if (!is_cause || ++cause_count > 1) {
      return true;
    }
  }
  return false;
}

/// One application serves all gateways, and sends through the one that the robot last connected to.
bool is_superseded(const TakeoverHistory& history, history::ProcessId sender,
                   history::TrueTime time) {
  const auto next = history.gateway_connections.upper_bound(time);
  return sender.role == history::ProcessRole::gateway && std::prev(next)->second != sender;
}

/// Returns the misses that were offered in `span`, by flow and sender. The gateways are one sender,
/// because a move passes between them.
auto group_misses(const TakeoverHistory& history, TimeSpan span) {
  std::map<std::pair<std::uint32_t, history::ProcessId>, std::vector<PlannedMoveLoss>> misses;
  for (const auto& [sender, datagrams] : history.senders) {
    const bool is_gateway = sender.role == history::ProcessRole::gateway;
    for (const TakeoverHistory::Datagram& datagram : datagrams) {
      if (span.contains(datagram.offer_time) && !datagram.is_received &&
          !is_superseded(history, sender, datagram.offer_time)) {
        misses[{datagram.flow, is_gateway ? history::ProcessId{} : sender}].push_back(
            {sender, &datagram});
      }
    }
  }
  return misses;
}

}  // namespace

std::vector<PlannedMoveLoss> find_planned_move_losses(const TakeoverHistory& history,
                                                      const Lifecycle& lifecycle,
                                                      const scenario::Scenario& scenario) {
  std::vector<PlannedMoveLoss> losses;
  if (scenario.gateway_capacity_pps != emulation::kUnlimitedRate ||
      !std::ranges::all_of(scenario.paths, is_lossless)) {
    return losses;
  }
  const history::TrueTime start = *lifecycle.get_traffic_start();
  for (const history::TrueTime move_time : history.planned_move_times) {
    const TimeSpan move{move_time - kMoveLead, move_time + kMoveTail};
    const TimeSpan checked{move.begin - kBaselineDuration, move.end + kBaselineDuration};
    if (checked.begin < start || checked.end > start + scenario.duration ||
        has_disturbance(scenario, {checked.begin - start, checked.end - start},
                        move_time - start) ||
        std::ranges::any_of(history.grants,
                            [&](const auto& grant) { return checked.contains(grant.time); })) {
      continue;
    }
    for (const auto& [key, flow_misses] : group_misses(history, checked)) {
      if (std::ranges::all_of(flow_misses, [&](const PlannedMoveLoss& miss) {
            const history::TrueTime time = miss.datagram->offer_time;
            return move.contains(time) &&
                   time + scenario.get_lifetime(miss.datagram->flow) > move_time;
          })) {
        losses.insert(losses.end(), flow_misses.begin(), flow_misses.end());
      }
    }
  }
  return losses;
}

}  // namespace mpdgram::checker
