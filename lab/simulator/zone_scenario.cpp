#include "lab/simulator/zone_scenario.h"

#include <fmt/format.h>

#include "lab/simulator/scenario_writer.h"

namespace mpdgram::simulator {
namespace {

class ZoneScenarioWriter : ScenarioWriter {
 public:
  using ScenarioWriter::ScenarioWriter;

  GeneratedScenario write_scenario() {
    write_preamble({});
    write_number("duration_s", fault_end_s_ + kRecoverySeconds);
    write_number("robots", robot_count_);
    write_number("gateways", count_gateways());
    write_number("gateway_workers", draw_count(1, 2));
    write_zones();
    for (std::uint32_t path = 0; path < 2; ++path) {
      begin_table("path");
      write_path_name("name", path);
      write_interval("delay_ms", 5, 25);
      write_number("jitter_ms", draw_count(0, 4));
    }
    write_traffic();
    for (std::uint32_t count = draw_count(1, 3); count > 0; --count) {
      write_correlated_failure();
    }
    if (draw_chance(0.3)) {
      begin_event(draw_window());
      write_path_name("path", draw_count(0, 1));
      write_string("state", draw_element({"blackhole", "down"}));
    }
    if (draw_chance(0.3)) {
      write_stalls();
    }
    return {.text = get_text(),
            .is_recovery_expected = true,
            .fault_end_s = fault_end_s_,
            .gateway_count = count_gateways()};
  }

 private:
  struct Window {
    double at_s = 0;
    double until_s = 0;
  };

  [[nodiscard]] std::uint32_t count_gateways() const {
    return region_count_ * zones_per_region_ * gateways_per_zone_;
  }

  Window draw_window() {
    const double at_s = draw_count(500, (fault_end_s_ * 1000) - 100) / 1000.0;
    return {at_s, std::min<double>(at_s + draw_magnitude(0.1, 8), fault_end_s_)};
  }

  void begin_event(Window window) {
    begin_table("event");
    write_number("at_s", window.at_s);
    write_number("until_s", window.until_s);
  }

  /// Both legs to the farthest zone leave 20 ms of the default lifetime.
  void write_zones() {
    for (std::uint32_t region = 0; region < region_count_; ++region) {
      const std::uint32_t delay_ms = draw_count(0, region == 0 ? 3 : 12);
      for (std::uint32_t index = 0; index < zones_per_region_; ++index) {
        const std::uint32_t first = ((region * zones_per_region_) + index) * gateways_per_zone_;
        begin_table("zone");
        write_string("name", fmt::format("zone-{}-{}", region, index));
        write_string("region", fmt::format("region-{}", region));
        write_line(fmt::format("gateways = [{}, {}]", first, first + gateways_per_zone_));
        write_number("delay_ms", delay_ms + draw_count(0, 1));
      }
    }
  }

  void write_traffic() {
    const std::string driven_robots = fmt::format("robots = [0, {}]", draw_count(1, 2));
    begin_table("operator");
    write_string("name", "driver");
    write_line(driven_robots);
    write_number("timeout_s", 60);
    write_interval("delay_ms", 1, 10);
    for (const std::string_view direction : {"down", "up"}) {
      begin_table("traffic");
      write_line(driven_robots);
      write_string("direction", direction);
      write_string("peer", "operator");
      write_string("priority", direction == "down" ? "high" : "low");
      write_number("rate_pps", draw_count(50, 120));
      write_interval("size_bytes", 16, 1200);
      write_number("burst", direction == "down" ? 1 : draw_count(1, 4));
    }
    begin_table("traffic");
    write_line(fmt::format("robots = [2, {}]", robot_count_));
    write_number("rate_pps", draw_magnitude(20, 100));
  }

  /// All gateways of a zone or of a region fail in the same way, at once or within `spread_ms`.
  void write_correlated_failure() {
    const std::uint32_t size = gateways_per_zone_ * (draw_chance(0.3) ? zones_per_region_ : 1);
    const std::uint32_t first = size * draw_count(0, (count_gateways() / size) - 1);
    const Window window = draw_window();
    const std::uint32_t spread_ms = draw_element({0, 0, 50});
    const std::string_view failure = draw_element<std::string_view>(
        {R"(action = "kill")", R"(action = "kill")", R"(action = "pause")", R"(action = "drain")",
         "loss_percent = 100", "loss_percent = 100\ndirection = \"up\"",
         "loss_percent = 100\ndirection = \"down\"", "loss_percent = 2"});
    for (std::uint32_t gateway = first; gateway < first + size; ++gateway) {
      begin_event({window.at_s + (draw_count(0, spread_ms) / 1000.0), window.until_s});
      write_number("gateway", gateway);
      write_line(failure);
    }
  }

  void write_stalls() {
    begin_event(draw_window());
    if (draw_chance(0.5)) {
      write_number("gateway", draw_count(0, count_gateways() - 1));
    }
    write_string("action", "stall");
    write_interval("stall_ms", 1, 200);
    write_number("interval_s", draw_magnitude(0.1, 1));
  }

  std::uint32_t region_count_ = draw_count(1, 2);
  std::uint32_t zones_per_region_ = draw_count(2, 3);
  std::uint32_t gateways_per_zone_ = draw_count(1, 2);
  std::uint32_t robot_count_ = draw_count(3, 8);
  std::uint32_t fault_end_s_ = draw_count(4, 10);
};

}  // namespace

GeneratedScenario generate_zone_scenario(std::uint64_t seed) {
  return ZoneScenarioWriter{seed}.write_scenario();
}

}  // namespace mpdgram::simulator
