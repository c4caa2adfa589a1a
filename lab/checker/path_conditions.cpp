#include "lab/checker/path_conditions.h"

#include <algorithm>

#include "base/duration_math.h"
#include "lab/emulation/units.h"

namespace mpdgram::checker {
namespace {

using emulation::Direction;
using emulation::LinkParameters;

constexpr Duration kMaxRoundTripTime = std::chrono::milliseconds{100};
constexpr double kMaxLossRatio = 0.005;
/// A link has capacity if it has this multiple of the mean load, kFeedbackBitsPerSecond more, and
/// transmits the largest batches of all flows together within kMaxBurstTime.
constexpr double kCapacityMargin = 1.25;
constexpr double kFeedbackBitsPerSecond = 200e3;
constexpr Duration kMaxBurstTime = std::chrono::milliseconds{30};
constexpr double kPacketOverheadSize = 100;
constexpr Duration kMinNatTimeout = std::chrono::seconds{30};

/// Returns the bit rate that a queue needs for the traffic of `robots` in `direction`.
double compute_required_rate(const scenario::Scenario& scenario, scenario::RobotRange robots,
                             Direction direction) {
  double mean_rate = 0;
  double burst_bits = 0;
  for (const scenario::Traffic& flow : scenario.traffic) {
    const double robot_count = static_cast<double>(std::min(robots.end, flow.robots.end)) -
                               std::max(robots.begin, flow.robots.begin);
    if (flow.direction != direction || robot_count <= 0) {
      continue;
    }
    const double packet_bits =
        (((flow.size_bytes.min + flow.size_bytes.max) / 2.0) + kPacketOverheadSize) *
        emulation::kBitsPerByte;
    const double keyframe_pps =
        flow.keyframe_burst == 0 ? 0 : flow.keyframe_burst / to_seconds(flow.keyframe_interval);
    mean_rate += robot_count * (flow.rate_pps + keyframe_pps) * packet_bits;
    burst_bits += (flow.burst.max + flow.keyframe_burst) * packet_bits;
  }
  return std::max((kCapacityMargin * mean_rate) + (robots.size() * kFeedbackBitsPerSecond),
                  burst_bits / to_seconds(kMaxBurstTime));
}

Duration compute_max_delay(const LinkParameters& link, Direction direction) {
  const emulation::ModemParameters& modem = link.modem;
  Duration delay = link.delay + link.jitter;
  delay += direction == Direction::up
               ? modem.grant_interval + modem.grant_request_delay
               : std::max(modem.drx_cycle - modem.drx_on_duration, Duration{});
  if (link.reorder_ratio > 0) {
    delay += link.reorder_delay;
  }
  if (modem.harq_ratio > 0) {
    delay += emulation::kMaxHarqRetransmissions * modem.harq_delay;
  }
  if (modem.handover_interval > Duration{}) {
    delay += modem.max_cell_delay;
  }
  return delay;
}

/// A handover or a promotion stalls both directions together, so a round trip meets it once.
Duration compute_max_stall(const emulation::ModemParameters& modem) {
  return (modem.handover_interval > Duration{} ? modem.handover_duration : Duration{}) +
         (modem.idle_timeout > Duration{} ? modem.promotion_delay : Duration{});
}

bool is_reliable(const LinkParameters& link) {
  return link.state == emulation::LinkState::up && !link.trace &&
         link.loss_ratio + link.corrupt_ratio <= kMaxLossRatio &&
         (link.nat_timeout == Duration{} || link.nat_timeout >= kMinNatTimeout);
}

/// An MTU that has risen again is found only by a periodic probe.
bool has_kept_full_mtu(const emulation::Schedule<LinkParameters>& schedule, Duration time) {
  const auto is_full = [](const LinkParameters& link) {
    return link.mtu_bytes >= LinkParameters{}.mtu_bytes;
  };
  return is_full(schedule.initial) &&
         std::ranges::all_of(schedule.changes, [&](const auto& change) {
           return change.time > time || is_full(change.value);
         });
}

bool has_shared_capacity(const scenario::Scenario& scenario,
                         const emulation::BottleneckConfig& bottleneck, std::uint32_t robot,
                         Duration time) {
  scenario::RobotRange robots{0, scenario.robot_count};
  if (const std::uint32_t count = bottleneck.robots_per_instance; count > 0) {
    robots.begin = robot - (robot % count);
    robots.end = std::min(robots.end, robots.begin + count);
  }
  return bottleneck.bulk_flow_count.get_value(time) == 0 &&
         std::ranges::all_of(emulation::kDirections, [&](Direction direction) {
           const double cross_rate = direction == Direction::up
                                         ? bottleneck.cross_traffic_bits_per_second.get_value(time)
                                         : 0;
           return bottleneck.bits_per_second[direction].get_value(time) - cross_rate >=
                  compute_required_rate(scenario, robots, direction);
         });
}

bool is_lossless(const scenario::PathSpec& path) {
  return path.via.empty() && std::ranges::all_of(emulation::kDirections, [&](auto direction) {
           const scenario::LinkSettings& link = path.link[direction];
           return !link.trace && !link.state &&
                  std::ranges::all_of(link.numbers, [](const auto& entry) {
                    using enum scenario::LinkKey;
                    return entry.first == delay_ms || entry.first == jitter_ms ||
                           entry.first == rate_mbps || entry.first == mtu_bytes;
                  });
         });
}

}  // namespace

bool has_lossless_network(const scenario::Scenario& scenario) {
  return std::min(scenario.gateway_capacity_pps, scenario.gateway_ingress_pps) ==
             emulation::kUnlimitedRate &&
         std::ranges::all_of(scenario.paths, is_lossless);
}

bool meets_path_conditions(const scenario::Scenario& scenario,
                           const emulation::NetworkConfig& network,
                           const emulation::LinkConfig& link, Duration time) {
  Duration delay{};
  Duration stall{};
  for (const Direction direction : emulation::kDirections) {
    const LinkParameters& parameters = link.parameters[direction].get_value(time);
    const double rate = compute_required_rate(scenario, {link.robot, link.robot + 1}, direction);
    const double burst_bytes = rate * to_seconds(kMaxBurstTime) / emulation::kBitsPerByte;
    const auto has_capacity = [&](double bits_per_second, double buffer_bytes) {
      return bits_per_second == emulation::kUnlimitedRate ||
             (bits_per_second >= rate && buffer_bytes >= burst_bytes);
    };
    if (!is_reliable(parameters) || !has_kept_full_mtu(link.parameters[direction], time) ||
        !has_capacity(parameters.bits_per_second, parameters.queue_bytes) ||
        !has_capacity(parameters.policer_bits_per_second, parameters.policer_burst_bytes)) {
      return false;
    }
    delay += compute_max_delay(parameters, direction);
    stall = std::max(stall, compute_max_stall(parameters.modem));
  }
  return delay + stall <= kMaxRoundTripTime &&
         std::ranges::all_of(network.paths[link.path].bottlenecks, [&](std::size_t index) {
           return has_shared_capacity(scenario, network.bottlenecks[index], link.robot, time);
         });
}

}  // namespace mpdgram::checker
