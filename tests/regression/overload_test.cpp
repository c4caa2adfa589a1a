// Control traffic stays on time while a link or a shared queue is overloaded, in virtual time.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

double get_sent_on_time_ratio(const Report& report) {
  return report.get_number("/sent_on_time_ratio");
}

TEST(DrivenOverloadTest, YieldsToCrossTrafficThatDoesNot) {
  constexpr std::string_view kScenario = R"(
    duration_s = 20
    warmup_s = 8
    group = [{driven = true}]
    bottleneck = [{name = "cell", rate_mbps = 10}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, via = ["cell"]},
            {name = "b", delay_ms = 25, jitter_ms = 3, rate_mbps = 10, via = ["cell"]}]
    event = [{at_s = 3, bottleneck = "cell", cross_traffic_mbps = 8.5}])";
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, kScenario}, 10, "control"), 0.98);
  EXPECT_GE(compute_mean({kMixedTraffic, kScenario}, 10, get_sent_on_time_ratio), 0.98);
}

TEST(DrivenOverloadTest, RobotThatIsTakenOverUnderRateLimitGetsItsVideo) {
  // The cell carries the cameras, and half of the other video.
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 11
    warmup_s = 7
    robots = 8
    traffic = [{priority = "low", rate_pps = 180, burst = 6},
               {name = "cameras", rate_pps = 600, burst = 6, robots = [0, 2], start_s = 6}]
    bottleneck = [{name = "cell", rate_mbps = 40, queue_ms = 120}]
    path = [{name = "a", delay_ms = [15, 25], jitter_ms = 3, rate_mbps = 25, via = ["cell"]}]
    event = [{at_s = 2, until_s = 6, bottleneck = "cell", rate_mbps = 11},
             {at_s = 6, bottleneck = "cell", rate_mbps = 23},
             {at_s = 6, robots = [0, 2], action = "set_weight", value = 64}])"},
                                       4, "cameras"),
            0.995);
}

TEST(DrivenOverloadTest, ControlIsOnTimeWhileOnlyDrivenRobotsOverloadCell) {
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 20
    warmup_s = 5
    robots = 4
    group = [{driven = true}]
    bottleneck = [{name = "cell", rate_mbps = 20, queue_ms = 200}]
    path = [{name = "a", delay_ms = [20, 30], jitter_ms = 3, rate_mbps = 10, via = ["cell"]}]
    event = [{at_s = 3, bottleneck = "cell", rate_mbps = 5}])"},
                                       6, "control"),
            0.995);
}

TEST(DrivenOverloadTest, EvenTrafficDoesNotOverfillItsOwnLink) {
  // The link carries 72% of the traffic.
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 12
    warmup_s = 4
    group = [{driven = true}]
    path = [{name = "a", delay_ms = 15, rate_mbps = 10, queue_ms = 500}]
    event = [{at_s = 3, path = "a", direction = "up", rate_mbps = 1.5}])"},
                                       10),
            0.85 * 0.72);
}

TEST(ShortBufferTest, RobotsThatStartOnFullBufferTransmitOnlyWhatArrives) {
  constexpr std::string_view kScenario = R"(
    duration_s = 10
    warmup_s = 4
    robots = 20
    group = [{start_s = 0.5}]
    bottleneck = [{name = "hop", rate_mbps = 15.5, queue_ms = 20}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["hop"]},
            {name = "b", delay_ms = [25, 40], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}])";
  for (int seed = 211; seed < 231; ++seed) {
    SCOPED_TRACE(seed);
    const Report report = simulate_parts({kMixedTraffic, kScenario}, seed);
    EXPECT_GE(get_sent_on_time_ratio(report), 0.98);
    EXPECT_GE(report.get_number("/bottlenecks/hop/utilization"), 0.9);
  }
}

TEST(ShortBufferTest, RobotKeepsItsShareBesideBulkFlows) {
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 24
    warmup_s = 8
    bottleneck = [{name = "hop", rate_mbps = 5, queue_ms = 10}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 20, via = ["hop"]}]
    event = [{at_s = 4, bottleneck = "hop", bulk_flows = 3}])"},
                                       8, "video"),
            0.55);  // What a quarter of the hop leaves for video.
}

TEST(ShortBufferTest, TwoOverloadedHopsDropFewDatagrams) {
  constexpr std::string_view kScenario = R"(
    duration_s = 16
    warmup_s = 4
    robots = 12
    bottleneck = [{name = "a", rate_mbps = 6, queue_ms = 20},
                  {name = "b", rate_mbps = 6, queue_ms = 20}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["a"]},
            {name = "b", delay_ms = [25, 40], jitter_ms = 3, rate_mbps = 10, via = ["b"]}])";
  EXPECT_GE(compute_mean({kMixedTraffic, kScenario}, 4, get_sent_on_time_ratio), 0.97);
  // The hops carry 52% of the load.
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, kScenario}, 4), 0.9 * 0.52);
}

