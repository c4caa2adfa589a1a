// Batches through a gateway. Report fails a test on any violation, such as `interrupted_batch`.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(RelayedBatchTest, BatchThatBuildsBacklogOnOperatorLinkArrivesWhole) {
  const Report report = simulate_parts({R"(duration_s = 8
path = [{name = "lte", delay_ms = 15}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 1.5}]
traffic = [{peer = "operator", priority = "high", rate_pps = 40, size_bytes = 100},
           {peer = "operator", rate_pps = 5, size_bytes = 100, lifetime_ms = 500},
           {peer = "operator", rate_pps = 24, burst = 30, lifetime_ms = 1000}])"});
  EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1);
}

TEST(RelayedBatchTest, StreamPassesDeferredBatchesWithoutInterruptingThem) {
  const Report report = simulate_parts({R"(duration_s = 7
gateways = 2
path = [{name = "lte", delay_ms = 15}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 4}]
traffic = [{peer = "operator", rate_pps = 100, size_bytes = 100, lifetime_ms = 2000},
           {peer = "operator", rate_pps = 20, burst = 10, size_bytes = 10000, lifetime_ms = 2000}]
event = [{at_s = 3.2, gateway = 0, action = "drain"}])"});
  EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1);
}

TEST(RelayedBatchTest, SlowBatchOfCommandsArrivesWhole) {
  const Report report = simulate_parts({R"(duration_s = 10
path = [{name = "lte", delay_ms = 15, rate_mbps = 2.5}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 1}]
traffic = [{direction = "down", peer = "operator", rate_pps = 100, size_bytes = 50},
           {direction = "down", peer = "operator", rate_pps = 65, size_bytes = 1000, burst = 130, lifetime_ms = 2000, start_s = 1}])"});
  EXPECT_GT(report.get_value("/takeovers/commands/delivered"), 600);
}

TEST(RelayedBatchTest, LossPutsNoDatagramInsideBatchOfCommands) {
  const Report report = simulate_parts({R"(duration_s = 8
path = [{name = "lte", delay_ms = 15, rate_mbps = 2}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 6, loss_percent = 5}]
traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 200, size_bytes = 50},
           {direction = "down", peer = "operator", rate_pps = 100, size_bytes = 50},
           {direction = "down", peer = "operator", rate_pps = 100, burst = 20, lifetime_ms = 1000}])"});
  EXPECT_GT(report.get_number("/takeovers/commands/on_time_ratio"), 0.8);
}

TEST(RelayedBatchTest, LowBatchesOnFullOperatorLinkDoNotPauseStream) {
  const Report report = simulate_parts({R"(duration_s = 8
path = [{name = "lte", delay_ms = 15}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 0.5}]
traffic = [{peer = "operator", priority = "high", rate_pps = 40, size_bytes = 100},
           {peer = "operator", priority = "low", rate_pps = 300, burst = 10, lifetime_ms = 2000, start_s = 1}])"});
  // The first batches precede the measurement of the link, and cause the longest gap.
  EXPECT_LT(report.get_number("/takeovers/uplink/longest_gap_ms/max"), 300);
  EXPECT_GT(report.get_value("/takeovers/uplink/delivered"), 400);
}

TEST(RelayedBatchTest, AdmissionAllowsForHigherPriorityDuringWholeWait) {
  const Report report = simulate_parts({R"(duration_s = 8
path = [{name = "lte", delay_ms = 15, rate_mbps = 3}]
traffic = [{rate_pps = 180, burst = 6},
           {name = "bulk", priority = "low", rate_pps = 300, burst = 10, lifetime_ms = 1000}])"});
  EXPECT_GT(report.get_number("/traffic/bulk/complete_burst_ratio"), 0.3);
}

}  // namespace
}  // namespace mpdgram::simulator
