// One good path suffices for the promised ratio, whatever the others do, in virtual time.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kPrimaryAndStandby = R"(
  duration_s = 15
  warmup_s = 8
  path = [{name = "a", delay_ms = 20, rate_mbps = 10}, {name = "b", delay_ms = 20, rate_mbps = 10}]
  [[event]]
  at_s = 0
  path = "b"
  action = "set_priority"
  value = 1
  [[event]]
  at_s = 3
  path = "a"
  direction = "up")";

TEST(PathFailoverTest, StandbyTakesWhatThePrimaryCannotCarry) {
  for (const std::string_view fault :
       {"rate_mbps = 1", "policer_mbps = 1", "loss_percent = 5", "jitter_ms = 130"}) {
    EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, kPrimaryAndStandby, fault}, 3),
              kPromisedRatio)
        << fault;
  }
}

TEST(PathFailoverTest, StandbyIsUnusedAgainAfterThePrimaryRecovers) {
  const Report report =
      simulate_parts({kMixedTraffic, kPrimaryAndStandby, "rate_mbps = 1\nuntil_s = 4"});
  EXPECT_LT(report.get_number("/paths/b/wire_bytes"), report.get_number("/paths/a/wire_bytes") / 2);
}

double compute_standby_ratio(const Report& report) {
  return report.get_number("/paths/b/wire_bytes") / report.get_number("/paths/a/wire_bytes");
}

TEST(PathFailoverTest, RareRunsOfLossesLeaveStandbyUnused) {
  EXPECT_LT(compute_mean({kMixedTraffic, kPrimaryAndStandby, "loss_percent = 0.3\nloss_burst = 3"},
                         8, compute_standby_ratio),
            0.1);
}

TEST(PathFailoverTest, StandbyIsUnusedAgainAfterLossesOfRarelyProbedPrimary) {
  EXPECT_LT(compute_mean({kMixedTraffic, R"(profile = "economy")", kPrimaryAndStandby,
                          "loss_percent = 10\nuntil_s = 4"},
                         3, compute_standby_ratio),
            1);
}

TEST(PathFailoverTest, ShortLifetimeOnStandbyOvertakesNoVideo) {
  for (const auto& [lifetime_ms, delay_ms] : {std::pair{80, 45}, std::pair{50, 30}}) {
    const std::string tables = fmt::format(R"(
      traffic = [{{priority = "high", rate_pps = 20, size_bytes = 200, lifetime_ms = {}}},
                 {{name = "video", priority = "low", rate_pps = 150, burst = 5}}]
      path = [{{name = "a", delay_ms = {}, jitter_ms = 10, rate_mbps = 10}},
              {{name = "b", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}}])",
                                           lifetime_ms, delay_ms);
    EXPECT_GE(compute_mean_on_time_ratio({tables, R"(
      duration_s = 10
      warmup_s = 3
      event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"},
                                         5, "video"),
              kPromisedRatio)
        << lifetime_ms;
  }
}

TEST(PathFailoverTest, VideoDoesNotFollowShortLifetimeOntoNarrowStandby) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 10
    warmup_s = 3
    traffic = [{name = "control", priority = "high", rate_pps = 20, size_bytes = 200, lifetime_ms = 60},
               {priority = "low", rate_pps = 150, burst = 5}]
    path = [{name = "a", delay_ms = 45, jitter_ms = 10, rate_mbps = 10},
            {name = "b", delay_ms = 20, jitter_ms = 3, rate_mbps = 1}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"},
                                       5, "control"),
            0.9);
}

TEST(PathFailoverTest, CommandsSurvivePathDeathWithHeavyJitter) {
  const Report report = simulate_parts({R"(
    duration_s = 4.6
    robots = 400
    group = [{robots = [0, 400], driven = true}]
    traffic = [{direction = "down", priority = "high", rate_pps = 10, size_bytes = 100}]
    path = [{name = "a", delay_ms = 15, jitter_ms = 30}, {name = "b", delay_ms = 15, jitter_ms = 30}]
    event = [{at_s = 3, spread_s = 1, path = "a", state = "blackhole"}])"});
  EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(PathFailoverTest, DrivenRobotSkipsSecondModemThatDiesWithTheFirst) {
  const Report report = simulate_parts({kMixedTraffic, R"(
    duration_s = 3.6
    robots = 30
    group = [{robots = [0, 30], driven = true}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3}, {name = "b", delay_ms = 30, jitter_ms = 3},
            {name = "wifi", delay_ms = 40, jitter_ms = 3}]
    event = [{at_s = 3, path = "a", state = "blackhole"}, {at_s = 3, path = "b", state = "blackhole"}])"});
  EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(PathFailoverTest, IrregularSparseTrafficSurvivesPathDeath) {
  const Report report = simulate_parts({R"(
    duration_s = 4.6
    robots = 100
    traffic = [{rate_pps = 1.13}, {name = "alarm", rate_pps = 0.87}]
    path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 35}]
    event = [{at_s = 3, spread_s = 1, path = "a", state = "blackhole"}])"});
  EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(PathFailoverTest, GrantRequestsOfIdleSurvivorAreNoFullBottleneck) {
  const double refused_count =
      compute_mean({R"(
    duration_s = 6
    robots = 12
    traffic = [{priority = "high", rate_pps = 8.5, size_bytes = 300},
               {direction = "down", priority = "high", rate_pps = 7.5, size_bytes = 160},
               {priority = "low", rate_pps = 108, burst = 6}]
    path = [{name = "a", delay_ms = 13, jitter_ms = 10, grant_interval_ms = 10, rate_mbps = 8},
            {name = "b", delay_ms = 17, grant_request_ms = 20, rate_mbps = 15}]
    event = [{at_s = 4, spread_s = 0.5, path = "a", state = "blackhole"},
             {at_s = 0, path = "b", action = "set_priority", value = 2}])"},
                   8, [](const Report& report) { return report.get_number("/refused"); });
  // Half of the 1% that 12 robots may miss in 500 ms.
  EXPECT_LE(refused_count, 0.005 * 12 * 62);
}

TEST(PathFailoverTest, LongLifetimeFollowsControlFromSlowPrimaryToStandby) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    traffic = [{priority = "high", rate_pps = 50, size_bytes = 100},
               {name = "sensor", rate_pps = 50, size_bytes = 600, lifetime_ms = 500}])",
                                        kPrimaryAndStandby, "delay_ms = 200"},
                                       3, "sensor"),
            kPromisedRatio);
}

