#include "lab/simulator/scenario_generator.h"

#include <algorithm>
#include <string_view>

#include "lab/simulator/capacity_scenario.h"
#include "lab/simulator/promise_scenario.h"
#include "lab/simulator/recovery_scenario.h"
#include "lab/simulator/scenario_writer.h"
#include "lab/simulator/takeover_scenario.h"
#include "mpdgram/datagram.h"

namespace mpdgram::simulator {
namespace {

constexpr double kMaxFaultSeconds = 8;

/// Every seed that is a multiple of this is a scenario of generate_promise_scenario.
constexpr std::uint64_t kPromiseSeedInterval = 4;
/// The last seed in each interval of this length is one of generate_capacity_scenario.
constexpr std::uint64_t kCapacitySeedInterval = 8;
/// The seed at this index in each such interval is one of generate_recovery_scenario.
constexpr std::uint64_t kRecoverySeedIndex = 3;

class FaultScenarioWriter : ScenarioWriter {
 public:
  using ScenarioWriter::ScenarioWriter;

  GeneratedScenario write_scenario() {
    const TransportPolicy policy = draw_policy();
    write_preamble(policy);
    write_top_level();
    for (std::uint32_t count = draw_count(1, 4); count > 0; --count) {
      write_traffic();
    }
    write_group();
    write_bottleneck();
    for (std::uint32_t path = 0; path < path_count_; ++path) {
      write_path(path);
    }
    for (std::uint32_t count = draw_count(1, 10); count > 0; --count) {
      write_event();
    }
    if (!is_recovery_expected_ && draw_chance(0.6)) {
      write_mixed_traffic();
    }
    // Without a reorder buffer, a receiver drops what a faster path has overtaken. An MTU that has
    // risen again is found only by a periodic probe.
    const bool can_recover =
        policy.reorder != ReorderKind::none && get_text().find("mtu_bytes") == std::string::npos;
    return {get_text(), policy, is_recovery_expected_ && can_recover, fault_end_s_, gateway_count_};
  }

 private:
  std::string_view draw_profile() { return draw_element({"resilient", "low-latency", "economy"}); }

  TransportPolicy draw_policy() {
    if (draw_chance(0.6)) {
      return {};
    }
    return {.scheduler = draw_element(
                {SchedulerKind::deadline, SchedulerKind::lowest_rtt, SchedulerKind::round_robin}),
            .congestion = draw_element({CongestionKind::delay_target, CongestionKind::ccid2}),
            .reorder = draw_element(
                {ReorderKind::deadline, ReorderKind::fixed_timeout, ReorderKind::none})};
  }

  void write_top_level() {
    write_number("duration_s", fault_end_s_ + (is_recovery_expected_ ? kRecoverySeconds : 0));
    write_number("robots", robot_count_);
    write_number("gateways", gateway_count_);
    write_number("gateway_workers", 1 + (get_seed() / kPromiseSeedInterval % 3));
    if (!is_recovery_expected_ && draw_chance(0.2)) {
      write_number("gateway_capacity_pps", draw_magnitude(200, 5000));
    }
    write_string("profile", draw_profile());
    if (draw_chance(0.3)) {
      write_number("deadline_ms", draw_magnitude(is_recovery_expected_ ? 150 : 10, 2000));
    }
    if (draw_chance(0.2)) {
      write_number("stated_clock_error_ms", draw_magnitude(0.01, 50));
    }
  }

  std::string_view draw_direction() { return draw_element({"up", "up", "down"}); }

  void begin_traffic(std::string_view direction) {
    begin_table("traffic");
    write_string("direction", direction);
    write_string("priority", draw_element({"high", "normal", "low"}));
  }

  /// The flow's largest size is at least `min_size_limit`.
  void write_messages(double min_size_limit) {
    const double max_size = draw_magnitude(min_size_limit, kMaxMessageSize);
    write_number("rate_pps", draw_magnitude(1, 1e6 / max_size));
    write_interval("size_bytes", 16, static_cast<std::uint32_t>(max_size));
    write_interval("burst", 1, 3);
  }

  void write_traffic() {
    begin_traffic(draw_direction());
    if (is_recovery_expected_) {
      write_number("rate_pps", draw_magnitude(20, 100));
      write_interval("size_bytes", 16, 1200);
      return;
    }
    if (draw_chance(0.25)) {
      write_messages(kMaxPayloadSize);
      return;
    }
    write_number("rate_pps", draw_magnitude(1, 600));
    write_interval("size_bytes", 16, kMaxPayloadSize);
    if (draw_chance(0.4)) {
      write_interval("burst", 1, 12);
    }
    if (draw_chance(0.2)) {
      write_number("keyframe_interval_s", draw_magnitude(0.3, 3));
      write_number("keyframe_burst", draw_count(10, 200));
    }
    if (draw_chance(0.3)) {
      const double start_s = draw_count(0, (fault_end_s_ * 1000) - 1) / 1000.0;
      write_number("start_s", start_s);
      write_number("stop_s", start_s + draw_magnitude(0.1, 10));
    }
  }

  /// Two flows in one direction, which may share a channel: short datagrams, and messages with a
  /// lifetime of their own.
  void write_mixed_traffic() {
    const std::string_view direction = draw_direction();
    const std::uint32_t channel = draw_count(0, 8);
    begin_traffic(direction);
    write_number("channel", channel);
    write_number("rate_pps", draw_magnitude(20, 200));
    write_interval("size_bytes", 16, kMaxPayloadSize);
    begin_traffic(direction);
    write_number("channel", draw_chance(0.6) ? channel : channel + 1);
    write_number("lifetime_ms", draw_magnitude(draw_chance(0.7) ? 500 : 10, 2000));
    write_messages(draw_chance(0.6) ? kMaxMessageSize / 8 : kMaxPayloadSize);
  }

