#include "lab/simulator/takeover_scenario.h"

#include <cmath>

#include <fmt/format.h>

#include "lab/emulation/network_config.h"
#include "lab/simulator/list_scenario.h"
#include "lab/simulator/scenario_writer.h"
#include "mpdgram/datagram.h"

namespace mpdgram::simulator {
namespace {

/// Writes the tables that add operators to robot 0 of a fault scenario.
class OperatorFaultWriter : ScenarioWriter {
 public:
  /// The draws are independent of those of `base`, which has the same seed.
  OperatorFaultWriter(std::uint64_t seed, const GeneratedScenario& base)
      : ScenarioWriter(~seed), base_(base) {}

  std::string write_tables() {
    write_flow("down", "operator");
    write_flow("up", "operator");
    if (draw_chance(0.5)) {  // Of another priority, and on the channel of the other commands.
      write_flow("down", "operator");
    }
    write_flow("down", "gateway");
    write_line(draw_element({"lease_exempt = true", "lease_exempt = false"}));
    for (std::uint32_t index = 0; index < operator_count_; ++index) {
      write_operator(index);
    }
    for (std::uint32_t count = draw_count(1, 2 + base_.fault_end_s); count > 0; --count) {
      write_event();
    }
    return get_text();
  }

 private:
  double draw_time() { return draw_count(0, (base_.fault_end_s * 1000) - 1) / 1000.0; }

