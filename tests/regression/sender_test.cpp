// What the sender does on radio links and busy hosts with default settings, in virtual time. A
// threshold follows from a requirement or from a link's capacity, never from a previous result.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/duration_math.h"
#include "known_issues/expected_failure.h"
#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kSmallFleet = R"(
  duration_s = 12
  robots = 4)";
/// 1.9 Mbit/s.
constexpr std::string_view kVideoTraffic = R"(
  traffic = [{name = "control", priority = "high", rate_pps = 25, size_bytes = 300},
             {name = "video", priority = "low", rate_pps = 180, burst = 6}])";
constexpr std::string_view kOnePath = R"(
  path = [{name = "a", delay_ms = 18, jitter_ms = 3, rate_mbps = 10}])";
constexpr std::string_view kTwoPaths = R"(
  path = [{name = "a", delay_ms = 12, jitter_ms = 3, rate_mbps = 10},
          {name = "b", delay_ms = 28, jitter_ms = 3, rate_mbps = 10}])";

/// Returns events with `keys` that last `duration_s`, every `period_s` from 3 to 10 s.
std::string repeat_event(std::string_view keys, double duration_s, double period_s) {
  std::string text;
  for (int index = 0; index * period_s < 7; ++index) {
    const double start_s = 3 + index * period_s;
    text += fmt::format("[[event]]\nat_s = {}\nuntil_s = {}\n{}\n", start_s, start_s + duration_s,
                        keys);
  }
  return text;
}

constexpr std::string_view kLinkStall = "path = 'a'\nrate_mbps = 0";
constexpr std::string_view kGatewayStall = "gateway = 0\naction = 'pause'";
constexpr std::string_view kRobotStall = "robots = [0, 4]\naction = 'pause'";

void expect_no_refusal(const Report& report) {
  EXPECT_EQ(report.get_number("/refused"), 0) << report.get_value("/refusals");
  EXPECT_GE(report.get_on_time_ratio(), kPromisedRatio);
}

/// Expects the delivery of all datagrams that were offered from `start` to `end`.
void expect_full_rate(const Report& report, Duration start, Duration end) {
  for (Duration time = start; time < end; time += 100ms) {
    const auto& interval = report.get_value("/timeline").at(time / 100ms);
    EXPECT_GT(interval.at("offered"), 0);
    EXPECT_EQ(interval.at("delivered"), interval.at("offered")) << interval;
  }
}