TEST(ShortBufferTest, TwoOverloadedHopsDropUnderTwoPercent) {
  const double ratio = compute_mean({kMixedTraffic, R"(
    duration_s = 10
    warmup_s = 3
    robots = 12
    bottleneck = [{name = "hop-a", rate_mbps = 6, queue_ms = 20}, {name = "hop-b", rate_mbps = 6, queue_ms = 20}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["hop-a"]},
            {name = "b", delay_ms = [25, 40], jitter_ms = 3, rate_mbps = 10, via = ["hop-b"]}])"},
                                    6, get_sent_on_time_ratio);
  EXPECT_GE(ratio, 0.98);
}

TEST(ShortBufferTest, RadioLossFromTheStartIsTolerated) {
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 10
    warmup_s = 2
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, loss_percent = 15}])"},
                                       10),
            0.95 * 0.85);
}

TEST(GatewayOverloadTest, LimitOfOnlyRobotEndsAfterBriefOverload) {
  for (int seed = 1; seed <= 6; ++seed) {
    const Report report = simulate_parts({R"(
      duration_s = 10
      warmup_s = 7
      path = [{name = "a", delay_ms = 42}, {name = "b", delay_ms = 43}, {name = "c", delay_ms = 20}]
      traffic = [{priority = "low", rate_pps = 31}, {rate_pps = 50}, {rate_pps = 83}]
      event = [{at_s = 1.6, until_s = 2, gateway = 0, capacity_pps = 88}])"},
                                         seed);
    EXPECT_EQ(report.get_on_time_ratio(), 1) << seed;
  }
}

constexpr std::string_view kSharedHop = R"(
  robots = 8
  bottleneck = [{name = "hop", rate_mbps = 25, queue_ms = 100}]
  path = [{name = "a", delay_ms = 15, jitter_ms = 5, rate_mbps = 8, via = ["hop"]}])";

TEST(BulkFlowTest, RobotsKeepTheirTraffic) {
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, kSharedHop, R"(
    duration_s = 20
    warmup_s = 9
    event = [{at_s = 4, bottleneck = "hop", bulk_flows = 1}])"},
                                       4),
            0.95);
}

TEST(BulkFlowTest, OverloadAfterItsEndLeavesControlOnTime) {
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, kSharedHop, R"(
    duration_s = 18
    warmup_s = 11
    event = [{at_s = 4, until_s = 10, bottleneck = "hop", bulk_flows = 1},
             {at_s = 10, bottleneck = "hop", rate_mbps = 10}])"},
                                       4, "control"),
            kPromisedRatio);
}

TEST(SlowLinkTest, ControlIsOnTimeBesideOverloadWithLongLifetime) {
  for (const double rate_mbps : {0.2, 0.3}) {
    const std::string tables = fmt::format(R"(
      duration_s = 20
      warmup_s = 8
      traffic = [{{name = "control", priority = "high", rate_pps = 25, size_bytes = 100}},
                 {{name = "sensor", rate_pps = 60, lifetime_ms = 400}}]
      path = [{{name = "a", delay_ms = 25, jitter_ms = 2, rate_mbps = {}, queue_ms = 2000}}])",
                                           rate_mbps);
    EXPECT_GE(compute_mean_on_time_ratio({tables}, 6, "control"), kPromisedRatio) << rate_mbps;
    // Control and feedback take 50 kbit/s, and the sensor offers 630.
    EXPECT_GE(compute_mean_on_time_ratio({tables}, 6, "sensor"), 0.9 * (rate_mbps - 0.05) / 0.63);
  }
}

TEST(PolicedLinkTest, NormalPriorityIsNotRefusedWhileLowIsSent) {
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 14
    warmup_s = 6
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, policer_mbps = 1.5}])"},
                                       5, "sensor"),
            kPromisedRatio);
}

TEST(PolicedLinkTest, PaddingInsteadOfKeyframesMeasuresPolicerAgain) {
  // The policer is known after the warm-up. Each keyframe that meets it unprepared costs 0.15%.
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 90
    warmup_s = 20
    traffic = [{rate_pps = 150, burst = [2, 8], keyframe_interval_s = 2, keyframe_burst = 25}]
    path = [{name = "a", delay_ms = 12, jitter_ms = 5, rate_mbps = 20, policer_mbps = 3},
            {name = "b", delay_ms = 25, jitter_ms = 5, rate_mbps = 12}])"},
                                       10),
            0.9991);
}

