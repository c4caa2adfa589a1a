#include "lab/simulator/promise_scenario.h"

#include <algorithm>

#include "lab/simulator/scenario_writer.h"

namespace mpdgram::simulator {
namespace {

class PromiseScenarioWriter : ScenarioWriter {
 public:
  using ScenarioWriter::ScenarioWriter;

  std::string write_scenario() {
    write_preamble({});
    write_number("duration_s", duration_s_);
    write_number("robots", kRobotCount);
    write_traffic();
    if (draw_chance(0.3)) {
      begin_table("group");
      write_interval("robots", 0, kRobotCount);
      write_line("driven = true");
    }
    for (std::uint32_t path = 0; path < path_count_; ++path) {
      write_path(path);
    }
    write_events();
    return get_text();
  }

 private:
  /// Enough for the first 500 ms of a failover to have about 1,000 datagrams.
  static constexpr std::uint32_t kRobotCount = 12;
  static constexpr double kPacketMegabits = 1300 * 8e-6;

  void write_flow(std::string_view direction, std::string_view priority, double rate_pps) {
    begin_table("traffic");
    write_string("direction", direction);
    write_string("priority", priority);
    write_number("rate_pps", rate_pps);
    rate_pps_ += rate_pps;
  }

  void write_traffic() {
    for (const std::string_view direction : {"up", "down"}) {
      write_flow(direction, "high", draw_magnitude(1, 100));
      write_interval("size_bytes", 16, 400);
    }
    if (draw_chance(0.7)) {
      write_flow("up", "normal", draw_magnitude(10, 200));
    }
    if (draw_chance(0.8)) {
      write_flow("up", "low", draw_magnitude(60, 300));
      const std::uint32_t frame_size = draw_count(1, 10);
      write_number("burst", frame_size);
      burst_size_ += frame_size;
      if (draw_chance(0.3)) {
        const std::uint32_t keyframe_size = draw_count(10, 30);
        write_number("keyframe_interval_s", draw_count(1, 3));
        write_number("keyframe_burst", keyframe_size);
        burst_size_ += keyframe_size;
        rate_pps_ += keyframe_size;
      }
      if (draw_chance(0.2)) {
        write_number("start_s", draw_event_time());
      }
    }
  }

  /// With `probability`, takes `cost_ms` from the round-trip budget if it has that much.
  bool reserve_delay(double probability, std::uint32_t cost_ms) {
    if (!draw_chance(probability) || cost_ms > budget_ms_) {
      return false;
    }
    budget_ms_ -= cost_ms;
    return true;
  }

  void write_delay_key(std::string_view key, std::uint32_t value_ms,
                       std::uint32_t direction_count) {
    if (reserve_delay(0.4, value_ms * direction_count)) {
      write_number(key, value_ms);
    }
  }

  /// Divides a round-trip time of at most 100 ms between the modem's mechanisms and the base delay.
  void write_good_link() {
    constexpr std::uint32_t kMinDelayMs = 5;
    budget_ms_ = 100 - (2 * kMinDelayMs);
    if (const std::uint32_t stall_ms = draw_count(20, 60); reserve_delay(0.3, stall_ms)) {
      write_number("handovers_per_minute", draw_magnitude(2, 30));
      write_number("handover_ms", stall_ms);
      write_delay_key("cell_delay_ms", draw_count(5, 20), 2);
    }
    if (const std::uint32_t round_ms = draw_element({4, 8}); reserve_delay(0.4, 6 * round_ms)) {
      write_number("harq_percent", draw_count(5, 30));
      write_number("harq_delay_ms", round_ms);
    }
    write_delay_key("grant_interval_ms", draw_element({5, 10, 20, 40}), 1);
    write_delay_key("grant_request_ms", draw_count(5, 40), 1);
    write_delay_key("drx_cycle_ms", draw_element({20, 40}), 1);
    write_delay_key("jitter_ms", draw_count(1, 10), 2);
    write_number("delay_ms", kMinDelayMs + draw_count(0, budget_ms_ / 2));
    write_number("loss_percent", draw_count(0, 45) / 100.0);
    const double required_mbps =
        std::max((1.25 * rate_pps_ * kPacketMegabits) + 0.2, burst_size_ * kPacketMegabits / 0.03);
    write_number("rate_mbps", required_mbps * draw_magnitude(1, 8));
    write_number("queue_ms", draw_magnitude(150, 2000));
  }

  void write_path(std::uint32_t path) {
    begin_table("path");
    write_path_name("name", path);
    if (path == good_path_ || draw_chance(0.6)) {
      write_good_link();
    } else {
      write_interval("delay_ms", 2, 80);
      write_link_faults(0.12);
    }
  }

  double draw_event_time() { return draw_count(1500, (duration_s_ - 1) * 1000) / 1000.0; }

  void write_events() {
    if (draw_chance(0.15)) {
      begin_table("event");
      write_number("at_s", 0);
      write_path_name("path", good_path_);
      write_string("action", "set_priority");
      write_number("value", draw_count(1, 2));
    }
    for (std::uint32_t count = draw_count(1, 3); count > 0; --count) {
      begin_table("event");
      const double at_s = draw_event_time();
      write_number("at_s", at_s);
      if (draw_chance(0.5)) {
        write_number("until_s", at_s + draw_magnitude(0.05, 3));
      }
      write_number("spread_s", draw_element({0.0, 0.5}));
      write_path_name("path", (good_path_ + draw_count(1, path_count_ - 1)) % path_count_);
      if (draw_chance(0.6)) {
        write_string("state", draw_element({"blackhole", "blackhole", "down"}));
      } else {
        write_link_change();
      }
    }
  }

  std::uint32_t duration_s_ = draw_count(5, 9);
  std::uint32_t path_count_ = draw_count(2, 3);
  std::uint32_t good_path_ = draw_count(0, path_count_ - 1);
  double rate_pps_ = 0;
  std::uint32_t burst_size_ = 2;  ///< The most datagrams that the flows can offer at once.
  std::uint32_t budget_ms_ = 0;
};

}  // namespace

std::string generate_promise_scenario(std::uint64_t seed) {
  return PromiseScenarioWriter{seed}.write_scenario();
}

}  // namespace mpdgram::simulator
