#include "lab/checker/bystander_metrics.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "lab/checker/json_statistics.h"
#include "lab/emulation/network_statistics.h"

namespace mpdgram::checker {

BystanderMetrics::BystanderMetrics(const scenario::Scenario& scenario) : scenario_(&scenario) {
  for (const scenario::Event& event : scenario.events) {
    if (event.gateway) {
      fault_time_ = std::min(event.at, fault_time_.value_or(event.at));
    }
  }
  const Duration length = scenario.duration - fault_time_.value_or(scenario.duration);
  timelines_.fill(std::vector<Counts>(std::max(length, Duration{}) / emulation::kTimelineInterval));
}

void BystanderMetrics::add_robot(const RobotHistory& history, history::TrueTime traffic_start) {
  const auto connection = std::find_if(
      history.connections.rbegin(), history.connections.rend(), [&](const auto& entry) {
        return fault_time_ && entry.second.gateway.connect_time <= traffic_start + *fault_time_;
      });
  if (connection == history.connections.rend() || has_event(connection->first.gateway)) {
    return;
  }
  ++robot_count_;
  for (const auto& [process, sender] : history.senders) {
    // During a move, two gateways offer the same downlink.
    if (process.role == history::ProcessRole::robot) {
      for (const DatagramHistory& datagram : sender.datagrams) {
        add_datagram(datagram.flow, datagram.offer_time - traffic_start,
                     datagram.delivery_count > 0);
      }
    }
  }
}

void BystanderMetrics::add_robot(const TakeoverHistory& history, history::TrueTime traffic_start) {
  const auto next = fault_time_
                        ? history.gateway_connections.upper_bound(traffic_start + *fault_time_)
                        : history.gateway_connections.begin();
  if (next == history.gateway_connections.begin() || has_event(std::prev(next)->second.index)) {
    return;
  }
  ++robot_count_;
  for (const auto& [process, datagrams] : history.senders) {
    if (process.role != history::ProcessRole::gateway) {
      for (const TakeoverHistory::Datagram& datagram : datagrams) {
        add_datagram(datagram.flow, datagram.offer_time - traffic_start, datagram.is_received);
      }
    }
  }
}

void BystanderMetrics::merge_with(const BystanderMetrics& other_metrics) {
  robot_count_ += other_metrics.robot_count_;
  for (std::size_t category = 0; category < category_count; ++category) {
    for (std::size_t index = 0; Counts & counts : timelines_.at(category)) {
      const Counts& other_counts = other_metrics.timelines_.at(category)[index++];
      counts.offered += other_counts.offered;
      counts.delivered += other_counts.delivered;
    }
  }
}

nlohmann::ordered_json BystanderMetrics::describe() const {
  const auto find_worst_ratio = [&](Category category) {
    std::vector<double> ratios;
    for (const auto& [offered, delivered] : timelines_.at(category)) {
      if (offered > 0) {
        ratios.push_back(compute_ratio(delivered, offered));
      }
    }
    return ratios.empty() ? nlohmann::ordered_json{}
                          : nlohmann::ordered_json(std::ranges::min(ratios));
  };
  return {{"robots", robot_count_},
          {"worst_100ms_on_time_ratio",
           {{"control", find_worst_ratio(control)},
            {"takeovers", find_worst_ratio(takeovers)},
            {"other", find_worst_ratio(other)}}}};
}

bool BystanderMetrics::has_event(std::uint32_t gateway) const {
  return std::ranges::count(scenario_->events, gateway, &scenario::Event::gateway) > 0;
}

void BystanderMetrics::add_datagram(std::uint32_t flow, Duration offer_time, bool is_delivered) {
  const auto& traffic = scenario_->traffic[flow];
  Category category = traffic.priority == Priority::high ? control : other;
  category = traffic.peer == scenario::TrafficPeer::operator_station ? takeovers : category;
  std::vector<Counts>& timeline = timelines_.at(category);
  const auto index =
      static_cast<std::size_t>((offer_time - *fault_time_) / emulation::kTimelineInterval);
  if (offer_time >= *fault_time_ && index < timeline.size()) {
    ++timeline[index].offered;
    timeline[index].delivered += is_delivered ? 1 : 0;
  }
}

}  // namespace mpdgram::checker
