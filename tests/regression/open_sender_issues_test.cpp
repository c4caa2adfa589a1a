// Known issues of the sender that a simulation shows. Each limit is the promised one.

#include "known_issues/expected_failure.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

void expect_known_miss(std::string_view title, double ratio, double promised_ratio) {
  ASSERT_GT(ratio, 0.2) << "the scenario carries hardly any traffic";
  expect_known_issue(title, ratio >= promised_ratio, fmt::format("{:.3f} on time", ratio));
}

TEST(OpenSenderIssueTest, SparseTrafficSurvivesOneWayPathDeath) {
  const Report report = simulate_parts({R"(
    duration_s = 4.6
    robots = 100
    traffic = [{rate_pps = 10}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3}, {name = "b", delay_ms = 20, jitter_ms = 3}]
    event = [{at_s = 3, spread_s = 1, path = "a", direction = "up", state = "blackhole"}])"});
  expect_known_miss("Some path deaths cost over 1% of the next 500 ms",
                    report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, DrivenRobotSurvivesDeathOfTwoPathsWithMeteredBackup) {
  const Report report = simulate_parts({kMixedTraffic, R"(
    duration_s = 3.1
    robots = 30
    group = [{driven = true}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3}, {name = "b", delay_ms = 25, jitter_ms = 3},
            {name = "c", delay_ms = 30, jitter_ms = 3, priority = 1, metered = true}]
    event = [{at_s = 2.5, path = "a", state = "blackhole"}, {at_s = 2.5, path = "b", state = "blackhole"}])"});
  expect_known_miss("Some path deaths cost over 1% of the next 500 ms",
                    report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, ControlIsOnTimeAfterLinkBecomesVerySlow) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 10
    warmup_s = 4
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}]
    event = [{at_s = 2, path = "a", direction = "up", rate_mbps = 0.128}])"},
                                                  5, "control");
  expect_known_miss("Control is late in a severe overload", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, ControlIsOnTimeInLastingOverloadOfSmallHopByEvenTraffic) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 80
    warmup_s = 5
    robots = 8
    traffic = [{name = "control", priority = "high", rate_pps = 20, size_bytes = 200}, {rate_pps = 100}]
    bottleneck = [{name = "hop", rate_mbps = 3, queue_ms = 300}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, via = ["hop"]}])"},
                                                  16, "control");
  expect_known_miss("Control is late in a severe overload", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, SenderWithoutReorderBufferTransmitsOnlyWhatArrives) {
  const auto scenario = scenario::parse_scenario(R"(
    duration_s = 5
    robots = 4
    path = [{name = "a", delay_ms = 15, rate_mbps = 1.4}, {name = "b", delay_ms = 35, rate_mbps = 1.4}])",
                                                 "aggregation.toml");
  const Report report{scenario.value(), {.reorder = ReorderKind::none}};
  expect_known_miss("Without a reorder buffer, a load that needs two paths is partly lost",
                    report.get_number("/sent_on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, IrregularSparseTrafficSurvivesDeathOfDistantPath) {
  const Report report = simulate_parts({R"(
    duration_s = 4.6
    robots = 100
    traffic = [{rate_pps = 1.13}, {name = "alarm", rate_pps = 0.87}]
    path = [{name = "a", delay_ms = 40}, {name = "b", delay_ms = 45}]
    event = [{at_s = 3, spread_s = 1, path = "a", state = "blackhole"}])"});
  expect_known_miss("Some path deaths cost over 1% of the next 500 ms",
                    report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, RareBatchesSurvivePathDeath) {
  const Report report = simulate_parts({R"(
    duration_s = 4.6
    robots = 40
    traffic = [{rate_pps = 20, burst = 10}]
    path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 35}]
    event = [{at_s = 3, spread_s = 1, path = "a", state = "blackhole"}])"});
  expect_known_miss("Some path deaths cost over 1% of the next 500 ms",
                    report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, RarePairsOfDatagramsSurvivePathDeath) {
  const Report report = simulate_parts({R"(
    duration_s = 10.6
    robots = 50
    traffic = [{rate_pps = 2, phase_ms = 0}, {rate_pps = 2, phase_ms = 5}]
    path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 35}]
    event = [{at_s = 8, spread_s = 2, path = "a", state = "blackhole"}])"});
  // The whole run shows that the scenario carries traffic.
  ASSERT_GT(report.get_on_time_ratio(), 0.9);
  const double ratio = report.get_number("/events/0/first_500ms_on_time_ratio");
  expect_known_issue("Some path deaths cost over 1% of the next 500 ms", ratio >= kPromisedRatio,
                     fmt::format("{:.3f} on time", ratio));
}

TEST(OpenSenderIssueTest, IrregularHighPriorityTrafficSurvivesPathDeath) {
  const Report report = simulate_parts({R"(
    duration_s = 4.6
    robots = 100
    traffic = [{priority = "high", rate_pps = 1.13}, {priority = "high", rate_pps = 0.87}]
    path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 35}]
    event = [{at_s = 3, spread_s = 1, path = "a", state = "blackhole"}])"});
  expect_known_miss("Some path deaths cost over 1% of the next 500 ms",
                    report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, DenseTrafficSurvivesOneWayPathDeath) {
  const Report report = simulate_parts({kMixedTraffic, R"(
    duration_s = 4.6
    robots = 60
    path = [{name = "a", delay_ms = 20, jitter_ms = 3}, {name = "b", delay_ms = 20, jitter_ms = 3}]
    event = [{at_s = 3, spread_s = 1, path = "a", direction = "up", state = "blackhole"}])"});
  expect_known_miss("Some path deaths cost over 1% of the next 500 ms",
                    report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, StandbyTakesOverInTimeWithHeavyJitter) {
  const double ratio =
      compute_mean({kMixedTraffic, R"(
    duration_s = 4.6
    robots = 40
    path = [{name = "a", delay_ms = 15, jitter_ms = 30, rate_mbps = 10},
            {name = "b", delay_ms = 15, jitter_ms = 30, rate_mbps = 10}]
    event = [{at_s = 3, spread_s = 1, path = "a", state = "blackhole"},
             {at_s = 0, path = "b", action = "set_priority", value = 1}])"},
                   4, [](const Report& report) {
                     return report.get_number("/events/0/first_500ms_on_time_ratio");
                   });
  expect_known_miss("Some path deaths cost over 1% of the next 500 ms", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, LightTrafficSkipsSecondModemThatDiesWithTheFirst) {
  const Report report = simulate_parts({R"(
    duration_s = 4
    robots = 100
    traffic = [{rate_pps = 10}]
    path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 20}, {name = "c", delay_ms = 30}]
    event = [{at_s = 3, path = "a", state = "blackhole"}, {at_s = 3, path = "b", state = "blackhole"}])"});
  expect_known_miss("Some path deaths cost over 1% of the next 500 ms",
                    report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, LargeFramesOfLowPriorityLeaveRoomForNormalPriority) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 14
    warmup_s = 6
    robots = 12
    traffic = [{name = "sensor", rate_pps = 30},
               {priority = "low", rate_pps = 150, burst = 25, lifetime_ms = 300}]
    bottleneck = [{name = "hop", rate_mbps = 12, queue_ms = 200}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}])"},
                                                  4, "sensor");
  expect_known_miss("Normal traffic is refused while low is sent", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, ControlWithLittleSlackIsOnTimeBesideMessages) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 14
    warmup_s = 5
    robots = 2
    traffic = [{name = "control", priority = "high", rate_pps = 20, size_bytes = 100, lifetime_ms = 80},
               {rate_pps = 3.1, size_bytes = 25000, lifetime_ms = 200}]
    path = [{name = "a", delay_ms = 35, jitter_ms = 5, rate_mbps = 2},
            {name = "b", delay_ms = 35, jitter_ms = 2, rate_mbps = 5}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"},
                                                  4, "control");
  expect_known_miss("Messages make control with little slack late", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, LargeFramesReturnAfterDipOfLinkWithHeavyJitter) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 30
    warmup_s = 12
    robots = 6
    traffic = [{priority = "low", rate_pps = 200, burst = 20}]
    path = [{name = "a", delay_ms = 15, jitter_ms = 30, rate_mbps = 10}]
    event = [{at_s = 3, until_s = 6, path = "a", rate_mbps = 0.4}])"},
                                                  3);
  expect_known_issue("Refusals outlast a dip of a link", ratio >= kPromisedRatio,
                     fmt::format("{:.3f} on time", ratio));
}

