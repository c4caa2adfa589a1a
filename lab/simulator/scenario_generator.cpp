#include "lab/simulator/scenario_generator.h"

#include <cmath>
#include <initializer_list>
#include <string_view>

#include <fmt/format.h>

#include "lab/application/keyed_draw.h"

namespace mpdgram::lab {
namespace {

/// Each clock drifts by at most this, so that two differ by at most the supported 500 ppm.
constexpr double kMaxDriftPpm = 250;
constexpr double kMaxFaultSeconds = 8;
/// How long a scenario that expects recovery continues after its last fault can end.
constexpr double kRecoverySeconds = 8;

/// A link key with the range of its log-uniform draw.
struct LinkFault {
  std::string_view key;
  double min = 0;
  double max = 0;
};

constexpr auto kLinkFaults = std::to_array<LinkFault>({
    {"delay_ms", 2, 1000},
    {"jitter_ms", 1, 200},
    {"loss_percent", 1, 90},
    {"loss_burst", 2, 50},
    {"rate_mbps", 0.05, 20},
    {"queue_ms", 5, 2000},
    {"policer_mbps", 0.1, 10},
    {"reorder_percent", 1, 50},
    {"reorder_ms", 1, 500},
    {"duplicate_percent", 1, 50},
    {"corrupt_percent", 1, 50},
    {"replay_percent", 1, 50},
    {"forge_percent", 1, 50},
    {"nat_timeout_s", 0.1, 5},
    {"mtu_bytes", 576, 1500},
});

/// Each draw is a statement of its own, so the text does not depend on the compiler's order of
/// argument evaluation.
class ScenarioWriter {
 public:
  explicit ScenarioWriter(std::uint64_t seed)
      : seed_(seed), stream_(make_stream(DrawPurpose::scenario, seed)) {}

  GeneratedScenario write_scenario() {
    const TransportPolicy policy = draw_policy();
    text_ = fmt::format("# mpdgram sim FILE --scheduler {} --congestion {} --reorder {}\n",
                        to_string(policy.scheduler), to_string(policy.congestion),
                        to_string(policy.reorder));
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
    // Without a reorder buffer, a receiver drops what a faster path has overtaken. An MTU that has
    // risen again is found only by a periodic probe.
    const bool can_recover =
        policy.reorder != ReorderKind::none && text_.find("mtu_bytes") == std::string::npos;
    return {text_, policy, is_recovery_expected_ && can_recover};
  }

 private:
  bool draw_chance(double probability) { return stream_.draw_bernoulli(probability); }
  std::uint32_t draw_count(std::uint32_t min, std::uint32_t max) {
    return draw_value(stream_, {min, max});
  }
  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return values.begin()[draw_count(0, values.size() - 1)];
  }
  /// Returns a log-uniform value, which is an integer from 10 on.
  double draw_magnitude(double min, double max) {
    const double value = min * std::pow(max / min, stream_.draw_fraction());
    return value >= 10 ? std::round(value) : std::round(value * 1000) / 1000;
  }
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

  void begin_table(std::string_view name) { text_ += fmt::format("\n[[{}]]\n", name); }
  void write_number(std::string_view key, double value) {
    text_ += fmt::format("{} = {:.10g}\n", key, value);
  }
  void write_string(std::string_view key, std::string_view value) {
    text_ += fmt::format("{} = \"{}\"\n", key, value);
  }
  void write_interval(std::string_view key, std::uint32_t min, std::uint32_t max) {
    const std::uint32_t low = draw_count(min, max - 1);
    text_ += fmt::format("{} = [{}, {}]\n", key, low, draw_count(low + 1, max));
  }

  void write_top_level() {
    text_ += fmt::format("name = \"search-{0}\"\nseed = {0}\nwarmup_s = 0\n", seed_);
    write_number("duration_s", fault_end_s_ + (is_recovery_expected_ ? kRecoverySeconds : 0));
    write_number("robots", robot_count_);
    write_number("gateways", gateway_count_);
    write_string("profile", draw_profile());
    write_number("clock_offset_ms", draw_magnitude(1, 1e9));
    write_number("clock_drift_ppm", draw_element({0.0, kMaxDriftPpm, kMaxDriftPpm}));
    if (draw_chance(0.3)) {
      write_number("deadline_ms", draw_magnitude(is_recovery_expected_ ? 150 : 10, 2000));
    }
    if (draw_chance(0.2)) {
      write_number("stated_clock_error_ms", draw_magnitude(0.01, 50));
    }
  }

  void write_traffic() {
    begin_table("traffic");
    write_string("direction", draw_element({"up", "up", "down"}));
    write_string("priority", draw_element({"high", "normal", "low"}));
    if (is_recovery_expected_) {
      write_number("rate_pps", draw_magnitude(20, 100));
      write_interval("size_bytes", 16, 1200);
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

  void write_link_faults(double probability, std::size_t first_fault) {
    for (const auto& [key, min, max] : std::span{kLinkFaults}.subspan(first_fault)) {
      if (draw_chance(probability)) {
        write_number(key, draw_magnitude(min, max));
      }
    }
  }

  void write_path(std::uint32_t path) {
    begin_table("path");
    write_string("name", fmt::format("path-{}", path));
    if (draw_chance(0.3)) {
      text_ += "via = [\"backhaul\"]\n";
    }
    write_interval("delay_ms", 2, is_recovery_expected_ ? 45 : 80);
    if (is_recovery_expected_) {
      write_number("jitter_ms", draw_count(0, 5));
      write_number("rate_mbps", 20);
      return;
    }
    write_link_faults(0.2, 1);
    if (path > 0 && draw_chance(0.2)) {
      write_string("state", draw_element({"down", "blackhole"}));
    }
    if (draw_chance(0.4)) {
      text_ += fmt::format("[path.{}]\n", draw_element({"up", "down"}));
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
    if (draw_chance(0.25)) {
      write_number("gateway", draw_count(0, gateway_count_ - 1));
      write_string("action", draw_element({"kill", "pause", "drain"}));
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
    write_string("path", fmt::format("path-{}", draw_count(0, path_count_ - 1)));
    if (draw_chance(0.15)) {
      write_string("action", "rebind");
      return;
    }
    if (draw_chance(0.15)) {
      write_string("action", "set_priority");
      write_number("value", draw_element({0, 1, 2, 3, int{kMaxPathPriority}}));
      return;
    }
    write_string("direction", draw_element({"both", "both", "up", "down"}));
    if (draw_chance(0.5)) {
      write_string("state", draw_element({"blackhole", "blackhole", "down", "up"}));
      write_string("failure_location", draw_element({"path", "robot", "gateway"}));
    } else {
      write_link_faults(0.25, 0);
    }
  }

  std::uint64_t seed_;
  emulation::RandomStream stream_;
  bool is_recovery_expected_ = draw_chance(0.4);
  std::uint32_t robot_count_ = draw_count(1, 4);
  std::uint32_t gateway_count_ = draw_count(1, 3);
  std::uint32_t path_count_ = draw_count(1, 3);
  std::uint32_t fault_end_s_ = draw_count(2, 12);
  std::uint32_t event_ms_ = 0;
  std::string text_;
};

}  // namespace

GeneratedScenario generate_scenario(std::uint64_t seed) {
  return ScenarioWriter{seed}.write_scenario();
}

}  // namespace mpdgram::lab
