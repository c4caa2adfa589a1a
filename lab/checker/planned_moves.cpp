#include "lab/checker/planned_moves.h"

#include <algorithm>
#include <array>

#include "base/duration_math.h"
#include "lab/checker/path_conditions.h"

namespace mpdgram::checker {
namespace {

using namespace std::chrono_literals;

/// Offers in this span around the robot's new connection can be affected by the move, unless they
/// expire before it.
constexpr Duration kMoveLead = 500ms;
constexpr Duration kMoveTail = 1500ms;
/// Covers a search for the MTU.
constexpr Duration kLongMoveTail = 3500ms;
/// Of a move's wait: the margins for timers and reads, and a short send queue.
constexpr Duration kWaitMargin = 25ms;
/// The same queue while it has the end of a long message.
constexpr Duration kMessageQueueTime = 60ms;
/// For this long before and after that span, a flow must miss nothing to be checked.
constexpr Duration kBaselineDuration = 700ms;
/// How long the transport may need to recover from an event.
constexpr Duration kEventRecoveryTime = 1s;

/// The spans count from the start of traffic. Drains in turn are no disturbance, unless a restart
/// ends the old gateway during the move.
bool has_disturbance(const scenario::Scenario& scenario, TimeSpan span, TimeSpan move) {
  std::vector<TimeSpan> drains;
  for (const scenario::Event& event : scenario.events) {
    const Duration end =
        event.until ? *event.until + event.spread + kEventRecoveryTime : history::kEndOfTime;
    if (event.at >= span.end || end <= span.begin) {
      continue;
    }
    const TimeSpan drain{event.at, event.until.value_or(history::kEndOfTime)};
    if (event.kind != scenario::EventKind::drain || !event.gateway || move.contains(drain.end) ||
        std::ranges::any_of(drains, [&](TimeSpan other) {
          return other.begin < drain.end && drain.begin < other.end;
        })) {
      return true;
    }
    drains.push_back(drain);
  }
  return false;
}

bool has_mtu_limit(const scenario::PathSpec& path) {
  return std::ranges::any_of(emulation::kDirections, [&](auto direction) {
    return path.link[direction].numbers.contains(scenario::LinkKey::mtu_bytes);
  });
}

/// Returns true if the robot has connected to a later gateway than `sender` by `time`.
bool is_superseded(const TakeoverHistory& history, history::ProcessId sender,
                   history::TrueTime time) {
  const auto next = history.gateway_connections.upper_bound(time);
  return sender.role == history::ProcessRole::gateway && std::prev(next)->second != sender;
}

double get_link_number(const scenario::LinkSettings& link, scenario::LinkKey key) {
  const auto entry = link.numbers.find(key);
  return entry != link.numbers.end() ? entry->second.max : 0;
}

std::size_t count_batch_bytes(const scenario::Traffic& flow) {
  return std::size_t{flow.size_bytes.max} * std::max(flow.burst.max, flow.keyframe_burst);
}

bool has_long_messages(const scenario::Scenario& scenario, std::size_t flow) {
  return scenario.get_lifetime(flow) > kDefaultLifetime &&
         count_batch_bytes(scenario.traffic[flow]) > kMaxPayloadSize;
}

/// Bounds the times of a planned move by the links and the traffic of a scenario.
struct MoveBounds {
  Duration transit_time{};  ///< The age bound that a batch gains on all of its legs.
  Duration wait_time{};     ///< For the old connection's last datagram.
};

MoveBounds compute_move_bounds(const scenario::Scenario& scenario) {
  std::size_t batch_bytes = 0;
  Duration queue_time{};
  for (std::size_t flow = 0; flow < scenario.traffic.size(); ++flow) {
    if (has_long_messages(scenario, flow)) {
      queue_time = kMessageQueueTime;
    } else {
      batch_bytes += count_batch_bytes(scenario.traffic[flow]);
    }
  }
  std::array<double, 2> leg_milliseconds{};
  for (std::size_t path = 0; path < scenario.paths.size(); ++path) {
    double milliseconds = 0;
    for (const auto direction : emulation::kDirections) {
      using enum scenario::LinkKey;
      const scenario::LinkSettings& link = scenario.paths[path].link[direction];
      const double rate = get_link_number(link, rate_mbps);
      // An endpoint's estimate of the jitter can be twice its range.
      milliseconds += get_link_number(link, delay_ms) + 2 * get_link_number(link, jitter_ms) +
                      (rate > 0 ? static_cast<double>(batch_bytes) * 8e-3 / rate : 0);
    }
    const auto driver = std::ranges::find(scenario.operators, path, &scenario::Operator::path);
    if (const bool is_second_leg = driver != scenario.operators.end();
        !is_second_leg || driver->start < scenario.duration) {
      double& longest = leg_milliseconds[is_second_leg ? 1 : 0];
      longest = std::max(longest, milliseconds);
    }
  }
  const Duration transit_time = from_seconds((leg_milliseconds[0] + leg_milliseconds[1]) / 1000);
  return {transit_time, transit_time + queue_time + kWaitMargin};
}

/// Returns the misses that were offered in `span`, by flow and sender. The gateways are one sender,
/// because a move passes between them.
auto group_misses(const TakeoverHistory& history, const scenario::Scenario& scenario,
                  TimeSpan span) {
  std::map<std::pair<std::uint32_t, history::ProcessId>, std::vector<PlannedMoveLoss>> misses;
  for (const auto& [sender, datagrams] : history.senders) {
    if (is_observing(scenario, sender) && scenario.operators[sender.index].is_observer) {
      continue;  // All of its commands are refused.
    }
    const bool is_gateway = sender.role == history::ProcessRole::gateway;
    for (const TakeoverHistory::Datagram& datagram : datagrams) {
      if (span.contains(datagram.offer_time) && !datagram.is_received &&
          (datagram.is_accepted || !is_superseded(history, sender, datagram.offer_time))) {
        misses[{datagram.flow, is_gateway ? history::ProcessId{} : sender}].push_back(
            {sender, &datagram});
      }
    }
  }
  return misses;
}

void append_losses(const TakeoverHistory& history, const scenario::Scenario& scenario,
                   history::TrueTime start, history::TrueTime move_time,
                   std::vector<PlannedMoveLoss>& losses) {
  const Duration tail =
      std::ranges::any_of(scenario.paths, has_mtu_limit) ? kLongMoveTail : kMoveTail;
  const TimeSpan move{move_time - kMoveLead, move_time + tail};
  const TimeSpan checked{move.begin - kBaselineDuration, move.end + kBaselineDuration};
  if (checked.begin < start || checked.end > start + scenario.duration ||
      has_disturbance(scenario, {checked.begin - start, checked.end - start},
                      {move_time - start, move.end - start}) ||
      std::ranges::any_of(history.grants,
                          [&](const auto& grant) { return checked.contains(grant.time); })) {
    return;
  }
  const auto is_near_move = [&](const PlannedMoveLoss& miss) {
    const history::TrueTime time = miss.datagram->offer_time;
    return move.contains(time) && time + scenario.get_lifetime(miss.datagram->flow) > move_time;
  };
  const auto is_loss = [&](const PlannedMoveLoss& miss) {
    return miss.datagram->is_accepted ||
           !is_refusal_justified(scenario, miss.datagram->flow,
                                 miss.datagram->offer_time - move_time);
  };
  for (const auto& [key, flow_misses] : group_misses(history, scenario, checked)) {
    if (std::ranges::all_of(flow_misses, is_near_move)) {
      std::ranges::copy_if(flow_misses, std::back_inserter(losses), is_loss);
    }
  }
}

}  // namespace

bool is_refusal_justified(const scenario::Scenario& scenario, std::size_t flow,
                          Duration time_since_move) {
  const auto [transit_time, wait_time] = compute_move_bounds(scenario);
  if (time_since_move > wait_time) {
    return false;
  }
  const Duration lifetime = scenario.get_lifetime(flow) - scenario.traffic[flow].capture_age;
  return has_long_messages(scenario, flow) ||
         (time_since_move >= -transit_time && lifetime < wait_time + transit_time);
}

std::vector<PlannedMoveLoss> find_planned_move_losses(const TakeoverHistory& history,
                                                      const Lifecycle& lifecycle,
                                                      const scenario::Scenario& scenario) {
  std::vector<PlannedMoveLoss> losses;
  if (!has_lossless_network(scenario)) {
    return losses;
  }
  for (const history::TrueTime move_time : history.planned_move_times) {
    append_losses(history, scenario, *lifecycle.get_traffic_start(), move_time, losses);
  }
  // The report shows only the first one.
  std::ranges::stable_partition(losses,
                                [](const auto& loss) { return loss.datagram->is_accepted; });
  return losses;
}

std::vector<const TakeoverHistory::Delivery*> find_planned_move_reorderings(
    const TakeoverHistory& history, const scenario::Scenario& scenario) {
  std::vector<const TakeoverHistory::Delivery*> reorderings;
  std::map<std::pair<history::ProcessId, ChannelId>, history::TrueTime> latest_offer_times;
  for (const TakeoverHistory::Delivery& delivery : history.deliveries) {
    const history::DatagramId& id = delivery.record.datagram;
    const TakeoverHistory::Datagram* const datagram = history.find_datagram(id);
    if (delivery.receiver.role != history::ProcessRole::gateway || datagram == nullptr) {
      continue;
    }
    auto& latest_time =
        latest_offer_times[{id.sender, scenario::get_channel(scenario.traffic, datagram->flow)}];
    const auto is_between = [&](history::TrueTime time) {
      return datagram->offer_time <= time && time <= latest_time;
    };
    // A gateway that is left as failed may still deliver what it has.
    if (datagram->offer_time < latest_time &&
        std::ranges::any_of(history.planned_move_times, is_between)) {
      reorderings.push_back(&delivery);
    }
    latest_time = std::max(latest_time, datagram->offer_time);
  }
  return reorderings;
}

}  // namespace mpdgram::checker
