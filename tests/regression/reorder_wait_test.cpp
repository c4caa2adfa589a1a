// How long the reorder buffer waits for a missing datagram.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(ReorderWaitTest, DistantOperatorReceivesVideoOfSlowerPath) {
  for (const int delay_ms : {50, 55}) {
    const Report report = simulate_parts({fmt::format(R"(duration_s = 5
robots = 3
stated_clock_error_ms = 1
operator = [{{name = "alice", robots = [0, 3], delay_ms = {}, rate_mbps = 200}}]
traffic = [{{peer = "operator", rate_pps = 830, burst = [5, 8]}}]
path = [{{name = "a", delay_ms = 14, rate_mbps = 20, grant_interval_ms = 6, harq_percent = 10}},
        {{name = "b", delay_ms = 24, rate_mbps = 20, grant_interval_ms = 6, harq_percent = 10}}])",
                                                      delay_ms)});
    EXPECT_GE(report.get_number("/takeovers/uplink/on_time_ratio"), 0.9995) << delay_ms;
  }
}

TEST(ReorderWaitTest, PathDeathInterruptsTakeoverBriefly) {
  // Frames have more datagrams than a successor names, and the third path stays unused.
  const Report report = simulate_parts({R"(duration_s = 4
robots = 8
operator = [{name = "alice", robots = [0, 8], delay_ms = 10}]
traffic = [{peer = "operator", rate_pps = 420, burst = 14},
           {peer = "operator", direction = "down", priority = "high", rate_pps = 50, size_bytes = 100}]
path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10},
        {name = "b", delay_ms = 35, jitter_ms = 3, rate_mbps = 10},
        {name = "c", delay_ms = 45, jitter_ms = 3, rate_mbps = 10}]
event = [{at_s = 2.5, spread_s = 0.5, path = "a", state = "blackhole"}])"});
  EXPECT_LE(report.get_number("/takeovers/commands/longest_gap_ms/p50"), 80);
  EXPECT_LE(report.get_number("/takeovers/uplink/longest_gap_ms/p50"), 100);
}

}  // namespace
}  // namespace mpdgram::simulator
