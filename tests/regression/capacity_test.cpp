// Loads that exceed a link, a policer or a shared bottleneck.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

/// Four robots send control datagrams and the flow "data" with `data_keys`, for 14 s.
Report simulate_load(std::string_view data_keys, std::string_view tables) {
  const std::string text = fmt::format(R"(duration_s = 14
robots = 4
clock_offset_ms = 5000
traffic = [{{name = "control", priority = "high", rate_pps = 50, size_bytes = 200}},
           {{name = "data", {}}}]
{})",
                                       data_keys, tables);
  return Report{scenario::parse_scenario(text, "capacity.toml").value()};
}

/// `fitting_ratio` is the share of the flow "data" for which there is capacity.
void expect_back_pressure(const Report& report, double fitting_ratio) {
  EXPECT_GE(report.get_number("/sent_on_time_ratio"), 0.98);
  EXPECT_GE(report.get_on_time_ratio("control"), 0.99);
  EXPECT_GE(report.get_number("/traffic/data/complete_burst_ratio"), 0.9 * fitting_ratio);
}

TEST(CapacityTest, OverloadOfAnyPriorityIsRefusedAndNotTransmitted) {
  for (const char* keys : {"priority = 'normal'", "priority = 'low', burst = 12"}) {
    SCOPED_TRACE(keys);
    // The links carry 555 datagrams per second beside the control traffic.
    expect_back_pressure(simulate_load(fmt::format("rate_pps = 720, {}", keys), R"(
      path = [{name = "a", delay_ms = 15, jitter_ms = 3, rate_mbps = 4},
              {name = "b", delay_ms = 25, jitter_ms = 3, rate_mbps = 2}])"),
                         555.0 / 720);
  }
}

TEST(CapacityTest, OverloadOfPolicerIsRefusedAndNotTransmitted) {
  for (const int burst : {1, 12}) {
    SCOPED_TRACE(burst);
    expect_back_pressure(simulate_load(fmt::format("rate_pps = 360, burst = {}", burst), R"(
      path = [{name = "a", delay_ms = 15, jitter_ms = 3, rate_mbps = 20, policer_mbps = 3}])"),
                         270.0 / 360);
  }
}

TEST(CapacityTest, OverloadOfPolicerLeavesNoQueueInSender) {
  const Report report = simulate_load("priority = 'low', rate_pps = 180, burst = 5", R"(
    warmup_s = 4
    path = [{name = "a", delay_ms = 15, rate_mbps = 8, policer_mbps = 1.2}])");
  EXPECT_LE(report.get_number("/latency_ms/p99"), 40);
}

TEST(CapacityTest, LargeFramesAreNotLateBehindShapers) {
  const Report report = simulate_load("priority = 'low', rate_pps = 630, burst = 63", R"(
    warmup_s = 5
    path = [{name = "a", delay_ms = 29, rate_mbps = 3.8, queue_ms = 1500, shaper_burst_bytes = 50000},
            {name = "b", delay_ms = 35, rate_mbps = 2.1, queue_ms = 1500, shaper_burst_bytes = 50000}])");
  expect_back_pressure(report, 555.0 / 630);
}

TEST(CapacityTest, RefusalsEndSoonAfterSlowPolicerDoes) {
  const Report report = simulate_load("priority = 'low', rate_pps = 200, burst = 4", R"(
    warmup_s = 12
    path = [{name = "a", delay_ms = 15, rate_mbps = 20}]
    event = [{at_s = 1, until_s = 4, path = "a", policer_mbps = 0.6}])");
  EXPECT_EQ(report.get_number("/refused"), 0);
}

TEST(CapacityTest, ReportedQueueAvoidsDipsBeforeFeedbackShowsThem) {
  const auto count_missed = [](std::string_view keys) {
    const Report report =
        simulate_load("priority = 'low', rate_pps = 200, burst = 2", fmt::format(R"(
      path = [{{name = "a", delay_ms = 30, rate_mbps = 8, {0}}},
              {{name = "b", delay_ms = 30, rate_mbps = 8, {0}}}]
      event = [{{at_s = 4, until_s = 4.5, path = "a", rate_mbps = 0.05}},
               {{at_s = 7, until_s = 7.5, path = "b", rate_mbps = 0.05}},
               {{at_s = 10, until_s = 10.5, path = "a", rate_mbps = 0.05}}])",
                                                                                 keys));
    return report.get_number("/offered") - report.get_number("/delivered");
  };
  EXPECT_LT(count_missed("queue_report_ms = 5"), 0.6 * count_missed("jitter_ms = 0"));
}

TEST(CapacityTest, BurstLossIsNoPolicer) {
  const Report report = simulate_load("priority = 'low', rate_pps = 330, burst = 11", R"(
    path = [{name = "a", delay_ms = 15, rate_mbps = 25, loss_percent = 5, loss_burst = 6}])");
  EXPECT_LE(report.get_number("/refused"), 0.002 * report.get_number("/offered"));
}

TEST(CapacityTest, SnapshotThatCannotArriveLeavesControlOnTime) {
  const Report report = simulate_load("priority = 'low', rate_pps = 1, size_bytes = 120000", R"(
    path = [{name = "a", delay_ms = 20, rate_mbps = 2}, {name = "b", delay_ms = 30, rate_mbps = 2}])");
  expect_back_pressure(report, 0);
}

TEST(CapacityTest, PaddingFindsRecoveryOfLinkThatWasTooSlowForAnyFrame) {
  const Report report = simulate_load("priority = 'low', rate_pps = 10, size_bytes = 30000", R"(
    path = [{name = "a", delay_ms = 20, rate_mbps = 20}]
    event = [{at_s = 0, until_s = 5, path = "a", rate_mbps = 0.8}])");
  // The link has recovered in 9 of the 12 measured seconds.
  expect_back_pressure(report, 9.0 / 12);
}

TEST(CapacityTest, ControlStaysOnTimeThroughOnsetWhateverTheWorkerCount) {
  // The failover puts 1.55 times its capacity on the backhaul, and each worker sees two robots.
  const Report report{scenario::parse_scenario(R"(
    duration_s = 7
    warmup_s = 4
    robots = 48
    gateways = 6
    gateway_workers = 4
    traffic = [{name = "control", priority = "high", rate_pps = 20, size_bytes = 200},
               {name = "video", priority = "low", rate_pps = 180, burst = 6}]
    bottleneck = [{name = "backhaul", rate_mbps = 60, queue_ms = 300}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 5, rate_mbps = 8},
            {name = "b", delay_ms = [25, 45], jitter_ms = 5, rate_mbps = 8, via = ["backhaul"]}]
    event = [{at_s = 4, path = "a", state = "blackhole"}])",
                                               "onset.toml")
                          .value()};
  EXPECT_GE(report.get_on_time_ratio("control"), 0.99);
  EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), 0.5);
}

TEST(CapacityTest, GrantCyclesThatCorrelateByChanceDoNotLimitFailover) {
  const Report report{scenario::parse_scenario(R"(
    duration_s = 8
    robots = 20
    traffic = [{priority = "low", rate_pps = 210, burst = 7, start_s = 3}]
    path = [{name = "a", delay_ms = 15, rate_mbps = 8},
            {name = "b", delay_ms = 11, rate_mbps = 10, grant_interval_ms = 40, harq_percent = 10}]
    event = [{at_s = 4, spread_s = 2, path = "a", state = "down"}])",
                                               "grants.toml")
                          .value()};
  EXPECT_EQ(report.get_number("/refused"), 0);
}

}  // namespace
}  // namespace mpdgram::simulator