TEST(LevelDelayTest, HandoverToSlowerCellCausesNoRefusal) {
  for (const char* profile : {"profile = 'resilient'", "profile = 'economy'"}) {
    SCOPED_TRACE(profile);
    expect_no_refusal(simulate_parts({profile, kSmallFleet, kVideoTraffic, kOnePath, R"(
      event = [{at_s = 4, until_s = 4.04, path = "a", rate_mbps = 0},
               {at_s = 4, path = "a", direction = "up", delay_ms = 53}])"}));
  }
}

TEST(LevelDelayTest, GrantCycleAndHarqCauseNoRefusal) {
  expect_no_refusal(simulate_parts({kSmallFleet, kVideoTraffic, R"(
    [[path]]
    name = "a"
    delay_ms = 14
    rate_mbps = 10
    grant_interval_ms = [10, 25]
    harq_percent = 8)"}));
}

TEST(LevelDelayTest, PromotionOfIdleModemCausesNoRefusal) {
  expect_no_refusal(simulate_parts({kSmallFleet, R"(
    traffic = [{rate_pps = 180, burst = 6, start_s = 7}]
    [[path]]
    name = "a"
    delay_ms = 14
    rate_mbps = 10
    idle_timeout_s = 0.2
    promotion_ms = 50)"}));
}

TEST(LevelDelayTest, UploadOnOneOfTwoPathsCausesNoRefusal) {
  expect_no_refusal(simulate_parts({kSmallFleet, kVideoTraffic, R"(
    bottleneck = [{name = "modem", rate_mbps = 12, queue_ms = 400, robots_per_instance = 1}]
    path = [{name = "a", delay_ms = 16, via = ["modem"]},
            {name = "b", delay_ms = 28, rate_mbps = 10}]
    event = [{at_s = 4, bottleneck = "modem", bulk_flows = 1}])"}));
}

constexpr std::string_view kShortQueueUpload = R"(
  bottleneck = [{name = "modem", rate_mbps = 12, queue_ms = 55, robots_per_instance = 1}]
  path = [{name = "a", delay_ms = 16, via = ["modem"]}]
  event = [{at_s = 4, bottleneck = "modem", bulk_flows = 1}])";

TEST(LevelDelayTest, UploadThatFillsShortQueueCausesNoRefusalInAnyRun) {
  // About one seed in 18 fails, so the first one that does ends a long series.
  double refused_count = 0;
  for (int seed = 211; seed < 361 && refused_count == 0; ++seed) {
    refused_count = simulate_parts({kSmallFleet, kVideoTraffic, kShortQueueUpload}, seed)
                        .get_number("/refused");
  }
  expect_known_issue("An upload on the same modem can cause refusals", refused_count == 0,
                     fmt::format("{} datagrams were refused", refused_count));
}

TEST(LevelDelayTest, UploadThatFillsShortQueueRarelyCausesRefusals) {
  int refusing_run_count = 0;
  for (int seed = 211; seed < 220; ++seed) {
    SCOPED_TRACE(seed);
    const Report report = simulate_parts({kSmallFleet, kVideoTraffic, kShortQueueUpload}, seed);
    if (report.get_number("/refused") > 0) {
      EXPECT_LE(++refusing_run_count, 1);
      EXPECT_LE(report.get_number("/refused"), 0.03 * report.get_number("/offered"));
      continue;
    }
    // The upload overflows the queue, and no other path avoids those drops.
    EXPECT_GE(report.get_on_time_ratio() + report.get_number("/bottlenecks/modem/drop_ratio"),
              kPromisedRatio);
  }
}

TEST(SharedQueueTest, RobotsWithTwoPathsThroughOneCellGetEqualShares) {
  constexpr std::string_view kScenario = R"(
    duration_s = 20
    warmup_s = 8
    robots = 16
    traffic = [{name = "control", priority = "high", rate_pps = 25, size_bytes = 300},
               {name = "sensor", rate_pps = 30},
               {name = "video", priority = "low", rate_pps = 150, burst = 5}]
    bottleneck = [{name = "cell", rate_mbps = 18, queue_ms = 300}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["cell"]},
            {name = "b", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["cell"]}])";
  constexpr int kSeedCount = 6;
  double index_sum = 0;
  for (int seed = 211; seed < 211 + kSeedCount; ++seed) {
    index_sum += simulate_parts({kScenario}, seed).get_number("/jain_index");
  }
  EXPECT_GE(index_sum / kSeedCount, 0.98);
}

TEST(SharedQueueTest, RobotsWithOnlyVideoOnTwoPathsThroughOneCellGetSimilarSharesInEveryRun) {
  constexpr std::string_view kScenario = R"(
    duration_s = 25
    warmup_s = 10
    robots = 16
    bottleneck = [{name = "cell", rate_mbps = 18, queue_ms = 300}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["cell"]},
            {name = "b", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["cell"]}])";
  // About one seed in 20 is below 0.98.
  for (int seed = 273; seed < 277; ++seed) {
    EXPECT_GE(simulate_parts({kVideoTraffic, kScenario}, seed).get_number("/jain_index"), 0.96)
        << seed;
  }
}

TEST(SharedQueueTest, FailoverOntoFullBackhaulKeepsMostControlOnTime) {
  // The backhaul is full at 36% of the traffic.
  const double ratio = compute_mean_on_time_ratio({kVideoTraffic, R"(
    duration_s = 10
    warmup_s = 8
    robots = 40
    bottleneck = [{name = "backhaul", rate_mbps = 28, queue_ms = 300}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 4, rate_mbps = 10},
            {name = "b", delay_ms = [25, 40], jitter_ms = 4, rate_mbps = 10, via = ["backhaul"]}]
    event = [{at_s = 8, path = "a", state = "blackhole"}])"},
                                                  16, "control");
  EXPECT_GE(ratio, 0.93);
}

TEST(SharedQueueTest, EarlierDelaySpikeCausesNoSecondOverloadAfterFailover) {
  const Report report = simulate_parts({kVideoTraffic, R"(
    duration_s = 8
    warmup_s = 6
    robots = 40
    bottleneck = [{name = "backhaul", rate_mbps = 50, queue_ms = 300}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 4, rate_mbps = 10},
            {name = "b", delay_ms = [25, 40], jitter_ms = 4, rate_mbps = 10, via = ["backhaul"]}]
    event = [{at_s = 4, until_s = 4.06, bottleneck = "backhaul", rate_mbps = 1},
             {at_s = 6, path = "a", state = "blackhole"}])"});
  EXPECT_GE(report.get_on_time_ratio("control"), 0.98);
  // The backhaul carries 64% of the load.
  EXPECT_GE(report.get_number("/events/1/next_500ms_on_time_ratio"), 0.85 * 0.64);
}

TEST(SharedQueueTest, FullRateReturnsSoonAfterShortDipOfCapacity) {
  const Report report = simulate_parts({kVideoTraffic, R"(
    duration_s = 8
    robots = 20
    bottleneck = [{name = "backhaul", rate_mbps = 100}]
    path = [{name = "a", delay_ms = 30, jitter_ms = 3, rate_mbps = 10, via = ["backhaul"]}]
    event = [{at_s = 4, until_s = 4.3, bottleneck = "backhaul", rate_mbps = 26}])"});
  expect_full_rate(report, 4300ms + 1200ms, 8s);
}

/// Expects the full rate from `recovery_time` after the shared hop of 20 robots with two paths has
/// had `rate_mbps` for 500 ms. Their load is 38 Mbit/s.
void expect_recovery_from_dip(int rate_mbps, Duration recovery_time) {
  constexpr std::string_view kFleet = R"(
    duration_s = 8
    robots = 20
    bottleneck = [{name = "hop", rate_mbps = 100, queue_ms = 500}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["hop"]},
            {name = "b", delay_ms = [20, 35], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}]
    [[event]]
    at_s = 4
    until_s = 4.5
    bottleneck = "hop"
    direction = "up")";
  const std::string rate = fmt::format("rate_mbps = {}", rate_mbps);
  for (int seed = 211; seed < 215; ++seed) {
    SCOPED_TRACE(seed);
    expect_full_rate(simulate_parts({kVideoTraffic, kFleet, rate}, seed), 4500ms + recovery_time,
                     8s);
  }
}

TEST(SharedQueueTest, FullRateReturnsSoonAfterDeepDipOfCapacity) {
  expect_recovery_from_dip(14, 1500ms);
}

TEST(SharedQueueTest, LimitEndsWithQueueAfterStallOfSharedHop) {
  expect_recovery_from_dip(5, 500ms);
}

TEST(StallTest, RepeatedShortStallsCauseNoRefusal) {
  for (const std::string_view stall : {kLinkStall, kGatewayStall, kRobotStall}) {
    SCOPED_TRACE(stall);
    expect_no_refusal(
        simulate_parts({kSmallFleet, kVideoTraffic, kOnePath, repeat_event(stall, 0.085, 0.33)}));
  }
}

TEST(StallTest, FullRateReturnsWithin100Milliseconds) {
  for (const std::string_view stall : {kLinkStall, kGatewayStall, kRobotStall}) {
    SCOPED_TRACE(stall);
    const Report report =
        simulate_parts({kSmallFleet, kVideoTraffic, kOnePath, repeat_event(stall, 0.3, 2)});
    for (const Duration start : {3s, 5s, 7s, 9s}) {
      expect_full_rate(report, start + 300ms + 100ms, start + 1900ms);
    }
  }
}

TEST(StallTest, StallingPathIsAvoided) {
  // A sender that stayed on the faster path would miss over 10%.
  expect_no_refusal(simulate_parts(
      {kSmallFleet, kVideoTraffic, kTwoPaths, repeat_event(kLinkStall, 0.25, 0.55)}));
}

TEST(StallTest, CommandsAvoidModemInDrx) {
  expect_no_refusal(simulate_parts({R"(
    duration_s = 60
    robots = 6
    traffic = [{direction = "down", priority = "high", rate_pps = 4, size_bytes = 80}]
    path = [{name = "a", delay_ms = 10, drx_cycle_ms = 256}, {name = "b", delay_ms = 30}])"}));
}

TEST(IdlePathTest, BriefLossAtStartOfVideoCausesNoLaterRefusal) {
  const Report report = simulate_parts({kSmallFleet, kOnePath, R"(
    traffic = [{rate_pps = 1, size_bytes = 100},
               {priority = "low", rate_pps = 180, burst = 6, start_s = 7}]
    event = [{at_s = 6.9, until_s = 7.2, path = "a", loss_percent = 40}])"});
  expect_full_rate(report, 7300ms, 12s);
}

void expect_steady_feedback_within_limits(int burst) {
  for (const std::string_view paths : {kOnePath, kTwoPaths}) {
    SCOPED_TRACE(paths);
    const Report report = simulate_parts(
        {kSmallFleet, paths, fmt::format("[[traffic]]\nrate_pps = 210\nburst = {}", burst)});
    expect_no_refusal(report);
    EXPECT_LE(report.get_number("/feedback_packets/down") / report.get_number("/offered"), 0.25);
    EXPECT_LE(report.get_number("/wire_overhead_ratio"), 0.145);
  }
}

TEST(FeedbackCostTest, VideoFramesStayWithinLimits) { expect_steady_feedback_within_limits(7); }

TEST(FeedbackCostTest, EvenlySpacedDatagramsStayWithinLimits) {
  expect_steady_feedback_within_limits(1);
}

/// Expects that each datagram adds at most `max_ratio` feedback packets to those of an idle
/// connection.
void expect_proportional_feedback(int rate_pps, double max_ratio) {
  const auto count_feedback_packets = [](const Report& report) {
    return report.get_number("/feedback_packets/up") + report.get_number("/feedback_packets/down");
  };
  const Report idle = simulate_parts({kSmallFleet, kTwoPaths, "traffic = [{rate_pps = 0}]"});
  const Report report =
      simulate_parts({kSmallFleet, kTwoPaths,
                      fmt::format("[[traffic]]\nrate_pps = {}\nsize_bytes = 150", rate_pps)});
  expect_no_refusal(report);
  EXPECT_LE(count_feedback_packets(report) - count_feedback_packets(idle),
            max_ratio * report.get_number("/offered"));
}

// Each has an acknowledgement, and the unused path has one answered probe per second.
TEST(FeedbackCostTest, IsolatedDatagramsNeedNoProbes) { expect_proportional_feedback(2, 2); }

TEST(FeedbackCostTest, LightTelemetryNeedsNoProbes) { expect_proportional_feedback(10, 1); }

TEST(DrivenRobotTest, DefaultLeaseKeepsVideoOnOverloadedBackhaul) {
  // The driven robots' video takes a third of the backhaul, and the total load is 1.7 times it.
  constexpr std::string_view kScenario = R"(
    duration_s = 12
    warmup_s = 4
    robots = 20
    group = [{robots = [0, 2], driven = true}]
    traffic = [{name = "driven", priority = "low", rate_pps = 390, burst = 13, robots = [0, 2]},
               {name = "other", priority = "low", rate_pps = 180, burst = 6, robots = [2, 20]}]
    bottleneck = [{name = "backhaul", rate_mbps = 60, queue_ms = 100}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 20, via = ["backhaul"]}]
    event = [{at_s = 2, bottleneck = "backhaul", rate_mbps = 24}])";
  for (int seed = 211; seed < 236; ++seed) {
    SCOPED_TRACE(seed);
    const Report report = simulate_parts({kScenario}, seed);
    EXPECT_GE(report.get_on_time_ratio("driven"), 0.98);
    // The other two thirds can carry 47% of the other robots' video.
    EXPECT_GE(report.get_on_time_ratio("other"), 0.7 * 0.47);
  }
}

TEST(DrivenRobotTest, ControlHasMedianLatencyOfFastestPath) {
  const auto measure_median_ms = [](std::string_view paths) {
    return simulate_parts({kSmallFleet, "group = [{driven = true}]", kVideoTraffic, paths})
        .get_number("/traffic/control/latency_ms/p50");
  };
  EXPECT_LE(
      measure_median_ms(kTwoPaths),
      1 + measure_median_ms("path = [{delay_ms = 12, jitter_ms = 3, rate_mbps = 10, name = 'a'}]"));
}

/// Expects the promise in the first 500 ms after the faster path dies silently, whether the other
/// path is a primary or a standby.
void expect_promise_after_path_death(std::string_view fleet, int death_time_s = 3) {
  for (const int priority : {3, 1}) {
    const Report report =
        simulate_parts({fmt::format("duration_s = {}.6", death_time_s + 1), fleet, kTwoPaths,
                        fmt::format(R"(
      event = [{{at_s = {}, spread_s = 1, path = "a", state = "blackhole"}},
               {{at_s = 0, path = "b", action = "set_priority", value = {}}}])",
                                    death_time_s, priority)});
    EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio) << priority;
  }
}

