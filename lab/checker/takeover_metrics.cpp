#include "lab/checker/takeover_metrics.h"

#include <algorithm>
#include <set>

#include <nlohmann/json.hpp>

#include "lab/checker/json_statistics.h"

namespace mpdgram::checker {

void TakeoverMetrics::Counts::add_datagrams(std::span<const TakeoverHistory::Datagram> datagrams,
                                            TimeSpan span, const scenario::Scenario& scenario) {
  bool is_complete = true;
  for (const TakeoverHistory::Datagram& datagram : datagrams) {
    if (span.contains(datagram.offer_time) &&
        scenario.traffic[datagram.flow].peer == scenario::TrafficPeer::operator_station) {
      ++offered;
      delivered += datagram.is_received ? 1 : 0;
      forwarded += datagram.is_forwarded ? 1 : 0;
      is_complete = datagram.is_received && (is_complete || datagram.starts_batch);
      bursts += datagram.ends_batch ? 1 : 0;
      complete_bursts += datagram.ends_batch && is_complete ? 1 : 0;
      first_offer_time = std::min(first_offer_time, datagram.offer_time);
      last_offer_time = std::max(last_offer_time, datagram.offer_time);
    }
  }
}

void TakeoverMetrics::add_observer(const TakeoverHistory& history, const Lifecycle& lifecycle,
                                   const scenario::Scenario& scenario, history::ProcessId observer,
                                   RobotMetrics& metrics) {
  if (!scenario.operators[observer.index].is_observer) {
    return;
  }
  std::set<const TakeoverHistory::Datagram*> observed;
  TimeSpan span{history::kEndOfTime, lifecycle.get_lifetime(observer).get_end_time()};
  for (const TakeoverHistory::Delivery& delivery : history.deliveries) {
    if (delivery.receiver == observer) {
      observed.insert(history.find_datagram(delivery.record.datagram));
      span.begin = std::min(span.begin, delivery.time);
    }
  }
  span.begin = std::max(span.begin, *lifecycle.get_traffic_start() + scenario.warmup);
  const history::TrueTime end_time = *lifecycle.get_traffic_start() + scenario.duration;
  const bool has_started =
      scenario.operators[observer.index].start.value_or(Duration{}) + std::chrono::seconds{3} <
      scenario.duration;
  const bool lasts_to_end = has_started && span.end >= end_time + std::chrono::seconds{1};
  for (const auto& [sender, datagrams] : history.senders) {
    std::vector<TakeoverHistory::Datagram> expected;
    for (const TakeoverHistory::Datagram& datagram : datagrams) {
      if (datagram.is_accepted) {
        expected.emplace_back(datagram).is_received = observed.contains(&datagram);
      }
    }
    metrics.observed.add_datagrams(expected, span, scenario);
    if (lasts_to_end) {
      metrics.last_second.add_datagrams(expected, {end_time - std::chrono::seconds{1}, end_time},
                                        scenario);
    }
  }
}

void TakeoverMetrics::add_robot(const TakeoverHistory& history, const Lifecycle& lifecycle,
                                const scenario::Scenario& scenario) {
  const history::TrueTime start_time = *lifecycle.get_traffic_start() + scenario.warmup;
  const history::TrueTime end_time = *lifecycle.get_traffic_start() + scenario.duration;
  RobotMetrics& metrics = robots_.emplace_back();
  for (const auto& [process, session] : history.sessions) {
    add_observer(history, lifecycle, scenario, process, metrics);
    if (session.holding_spans.empty()) {
      continue;
    }
    const TimeSpan span{std::max(start_time, session.holding_spans.front().begin),
                        std::min(session.end_time, lifecycle.get_lifetime(process).get_end_time())};
    const bool lasts_to_end = span.begin < end_time - std::chrono::seconds{2} &&
                              span.end >= end_time + std::chrono::seconds{1};
    const TimeSpan last_second{std::max(span.begin, end_time - std::chrono::seconds{1}), span.end};
    for (const auto& [sender, datagrams] : history.senders) {
      const bool is_robot = sender.role == history::ProcessRole::robot;
      if (!is_robot && sender != process) {
        continue;
      }
      (is_robot ? metrics.uplink : metrics.commands).add_datagrams(datagrams, span, scenario);
      if (lasts_to_end) {
        metrics.last_second.add_datagrams(datagrams, last_second, scenario);
      }
    }
  }
  for (const auto& [sender, datagrams] : history.senders) {
    metrics.lost_count += std::ranges::count_if(datagrams, [&](const auto& datagram) {
      return datagram.offer_time >= start_time && datagram.is_accepted && !datagram.is_received;
    });
    metrics.blocked_count += std::ranges::count_if(datagrams, [&](const auto& datagram) {
      return datagram.offer_time >= start_time && !datagram.is_accepted &&
             datagram.refusal_reason == RefusalReason::would_block;
    });
  }
  const TimeSpan span{start_time, *lifecycle.get_traffic_start() + scenario.duration};
  metrics.unplanned_reset_count = std::ranges::count_if(
      history.unplanned_reset_times, [&](history::TrueTime time) { return span.contains(time); });
  measure_deliveries(history, start_time, metrics);
  metrics.grant_count = std::ranges::count_if(
      history.grants, [](const auto& grant) { return grant.operator_index.has_value(); });
  metrics.planned_move_count = history.planned_move_times.size();
}

/// Commands count whoever sends them, and the uplink whoever reads it.
void TakeoverMetrics::measure_deliveries(const TakeoverHistory& history,
                                         history::TrueTime start_time, RobotMetrics& metrics) {
  std::optional<history::TrueTime> command_time;
  std::optional<history::TrueTime> uplink_time;
  for (const auto& [time, receiver, record, is_copy] : history.deliveries) {
    const bool is_uplink = receiver.role == history::ProcessRole::operator_station;
    const auto* const datagram = history.find_datagram(record.datagram);
    if (time >= start_time && datagram != nullptr &&
        record.datagram.sender.role == history::ProcessRole::gateway) {
      downlink_latencies_.add_sample(time - datagram->offer_time);
    }
    if (time < start_time || is_copy ||
        (!is_uplink && record.datagram.sender.role != history::ProcessRole::operator_station)) {
      continue;
    }
    auto& longest_gap = is_uplink ? metrics.longest_uplink_gap : metrics.longest_command_gap;
    if (const auto previous_time = std::exchange(is_uplink ? uplink_time : command_time, time)) {
      longest_gap = std::max(longest_gap.value_or(Duration{}), time - *previous_time);
    }
    if (datagram != nullptr) {
      (is_uplink ? uplink_latencies_ : command_latencies_).add_sample(time - datagram->offer_time);
    }
  }
  if (metrics.last_second.offered == 0) {
    return;
  }
  // In a takeover that lasts until the end, a gap that never ends counts until the last offer.
  const auto add_open_gap = [](const Counts& counts, std::optional<history::TrueTime> time,
                               std::optional<Duration>& longest_gap) {
    if (counts.offered > 0) {
      longest_gap = std::max(longest_gap.value_or(Duration{}),
                             counts.last_offer_time - time.value_or(counts.first_offer_time));
    }
  };
  add_open_gap(metrics.commands, command_time, metrics.longest_command_gap);
  add_open_gap(metrics.uplink, uplink_time, metrics.longest_uplink_gap);
}

void TakeoverMetrics::merge_with(const TakeoverMetrics& other) {
  robots_.insert(robots_.end(), other.robots_.begin(), other.robots_.end());
  command_latencies_.merge_with(other.command_latencies_);
  uplink_latencies_.merge_with(other.uplink_latencies_);
  downlink_latencies_.merge_with(other.downlink_latencies_);
}

nlohmann::ordered_json TakeoverMetrics::describe_counts(Counts RobotMetrics::*member) const {
  Counts sum;
  std::vector<double> ratios;
  for (const RobotMetrics& robot : robots_) {
    const Counts& counts = robot.*member;
    sum.offered += counts.offered;
    sum.delivered += counts.delivered;
    sum.forwarded += counts.forwarded;
    sum.bursts += counts.bursts;
    sum.complete_bursts += counts.complete_bursts;
    if (counts.offered > 0) {
      ratios.push_back(compute_ratio(counts.delivered, counts.offered));
    }
  }
  return {{"offered", sum.offered},
          {"delivered", sum.delivered},
          {"forwarded", sum.forwarded},
          {"on_time_ratio", compute_ratio(sum.delivered, sum.offered)},
          {"complete_burst_ratio", compute_ratio(sum.complete_bursts, sum.bursts)},
          {"robot_on_time_ratio",
           describe_quantiles(ratios, {{"min", 0}, {"p1", 0.01}, {"p50", 0.5}})}};
}

nlohmann::ordered_json TakeoverMetrics::describe() const {
  const auto describe_gaps = [this](std::optional<Duration> RobotMetrics::*member) {
    std::vector<double> gaps;
    for (const RobotMetrics& robot : robots_) {
      if (robot.*member) {
        gaps.push_back(describe_milliseconds(robot.*member));
      }
    }
    return describe_quantiles(gaps, {{"p50", 0.5}, {"p90", 0.9}, {"p99", 0.99}, {"max", 1}});
  };
  std::size_t grant_count = 0;
  std::size_t planned_move_count = 0;
  std::size_t lost_count = 0;
  std::size_t blocked_count = 0;
  std::size_t unplanned_reset_count = 0;
  for (const RobotMetrics& robot : robots_) {
    grant_count += robot.grant_count;
    lost_count += robot.lost_count;
    blocked_count += robot.blocked_count;
    unplanned_reset_count += robot.unplanned_reset_count;
    planned_move_count += robot.planned_move_count;
  }
  nlohmann::ordered_json result{{"robots", robots_.size()},
                                {"grants", grant_count},
                                {"planned_moves", planned_move_count},
                                {"unplanned_resets", unplanned_reset_count},
                                {"accepted_and_lost", lost_count},
                                {"would_block", blocked_count},
                                {"commands", describe_counts(&RobotMetrics::commands)},
                                {"uplink", describe_counts(&RobotMetrics::uplink)},
                                {"observed", describe_counts(&RobotMetrics::observed)},
                                {"last_second", describe_counts(&RobotMetrics::last_second)}};
  result["commands"]["longest_gap_ms"] = describe_gaps(&RobotMetrics::longest_command_gap);
  result["uplink"]["longest_gap_ms"] = describe_gaps(&RobotMetrics::longest_uplink_gap);
  result["commands"]["latency_ms"] = describe_latency(command_latencies_);
  result["uplink"]["latency_ms"] = describe_latency(uplink_latencies_);
  result["downlink_latency_ms"] = describe_latency(downlink_latencies_);
  return result;
}

}  // namespace mpdgram::checker
