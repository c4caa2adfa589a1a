// The measures against path deaths and overtaking must cost nothing while no path fails.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

void expect_on_time_without_fault(std::string_view tables) {
  EXPECT_GE(compute_mean_on_time_ratio({"duration_s = 16\nwarmup_s = 4", tables}, 2),
            kPromisedRatio);
}

TEST(FaultlessPathTest, HoldEndsForHigherPriorityOnSameChannel) {
  expect_on_time_without_fault(R"(
    robots = 12
    traffic = [{rate_pps = 10, size_bytes = 200, channel = 0},
               {priority = "high", rate_pps = 7, size_bytes = 100, lifetime_ms = 100, channel = 0}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 2}, {name = "b", delay_ms = 20, jitter_ms = 2}])");
}

TEST(FaultlessPathTest, JitterMovesNothingToBadPath) {
  expect_on_time_without_fault(R"(
    robots = 3
    traffic = [{priority = "high", rate_pps = 20, size_bytes = 200}, {rate_pps = 180}]
    path = [{name = "a", delay_ms = 15, jitter_ms = 30, rate_mbps = 10},
            {name = "b", delay_ms = 50, jitter_ms = 60, rate_mbps = 1}])");
}

TEST(FaultlessPathTest, RareFrameThatNeedsDistantPathIsNotHeld) {
  expect_on_time_without_fault(R"(
    robots = 3
    traffic = [{rate_pps = 24, burst = 12}]
    path = [{name = "a", delay_ms = 45, rate_mbps = 2}, {name = "b", delay_ms = 80, rate_mbps = 20}])");
}

TEST(FaultlessPathTest, ProbesOfLightTrafficFitNarrowSharedHop) {
  expect_on_time_without_fault(R"(
    robots = 20
    traffic = [{rate_pps = 1.13, size_bytes = 200}, {rate_pps = 0.87, size_bytes = 200}]
    bottleneck = [{name = "hop", rate_mbps = 10, queue_ms = 300}]
    path = [{name = "a", delay_ms = 40, via = ["hop"]}, {name = "b", delay_ms = 45, via = ["hop"]}]
    event = [{at_s = 2, bottleneck = "hop", rate_mbps = 0.4}])");
}

TEST(FaultlessPathTest, MessagesStayOffStandbyThatLeavesControlNoSlack) {
  expect_on_time_without_fault(R"(
    robots = 3
    traffic = [{priority = "high", rate_pps = 15, size_bytes = 100, lifetime_ms = 60},
               {rate_pps = 2, size_bytes = 60000, lifetime_ms = 1000}]
    path = [{name = "a", delay_ms = 35, jitter_ms = 2, rate_mbps = 10},
            {name = "b", delay_ms = 25, jitter_ms = 5, rate_mbps = 2}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])");
}

}  // namespace
}  // namespace mpdgram::simulator
