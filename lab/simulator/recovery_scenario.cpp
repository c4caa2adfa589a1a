#include "lab/simulator/recovery_scenario.h"

#include "lab/simulator/scenario_writer.h"

namespace mpdgram::simulator {
namespace {

class RecoveryScenarioWriter : ScenarioWriter {
 public:
  using ScenarioWriter::ScenarioWriter;

  GeneratedScenario write_scenario() {
    write_preamble({});
    write_number("duration_s",
                 fault_end_s_ + (allows_token_bucket_ ? kBucketRecoverySeconds : kRecoverySeconds));
    write_number("robots", draw_count(1, 4));
    write_traffic();
    begin_table("bottleneck");
    write_string("name", "hop");
    write_number("rate_mbps", 40);
    write_number("queue_ms", draw_magnitude(20, 200));
    for (std::uint32_t path = 0; path < path_count_; ++path) {
      write_path(path);
    }
    for (std::uint32_t count = draw_count(1, 2); count > 0; --count) {
      write_fault();
    }
    return {.text = get_text(), .is_recovery_expected = true, .fault_end_s = fault_end_s_};
  }

 private:
  struct Impairment {
    std::string_view key;
    double min;
    double max;
  };

  /// A token bucket that is in use is outgrown slowly, and forgotten after 30 s.
  static constexpr double kBucketRecoverySeconds = 32;

  void write_traffic() {
    begin_table("traffic");
    write_string("priority", "high");
    write_number("rate_pps", 20);
    write_number("size_bytes", 200);
    begin_table("traffic");
    write_string("priority", draw_element({"normal", "low"}));
    const bool has_small_batches = draw_chance(0.4);
    write_number("rate_pps", has_small_batches ? draw_count(20, 60) : draw_count(100, 200));
    write_number("size_bytes", has_small_batches ? draw_count(100, 600) : 1200);
    write_number("burst", draw_count(1, has_small_batches ? 3 : 12));
  }

  void write_path(std::uint32_t path) {
    begin_table("path");
    write_path_name("name", path);
    write_line(R"(via = ["hop"])");
    write_number("delay_ms", draw_count(5, 25));
    write_number("rate_mbps", draw_count(10, 20));
    write_number("queue_ms", draw_magnitude(50, 200));
    write_line("[path.up]");
    if (draw_chance(0.3)) {
      write_number("grant_interval_ms", draw_element({5, 10, 20}));
      write_number("harq_percent", draw_count(0, 20));
    } else {
      write_number("jitter_ms", draw_magnitude(1, 40));
    }
  }

  void write_fault() {
    begin_table("event");
    write_number("at_s", draw_count(0, (fault_end_s_ * 1000) - 100) / 1000.0);
    write_number("until_s", fault_end_s_);
    if (draw_chance(0.25)) {
      write_string("bottleneck", "hop");
      write_number("rate_mbps", draw_magnitude(0.5, 10));
      write_number("cross_traffic_mbps", draw_element({0, 0, 5}));
      write_number("bulk_flows", draw_element({0, 0, 2}));
      return;
    }
    write_path_name("path", draw_count(0, path_count_ - 1));
    write_string("direction", draw_element({"up", "up", "both"}));
    if (allows_token_bucket_) {
      const bool is_policer = draw_chance(0.5);
      write_number(is_policer ? "policer_mbps" : "rate_mbps", draw_magnitude(0.1, 2));
      write_number(is_policer ? "policer_burst_bytes" : "shaper_burst_bytes",
                   draw_magnitude(4000, 100'000));
    } else if (draw_chance(0.15)) {
      write_string("state", "blackhole");
    } else {
      const Impairment impairment = draw_element<Impairment>({{"rate_mbps", 0.1, 2},
                                                              {"rate_mbps", 0.1, 2},
                                                              {"loss_percent", 5, 90},
                                                              {"delay_ms", 40, 1000},
                                                              {"jitter_ms", 40, 200},
                                                              {"mtu_bytes", 1280, 1400}});
      write_number(impairment.key, draw_magnitude(impairment.min, impairment.max));
    }
  }

  bool allows_token_bucket_ = draw_chance(0.3);
  std::uint32_t fault_end_s_ = draw_count(2, 10);
  std::uint32_t path_count_ = draw_count(1, 2);
};

}  // namespace

GeneratedScenario generate_recovery_scenario(std::uint64_t seed) {
  return RecoveryScenarioWriter{seed}.write_scenario();
}

}  // namespace mpdgram::simulator