TEST(DrivenRobotTest, SparseCommandsSurvivePathDeath) {
  expect_promise_after_path_death(R"(
    robots = 200
    group = [{driven = true}]
    traffic = [{direction = "down", priority = "high", rate_pps = 10, size_bytes = 100}])");
}

TEST(DrivenRobotTest, VideoSurvivesPathDeath) {
  expect_promise_after_path_death(
      fmt::format("robots = 40\ngroup = [{{driven = true}}]{}", kVideoTraffic));
}

TEST(LightTrafficTest, TelemetrySurvivesPathDeathWithoutProbes) {
  expect_promise_after_path_death("robots = 200\ntraffic = [{rate_pps = 10, size_bytes = 200}]");
}

TEST(LightTrafficTest, EconomyLeavesDeadPathAfterFirstTimeout) {
  const Report report = simulate_parts({R"(
    duration_s = 4.6
    robots = 200
    profile = "economy"
    traffic = [{rate_pps = 10, size_bytes = 200}]
    event = [{at_s = 3, spread_s = 1, path = "a", state = "blackhole"}])",
                                        kTwoPaths});
  EXPECT_LT(report.get_number("/events/0/lost_per_robot"), 0.7);
}

TEST(LightTrafficTest, PeriodsBeyondAcknowledgementDelaySurvivePathDeath) {
  for (const int rate_pps : {5, 2}) {
    SCOPED_TRACE(rate_pps);
    expect_promise_after_path_death(
        fmt::format("robots = 300\ntraffic = [{{rate_pps = {}}}]", rate_pps), 9);
  }
}

