#include "lab/scenario/loader.h"

#include <algorithm>
#include <numeric>

#include "base/duration_math.h"
#include "base/error.h"
#include "base/path_slot.h"
#include "base/quote.h"
#include "lab/scenario/event_loader.h"
#include "lab/scenario/load_context.h"
#include "mpdgram/gateway_list.h"
#include "runtime/io/text_file.h"
#include "runtime/settings/toml_reader.h"

namespace mpdgram::scenario {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{4} << 20U;
/// The limit of open_robot for a path's name.
constexpr std::size_t kMaxNameSize = 48;
constexpr std::size_t kMaxGroupCount = 1000;
constexpr std::size_t kMaxOperatorCount = 1000;
constexpr std::size_t kMaxBottleneckCount = 64;
constexpr std::size_t kMaxEventCount = 10'000;
/// Limits the sum over events of the robots in their ranges, and thereby the schedules' memory.
constexpr std::size_t kMaxRobotEventCount = 2'000'000;
constexpr Duration kDefaultWarmup = std::chrono::seconds{2};

/// Reads `name`, which must differ from the names of `siblings`.
template <typename Element>
std::string read_name(TableReader& table, const std::vector<Element>& siblings,
                      const std::optional<std::string>& default_name = std::nullopt) {
  const auto given_name = table.read_string("name");
  std::string name = table.require_value("name", given_name ? given_name : default_name);
  if (name.size() > kMaxNameSize || name.find_first_of("/,") != std::string::npos) {
    table.reject_key("name",
                     fmt::format("must have at most {} bytes, and no '/' or ','", kMaxNameSize));
  }
  if (std::ranges::count(siblings, name, &Element::name) != 0) {
    table.reject_key("name", fmt::format("{} is already defined", quote_text(name)));
  }
  return name;
}

/// Appends `read_element(table)` to `elements` for each [[`key`]] table of `root`.
template <typename Element>
void read_elements(TableReader& root, std::string_view key, std::size_t max_count,
                   std::vector<Element>& elements, const auto& read_element) {
  for (TableReader& table : root.read_tables(key, max_count)) {
    elements.push_back(read_element(table));
    table.reject_unread_keys();
  }
}

Interval<std::uint32_t> read_count_interval(TableReader& table, std::string_view key,
                                            std::size_t max,
                                            Interval<std::uint32_t> default_value) {
  const auto interval = table.read_interval(key, {1, static_cast<double>(max), true});
  if (!interval) {
    return default_value;
  }
  return {static_cast<std::uint32_t>(interval->min), static_cast<std::uint32_t>(interval->max)};
}

std::optional<Duration> read_lifetime(TableReader& table, std::string_view key) {
  return table.read_duration(key, {to_milliseconds(kMinLifetime), to_milliseconds(kMaxLifetime)});
}

Traffic read_traffic(TableReader& table, const LoadContext& context, const Scenario& scenario) {
  Traffic traffic;
  traffic.name =
      read_name(table, scenario.traffic, fmt::format("traffic-{}", scenario.traffic.size()));
  traffic.direction =
      table.read_enum<Direction>("direction", {"up", "down"}).value_or(traffic.direction);
  traffic.peer =
      table.read_enum<TrafficPeer>("peer", {"gateway", "operator"}).value_or(traffic.peer);
  traffic.is_lease_exempt = table.read_boolean("lease_exempt").value_or(false);
  traffic.has_plain_socket = table.read_boolean("plain_socket").value_or(false);
  traffic.follows_rate = table.read_boolean("follows_rate").value_or(false);
  traffic.priority = table.read_parsed("priority", parse_priority).value_or(traffic.priority);
  traffic.lifetime = read_lifetime(table, "lifetime_ms");
  traffic.capture_age =
      table.read_duration("age_ms", {0, to_milliseconds(kMaxLifetime)}).value_or(Duration{});
  traffic.phase = table.read_duration("phase_ms", {0, 60000});
  traffic.channel = table.read_count("channel", 0, kMaxTrafficCount - 1);
  traffic.rate_pps = table.read_number("rate_pps", {0, 100'000}).value_or(traffic.rate_pps);
  traffic.size_bytes =
      read_count_interval(table, "size_bytes", kMaxMessageSize, traffic.size_bytes);
  traffic.burst = read_count_interval(table, "burst", kMaxBatchSize, traffic.burst);
  const auto keyframe_interval =
      table.read_duration("keyframe_interval_s", {0.001, kTimeLimitsSeconds.max});
  const auto keyframe_burst = table.read_count("keyframe_burst", 1, kMaxBatchSize);
  if (keyframe_interval || keyframe_burst) {
    traffic.keyframe_interval = table.require_value("keyframe_interval_s", keyframe_interval);
    traffic.keyframe_burst = table.require_value("keyframe_burst", keyframe_burst);
  }
  traffic.robots = context.read_robots(table);
  for (std::uint32_t robot = traffic.robots.begin;
       traffic.peer == TrafficPeer::operator_station && robot < traffic.robots.end; ++robot) {
    if (!scenario.has_operator(robot)) {
      table.reject_key("peer", fmt::format("robot {} has no [[operator]]", robot));
    }
  }
  traffic.start = table.read_duration("start_s", kTimeLimitsSeconds).value_or(Duration{});
  const auto stop = table.read_duration("stop_s", kTimeLimitsSeconds);
  if (stop && *stop <= traffic.start) {
    table.reject_key("stop_s", "must be greater than start_s");
  }
  if (traffic.start >= scenario.duration) {
    table.reject_key("start_s", "must be less than duration_s");
  }
  traffic.stop = std::min(stop.value_or(scenario.duration), scenario.duration);
  return traffic;
}

Group read_group(TableReader& table, const LoadContext& context) {
  return {.robots = context.read_robots(table),
          .profile = table.read_parsed("profile", parse_profile),
          .weight = table.read_count("weight", 1, kMaxWeight),
          .is_driven = table.read_boolean("driven"),
          .start = table.read_duration("start_s", kTimeLimitsSeconds)};
}

Bottleneck read_bottleneck(TableReader& table, const LoadContext& context,
                           const Scenario& scenario) {
  Bottleneck bottleneck;
  bottleneck.name = read_name(table, scenario.bottlenecks);
  bottleneck.queue_ms = table.read_number("queue_ms", kDelayLimitsMs).value_or(bottleneck.queue_ms);
  bottleneck.robots_per_instance =
      table.read_count("robots_per_instance", 1, kMaxRobotCount).value_or(0);
  const BottleneckSettings settings = context.read_bottleneck_settings(table, bottleneck);
  bottleneck.rate_mbps = table.require_value("rate_mbps", settings.rate_mbps.up);
  if (bottleneck.rate_mbps == 0) {
    table.reject_key("rate_mbps", "must be greater than 0, because it determines the queue's size");
  }
  bottleneck.cross_traffic_mbps = settings.cross_traffic_mbps.value_or(0);
  bottleneck.bulk_flows = settings.bulk_flows.value_or(0);
  return bottleneck;
}

/// Returns the most of `paths` that any one of `robots` has.
std::size_t count_paths_per_robot(const std::vector<PathSpec>& paths,
                                  emulation::RobotRange robots) {
  std::size_t max_count = 0;
  for (const PathSpec& path : paths) {
    // The count rises only where a range begins.
    const std::uint32_t robot = std::max(path.robots.begin, robots.begin);
    const auto count = std::ranges::count_if(paths, [&](const PathSpec& other) {
      return robots.contains(robot) && other.robots.contains(robot);
    });
    max_count = std::max(max_count, static_cast<std::size_t>(count));
  }
  return max_count;
}

void read_link(TableReader& table, LoadContext& context, PathSpec& path) {
  context.read_link_settings(table, path.link.up);
  path.link.down = path.link.up;
  path.link.down.trace = nullptr;
  for (const Direction direction : emulation::kDirections) {
    if (auto overrides = table.read_table(direction == Direction::up ? "up" : "down")) {
      context.read_link_settings(*overrides, path.link[direction]);
      overrides->reject_unread_keys();
    }
  }
}

PathSpec read_path(TableReader& table, LoadContext& context, const Scenario& scenario) {
  PathSpec path{.name = read_name(table, scenario.paths), .robots = context.read_robots(table)};
  if (count_paths_per_robot(scenario.paths, path.robots) >= kMaxSubflows) {
    table.reject_key("name", fmt::format("a robot can have at most {} paths", kMaxSubflows));
  }
  for (const std::string& name : table.read_strings("via")) {
    const std::size_t index = table.find_name("via", name, get_names(scenario.bottlenecks));
    if (std::ranges::count(path.via, index) != 0) {
      table.reject_key("via", fmt::format("{} appears twice", quote_text(name)));
    }
    path.via.push_back(index);
  }
  path.priority = table.read_count("priority", 0, kMaxPathPriority).value_or(path.priority);
  path.is_metered = table.read_boolean("metered").value_or(false);
  read_link(table, context, path);
  return path;
}

Zone read_zone(TableReader& table, const Scenario& scenario) {
  constexpr std::uint32_t kMaxZoneWeight = 1000;
  Zone zone{.name = read_name(table, scenario.zones),
            .region = table.read_string("region").value_or(""),
            .gateways = table.require_value(
                "gateways", table.read_index_range("gateways", scenario.gateway_count)),
            .delay = table.read_duration("delay_ms", kDelayLimitsMs).value_or(Duration{}),
            .weight = table.read_count("weight", 1, kMaxZoneWeight).value_or(1)};
  for (const Zone& other : scenario.zones) {
    if (zone.gateways.begin < other.gateways.end && other.gateways.begin < zone.gateways.end) {
      table.reject_key("gateways", fmt::format("overlaps zone {}", quote_text(other.name)));
    }
  }
  return zone;
}

/// Adds one operator for each robot of the table, or one for all, and returns their path.
PathSpec read_operators(TableReader& table, LoadContext& context, Scenario& scenario) {
  PathSpec path{.name = read_name(table, scenario.paths)};
  const RobotRange robots = context.read_robots(table);
  if (scenario.operators.size() + robots.size() > kMaxOperatorCount) {
    table.reject_key("robots",
                     fmt::format("a scenario can have at most {} operators", kMaxOperatorCount));
  }
  Operator entry{.is_supervisor = table.read_boolean("supervisor").value_or(false),
                 .start = table.read_duration("start_s", kTimeLimitsSeconds),
                 .path = scenario.paths.size()};
  entry.acquire_timeout =
      table.read_duration("timeout_s", kTimeLimitsSeconds).value_or(entry.acquire_timeout);
  entry.is_observer = table.read_boolean("observer").value_or(false);
  entry.is_observing = table.read_boolean("observe").value_or(false) || entry.is_observer;
  const auto switch_interval = table.read_duration("switch_s", {0.01, kTimeLimitsSeconds.max});
  entry.switch_interval = switch_interval.value_or(entry.switch_interval);
  entry.switch_end =
      table.read_duration("switch_until_s", kTimeLimitsSeconds).value_or(entry.switch_end);
  if (entry.is_observer && (entry.is_supervisor || switch_interval)) {
    table.reject_key("observer",
                     "an observer never drives, so it has no `supervisor` or `switch_s`");
  }
  const std::uint32_t step =
      entry.is_observer || switch_interval
          ? table.read_count("robots_per_process", 1, kMaxRobotCount).value_or(robots.size())
          : 1;
  path.robots.begin = scenario.get_client_count();
  for (std::uint32_t robot = robots.begin; robot < robots.end; robot += step) {
    entry.robots = {robot, std::min(robot + step, robots.end)};
    entry.name = fmt::format("operator-{}", scenario.operators.size());
    entry.clients = {scenario.get_client_count(),
                     scenario.get_client_count() + scenario.gateway_count};
    scenario.operators.push_back(entry);
  }
  path.robots.end = scenario.get_client_count();
  read_link(table, context, path);
  return path;
}

/// Reads the top-level values. `duration` is 0 if its key is missing.
Scenario read_top_level(TableReader& root, const std::filesystem::path& path) {
  Scenario scenario;
  scenario.name = root.read_string("name").value_or(path.stem().string());
  scenario.duration =
      root.read_duration("duration_s", {0.001, kTimeLimitsSeconds.max}).value_or(Duration{});
  scenario.warmup = root.read_duration("warmup_s", kTimeLimitsSeconds)
                        .value_or(scenario.duration > kDefaultWarmup ? kDefaultWarmup : Duration{});
  scenario.seed = root.read_seed("seed").value_or(scenario.seed);
  scenario.robot_count = root.read_count("robots", 1, kMaxRobotCount).value_or(1);
  scenario.gateway_count = root.read_count("gateways", 1, kMaxGatewayCount).value_or(1);
  scenario.gateway_worker_count = root.read_count("gateway_workers", 1, kMaxGatewayWorkerCount);
  scenario.gateway_capacity_pps = root.read_number("gateway_capacity_pps", kCapacityLimitsPps)
                                      .value_or(scenario.gateway_capacity_pps);
  scenario.gateway_ingress_pps = root.read_number("gateway_ingress_pps", kCapacityLimitsPps)
                                     .value_or(scenario.gateway_ingress_pps);
  scenario.deadline = read_lifetime(root, "deadline_ms").value_or(scenario.deadline);
  scenario.lease_duration = root.read_duration("lease_ms", {1000, 60'000});
  scenario.clock_offset = root.read_duration("clock_offset_ms", {0, 1e11}).value_or(Duration{});
  scenario.clock_drift_ppm = root.read_number("clock_drift_ppm", {0, 100'000}).value_or(0);
  scenario.configured_gateway_count =
      root.read_count("configured_gateways", 1, scenario.gateway_count)
          .value_or(scenario.gateway_count);
  scenario.stated_clock_error = root.read_duration("stated_clock_error_ms", {0, 1000});
  scenario.profile = root.read_parsed("profile", parse_profile).value_or(scenario.profile);
  return scenario;
}

/// Returns how many stalls `event` causes in one process, on average at most.
std::size_t count_stalls(const Scenario& scenario, const Event& event) {
  return event.kind == EventKind::stall ? (event.until.value_or(scenario.duration) - event.at) /
                                              event.stall_settings.mean_interval
                                        : 0;
}

void read_events(TableReader& root, LoadContext& context, Scenario& scenario) {
  std::size_t robot_event_count = 0;
  read_elements(root, "event", kMaxEventCount, scenario.events, [&](TableReader& table) {
    Event event = read_event(table, context, scenario);
    const std::size_t process_count = event.gateway ? 1 : event.robots.size();
    robot_event_count += event.robots.size() + (process_count * count_stalls(scenario, event));
    if (robot_event_count > kMaxRobotEventCount) {
      table.reject_key(
          "robots", fmt::format("the ranges of all events exceed the limit of {} robots and stalls",
                                kMaxRobotEventCount));
    }
    return event;
  });
}

ListChange read_list_change(TableReader& table, const Scenario& scenario) {
  const std::uint32_t last_gateway = scenario.gateway_count - 1;
  ListChange change{
      .at = table.read_duration("at_s", kTimeLimitsSeconds).value_or(Duration{}),
      .publisher = table.read_count("gateway", 0, last_gateway),
      .version = table.require_value("version", table.read_count("version", 1, UINT32_MAX)),
      .members = table.read_indexes("members", last_gateway),
      .revoked = table.read_indexes("revoked", last_gateway),
      .is_forged = table.read_boolean("forged").value_or(false)};
  if (!scenario.list_changes.empty() && change.at < scenario.list_changes.back().at) {
    table.reject_key("at_s", "must not precede that of the previous [[gateway_list]]");
  }
  if (change.members.empty() ||
      std::max(change.members.size(), change.revoked.size()) > kMaxGatewayListSize) {
    table.reject_key(
        "members",
        fmt::format("a list needs 1 to {0} members, and revokes at most {0}", kMaxGatewayListSize));
  }
  if (std::ranges::find_first_of(change.members, change.revoked) != change.members.end()) {
    table.reject_key("revoked", "must not name a member");
  }
  return change;
}

Scenario read_scenario(TableReader root, const std::filesystem::path& path,
                       const Overrides& overrides) {
  Scenario scenario = read_top_level(root, path);
  // A misspelt key is reported before the errors that its absence would cause.
  root.accept_keys(
      {"zone", "group", "traffic", "bottleneck", "path", "operator", "event", "gateway_list"});
  root.reject_unread_keys();
  if (scenario.duration == Duration{}) {
    root.reject_missing_key("duration_s");
  }
  if (scenario.warmup >= scenario.duration) {
    root.reject_key("warmup_s", "must be less than duration_s");
  }
  const std::uint32_t file_robot_count = scenario.robot_count;
  scenario.robot_count = overrides.robot_count.value_or(file_robot_count);
  scenario.seed = overrides.seed.value_or(scenario.seed);
  scenario.profile = overrides.profile.value_or(scenario.profile);

  LoadContext context{path.parent_path(), file_robot_count, scenario.robot_count};
  read_elements(root, "zone", kMaxGatewayCount, scenario.zones,
                [&](TableReader& table) { return read_zone(table, scenario); });
  read_elements(root, "group", kMaxGroupCount, scenario.groups,
                [&](TableReader& table) { return read_group(table, context); });
  read_elements(root, "bottleneck", kMaxBottleneckCount, scenario.bottlenecks,
                [&](TableReader& table) { return read_bottleneck(table, context, scenario); });
  read_elements(root, "path", emulation::kMaxPathCount, scenario.paths,
                [&](TableReader& table) { return read_path(table, context, scenario); });
  if (scenario.paths.empty()) {
    root.reject_key("path", "at least one [[path]] table is required");
  }
  read_elements(root, "operator", emulation::kMaxPathCount - scenario.paths.size(), scenario.paths,
                [&](TableReader& table) { return read_operators(table, context, scenario); });
  if (!scenario.operators.empty() && !overrides.is_simulated) {
    root.reject_key("operator", "only `mpdgram sim` and `mpdgram load` run operators");
  }
  read_elements(root, "traffic", kMaxTrafficCount, scenario.traffic,
                [&](TableReader& table) { return read_traffic(table, context, scenario); });
  if (scenario.traffic.empty()) {
    scenario.traffic.push_back(
        {.name = "default", .robots = {0, scenario.robot_count}, .stop = scenario.duration});
  }
  read_events(root, context, scenario);
  read_elements(root, "gateway_list", kMaxEventCount, scenario.list_changes,
                [&](TableReader& table) { return read_list_change(table, scenario); });
  if (scenario.list_changes.empty() && scenario.configured_gateway_count < scenario.gateway_count) {
    root.reject_key("configured_gateways", "needs a [[gateway_list]] that names the others");
  }
  if (!scenario.list_changes.empty() && !overrides.is_simulated) {
    root.reject_key("gateway_list", "only `mpdgram sim` publishes gateway lists");
  }
  if (scenario.list_changes.empty() && !scenario.zones.empty()) {
    // Robots learn the zones from a list.
    ListChange list{.version = 1, .members = std::vector<std::uint32_t>(scenario.gateway_count)};
    std::iota(list.members.begin(), list.members.end(), 0);
    scenario.list_changes.push_back(std::move(list));
  }
  return scenario;
}

}  // namespace

Result<Scenario> load_scenario(const std::filesystem::path& path, const Overrides& overrides) {
  return read_text_file(path, kMaxFileSize).and_then([&](const std::string& text) {
    return parse_scenario(text, path, overrides);
  });
}

Result<Scenario> parse_scenario(std::string_view text, const std::filesystem::path& path,
                                const Overrides& overrides) {
  constexpr NumberRange<std::uint32_t> kRobotCounts{1, kMaxRobotCount};
  if (const auto count = overrides.robot_count; count && !kRobotCounts.contains(*count)) {
    return make_error("--robots: {}",
                      describe_mismatch(kRobotCounts.describe_values(), std::to_string(*count)));
  }
  const auto root = parse_toml(text, path);
  if (!root) {
    return tl::unexpected{root.error()};
  }
  try {
    return read_scenario(TableReader{*root}, path, overrides);
  } catch (const InvalidScenario& error) {
    return make_error("{}", error.what());
  }
}

}  // namespace mpdgram::scenario
