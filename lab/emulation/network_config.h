#pragma once

// The complete description of an emulated network. Every per-robot draw and timed event is already
// expanded, so the model can look up a link's parameters at any time, including future ones.

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "mpdgram/clock.h"

namespace mpdgram::emulation {

class Trace;

inline constexpr std::size_t kMaxPathCount = 16;
/// Shorter one-way delays are rounded up, so that a simulation can advance in windows.
inline constexpr Duration kMinDelay = std::chrono::microseconds{100};
inline constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

/// `up` is from robot to gateway.
enum class Direction : std::uint8_t { up, down };
inline constexpr std::array kDirections{Direction::up, Direction::down};

template <typename Value>
struct PerDirection {
  Value up{};
  Value down{};
  Value& operator[](Direction direction) { return direction == Direction::up ? up : down; }
  const Value& operator[](Direction direction) const {
    return direction == Direction::up ? up : down;
  }
  friend bool operator==(const PerDirection&, const PerDirection&) = default;
};

/// The half-open range of robot indices [begin, end).
struct RobotRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  [[nodiscard]] bool contains(std::uint32_t robot) const { return begin <= robot && robot < end; }
  [[nodiscard]] std::uint32_t size() const { return end - begin; }
  friend bool operator==(const RobotRange&, const RobotRange&) = default;
};

/// `blackhole` and `down` both drop packets. With `down`, the harness also notifies the robot.
enum class LinkState : std::uint8_t { up, blackhole, down };
/// Where a failed link drops packets: everywhere, or only as they pass one end.
enum class FailureLocation : std::uint8_t { path, robot, gateway };

[[nodiscard]] constexpr FailureLocation get_destination(Direction direction) {
  return direction == Direction::up ? FailureLocation::gateway : FailureLocation::robot;
}

inline constexpr int kMaxHarqRetransmissions = 3;

/// One direction of a cellular radio. Each mechanism is off while its members are 0.
struct ModemParameters {
  Duration grant_interval{};  ///< The three grant members apply only to the uplink.
  Duration grant_request_delay{};
  Duration grant_timeout{};
  double harq_ratio = 0;  ///< The probability that one transmission of a transport block fails.
  Duration harq_delay{};
  Duration drx_cycle{};  ///< The three DRX members apply only to the downlink.
  Duration drx_on_duration{};
  Duration drx_inactivity_timeout{};
  Duration idle_timeout{};
  Duration promotion_delay{};
  Duration handover_interval{};
  Duration handover_duration{};
  Duration max_cell_delay{};  ///< Each cell adds a uniform draw up to this to the link's delay.
};

/// One direction of an access link. Ratios are probabilities per packet.
struct LinkParameters {
  Duration delay{};
  Duration jitter{};
  double loss_ratio = 0;
  double mean_loss_burst = 1;
  double bits_per_second = kUnlimitedRate;
  double queue_bytes = 0;  ///< An idle link accepts one packet of any size.
  /// The bytes that may depart ahead of `bits_per_second`, as from a token bucket.
  double shaper_burst_bytes = 0;
  Duration queue_report_interval{};  ///< 0: never. Only the initial uplink value is used.
  double policer_bits_per_second = kUnlimitedRate;
  double policer_burst_bytes = 0;
  double reorder_ratio = 0;
  Duration reorder_delay{};
  double duplicate_ratio = 0;
  double corrupt_ratio = 0;
  double replay_ratio = 0;
  Duration max_replay_delay{};
  double forge_ratio = 0;
  Duration nat_timeout{};  ///< 0: never. Only the uplink value is used.
  std::uint32_t mtu_bytes = 1500;
  ModemParameters modem;
  LinkState state = LinkState::up;
  FailureLocation failure_location = FailureLocation::path;
  /// If set, its columns replace `bits_per_second`, `delay` and `loss_ratio`.
  std::shared_ptr<const Trace> trace;
};

/// A value that changes at known times.
template <typename Value>
struct Schedule {
  struct Change {
    Duration time{};  ///< From the start of traffic.
    Value value{};
  };
  Value initial{};
  std::vector<Change> changes;  ///< In increasing order of time.

  [[nodiscard]] const Value& get_value(Duration time) const {
    const auto next = std::ranges::upper_bound(changes, time, {}, &Change::time);
    return next == changes.begin() ? initial : std::prev(next)->value;
  }
};

/// The access link of one robot on one path.
struct LinkConfig {
  std::uint32_t robot = 0;
  std::uint8_t path = 0;
  PerDirection<Schedule<LinkParameters>> parameters;
  std::vector<Duration> rebind_times;  ///< From the start of traffic, in increasing order.
};

struct PathConfig {
  std::string name;
  std::vector<std::size_t> bottlenecks;  ///< Indices, in uplink order.
};

struct BottleneckConfig {
  std::string name;
  PerDirection<Schedule<double>> bits_per_second;
  double queue_bytes = 0;
  std::uint32_t robots_per_instance = 0;  ///< 0: one instance for all robots.
  Schedule<double> cross_traffic_bits_per_second;
  Schedule<std::uint32_t> bulk_flow_count;
  /// The share of each instance's rates, queue and flows that this host emulates. Empty: all.
  std::vector<double> instance_shares;

  [[nodiscard]] std::size_t get_instance_index(std::uint32_t robot) const {
    return robots_per_instance == 0 ? 0 : robot / robots_per_instance;
  }
};

struct NetworkConfig {
  std::uint64_t seed = 1;
  std::uint32_t robot_count = 0;
  std::vector<PathConfig> paths;
  std::vector<BottleneckConfig> bottlenecks;
  std::vector<LinkConfig> links;
  /// By gateway: the delay that its zone adds in each direction. Further gateways have none.
  std::vector<Duration> gateway_delays;
  /// Totals cover [warmup, duration) from the start of traffic, and timelines [0, duration).
  Duration warmup{};
  Duration duration{};
};

/// Returns the part of `config` that one of several hosts emulates: the links of its robots, with
/// each bottleneck instance scaled by the share of its links that remain.
[[nodiscard]] NetworkConfig slice_network(
    NetworkConfig config, const std::function<bool(std::uint32_t robot)>& is_in_slice);

}  // namespace mpdgram::emulation