TEST(SharedHopTest, FramesOfLowPriorityLeaveRoomForNormalPriority) {
  // Control and sensor data take 35% of the hop. About one seed in 300 has only 95 to 98% on time.
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 14
    warmup_s = 6
    robots = 12
    bottleneck = [{name = "hop", rate_mbps = 12, queue_ms = 200}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}])"},
                                       20, "sensor"),
            kPromisedRatio);
}

TEST(SlowLinkTest, ControlIsOnTimeBesideSensorData) {
  constexpr std::string_view kLink = R"(
    duration_s = 20
    warmup_s = 8
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, up = {rate_mbps = 0.128, queue_ms = 2000}}])";
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, kLink}, 5, "control"), kPromisedRatio);
  // Control and feedback leave room for a fifth of the sensor data.
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, kLink}, 5, "sensor"), 0.1);
  for (const std::string_view size : {"size_bytes = 1200", "size_bytes = 500"}) {
    SCOPED_TRACE(size);
    EXPECT_GE(compute_mean_on_time_ratio({kLink, R"(
      [[traffic]]
      name = "control"
      priority = "high"
      rate_pps = 20
      size_bytes = 200
      [[traffic]]
      direction = "down"
      priority = "high"
      rate_pps = 50
      size_bytes = 100
      [[traffic]]
      rate_pps = 30)",
                                          size},
                                         10, "control"),
              kPromisedRatio);
  }
}

TEST(OverloadTest, EndOfDrainDoesNotAdmitLargeBatchesOfAllRobotsAtOnce) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 12
    warmup_s = 4
    robots = 6
    traffic = [{name = "control", priority = "high", rate_pps = 50, size_bytes = 100},
               {priority = "low", rate_pps = 90, burst = 10, lifetime_ms = 1000}]
    bottleneck = [{name = "hop", rate_mbps = 1.5, queue_ms = 200}]
    path = [{name = "a", delay_ms = 45, rate_mbps = 10, via = ["hop"]}])"},
                                                  12, "control");
  EXPECT_GE(ratio, 0.75);
}

TEST(SlowLinkTest, MessageThatOnceOverflowedBufferIsAdmittedAgain) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 14
    warmup_s = 5
    robots = 2
    traffic = [{priority = "high", rate_pps = 20, size_bytes = 100, lifetime_ms = 80},
               {priority = "low", rate_pps = 1.9, size_bytes = 29078, lifetime_ms = 300}]
    path = [{name = "a", delay_ms = 10, rate_mbps = 1}])"},
                                                  4);
  EXPECT_GE(ratio, kPromisedRatio);
}

// The limits that docs/measurements.md states.

TEST(SenderLimitTest, MostOfRateReturnsSoonAfterPolicerEnds) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 17
    warmup_s = 14
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}]
    event = [{at_s = 3, until_s = 13, path = "a", policer_mbps = 1.5, policer_burst_bytes = 25000}])"},
                                                  5);
  EXPECT_GE(ratio, 0.92);
}

TEST(SenderLimitTest, ControlMissesAtMost210MillisecondsWhenCapacityFallsToThird) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 6
    warmup_s = 5
    robots = 16
    bottleneck = [{name = "hop", rate_mbps = 60, queue_ms = 200}]
    path = [{name = "a", delay_ms = [20, 35], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}]
    event = [{at_s = 5, bottleneck = "hop", rate_mbps = 10.3}])"},
                                                  8, "control");
  EXPECT_GE(ratio, 0.79);
}

TEST(SenderLimitTest, LargeFleetThatStartsOnFullShortBufferLosesFewDatagrams) {
  const Report report = simulate_parts({kMixedTraffic, R"(
    duration_s = 6
    warmup_s = 2.5
    robots = 60
    group = [{start_s = 0.5}]
    bottleneck = [{name = "hop", rate_mbps = 46, queue_ms = 20}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["hop"]},
            {name = "b", delay_ms = [25, 40], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}])"});
  EXPECT_GE(get_sent_on_time_ratio(report), 0.92);
}

TEST(SenderLimitTest, UnknownPolicerOfSecondPathDropsFewDatagrams) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 5
    robots = 4
    traffic = [{priority = "low", rate_pps = 140, burst = 4, start_s = 3}]
    path = [{name = "a", delay_ms = 21, jitter_ms = 10, rate_mbps = 2.2},
            {name = "b", delay_ms = 40, policer_mbps = 0.385}])"},
                                                  3);
  EXPECT_GE(ratio, 0.95);
}

}  // namespace
}  // namespace mpdgram::simulator