TEST(KeyframeTest, KeyframeThatFitsItsDeadlineIsNeverRefused) {
  for (const std::string_view paths : {kOnePath, kTwoPaths}) {
    SCOPED_TRACE(paths);
    // One path transmits a keyframe in 73 ms.
    expect_no_refusal(simulate_parts({kSmallFleet, paths, R"(
      [[traffic]]
      priority = "low"
      rate_pps = 120
      burst = 4
      keyframe_interval_s = 1.5
      keyframe_burst = 70)"}));
  }
}

TEST(LossPreferenceTest, TrafficMovesToPathThatLosesLessWithinThePromise) {
  const Report report = simulate_parts({"duration_s = 40\nwarmup_s = 10\nrobots = 4", kVideoTraffic,
                                        R"(
    path = [{name = "a", delay_ms = 12, jitter_ms = 3, rate_mbps = 10, loss_percent = 0.4},
            {name = "b", delay_ms = 28, jitter_ms = 3, rate_mbps = 10}])"});
  EXPECT_GE(report.get_on_time_ratio(), 0.999);  // Equal turns would give 0.998.
}

TEST(DrivenRobotTest, CommandsOnModemsSurviveDeathOfEitherPath) {
  for (const std::string_view name : {"a", "b"}) {
    const Report report = simulate_parts(
        {R"(duration_s = 13.6
            robots = 300
            group = [{driven = true}]
            traffic = [{direction = "down", priority = "high", rate_pps = 10, size_bytes = 100}]
            path = [{name = "a", delay_ms = 15, grant_interval_ms = 10, harq_percent = 10},
                    {name = "b", delay_ms = 35, grant_interval_ms = 10, harq_percent = 10}])",
         fmt::format("event = [{{at_s = 12, spread_s = 1, path = '{}', state = 'blackhole'}}]",
                     name)});
    // The promised 99%, less two standard errors of 1,500 datagrams.
    EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), 0.985) << name;
  }
}

}  // namespace
}  // namespace mpdgram::simulator
