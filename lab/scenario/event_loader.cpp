#include "lab/scenario/event_loader.h"

#include <fmt/format.h>

namespace mpdgram::scenario {
namespace {

enum class EventDirection : std::uint8_t { both, up, down };

void read_times(TableReader& table, const Scenario& scenario, Event& event) {
  event.at = table.require_value("at_s", table.read_duration("at_s", kTimeLimitsSeconds));
  if (event.at > scenario.duration) {
    table.reject_key("at_s", "must not exceed duration_s");
  }
  event.until = table.read_duration("until_s", kTimeLimitsSeconds);
  if (event.until && *event.until <= event.at) {
    table.reject_key("until_s", "must be greater than at_s");
  }
}

/// Reads what the event acts on, and returns a description of that.
std::string read_target(TableReader& table, const LoadContext& context, const Scenario& scenario,
                        Event& event) {
  if (const auto name = table.read_string("operator")) {
    std::vector<std::string> names = get_names(scenario.paths);
    const std::size_t first_path =
        scenario.operators.empty() ? names.size() : scenario.operators.front().path;
    names.erase(names.begin(), names.begin() + static_cast<std::ptrdiff_t>(first_path));
    event.path = first_path + table.find_name("operator", *name, names);
    event.robots = scenario.paths[*event.path].robots;
    if (const auto gateways = table.read_index_range("gateways", scenario.gateway_count)) {
      if (event.robots.size() != scenario.gateway_count || table.read_string("action")) {
        table.reject_key("gateways", "applies only to the link keys of an operator of one robot");
      }
      event.robots = {event.robots.begin + gateways->begin, event.robots.begin + gateways->end};
      return fmt::format("{} to gateways [{}, {})", *name, gateways->begin, gateways->end);
    }
    return *name;
  }
  event.robots = context.read_robots(table);
  std::string name;
  if (const auto path = table.read_string("path")) {
    event.path = table.find_name("path", *path, get_names(scenario.paths));
    name = *path;
  } else if (const auto bottleneck = table.read_string("bottleneck")) {
    event.bottleneck = table.find_name("bottleneck", *bottleneck, get_names(scenario.bottlenecks));
    name = *bottleneck;
  } else if (const auto gateway = table.read_count("gateway", 0, scenario.gateway_count - 1)) {
    event.gateway = gateway;
    name = fmt::format("gateway {}", *gateway);
  }
  event.spread = table.read_duration("spread_s", kTimeLimitsSeconds).value_or(Duration{});
  if (event.spread > Duration{} && (event.bottleneck || event.gateway)) {
    table.reject_key("spread_s", "must be 0 in an event on a bottleneck or a gateway");
  }
  if (event.robots.size() == scenario.robot_count) {
    return name.empty() ? "all robots" : name;
  }
  return fmt::format("{}{}robots [{}, {})", name, name.empty() ? "" : " of ", event.robots.begin,
                     event.robots.end);
}

/// Reads `direction`, and clears the element of `values` that it excludes.
template <typename Value>
void restrict_direction(TableReader& table, PerDirection<Value>& values) {
  const auto direction = table.read_enum<EventDirection>("direction", {"both", "up", "down"});
  if (direction == EventDirection::up) {
    values.down = {};
  } else if (direction == EventDirection::down) {
    values.up = {};
  }
}

void read_changes(TableReader& table, LoadContext& context, const Scenario& scenario,
                  Event& event) {
  if (event.path) {
    event.kind = EventKind::change_path;
    context.read_link_settings(table, event.link.up);
    if (event.link.up.state && !event.link.up.failure_location) {
      event.link.up.failure_location = emulation::FailureLocation::path;
    }
    event.link.down = event.link.up;
    if (!table.read_string("direction")) {
      event.link.down.trace = nullptr;  // As in [[path]], a trace is for the uplink by default.
    }
    restrict_direction(table, event.link);
  } else if (event.bottleneck) {
    event.kind = EventKind::change_bottleneck;
    event.bottleneck_settings =
        context.read_bottleneck_settings(table, scenario.bottlenecks[*event.bottleneck]);
    restrict_direction(table, event.bottleneck_settings.rate_mbps);
  } else if (event.gateway) {
    GatewaySettings& settings = event.gateway_settings;
    settings.capacity_pps = table.read_number("capacity_pps", kCapacityLimitsPps);
    settings.ingress_pps = table.read_number("ingress_pps", kCapacityLimitsPps);
    settings.application =
        table.read_enum<ApplicationState>("application", {"reading", "absent", "stalled"});
    settings.is_disk_full = table.read_enum<bool>("disk", {"working", "full"});
    const auto loss_percent = table.read_number("loss_percent", {0, 100});
    if (loss_percent) {
      settings.loss_percent = {loss_percent, loss_percent};
      restrict_direction(table, settings.loss_percent);
    }
    if (settings.capacity_pps || settings.ingress_pps || settings.application ||
        settings.is_disk_full || loss_percent) {
      event.kind = EventKind::change_gateway;
    }
  }
}

void read_action_arguments(TableReader& table, Event& event) {
  const auto require_target = [&](bool is_valid, std::string_view target) {
    if (!is_valid) {
      table.reject_key("action", fmt::format("this action applies only to {}", target));
    }
  };
  const bool is_on_process = !event.path && !event.bottleneck;
  const bool is_on_operator = table.read_string("operator").has_value();
  switch (event.kind) {
    case EventKind::rebind:
      require_target(event.path.has_value(), "a path");
      break;
    case EventKind::set_priority:
      require_target(event.path.has_value(), "a path");
      event.value = table.require_value("value", table.read_count("value", 0, kMaxPathPriority));
      break;
    case EventKind::set_profile:
      require_target(is_on_process && !event.gateway, "robots");
      event.profile = table.require_value("value", table.read_parsed("value", parse_profile));
      break;
    case EventKind::set_weight:
      require_target(is_on_process && !event.gateway, "robots");
      event.value = table.require_value("value", table.read_count("value", 1, kMaxWeight));
      break;
    case EventKind::stall:
      event.stall_settings = {
          table.require_value("stall_ms", table.read_interval("stall_ms", {0.001, 60'000})),
          table.require_value("interval_s",
                              table.read_duration("interval_s", {0.001, kTimeLimitsSeconds.max}))};
      [[fallthrough]];
    default:
      require_target(is_on_process || is_on_operator, "a gateway, an operator or robots");
  }
}

}  // namespace

Event read_event(TableReader& table, LoadContext& context, const Scenario& scenario) {
  Event event;
  read_times(table, scenario, event);
  const std::string target = read_target(table, context, scenario, event);
  const std::string changes = table.describe_unread_keys();
  event.description = fmt::format("{}: {}", target, changes.empty() ? "no change" : changes);

  // The names are in the order of EventKind, from `rebind` on.
  if (const auto index = table.read_enum<std::size_t>(
          "action", {"rebind", "set_priority", "set_profile", "set_weight", "kill", "pause",
                     "drain", "stall"})) {
    event.kind = static_cast<EventKind>(static_cast<std::size_t>(EventKind::rebind) + *index);
    read_action_arguments(table, event);
  } else {
    read_changes(table, context, scenario, event);
  }
  return event;
}

}  // namespace mpdgram::scenario
