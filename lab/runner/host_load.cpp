#include "lab/runner/host_load.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <utility>

#include <nlohmann/json.hpp>

namespace mpdgram::runner {
namespace {

constexpr double kMaxStallRatio = 0.02;
/// The machine lost twice as much processor time as it used. Every wakeup of an idle virtual
/// processor adds steal time, so lower ratios occur without harm: see journal/starved-hosts.md.
constexpr double kMaxStealRatio = 2.0 / 3;

double get_ratio(std::int64_t part, std::int64_t total) {
  return total > 0 ? static_cast<double>(part) / static_cast<double>(total) : 0;
}

ProcessorTicks read_processor_ticks() {
  std::ifstream statistics{"/proc/stat"};
  return parse_processor_ticks(statistics);
}

}  // namespace

ProcessorTicks parse_processor_ticks(std::istream& statistics) {
  std::string label;
  std::array<std::int64_t, 8> columns{};
  statistics >> label;
  for (std::int64_t& column : columns) {
    statistics >> column;
  }
  const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal] = columns;
  return {
      .busy = user + nice + system + interrupt + soft_interrupt,
      .idle = idle + io_wait,
      .steal = steal,
  };
}

void HostLoad::add_timer_lateness(Duration lateness) {
  if (lateness >= kMinStall) {
    merge_with({.stall_count = 1,
                .stall_time = std::min(lateness, kMinHostPause),
                .longest_stall = lateness});
  }
}

void HostLoad::merge_with(const HostLoad& other) {
  duration += other.duration;
  stall_count += other.stall_count;
  stall_time += other.stall_time;
  longest_stall = std::max(longest_stall, other.longest_stall);
  ticks.busy += other.ticks.busy;
  ticks.idle += other.ticks.idle;
  ticks.steal += other.ticks.steal;
}

double HostLoad::get_stall_ratio() const { return get_ratio(stall_time.count(), duration.count()); }

double HostLoad::get_busy_ratio() const {
  return get_ratio(ticks.busy, ticks.busy + ticks.idle + ticks.steal);
}

double HostLoad::get_steal_ratio() const {
  return get_ratio(ticks.steal, ticks.busy + ticks.steal);
}

bool HostLoad::is_starved() const {
  return get_stall_ratio() > kMaxStallRatio || get_steal_ratio() > kMaxStealRatio;
}

void to_json(nlohmann::json& json, const HostLoad& load) {
  json = {{"duration_ns", load.duration.count()}, {"stalls", load.stall_count},
          {"stall_ns", load.stall_time.count()},  {"longest_stall_ns", load.longest_stall.count()},
          {"busy_ticks", load.ticks.busy},        {"idle_ticks", load.ticks.idle},
          {"steal_ticks", load.ticks.steal}};
}

void from_json(const nlohmann::json& json, HostLoad& load) {
  const auto get_duration = [&](const char* key) {
    return Duration{json.at(key).get<Duration::rep>()};
  };
  load = {.duration = get_duration("duration_ns"),
          .stall_count = json.at("stalls"),
          .stall_time = get_duration("stall_ns"),
          .longest_stall = get_duration("longest_stall_ns"),
          .ticks = {json.at("busy_ticks"), json.at("idle_ticks"), json.at("steal_ticks")}};
}

HostLoadMeter::HostLoadMeter(history::TrueTime now)
    : interval_start_(now), start_ticks_(read_processor_ticks()) {}

HostLoad HostLoadMeter::finish_interval(history::TrueTime now) {
  const ProcessorTicks start = std::exchange(start_ticks_, read_processor_ticks());
  load_.duration = now - std::exchange(interval_start_, now);
  load_.ticks = {.busy = start_ticks_.busy - start.busy,
                 .idle = start_ticks_.idle - start.idle,
                 .steal = start_ticks_.steal - start.steal};
  return std::exchange(load_, {});
}

}  // namespace mpdgram::runner
