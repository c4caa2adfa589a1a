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

TEST(FaultlessPathTest, AgedBatchIsAdmittedLikeOneWithItsRemainingLifetime) {
  expect_on_time_without_fault(R"(
    traffic = [{rate_pps = 100}, {rate_pps = 18, burst = 6, lifetime_ms = 1000, age_ms = 850}]
    path = [{name = "a", delay_ms = 20, rate_mbps = 2}])");
}

TEST(FaultlessPathTest, SmallLastFragmentIsSentIfFullOneWouldBeLate) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 20
    warmup_s = 5
    robots = 2
    traffic = [{priority = "high", rate_pps = 50, size_bytes = 100},
               {name = "message", priority = "low", rate_pps = 4.7, size_bytes = 5175, lifetime_ms = 200}]
    path = [{name = "a", delay_ms = 45, rate_mbps = 0.5}])"},
                                       4, "message"),
            0.95);  // The message and the control that passes it leave about 2 ms.
}

TEST(FaultlessPathTest, StandbyTakesRestOfMessageThatControlHasDelayed) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 20
    warmup_s = 5
    robots = 2
    traffic = [{priority = "high", rate_pps = 20, size_bytes = 100},
               {name = "message", rate_pps = 3.1, size_bytes = 11542, lifetime_ms = 250, priority = "normal"}]
    path = [{name = "a", delay_ms = 10, jitter_ms = 2, rate_mbps = 0.5}, {name = "b", delay_ms = 35, rate_mbps = 20}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"},
                                       8, "message"),
            0.97);
}

TEST(FaultlessPathTest, SmallDatagramsAreNotPacedAtUnmeasuredRateBesideShortLifetime) {
  expect_on_time_without_fault(R"(
    robots = 3
    traffic = [{direction = "down", rate_pps = 50, burst = 5, size_bytes = 100, lifetime_ms = 2000},
               {direction = "down", rate_pps = 200, size_bytes = 100, lifetime_ms = 400, channel = 0},
               {direction = "down", rate_pps = 1, size_bytes = 16, lifetime_ms = 128}]
    path = [{name = "a", delay_ms = 5, rate_mbps = 1}, {name = "b", delay_ms = 80, jitter_ms = 15, rate_mbps = 3}]
    event = [{at_s = 0, path = "a", action = "set_priority", value = 1}])");
}

TEST(FaultlessPathTest, LongLifetimeFollowsFrequentControlToNarrowStandby) {
  const Report report = simulate_parts({R"(
    duration_s = 12
    warmup_s = 5
    traffic = [{priority = "high", rate_pps = 20, size_bytes = 100},
               {name = "status", priority = "high", rate_pps = 20, size_bytes = 200, lifetime_ms = 500},
               {priority = "low", rate_pps = 210, burst = 7, lifetime_ms = 500}]
    path = [{name = "a", delay_ms = 200, rate_mbps = 20}, {name = "b", delay_ms = 20, rate_mbps = 1}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"});
  EXPECT_GE(report.get_number("/traffic/status/on_time_ratio"), kPromisedRatio);
}

TEST(FaultlessPathTest, LongLifetimeStaysOnDistantPrimaryIfStandbyIsTooNarrow) {
  // The first flow exceeds the standby's rate. Each message of the second is too large for it.
  for (const std::string_view flow :
       {"rate_pps = 210\nburst = 7", "rate_pps = 0.7\nsize_bytes = 40000"}) {
    EXPECT_GE(compute_mean_on_time_ratio({R"(
      duration_s = 20
      warmup_s = 5
      robots = 2
      path = [{name = "a", delay_ms = 135, jitter_ms = 2, rate_mbps = 20}, {name = "b", delay_ms = 20, jitter_ms = 2, rate_mbps = 0.5}]
      event = [{at_s = 0, path = "b", action = "set_priority", value = 1}]
      [[traffic]]
      priority = "high"
      rate_pps = 2
      size_bytes = 100
      [[traffic]]
      name = "bulk"
      priority = "normal"
      lifetime_ms = 500)",
                                          flow},
                                         3, "bulk"),
              0.85)
        << flow;  // Control overtakes a few percent.
  }
}

TEST(FaultlessPathTest, ControlIsOnTimeOnLinkThatMediumLifetimeSaturates) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 30
    warmup_s = 5
    robots = 3
    traffic = [{name = "control", priority = "high", rate_pps = 20, size_bytes = 100},
               {priority = "normal", rate_pps = 43.1, size_bytes = 871, lifetime_ms = 250},
               {priority = "low", rate_pps = 27.9, burst = 3, lifetime_ms = 500}]
    path = [{name = "a", delay_ms = 45, jitter_ms = 2, rate_mbps = 0.3, queue_ms = 1000}])"},
                                       3, "control"),
            kPromisedRatio);
}

TEST(FaultlessPathTest, ProbesDisplaceNoRelayedCommandsOnNarrowPrimary) {
  const double ratio = compute_mean({R"(
    duration_s = 12
    warmup_s = 5
    traffic = [{peer = "operator", rate_pps = 20, size_bytes = 100},
               {peer = "operator", direction = "down", priority = "high", rate_pps = 50, size_bytes = 100},
               {peer = "operator", direction = "down", rate_pps = 60, size_bytes = 400}]
    path = [{name = "a", delay_ms = 10, rate_mbps = 20, queue_ms = 200}, {name = "b", delay_ms = 70, rate_mbps = 0.5}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1},
             {at_s = 0, path = "a", direction = "down", rate_mbps = 0.5}]
    operator = [{name = "alice", delay_ms = 20}])"},
                                    4, [](const Report& report) {
                                      return report.get_number("/takeovers/commands/on_time_ratio");
                                    });
  EXPECT_GE(ratio, kPromisedRatio);
}

TEST(FaultlessPathTest, RelayedCommandsOverflowToStandby) {
  const double ratio = compute_mean({R"(
    duration_s = 12
    warmup_s = 4
    robots = 2
    traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 50, size_bytes = 100},
               {direction = "down", peer = "operator", priority = "normal", rate_pps = 44, size_bytes = 1200, lifetime_ms = 200}]
    path = [{name = "a", delay_ms = 10, rate_mbps = 0.5, queue_ms = 200}, {name = "b", delay_ms = 30, jitter_ms = 2, rate_mbps = 0.5}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}]
    operator = [{name = "alice", delay_ms = 20, rate_mbps = 100}])"},
                                    4, [](const Report& report) {
                                      return report.get_number("/takeovers/commands/on_time_ratio");
                                    });
  EXPECT_GE(ratio, kPromisedRatio);
}

}  // namespace
}  // namespace mpdgram::simulator
