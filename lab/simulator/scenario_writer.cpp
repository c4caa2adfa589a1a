#include "lab/simulator/scenario_writer.h"

#include <array>
#include <cmath>

#include <fmt/format.h>

#include "lab/application/keyed_draw.h"

namespace mpdgram::simulator {
namespace {

/// Each clock drifts by at most this, so that two differ by at most the supported 500 ppm.
constexpr double kMaxDriftPpm = 250;

/// A link key with the range of its log-uniform draw.
struct LinkFault {
  std::string_view key;
  double min = 0;
  double max = 0;
};

constexpr auto kLinkFaults = std::to_array<LinkFault>({
    {"jitter_ms", 1, 200},        {"loss_percent", 1, 90},
    {"loss_burst", 2, 50},        {"rate_mbps", 0.05, 20},
    {"queue_ms", 5, 2000},        {"policer_mbps", 0.1, 10},
    {"reorder_percent", 1, 50},   {"reorder_ms", 1, 500},
    {"duplicate_percent", 1, 50}, {"corrupt_percent", 1, 50},
    {"replay_percent", 1, 50},    {"replay_ms", 100, 20'000},
    {"forge_percent", 1, 50},     {"nat_timeout_s", 0.1, 5},
    {"mtu_bytes", 576, 1500},     {"grant_interval_ms", 2, 80},
    {"grant_request_ms", 5, 100}, {"harq_percent", 2, 60},
    {"drx_cycle_ms", 20, 1280},   {"idle_timeout_s", 0.2, 10},
    {"promotion_ms", 50, 1000},   {"handovers_per_minute", 2, 120},
    {"handover_ms", 20, 1000},    {"cell_delay_ms", 2, 100},
});

}  // namespace

ScenarioWriter::ScenarioWriter(std::uint64_t seed)
    : seed_(seed), stream_(application::make_stream(application::DrawPurpose::scenario, seed)) {}

std::uint32_t ScenarioWriter::draw_count(std::uint32_t min, std::uint32_t max) {
  return application::draw_value(stream_, {min, max});
}

double ScenarioWriter::draw_magnitude(double min, double max) {
  const double value = min * std::pow(max / min, stream_.draw_fraction());
  return value >= 10 ? std::round(value) : std::round(value * 1000) / 1000;
}

void ScenarioWriter::write_preamble(const TransportPolicy& policy, double warmup_s) {
  write_line(fmt::format("# mpdgram sim FILE --scheduler {} --congestion {} --reorder {}",
                         to_string(policy.scheduler), to_string(policy.congestion),
                         to_string(policy.reorder)));
  write_line(fmt::format("name = \"search-{0}\"\nseed = {0}\nwarmup_s = {1}", seed_, warmup_s));
  write_number("clock_offset_ms", draw_magnitude(1, 1e9));
  write_number("clock_drift_ppm", draw_element({0.0, kMaxDriftPpm, kMaxDriftPpm}));
}

void ScenarioWriter::begin_table(std::string_view name) {
  write_line(fmt::format("\n[[{}]]", name));
}

void ScenarioWriter::write_line(std::string_view line) { text_ += fmt::format("{}\n", line); }

void ScenarioWriter::write_number(std::string_view key, double value) {
  write_line(fmt::format("{} = {:.10g}", key, value));
}

void ScenarioWriter::write_string(std::string_view key, std::string_view value) {
  write_line(fmt::format("{} = \"{}\"", key, value));
}

void ScenarioWriter::write_interval(std::string_view key, std::uint32_t min, std::uint32_t max) {
  const std::uint32_t low = draw_count(min, max - 1);
  write_line(fmt::format("{} = [{}, {}]", key, low, draw_count(low + 1, max)));
}

void ScenarioWriter::write_path_name(std::string_view key, std::uint32_t path) {
  write_string(key, fmt::format("path-{}", path));
}

void ScenarioWriter::write_link_faults(double probability) {
  for (const auto& [key, min, max] : kLinkFaults) {
    if (draw_chance(probability)) {
      write_number(key, draw_magnitude(min, max));
    }
  }
}

void ScenarioWriter::write_link_change() {
  write_string("direction", draw_element({"both", "both", "up", "down"}));
  if (draw_chance(0.5)) {
    write_string("state", draw_element({"blackhole", "blackhole", "down", "up"}));
    write_string("failure_location", draw_element({"path", "robot", "gateway"}));
    return;
  }
  if (draw_chance(0.25)) {
    write_number("delay_ms", draw_magnitude(2, 1000));
  }
  write_link_faults(0.25);
}

}  // namespace mpdgram::simulator
