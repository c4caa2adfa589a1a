// No estimate refuses traffic or excludes a path for long after its fault, in virtual time.

#include "known_issues/expected_failure.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

void expect_promise_after_warmup(std::initializer_list<std::string_view> parts) {
  EXPECT_GE(compute_mean_on_time_ratio(parts, 5), kPromisedRatio);
}

TEST(RecoveryTest, JitterDoesNotRenewRateLimit) {
  expect_promise_after_warmup({R"(
    duration_s = 20
    warmup_s = 11
    path = [{name = "a", delay_ms = 15, rate_mbps = 10, queue_ms = 50, up = {jitter_ms = 50}}]
    event = [{at_s = 4, until_s = 6, path = "a", direction = "up", rate_mbps = 0.5}])"});
}

// A relay loses what it refuses, so near a move the search reports this as planned_move_loss.
TEST(RecoveryTest, EvenStreamOnIdleLinkWithJitterIsNotRefused) {
  for (const int jitter_ms : {12, 21}) {
    const Report report = simulate_parts({R"(
      duration_s = 12
      warmup_s = 1
      robots = 30
      traffic = [{direction = "down", rate_pps = 53, size_bytes = [600, 1100]},
                 {rate_pps = 40, size_bytes = 500}]
      [[path]]
      name = "a"
      delay_ms = 45
      rate_mbps = 20)",
                                          fmt::format("jitter_ms = {}", jitter_ms)},
                                         1);
    EXPECT_EQ(report.get_number("/refused"), 0) << jitter_ms;
  }
}

TEST(RecoveryTest, EvenStreamReturnsAfterLinkWasVerySlow) {
  for (const std::string_view scenario : {R"(
      traffic = [{rate_pps = 50, size_bytes = 300}]
      path = [{name = "a", delay_ms = 15, jitter_ms = 1, rate_mbps = 8}]
      event = [{at_s = 2, until_s = 6, path = "a", direction = "up", rate_mbps = [0.02, 0.06]}])",
                                          R"(
      traffic = [{rate_pps = 30, size_bytes = 1000}]
      path = [{name = "a", delay_ms = 40, jitter_ms = 12, rate_mbps = 8}]
      event = [{at_s = 2, until_s = 6, path = "a", direction = "up", rate_mbps = [0.06, 0.3]}])"}) {
    EXPECT_GE(
        compute_mean_on_time_ratio({"duration_s = 14\nwarmup_s = 9\nrobots = 16", scenario}, 10),
        0.999)
        << scenario;
  }
}

TEST(RecoveryTest, FramesThatExceededTokenBucketReturnAfterItsEnd) {
  for (const std::string_view bucket : {"rate_mbps = 0.5\nshaper_burst_bytes = 8000",
                                        "policer_mbps = 0.5\npolicer_burst_bytes = 8000"}) {
    SCOPED_TRACE(bucket);
    expect_promise_after_warmup({R"(
      duration_s = 25
      warmup_s = 18
      traffic = [{priority = "high", rate_pps = 20, size_bytes = 200},
                 {priority = "low", rate_pps = 180, burst = 12}]
      path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, queue_ms = 50}]
      [[event]]
      at_s = 3
      until_s = 13
      path = "a"
      direction = "up")",
                                 bucket});
  }
}

TEST(RecoveryTest, PaddingEndsPolicerWhoseTokensAreInUse) {
  expect_promise_after_warmup({kMixedTraffic, R"(
    duration_s = 11
    warmup_s = 7
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}]
    event = [{at_s = 3, until_s = 4, path = "a", policer_mbps = 1.2}])"});
}

/// Returns the sum of `key` over the timeline of `report`.
int sum_timeline(const Report& report, const std::string& key) {
  int sum = 0;
  for (const Report::Json& interval : report.get_value("/timeline")) {
    sum += interval.at(key).get<int>();
  }
  return sum;
}

TEST(RecoveryTest, ReportAttributesOnlyRefusalsOfHoldToPlannedMove) {
  constexpr std::string_view kFleet = R"(
    duration_s = 6
    robots = 6
    gateways = 2
    path = [{name = "a", delay_ms = 45, rate_mbps = 20}])";
  const Report drained =
      simulate_parts({kFleet, R"(event = [{at_s = 2, gateway = 0, action = "drain"}])"});
  EXPECT_GT(sum_timeline(drained, "refused_in_move"), 0);
  EXPECT_EQ(sum_timeline(drained, "refused_in_move"), sum_timeline(drained, "refused"));
  const Report killed = simulate_parts({kFleet, R"(
    event = [{at_s = 1, path = "a", rate_mbps = 1}, {at_s = 2, gateway = 0, action = "kill"}])"});
  EXPECT_GT(killed.get_number("/refusals/would_block"), 0);
  EXPECT_EQ(sum_timeline(killed, "refused_in_move"), 0);
}

