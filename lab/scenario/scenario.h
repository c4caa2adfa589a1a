#pragma once

// A validated scenario file. docs/reference/scenarios.md describes each key.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "lab/emulation/network_config.h"
#include "mpdgram/datagram.h"
#include "mpdgram/policy.h"

namespace mpdgram::scenario {

using emulation::Direction;
using emulation::PerDirection;
using emulation::RobotRange;

/// The closed interval of a uniform draw.
template <typename Value>
struct Interval {
  Value min{};
  Value max{};
  friend bool operator==(const Interval&, const Interval&) = default;
};

/// The application at the other end from the robot.
enum class TrafficPeer : std::uint8_t { gateway, operator_station };

struct Traffic {
  std::string name;
  Direction direction = Direction::up;
  Priority priority = Priority::normal;
  double rate_pps = 200;  ///< May be 0, which leaves only the keyframes.
  Interval<std::uint32_t> size_bytes{1200, 1200};
  Interval<std::uint32_t> burst{1, 1};
  Duration keyframe_interval{};  ///< 0: no keyframes.
  std::uint32_t keyframe_burst = 0;
  RobotRange robots;
  Duration start{};
  Duration stop{};                   ///< At most Scenario::duration.
  std::optional<Duration> lifetime;  ///< See Scenario::get_lifetime.
  std::optional<ChannelId> channel;  ///< See get_channel.
  TrafficPeer peer = TrafficPeer::gateway;
  bool is_lease_exempt = false;
  bool has_plain_socket = false;  ///< In a takeover, its receiver only forwards the datagrams.
  bool follows_rate = false;      ///< A robot shortens its bursts to a share of the published rate.
  Duration capture_age{};         ///< The part of the lifetime that has passed at the offer.
  std::optional<Duration> phase;  ///< The first offer's time after `start`. Random if absent.
};

/// Returns the channel of the flow at `index`, which by default is that index.
[[nodiscard]] inline ChannelId get_channel(std::span<const Traffic> flows, std::size_t index) {
  return flows[index].channel.value_or(static_cast<ChannelId>(index));
}

/// Settings for a range of robots. A later group overrides an earlier one.
struct Group {
  RobotRange robots;
  std::optional<Profile> profile;
  std::optional<std::uint8_t> weight;
  std::optional<bool> is_driven;  ///< Applies the policy of an operator's default lease.
  std::optional<Duration> start;
};

/// The numeric keys of a link, in the units of their names.
enum class LinkKey : std::uint8_t {
  delay_ms,
  jitter_ms,
  loss_percent,
  loss_burst,
  rate_mbps,
  queue_ms,
  shaper_burst_bytes,
  queue_report_ms,
  policer_mbps,
  policer_burst_bytes,
  reorder_percent,
  reorder_ms,
  duplicate_percent,
  corrupt_percent,
  replay_percent,
  forge_percent,
  nat_timeout_s,
  mtu_bytes,
  replay_ms,
  grant_interval_ms,
  grant_request_ms,
  grant_timeout_ms,
  harq_percent,
  harq_delay_ms,
  drx_cycle_ms,
  drx_on_ms,
  drx_inactivity_ms,
  idle_timeout_s,
  promotion_ms,
  handovers_per_minute,
  handover_ms,
  cell_delay_ms,
};

/// The link keys that one table sets.
struct LinkSettings {
  std::map<LinkKey, Interval<double>> numbers;
  std::optional<emulation::LinkState> state;
  std::optional<emulation::FailureLocation> failure_location;
  std::shared_ptr<const emulation::Trace> trace;
};

struct PathSpec {
  std::string name;
  RobotRange robots;
  std::vector<std::size_t> via;  ///< Indices into Scenario::bottlenecks.
  PerDirection<LinkSettings> link;
  std::uint8_t priority = kDefaultPathPriority;
  bool is_metered = false;
};

/// Gateways that fail together, and are equally far from every robot and operator.
struct Zone {
  std::string name;
  std::string region;
  RobotRange gateways;       ///< Gateway indices.
  Duration delay{};          ///< Added in each direction.
  std::uint32_t weight = 1;  ///< Of each gateway, in the gateway list.
};

/// An operator or an observer. In the network it is one client for each gateway, like a robot with
/// a single path, so that each gateway can be at another distance.
struct Operator {
  std::string name;
  RobotRange robots{0, 1};  ///< It drives them in turn.
  bool is_supervisor = false;
  bool is_observer = false;   ///< Its role. It never drives.
  bool is_observing = false;  ///< It reads all of its robots, and their drivers' commands.
  Duration switch_interval = Duration::max();
  Duration switch_end = Duration::max();  ///< It then keeps its robot.
  std::optional<Duration> start;          ///< Nothing: before the traffic.
  Duration acquire_timeout = std::chrono::seconds{5};
  std::size_t path = 0;  ///< Index into Scenario::paths.
  RobotRange clients;    ///< By gateway. They are numbered after the robots.
};

struct Bottleneck {
  std::string name;
  double rate_mbps = 0;
  double queue_ms = 200;
  std::uint32_t robots_per_instance = 0;  ///< 0: one instance for all robots.
  double cross_traffic_mbps = 0;
  std::uint32_t bulk_flows = 0;
};

/// The bottleneck keys that an event sets.
struct BottleneckSettings {
  PerDirection<std::optional<double>> rate_mbps;
  std::optional<double> cross_traffic_mbps;
  std::optional<std::uint32_t> bulk_flows;
};

enum class EventKind : std::uint8_t {
  marker,  ///< Changes nothing, and only marks a measurement window.
  change_path,
  change_bottleneck,
  change_gateway,
  rebind,
  set_priority,
  set_profile,
  set_weight,
  kill,
  pause,
  drain,
  stall,
};

/// Pauses at random times, as on a busy host.
struct StallSettings {
  Interval<double> duration_ms;
  Duration mean_interval{};  ///< From the end of one stall to the start of the next.
};

/// What a gateway's application does with the datagrams for it.
enum class ApplicationState : std::uint8_t { reading, absent, stalled };

/// The keys of an event on a gateway's machine.
struct GatewaySettings {
  std::optional<double> capacity_pps;
  std::optional<double> ingress_pps;
  PerDirection<std::optional<double>> loss_percent;
  std::optional<ApplicationState> application;
  std::optional<bool> is_disk_full;
};

struct Event {
  EventKind kind = EventKind::marker;
  std::string description;  ///< For reports, such as "lte-a: state = blackhole".
  Duration at{};
  std::optional<Duration> until;
  Duration spread{};
  RobotRange robots;                       ///< Or the clients of operators.
  std::optional<std::size_t> path;         ///< Index into Scenario::paths.
  std::optional<std::size_t> bottleneck;   ///< Index into Scenario::bottlenecks.
  std::optional<std::uint32_t> gateway;    ///< If empty, kill and pause act on `robots`.
  PerDirection<LinkSettings> link;         ///< For change_path.
  BottleneckSettings bottleneck_settings;  ///< For change_bottleneck.
  GatewaySettings gateway_settings;        ///< For change_gateway.
  StallSettings stall_settings;            ///< For stall.
  std::uint8_t value = 0;                  ///< For set_priority and set_weight.
  Profile profile = Profile::resilient;    ///< For set_profile.
};

/// A gateway list, and who starts to publish it when.
struct ListChange {
  Duration at{};
  std::optional<std::uint32_t> publisher;  ///< Empty: every gateway.
  std::uint64_t version = 0;
  std::vector<std::uint32_t> members;
  std::vector<std::uint32_t> revoked;
  bool is_forged = false;  ///< Whether a key other than the fleet's authority signs it.
};

struct Scenario {
  [[nodiscard]] Duration get_lifetime(std::size_t flow) const {
    return traffic[flow].lifetime.value_or(deadline);
  }