// The faults of tests/e2e/test_real_interfaces.py, which counts reconnects only with --real-time.
TEST(PathFailoverTest, ModemFaultsCauseNoReconnect) {
  for (const std::string_view events :
       {R"(event = [{at_s = 1, until_s = 2, path = "a", state = "down"},
                    {at_s = 2, path = "a", action = "rebind"},
                    {at_s = 4, path = "b", state = "down"}])",
        R"(event = [{at_s = 1, path = "a", rate_mbps = 0}])",
        R"(event = [{at_s = 0, path = "b", state = "down"},
                    {at_s = 2, path = "a", action = "rebind"},
                    {at_s = 4, path = "a", action = "rebind"}])"}) {
    const Report report = simulate_parts({R"(
      duration_s = 10
      warmup_s = 6
      robots = 10
      traffic = [{rate_pps = 200}, {rate_pps = 20, direction = "down"}]
      path = [{name = "a", delay_ms = [1, 20], rate_mbps = 10}, {name = "b", delay_ms = [1, 20]}])",
                                          events});
    EXPECT_EQ(report.get_on_time_ratio(), 1) << events;
    for (const auto& [reason, count] : report.get_value("/resets/robot").items()) {
      EXPECT_EQ(count, 0) << reason << events;
    }
  }
}

// The network and the frame rate of tests/e2e/test_video.py, which needs a longer lifetime.
TEST(PathFailoverTest, PathDeathDamagesOnlyFramesInFlightAtDefaultLifetime) {
  constexpr int kFrameCount = 300;
  constexpr int kMaxIncompleteFrameCount = 4;
  for (int seed = 211; seed < 251; ++seed) {
    for (const std::string_view burst : {"burst = 6", "burst = [2, 10]"}) {
      const Report report = simulate_parts({R"(
        duration_s = 11
        warmup_s = 1
        path = [{name = "a", delay_ms = 15, jitter_ms = 5, rate_mbps = 8},
                {name = "b", delay_ms = 35, jitter_ms = 5, rate_mbps = 8}]
        event = [{at_s = 3.5, until_s = 7.5, path = "a", state = "blackhole"}]
        [[traffic]]
        name = "video"
        priority = "low"
        rate_pps = 180)",
                                            burst},
                                           seed);
      const double complete_ratio = report.get_number("/traffic/video/complete_burst_ratio");
      EXPECT_LT(kFrameCount * (1 - complete_ratio), kMaxIncompleteFrameCount + 0.5)
          << seed << ", " << burst;
    }
  }
}

TEST(PathFailoverTest, LongLifetimeFollowsControlFromBarelyAdequatePrimaryToStandby) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 14
    warmup_s = 9
    traffic = [{priority = "high", rate_pps = 50, size_bytes = 100},
               {name = "sensor", rate_pps = 50, size_bytes = 600, lifetime_ms = 500}]
    path = [{name = "a", delay_ms = 15, rate_mbps = 10}, {name = "b", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}, {at_s = 3, path = "a", delay_ms = 128}])"},
                                       3, "sensor"),
            kPromisedRatio);
}

// An operator refuses to start if its lease messages are slow. These commands have their priority
// and lifetime, and make their path visible.
TEST(PathFailoverTest, TakeoverLeavesSlowPrimaryWithoutTrafficOfShortLifetime) {
  const Report report = simulate_parts({R"(
    duration_s = 8
    traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 100, size_bytes = 1000, lifetime_ms = 500}]
    path = [{name = "a", delay_ms = 160, rate_mbps = 10}, {name = "b", delay_ms = 20, rate_mbps = 10}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}]
    operator = [{name = "alice", delay_ms = 2, start_s = 2}])"});
  EXPECT_GT(compute_standby_ratio(report), 2);
}

}  // namespace
}  // namespace mpdgram::simulator
