// The commands of a driven robot that sends video over two modems.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kDrivenOnModems = R"(group = [{driven = true}]
traffic = [{name = "video", priority = "low", rate_pps = 180, burst = 6, size_bytes = 200},
           {name = "command", direction = "down", priority = "high", rate_pps = 50, size_bytes = 100}]
path = [{name = "a", delay_ms = 15, grant_interval_ms = 10, harq_percent = 10},
        {name = "b", delay_ms = 35, grant_interval_ms = 10, harq_percent = 10}])";
constexpr std::string_view kResilient = R"(profile = "resilient")";
constexpr std::string_view kLowLatency = R"(profile = "low-latency")";

TEST(CommandLatencyTest, LowLatencyProfileComesCloseToFasterModemAlone) {
  const Report report =
      simulate_parts({"duration_s = 12\nrobots = 6", kLowLatency, kDrivenOnModems});
  EXPECT_LE(report.get_number("/traffic/command/latency_ms/p99"), 44);
}

TEST(CommandLatencyTest, CommandsDoNotWaitForJitterOfBothDirections) {
  const Report report = simulate_parts({"duration_s = 8\nrobots = 4", kDrivenOnModems, R"(
event = [{at_s = 0, path = "a", jitter_ms = 30}, {at_s = 0, path = "b", jitter_ms = 30}])"});
  EXPECT_LE(report.get_number("/traffic/command/latency_ms/p50"), 53);
}

TEST(CommandLatencyTest, FeedbackOnFasterModemEndsHoldOfVideo) {
  const double latency_ms = compute_mean(
      {R"(duration_s = 3
robots = 3
operator = [{name = "driver", robots = [0, 3], delay_ms = 10, rate_mbps = 200}]
traffic = [{peer = "operator", priority = "low", rate_pps = 960, burst = 8},
           {peer = "operator", direction = "down", priority = "high", rate_pps = 20, size_bytes = 40}]
path = [{name = "a", delay_ms = 20, rate_mbps = 15, grant_interval_ms = 10, harq_percent = 10},
        {name = "b", delay_ms = 35, rate_mbps = 15, grant_interval_ms = 10, harq_percent = 10}])"},
      4,
      [](const Report& report) { return report.get_number("/takeovers/uplink/latency_ms/p50"); });
  EXPECT_LE(latency_ms, 50.5);
}

TEST(CommandLatencyTest, CommandsKeepThePromiseAfterPathDeath) {
  for (const std::string_view profile : {kResilient, kLowLatency}) {
    const Report report = simulate_parts({profile, kDrivenOnModems, R"(duration_s = 2.5
warmup_s = 2
robots = 50
event = [{at_s = 2, path = "a", state = "blackhole"}])"});
    EXPECT_GE(report.get_on_time_ratio("command"), kPromisedRatio) << profile;
  }
}

}  // namespace
}  // namespace mpdgram::simulator