  /// Returns the number of robots and operators' clients in the network.
  [[nodiscard]] std::uint32_t get_client_count() const {
    return operators.empty() ? robot_count : operators.back().clients.end;
  }
  [[nodiscard]] bool has_operator(std::uint32_t robot) const {
    return std::ranges::any_of(
        operators, [robot](const Operator& entry) { return entry.robots.contains(robot); });
  }
  /// Returns null if `gateway` is in no zone.
  [[nodiscard]] const Zone* find_zone(std::uint32_t gateway) const {
    const auto zone = std::ranges::find_if(
        zones, [gateway](const Zone& candidate) { return candidate.gateways.contains(gateway); });
    return zone == zones.end() ? nullptr : &*zone;
  }

  std::string name;
  Duration duration{};
  Duration warmup{};
  std::uint64_t seed = 1;
  std::uint32_t robot_count = 1;
  std::uint32_t gateway_count = 1;
  /// With `list_changes`: robots and operators must learn the gateways from this index on.
  std::uint32_t configured_gateway_count = 1;
  std::optional<std::uint32_t> gateway_worker_count;
  double gateway_capacity_pps = emulation::kUnlimitedRate;  ///< Of each worker.
  double gateway_ingress_pps = emulation::kUnlimitedRate;
  Duration deadline = kDefaultLifetime;
  std::optional<Duration> lease_duration;
  Duration clock_offset{};
  double clock_drift_ppm = 0;
  std::optional<Duration> stated_clock_error;
  Profile profile = Profile::resilient;
  std::vector<Zone> zones;
  std::vector<Group> groups;
  std::vector<Traffic> traffic;  ///< Never empty.
  std::vector<Bottleneck> bottlenecks;
  std::vector<PathSpec> paths;  ///< Those of the robots, and then one per [[operator]] table.
  std::vector<Operator> operators;
  std::vector<Event> events;             ///< In file order.
  std::vector<ListChange> list_changes;  ///< In order of time.
};

}  // namespace mpdgram::scenario
