#include "lab/runner/host_report.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "lab/checker/json_statistics.h"

namespace mpdgram::runner {
namespace {

using checker::DeliveryCounts;
using Json = nlohmann::ordered_json;

/// Adds the sum of the `counts` at `indices` to `roles`, unless the host does not have `role`.
void add_role(Json& roles, const char* role, std::span<const std::uint32_t> indices,
              std::map<std::uint32_t, DeliveryCounts>& counts) {
  if (indices.empty()) {
    return;
  }
  DeliveryCounts sum;
  for (const std::uint32_t index : indices) {
    sum += counts[index];
  }
  roles[role] = {{"count", indices.size()},
                 {"offered", sum.offered},
                 {"missed", sum.offered - sum.delivered},
                 {"on_time_ratio", checker::compute_ratio(sum.delivered, sum.offered)}};
}

std::string format_host_name(const Json& host) {
  return fmt::format("host {} ({})", host.at("index").get<std::size_t>(),
                     host.at("name").get<std::string>());
}

/// The supervisor's timer does not notice an emulator that lacks the processor time for its load.
bool has_emulator_backlog(double max_lateness_ms) {
  return max_lateness_ms > to_milliseconds(kMinHostPause);
}

std::string format_host_load(const Json& host) {
  const auto get_percentage = [&](const char* key) { return 100 * host.at(key).get<double>(); };
  std::string text =
      fmt::format("{:.1f}% stalled (longest {:.0f} ms), {:.0f}% stolen, {:.0f}% busy",
                  get_percentage("stall_ratio"), host.at("longest_stall_ms").get<double>(),
                  get_percentage("steal_ratio"), get_percentage("busy_ratio"));
  const double lateness_ms = host.value("/roles/emulator/max_lateness_ms"_json_pointer, 0.0);
  if (has_emulator_backlog(lateness_ms)) {
    text += fmt::format(", emulator up to {:.0f} ms late", lateness_ms);
  }
  return text;
}

}  // namespace

Json describe_hosts(std::span<const HostSummary> hosts,
                    std::span<const checker::RobotTraffic> robots) {
  std::map<std::uint32_t, DeliveryCounts> robot_counts;
  std::map<std::uint32_t, DeliveryCounts> gateway_counts;
  for (std::uint32_t index = 0; index < robots.size(); ++index) {
    for (const DeliveryCounts& counts : robots[index].flows) {
      robot_counts[index] += counts;
    }
    for (const auto& [gateway, counts] : robots[index].gateways) {
      gateway_counts[gateway] += counts;
    }
  }
  Json details = Json::array();
  for (const auto& [placement, load, emulator_health] : hosts) {
    Json roles = Json::object();
    add_role(roles, "robot", placement.robots, robot_counts);
    add_role(roles, "emulator", placement.emulated_robots, robot_counts);
    add_role(roles, "gateway", placement.gateways, gateway_counts);
    if (roles.contains("emulator")) {
      roles["emulator"].update(Json(nlohmann::json(emulator_health)));
    }
    details.push_back(
        {{"index", details.size()},
         {"name", placement.name},
         {"starved", load.is_starved() || has_emulator_backlog(emulator_health.max_lateness_ms)},
         {"stalls", load.stall_count},
         {"stall_ratio", load.get_stall_ratio()},
         {"longest_stall_ms", to_milliseconds(load.longest_stall)},
         {"steal_ratio", load.get_steal_ratio()},
         {"busy_ratio", load.get_busy_ratio()},
         {"roles", std::move(roles)}});
  }
  return details;
}

std::vector<std::string> describe_starved_hosts(const Json& host_details) {
  std::vector<std::string> descriptions;
  for (const Json& host : host_details) {
    if (host.at("starved")) {
      descriptions.push_back(
          fmt::format("{} was starved: {}", format_host_name(host), format_host_load(host)));
    }
  }
  return descriptions;
}

std::string format_worst_hosts(const Json& host_details) {
  std::string text;
  for (const char* role : {"robot", "emulator", "gateway"}) {
    std::vector<std::pair<double, std::size_t>> percentages;
    for (const Json& host : host_details) {
      if (const Json& roles = host.at("roles");
          roles.contains(role) && roles[role]["offered"] > 0) {
        percentages.emplace_back(100 * roles[role]["on_time_ratio"].get<double>(),
                                 host.at("index"));
      }
    }
    if (percentages.empty()) {
      continue;
    }
    std::ranges::sort(percentages);
    const Json& worst_host = host_details[percentages.front().second];
    text += fmt::format("{:14}{:.2f}% on time on the median host, {:.2f}% on {}: {}\n",
                        fmt::format("{}s", role), percentages[percentages.size() / 2].first,
                        percentages.front().first, format_host_name(worst_host),
                        format_host_load(worst_host));
  }
  return text;
}

}  // namespace mpdgram::runner