  void write_group() {
    begin_table("group");
    write_interval("robots", 0, robot_count_);
    write_number("weight", draw_element({1, 1, 4, int{kMaxWeight}}));
    if (draw_chance(0.2)) {
      write_number("start_s", draw_magnitude(0.1, fault_end_s_));
    }
  }

  void write_bottleneck() {
    begin_table("bottleneck");
    write_string("name", "backhaul");
    write_number("rate_mbps", is_recovery_expected_ ? 100 : draw_magnitude(0.5, 50));
  }

  void write_path(std::uint32_t path) {
    begin_table("path");
    write_path_name("name", path);
    if (draw_chance(0.3)) {
      write_line(R"(via = ["backhaul"])");
    }
    write_interval("delay_ms", 2, is_recovery_expected_ ? 45 : 80);
    if (is_recovery_expected_) {
      write_number("jitter_ms", draw_count(0, 5));
      write_number("rate_mbps", 20);
      if (draw_chance(0.5)) {  // These replays outlast the timeout of a connection whose peer died.
        write_number("replay_percent", draw_magnitude(5, 50));
        write_number("replay_ms", 20'000);
      }
      return;
    }
    write_link_faults(0.2);
    if (path > 0 && draw_chance(0.2)) {
      write_string("state", draw_element({"down", "blackhole"}));
    }
    if (draw_chance(0.4)) {
      write_line(draw_element({"[path.up]", "[path.down]"}));
      // The age bound has the least slack when the reverse delay is near 0.
      write_number("delay_ms", draw_magnitude(0.1, 150));
    }
  }

  void write_event() {
    begin_table("event");
    // Faults that nearly coincide exercise the races between recovery procedures.
    const std::uint32_t end_ms = fault_end_s_ * 1000;
    event_ms_ = draw_chance(0.4) ? event_ms_ + draw_count(0, 500) : draw_count(0, end_ms);
    event_ms_ = std::min(event_ms_, end_ms - 1);
    write_number("at_s", event_ms_ / 1000.0);
    const double until_s = (event_ms_ / 1000.0) + draw_magnitude(0.02, kMaxFaultSeconds);
    if (is_recovery_expected_) {
      write_number("until_s", std::min<double>(until_s, fault_end_s_));
    } else if (draw_chance(0.8)) {
      write_number("until_s", until_s);
    }
    if (draw_chance(0.3)) {
      write_number("gateway", draw_count(0, gateway_count_ - 1));
      if (draw_chance(0.25)) {
        write_number("capacity_pps", draw_magnitude(50, 2000));
      } else if (draw_chance(0.15)) {
        write_number("loss_percent", draw_element({10, 30, 100, 100}));
        write_string("direction", draw_element({"both", "up", "down"}));
      } else if (draw_chance(0.1)) {
        write_string("application", draw_element({"absent", "stalled"}));
      } else if (draw_chance(0.1)) {
        write_string("disk", "full");
      } else {
        write_string("action", draw_element({"kill", "pause", "drain"}));
      }
    } else if (draw_chance(0.1)) {
      write_string("bottleneck", "backhaul");
      write_number("rate_mbps", draw_magnitude(0.05, 10));
      write_number("cross_traffic_mbps", draw_element({0, 0, 1, 5}));
      write_number("bulk_flows", draw_element({0, 0, 2}));
    } else {
      write_robot_event();
    }
  }

  void write_robot_event() {
    if (draw_chance(0.3)) {
      write_interval("robots", 0, robot_count_);
    }
    if (draw_chance(0.3)) {
      write_number("spread_s", draw_magnitude(0.01, 0.5));
    }
    if (draw_chance(0.75)) {
      write_path_event();
    } else if (draw_chance(0.7)) {
      write_string("action", draw_element({"kill", "pause"}));
    } else if (draw_chance(0.7)) {
      write_string("action", "set_profile");
      write_string("value", draw_profile());
    } else {
      write_string("action", "set_weight");
      write_number("value", draw_count(1, kMaxWeight));
    }
  }

  void write_path_event() {
    write_path_name("path", draw_count(0, path_count_ - 1));
    if (draw_chance(0.15)) {
      write_string("action", "rebind");
      return;
    }
    if (draw_chance(0.15)) {
      write_string("action", "set_priority");
      write_number("value", draw_element({0, 1, 2, 3, int{kMaxPathPriority}}));
      return;
    }
    write_link_change();
  }

  bool is_recovery_expected_ = draw_chance(0.4);
  std::uint32_t robot_count_ = draw_count(1, 4);
  std::uint32_t gateway_count_ = draw_count(1, 3);
  std::uint32_t path_count_ = draw_count(1, 3);
  std::uint32_t fault_end_s_ = draw_count(2, 12);
  std::uint32_t event_ms_ = 0;
};

}  // namespace

GeneratedScenario generate_fault_scenario(std::uint64_t seed) {
  return FaultScenarioWriter{seed}.write_scenario();
}

GeneratedScenario generate_scenario(std::uint64_t seed, bool has_operators) {
  if (has_operators) {
    return generate_takeover_scenario(seed);
  }
  if (seed % kPromiseSeedInterval == 0) {
    return {.text = generate_promise_scenario(seed)};
  }
  if ((seed + 1) % kCapacitySeedInterval == 0) {
    return generate_capacity_scenario(seed);
  }
  if (seed % kCapacitySeedInterval == kRecoverySeedIndex) {
    return generate_recovery_scenario(seed);
  }
  return generate_fault_scenario(seed);
}

}  // namespace mpdgram::simulator