TEST(OpenSenderIssueTest, IdleSurvivorWithGrantRequestsNeverRefuses) {
  constexpr std::string_view kScenario = R"(
    duration_s = 6
    robots = 12
    traffic = [{priority = "high", rate_pps = 8.5, size_bytes = 300},
               {direction = "down", priority = "high", rate_pps = 7.5, size_bytes = 160},
               {priority = "low", rate_pps = 108, burst = 6}]
    path = [{name = "a", delay_ms = 13, jitter_ms = 10, grant_interval_ms = 10, harq_percent = 11, harq_delay_ms = 4, rate_mbps = 8},
            {name = "b", delay_ms = 17, grant_request_ms = 20, loss_percent = 0.3, rate_mbps = 15}]
    event = [{at_s = 4, spread_s = 0.5, path = "a", state = "blackhole"},
             {at_s = 0, path = "b", action = "set_priority", value = 2}])";
  // Few seeds fail, so the first one that does ends a long series.
  double refused_count = 0;
  for (int seed = 211; seed < 411 && refused_count == 0; ++seed) {
    refused_count = simulate_parts({kScenario}, seed).get_number("/refused");
  }
  expect_known_issue("Some path deaths cost over 1% of the next 500 ms", refused_count == 0,
                     fmt::format("{} datagrams were refused", refused_count));
}