  void write_flow(std::string_view direction, std::string_view peer) {
    constexpr int kFirstChannel = 20;
    begin_table("traffic");
    write_line("robots = [0, 1]");
    write_string("direction", direction);
    write_string("peer", peer);
    write_number("channel", kFirstChannel + (peer == "gateway" ? 1 : 0));
    write_string("priority", draw_element({"high", "high", "normal", "low"}));
    write_number("rate_pps", draw_magnitude(10, 100));
    if (base_.is_recovery_expected) {
      write_number("lifetime_ms", draw_magnitude(300, 2000));
      write_interval("size_bytes", 16, 1200);
      return;
    }
    write_number("lifetime_ms", draw_magnitude(100, 2000));
    write_interval("size_bytes", 16, draw_element({100, 1400, 10'000}));
    write_interval("burst", 1, 4);
  }

  void write_operator(std::uint32_t index) {
    begin_table("operator");
    write_string("name", fmt::format("operator-{}", index));
    write_line("robots = [0, 1]");
    write_line(draw_chance(index == 0 ? 0.25 : 0.5) ? "supervisor = true" : "supervisor = false");
    if (index > 0) {
      write_number("start_s", draw_time());
    }
    write_number("timeout_s", draw_element({5, 60}));
    write_interval("delay_ms", 1, base_.is_recovery_expected ? 30 : 60);
    if (!base_.is_recovery_expected) {
      write_link_faults(0.05);
    }
  }

  void write_event() {
    begin_table("event");
    const double at_s = draw_time();
    write_number("at_s", at_s);
    const double min_duration_s = draw_element({0.05, 2.0});
    const double until_s = at_s + draw_magnitude(min_duration_s, 8);
    if (draw_chance(0.2)) {
      write_line("robots = [0, 1]");
      write_string("action", draw_element({"kill", "drain", "pause"}));
    } else {
      write_string("operator", fmt::format("operator-{}", draw_count(0, operator_count_ - 1)));
      if (draw_chance(0.5)) {
        write_string("action", draw_element({"kill", "drain", "drain", "pause"}));
        if (!base_.is_recovery_expected && draw_chance(0.5)) {
          return;
        }
      } else if (base_.is_recovery_expected || draw_chance(0.5)) {
        write_string("direction", draw_element({"both", "both", "up", "down"}));
        write_string("state", "blackhole");
      } else {
        write_link_change();
      }
    }
    write_number("until_s", std::min<double>(until_s, base_.fault_end_s));
  }

  const GeneratedScenario& base_;
  std::uint32_t operator_count_ = draw_count(1, 3);
};

/// Writes one robot on good links, long enough for leases to expire.
class QuietFleetWriter : ScenarioWriter {
 public:
  using ScenarioWriter::ScenarioWriter;

  GeneratedScenario write_scenario(std::uint32_t robot_count = 1) {
    const std::uint32_t fault_end_s = draw_count(6, 16);
    const std::uint32_t gateway_count = draw_count(1, 3);
    write_preamble({});
    write_number("duration_s", fault_end_s + kRecoverySeconds);
    if (robot_count > 1) {
      write_number("robots", robot_count);
    }
    write_number("gateways", gateway_count);
    write_number("gateway_workers", draw_count(1, 3));
    begin_table("path");
    write_path_name("name", 0);
    write_interval("delay_ms", 2, 45);
    for (std::uint32_t count = draw_count(0, 2); count > 0; --count) {
      const double at_s = draw_count(0, (fault_end_s * 1000) - 1) / 1000.0;
      begin_table("event");
      write_number("at_s", at_s);
      write_number("until_s", std::min<double>(at_s + draw_magnitude(0.5, 8), fault_end_s));
      if (draw_chance(0.3)) {
        write_path_name("path", 0);
        write_string("state", "blackhole");
      } else {
        write_number("gateway", draw_count(0, gateway_count - 1));
        write_string("action", draw_element({"kill", "pause", "drain"}));
      }
    }
    return {.text = get_text(),
            .is_recovery_expected = true,
            .fault_end_s = fault_end_s,
            .gateway_count = gateway_count};
  }
};

/// Drains the gateways in turn, far enough apart for the checker to evaluate each move.
/// A drain may begin as soon as the previous gateway runs again.
class RollingRestartWriter : ScenarioWriter {
 public:
  using ScenarioWriter::ScenarioWriter;

  std::string write_scenario(bool has_heavy_jitter, bool has_mixed_lifetimes) {
    const std::uint32_t gateway_count = draw_count(2, 3);
    write_preamble({});
    // Any connection loses messages until it has found an MTU that no ICMP message reports.
    const bool has_mtu_limits = draw_chance(0.3);
    const auto [start_s, tail_s] = has_mtu_limits ? std::pair{6, 4} : std::pair{0, 2};
    write_number("duration_s", start_s + tail_s + (kDrainIntervalSeconds * gateway_count));
    write_number("gateways", gateway_count);
    write_number("gateway_workers", draw_count(1, 3));
    const bool is_driven = draw_chance(0.7);
    const bool has_uplink_messages = draw_chance(0.4);
    if (draw_chance(0.3)) {
      write_number("lease_ms", 1000);
    }
    // The round trips and the age together leave 10 ms of the default lifetime.
    const std::uint32_t age_ms = draw_chance(0.3) ? draw_count(10, 60) : 0;
    const std::uint32_t max_delay_ms = (140 - age_ms) / (is_driven ? 4 : 2);
    for (std::uint32_t path = draw_count(1, 2); path-- > 0;) {
      begin_table("path");
      write_path_name("name", path);
      write_jittery_link(max_delay_ms, has_heavy_jitter);
      if (has_mtu_limits && draw_chance(0.7)) {
        write_number("mtu_bytes", draw_count(1280, 1460));
      }
    }
    begin_table("operator");
    write_string("name", "driver");
    if (is_driven && draw_chance(0.5)) {
      write_link(max_delay_ms);
    } else {
      write_interval("delay_ms", 1, max_delay_ms);
    }
    if (!is_driven) {  // The robot is checked end to end, although the operator comes too late.
      write_number("start_s", 1000);
    }
    const std::string_view peer = is_driven ? "operator" : "gateway";
    write_traffic(peer, age_ms);
    if (is_driven && draw_chance(0.3)) {
      begin_table("traffic");
      write_string("direction", "down");
      write_line("lease_exempt = true");
      write_string("priority", "high");
      write_number("rate_pps", draw_magnitude(10, 50));
      write_number("size_bytes", 100);
    }
    if (draw_chance(0.5)) {
      write_messages("down", peer);
    }
    if (has_uplink_messages) {
      write_messages("up", peer);
    }
    write_mixed_lifetimes(peer, has_mixed_lifetimes ? 4 : 0);
    write_drains(gateway_count, start_s);
    return get_text();
  }

 private:
  void write_drains(std::uint32_t gateway_count, double start_s) {
    const double first_s = start_s + 2.5 + draw_magnitude(0.001, 0.2);
    for (std::uint32_t gateway = 0; gateway < gateway_count; ++gateway) {
      const double at_s = first_s + (kDrainIntervalSeconds * gateway);
      const double pause_s = draw_chance(0.3) ? 1.5 : draw_magnitude(0.01, 0.5);
      begin_table("event");
      write_number("at_s", at_s);
      write_number("until_s", at_s + kDrainIntervalSeconds - pause_s);
      write_number("gateway", gateway);
      write_string("action", "drain");
    }
  }

  /// Writes `flow_count` flows of small datagrams, which share two channels.
  void write_mixed_lifetimes(std::string_view peer, int flow_count) {
    for (int flow = 0; flow < flow_count; ++flow) {
      begin_table("traffic");
      write_string("direction", draw_element({"down", "down", "down", "up"}));
      write_string("peer", peer);
      write_number("channel", kMessageChannel + draw_count(1, 2));
      write_string("priority", draw_element({"high", "normal"}));
      write_number("lifetime_ms", draw_element({150, 150, 200, 300, 1000, 2000}));
      write_number("rate_pps", draw_magnitude(2, 50));
      write_number("size_bytes", 100);
    }
  }

  void write_traffic(std::string_view peer, std::uint32_t age_ms) {
    for (const std::string_view direction : {"down", "up"}) {
      begin_table("traffic");
      write_string("direction", direction);
      write_string("peer", peer);
      write_string("priority", draw_element({"high", "normal"}));
      write_number("age_ms", age_ms);
      // At most 40% of the slowest link, with packets of the largest size.
      write_number("rate_pps", std::min(draw_magnitude(20, 300), std::floor(38 * min_rate_mbps_)));
      write_interval("size_bytes", 16, 1200);
      write_number("burst", direction == "up" ? draw_count(1, 6) : 1);
    }
  }

  /// The checker cannot tell a move's loss from that of a rare message that no link could carry.
  /// So the messages take at most 40% of the slowest link, and each leg 20% of their lifetime.
  void write_messages(std::string_view direction, std::string_view peer) {
    const double lifetime_ms = draw_magnitude(500, 2000);
    const double rate_pps = draw_magnitude(1, 4);
    const double max_size =
        min_rate_mbps_ * 1e6 / 8 * 0.4 * std::min(1 / rate_pps, lifetime_ms / 2000);
    const auto write_flow = [&](double flow_rate_pps, double size) {
      begin_table("traffic");
      write_string("direction", direction);
      write_string("peer", peer);
      write_number("channel", kMessageChannel);
      write_number("lifetime_ms", lifetime_ms);
      write_number("rate_pps", flow_rate_pps);
      write_number("size_bytes", size);
    };
    write_flow(rate_pps, std::floor(std::min(draw_magnitude(10'000, 250'000), max_size)));
    if (draw_chance(0.3)) {  // These datagrams must not overtake the messages.
      write_flow(draw_magnitude(2, 30), 100);
    }
  }

  void write_link(std::uint32_t max_delay_ms) {
    const double rate_mbps = draw_magnitude(4, 100);
    min_rate_mbps_ = std::min(min_rate_mbps_, rate_mbps);
    write_number("rate_mbps", rate_mbps);
    write_interval("delay_ms", draw_chance(0.4) ? max_delay_ms * 3 / 4 : 2, max_delay_ms);
  }

  void write_jittery_link(std::uint32_t max_delay_ms, bool has_heavy_jitter) {
    const std::uint32_t extra_jitter_ms =
        has_heavy_jitter ? draw_count(2, std::min(max_delay_ms - 4, 25U)) : 0;
    write_number("jitter_ms", extra_jitter_ms + draw_count(0, 3));
    write_link(max_delay_ms - extra_jitter_ms);
  }

  static constexpr int kDrainIntervalSeconds = 6;
  static constexpr ChannelId kMessageChannel = 9;

  double min_rate_mbps_ = emulation::kUnlimitedRate;
};

/// Writes the tables that add observers, and operators that switch, to the first robots of `base`.
class ObserverWriter : ScenarioWriter {
 public:
  ObserverWriter(std::uint64_t seed, const GeneratedScenario& base, std::uint32_t robot_count)
      : ScenarioWriter(seed ^ kSalt), base_(base), robot_count_(robot_count) {}

  std::string write_tables() {
    for (std::uint32_t count = draw_count(1, 2); count > 0; --count) {
      begin_station();
      write_line("observer = true");
    }
    if (robot_count_ > 1) {
      write_switching();
    }
    for (std::uint32_t count = draw_count(0, base_.fault_end_s / 2); count > 0; --count) {
      write_event();
    }
    return get_text();
  }

 private:
  static constexpr std::uint64_t kSalt = 0x6f62'7365'7276'6572;

  double draw_time() { return draw_count(0, base_.fault_end_s * 1000) / 1000.0; }

  void begin_station() {
    begin_table("operator");
    write_string("name", fmt::format("station-{}", station_count_++));
    write_line(fmt::format("robots = [0, {}]", robot_count_));
    write_interval("delay_ms", 1, base_.is_recovery_expected ? 25 : 60);
    if (draw_chance(0.3)) {
      write_number("start_s", draw_time());
    }
    if (!base_.is_recovery_expected && draw_chance(0.5)) {
      write_number("rate_mbps", draw_magnitude(0.1, 10));
    }
  }

  void write_switching() {
    for (std::uint32_t count = draw_count(1, 3); count > 0; --count) {
      begin_station();
      write_number("switch_s", draw_magnitude(0.02, 3));
      write_number("switch_until_s", base_.fault_end_s);
      write_line(draw_element({"observe = true", "observe = false"}));
      write_line(draw_chance(0.3) ? "supervisor = true" : "supervisor = false");
    }
    for (const std::string_view direction : {"down", "up", "down", "up"}) {
      begin_table("traffic");
      write_string("direction", direction);
      write_string("peer", "operator");
      write_string("priority", draw_element({"high", "normal", "low"}));
      write_number("rate_pps", draw_magnitude(10, 100));
      write_number("lifetime_ms", draw_magnitude(300, 2000));
      write_interval("size_bytes", 16, draw_element({100, 1200, 4000}));
      write_interval("burst", 1, 3);
    }
  }

  void write_event() {
    begin_table("event");
    const double at_s = 0.99 * draw_time();
    write_number("at_s", at_s);
    write_number("until_s", std::min<double>(at_s + draw_magnitude(0.05, 5), base_.fault_end_s));
    if (robot_count_ > 1 && draw_chance(0.3)) {
      write_line("robots = [0, 1]");
    } else {
      write_string("operator", fmt::format("station-{}", draw_count(0, station_count_ - 1)));
      if (draw_chance(0.4)) {
        write_string("state", "blackhole");
        return;
      }
    }
    write_string("action", draw_element({"kill", "drain", "pause"}));
  }

  const GeneratedScenario& base_;
  std::uint32_t robot_count_;
  std::uint32_t station_count_ = 0;
};

}  // namespace

GeneratedScenario generate_observer_scenario(std::uint64_t seed) {
  const std::uint32_t robot_count = seed % 2 == 0 ? 1 : 3;
  GeneratedScenario scenario = robot_count == 1
                                   ? generate_takeover_scenario(seed / 2)
                                   : QuietFleetWriter{seed}.write_scenario(robot_count);
  scenario.text += ObserverWriter{seed, scenario, robot_count}.write_tables();
  return scenario;
}

GeneratedScenario generate_takeover_scenario(std::uint64_t seed) {
  const std::uint64_t kind = seed % 4;
  if (kind == 0) {
    // These residues spare the seeds that tests name.
    const bool has_heavy_jitter = seed % 40 >= 8 && seed % 40 <= 16;
    const bool has_mixed_lifetimes = seed % 32 == 24 || seed % 44 == 28;
    return {
        .text = RollingRestartWriter{seed}.write_scenario(has_heavy_jitter, has_mixed_lifetimes),
        .is_rolling_restart = true};
  }
  GeneratedScenario scenario =
      kind == 1 ? QuietFleetWriter{seed}.write_scenario() : generate_fault_scenario(seed);
  scenario.text += OperatorFaultWriter{seed, scenario}.write_tables();
  if (seed % 3 == 0) {
    scenario.text += generate_list_changes(seed, scenario.gateway_count, scenario.fault_end_s);
  }
  return scenario;
}

}  // namespace mpdgram::simulator