TEST(RecoveryTest, SmallBatchesReturnAfterSlowStart) {
  expect_promise_after_warmup({R"(
    duration_s = 20
    warmup_s = 7
    traffic = [{rate_pps = 20, size_bytes = 500, burst = 2}]
    path = [{name = "a", delay_ms = 48, rate_mbps = 10}]
    event = [{at_s = 0, until_s = 2, path = "a", direction = "up", rate_mbps = 0.15}])"});
}

TEST(RecoveryTest, PastDipDoesNotLimitFailover) {
  expect_promise_after_warmup({kMixedTraffic, R"(
    duration_s = 18
    warmup_s = 16
    robots = 8
    bottleneck = [{name = "backhaul", rate_mbps = 100, queue_ms = 50}]
    path = [{name = "a", delay_ms = 30, jitter_ms = 3, rate_mbps = 10, via = ["backhaul"]},
            {name = "b", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}]
    event = [{at_s = 3, until_s = 6, bottleneck = "backhaul", rate_mbps = 1},
             {at_s = 16, path = "b", state = "blackhole"}])"});
}

TEST(RecoveryTest, PathIsUsedAgainAfterItsLosses) {
  expect_promise_after_warmup({kMixedTraffic, R"(
    duration_s = 25
    warmup_s = 19
    path = [{name = "a", delay_ms = 20, rate_mbps = 10}, {name = "b", delay_ms = 20, rate_mbps = 10}]
    event = [{at_s = 3, until_s = 13, path = "a", loss_percent = 50},
             {at_s = 18, path = "b", loss_percent = 10}])"});
}

TEST(RecoveryTest, LimitEndsWithMtuSearch) {
  expect_promise_after_warmup({kMixedTraffic, R"(
    duration_s = 10
    warmup_s = 5.5
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}]
    event = [{at_s = 3, path = "a", mtu_bytes = 1280}])"});
}

/// Returns the share on time of 1,200-byte datagrams in `direction`, from the start of a connection
/// whose path drops them without an ICMP message.
double measure_start_on_low_mtu(std::string_view direction) {
  return compute_mean_on_time_ratio({R"(
    duration_s = 4
    warmup_s = 0
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, mtu_bytes = 1280}]
    [[traffic]]
    rate_pps = 200
    size_bytes = 1200)",
                                     fmt::format("direction = '{}'", direction)},
                                    20);
}

TEST(RecoveryTest, GatewaySendsOnlyValidatedSizesOnNewPath) {
  EXPECT_EQ(measure_start_on_low_mtu("down"), 1);
}

TEST(RecoveryTest, RobotSendsOnlyValidatedSizesOnNewPath) {
  const double ratio = measure_start_on_low_mtu("up");
  ASSERT_GE(ratio, 0.9);
  expect_known_issue("A robot's first large datagrams are lost on a path with a low MTU",
                     ratio == 1, fmt::format("{} were on time", ratio));
}

TEST(RecoveryTest, HeavyLossOnModemIsNotTakenForShortBuffer) {
  constexpr std::string_view kScenario = R"(
    duration_s = 13
    warmup_s = 7
    robots = 3
    traffic = [{priority = "high", rate_pps = 20, size_bytes = 200},
               {priority = "low", rate_pps = 129, burst = 9}]
    path = [{name = "a", delay_ms = 25, rate_mbps = 20, up = {grant_interval_ms = 20, harq_percent = 2}}]
    event = [{at_s = 0.1, until_s = 5, path = "a", loss_percent = 30}])";
  for (int seed = 211; seed < 231; ++seed) {
    EXPECT_GE(simulate_parts({kScenario}, seed).get_on_time_ratio(), kPromisedRatio) << seed;
  }
}

TEST(RecoveryTest, FasterBatchesEndLimitAfterLongDip) {
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 8.3
    warmup_s = 7.3
    robots = 8
    bottleneck = [{name = "backhaul", rate_mbps = 40, queue_ms = 100}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, via = ["backhaul"]}]
    event = [{at_s = 4, until_s = 7, bottleneck = "backhaul", rate_mbps = 6}])"},
                                       10),
            0.75);
}

TEST(RecoveryTest, FullRateReturnsWithinRoundTripsAfterDip) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 5.8
    warmup_s = 4.8
    robots = 8
    bottleneck = [{name = "backhaul", rate_mbps = 40, queue_ms = 100}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, via = ["backhaul"]}]
    event = [{at_s = 4, until_s = 4.5, bottleneck = "backhaul", rate_mbps = 4.2}])"},
                                                  5);
  EXPECT_GE(ratio, kPromisedRatio);
}

// The overloaded gateway has dropped the originals, so the late copies are new to it.
TEST(OpenRecoveryIssueTest, RestartedRobotConnectsDespiteLatePacketsOfItsPredecessor) {
  const Report report = simulate_parts({R"(duration_s = 7
warmup_s = 5
robots = 8
path = [{name = "a", delay_ms = 25, replay_percent = 90, replay_ms = 20000}]
traffic = [{rate_pps = 300, size_bytes = 200}]
event = [{at_s = 1, until_s = 3, gateway = 0, capacity_pps = 100},
         {at_s = 2.5, until_s = 4, robots = [0, 8], action = "kill"}])"});
  expect_known_issue("Late packets of a crashed robot keep its successor out",
                     report.get_on_time_ratio() >= kPromisedRatio,
                     fmt::format("{} is on time", report.get_on_time_ratio()));
}

}  // namespace
}  // namespace mpdgram::simulator