TEST(OpenSenderIssueTest, RelayedLongLifetimesAreNotOvertakenOnPrimaryWithHeavyJitter) {
  const Report report = simulate_parts({R"(
    duration_s = 19
    warmup_s = 12
    robots = 3
    traffic = [{peer = "operator", rate_pps = 5, burst = 5, size_bytes = 20000},
               {peer = "operator", rate_pps = 30, size_bytes = 16},
               {peer = "operator", rate_pps = 20, size_bytes = 600, lifetime_ms = 1000},
               {peer = "operator", rate_pps = 50, lifetime_ms = 1000},
               {peer = "operator", rate_pps = 20, size_bytes = 100, lifetime_ms = 2000}]
    path = [{name = "a", delay_ms = 5, rate_mbps = 30},
            {name = "b", delay_ms = 65, jitter_ms = 60, rate_mbps = 3, mtu_bytes = 700}]
    event = [{at_s = 0, path = "a", action = "set_priority", value = 2}]
    operator = [{name = "alice", delay_ms = 10, rate_mbps = 60}])"});
  expect_known_miss("Control with a short lifetime displaces video",
                    report.get_number("/takeovers/uplink/on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, LowPriorityLeavesRoomForNormalPriorityBehindShortBuffer) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 14
    warmup_s = 3
    robots = 12
    bottleneck = [{name = "hop", rate_mbps = 60, queue_ms = 4}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}]
    event = [{at_s = 3, bottleneck = "hop", rate_mbps = 12}])"},
                                                  4, "sensor");
  expect_known_miss("Normal traffic is refused while low is sent", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, LongLifetimeIsOnTimeOnDistantPrimaryBesideNarrowStandby) {
  const Report report = simulate_parts({R"(
    duration_s = 12
    warmup_s = 5
    traffic = [{name = "control", priority = "high", rate_pps = 50, size_bytes = 100},
               {name = "bulk", priority = "normal", rate_pps = 210, burst = 7, lifetime_ms = 500}]
    path = [{name = "a", delay_ms = 200, rate_mbps = 20}, {name = "b", delay_ms = 20, rate_mbps = 0.5}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"});
  ASSERT_GE(report.get_number("/traffic/control/on_time_ratio"), kPromisedRatio);
  const double ratio = report.get_number("/traffic/bulk/on_time_ratio");
  expect_known_issue("Control with a short lifetime displaces video", ratio >= kPromisedRatio,
                     fmt::format("{:.3f} on time", ratio));
}

TEST(OpenSenderIssueTest, ControlWithMediumLifetimeOvertakesNoLongLifetimeBesideNarrowStandby) {
  const double ratio = compute_mean_on_time_ratio({R"(
      duration_s = 10
      warmup_s = 5
      path = [{name = "a", delay_ms = 200, rate_mbps = 20}, {name = "b", delay_ms = 20, rate_mbps = 1}]
      event = [{at_s = 0, path = "b", action = "set_priority", value = 1}]
      [[traffic]]
      name = "status"
      priority = "high"
      rate_pps = 21
      size_bytes = 200
      lifetime_ms = 500
      [[traffic]]
      priority = "low"
      rate_pps = 210
      burst = 7
      lifetime_ms = 500
      [[traffic]]
      priority = "high"
      rate_pps = 20
      size_bytes = 100
      lifetime_ms = 200)"},
                                                  2, "status");
  ASSERT_GT(ratio, 0.1);
  expect_known_issue("Control with a short lifetime displaces video", ratio >= kPromisedRatio,
                     fmt::format("{:.3f} on time", ratio));
}

TEST(OpenSenderIssueTest, InfrequentControlOvertakesNoLongLifetimeBesideNarrowStandby) {
  const Report report = simulate_parts({R"(
    duration_s = 10
    warmup_s = 5
    traffic = [{priority = "high", rate_pps = 8, size_bytes = 100},
               {name = "status", priority = "high", rate_pps = 21, size_bytes = 200, lifetime_ms = 500},
               {priority = "low", rate_pps = 210, burst = 7, lifetime_ms = 500}]
    path = [{name = "a", delay_ms = 200, rate_mbps = 20}, {name = "b", delay_ms = 20, rate_mbps = 1}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"});
  expect_known_miss("Control with a short lifetime displaces video",
                    report.get_number("/traffic/status/on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, DistantStandbyCostsDrivenRobotNoCommandsOnNarrowPrimary) {
  const Report report = simulate_parts({R"(
    duration_s = 10
    warmup_s = 5
    traffic = [{peer = "operator", rate_pps = 20, size_bytes = 100},
               {peer = "operator", direction = "down", priority = "high", rate_pps = 50, size_bytes = 100},
               {peer = "operator", direction = "down", rate_pps = 84, size_bytes = 400}]
    path = [{name = "a", delay_ms = 10, rate_mbps = 20, queue_ms = 200}, {name = "b", delay_ms = 70, rate_mbps = 0.5}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1},
             {at_s = 0, path = "a", direction = "down", rate_mbps = 0.5}]
    operator = [{name = "alice", delay_ms = 20}])"});
  expect_known_miss("A distant second path costs a driven robot capacity on a narrow primary",
                    report.get_number("/takeovers/commands/on_time_ratio"), kPromisedRatio);
}

TEST(OpenSenderIssueTest, AgedMessagesDisplaceNoFramesOnNearlyFullLink) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 12
    warmup_s = 4
    traffic = [{priority = "high", rate_pps = 100, size_bytes = 100},
               {name = "frames", priority = "normal", rate_pps = 45, burst = 9, size_bytes = 1200, lifetime_ms = 250},
               {priority = "normal", rate_pps = 3.5, size_bytes = 12000, lifetime_ms = 500, age_ms = 250}]
    path = [{name = "a", delay_ms = 35, jitter_ms = 15, rate_mbps = 1, queue_ms = 200}])"},
                                                  4, "frames");
  expect_known_miss("Long lifetimes displace shorter ones on a full link", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, NormalControlIsOnTimeOnNarrowStandbyThatLongLifetimesShare) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 10
    warmup_s = 4
    traffic = [{name = "control", priority = "normal", rate_pps = 50, size_bytes = 100},
               {priority = "normal", rate_pps = 27, burst = 5, lifetime_ms = 300}]
    path = [{name = "a", delay_ms = 170, rate_mbps = 10},
            {name = "b", delay_ms = 23, jitter_ms = 6, rate_mbps = 0.43}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"},
                                                  2, "control");
  expect_known_miss("Long lifetimes displace shorter ones on a full link", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, LongLifetimeStaysOnPrimaryThatControlRarelyOvertakes) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 10
    warmup_s = 4
    traffic = [{name = "control", priority = "normal", rate_pps = 20, size_bytes = 100},
               {name = "bulk", priority = "normal", rate_pps = 107, lifetime_ms = 1000}]
    path = [{name = "a", delay_ms = 110, jitter_ms = 1, rate_mbps = 3},
            {name = "b", delay_ms = 29, jitter_ms = 3, rate_mbps = 0.47}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"},
                                                  2, "bulk");
  expect_known_miss("Control with a short lifetime displaces video", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, ControlIsOnTimeOnHopThatLongLifetimesOverload) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 12
    warmup_s = 4
    robots = 6
    traffic = [{name = "control", priority = "high", rate_pps = 50, size_bytes = 100},
               {priority = "low", rate_pps = 90, burst = 10, size_bytes = 1200, lifetime_ms = 300}]
    bottleneck = [{name = "hop", rate_mbps = 1.5, queue_ms = 200}]
    path = [{name = "a", delay_ms = 45, rate_mbps = 10, via = ["hop"]}])"},
                                                  2, "control");
  expect_known_miss("Long lifetimes displace shorter ones on a full link", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, PastCongestionOfSurvivorCausesNoRefusalAtFailover) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 15
    warmup_s = 13
    robots = 6
    bottleneck = [{name = "hop", rate_mbps = 50}]
    path = [{name = "a", delay_ms = 10, jitter_ms = 3, grant_interval_ms = 5, harq_percent = 10, rate_mbps = 10},
            {name = "b", delay_ms = 15, jitter_ms = 5, grant_interval_ms = 5, harq_percent = 10, rate_mbps = 10, via = ["hop"]}]
    event = [{at_s = 3, until_s = 6, bottleneck = "hop", cross_traffic_mbps = 60},
             {at_s = 13, path = "a", state = "blackhole"}])"},
                                                  3);
  expect_known_miss("Past congestion causes refusals at a failover", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, FramesReturnAfterShortDipOfOrdinaryModem) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 16
    warmup_s = 10
    robots = 12
    traffic = [{priority = "high", rate_pps = 20, size_bytes = 200}, {rate_pps = 30},
               {priority = "low", rate_pps = 150, burst = 10}]
    path = [{name = "a", delay_ms = 25, jitter_ms = 5, grant_interval_ms = 5, harq_percent = 10, rate_mbps = 20}]
    event = [{at_s = 3, until_s = 5, path = "a", rate_mbps = 0.4}])"},
                                                  4);
  expect_known_miss("Refusals outlast a dip of a link", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, StandbyWithLowMtuRefusesNothingAtFailover) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 13.5
    warmup_s = 10.5
    robots = 6
    group = [{start_s = 0.01}]
    path = [{name = "a", delay_ms = 22, rate_mbps = 10},
            {name = "b", delay_ms = 15, rate_mbps = 10, mtu_bytes = 1280, priority = 1}]
    event = [{at_s = 10, path = "a", state = "blackhole"}])"},
                                                  3);
  expect_known_miss("A robot's first large datagrams are lost on a path with a low MTU", ratio,
                    kPromisedRatio);
}

TEST(OpenSenderIssueTest, RobotLeavesPrimaryWithBurstLossForGoodStandby) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 30
    warmup_s = 10
    robots = 6
    path = [{name = "a", delay_ms = 20, loss_percent = 3, loss_burst = 10},
            {name = "b", delay_ms = 25, priority = 1}])"},
                                                  3);
  // The standby is lossless, so a robot that has left the primary misses nothing.
  expect_known_miss("A lossy primary is kept beside a good standby", ratio, 0.997);
}

}  // namespace
}  // namespace mpdgram::simulator
