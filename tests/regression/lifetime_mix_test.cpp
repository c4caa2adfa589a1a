// Flows with different lifetimes share a connection, and the receiver discards nothing that could
// have been on time, in virtual time.

#include "known_issues/expected_failure.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(LifetimeMixTest, UrgentDatagramsDiscardNoPredecessorsOnSlowerPath) {
  for (const std::string_view traffic :
       {"rate_pps = 180\nburst = 6", "rate_pps = 1\nsize_bytes = 200000\nlifetime_ms = 2000"}) {
    const Report report = simulate_parts({R"(
      duration_s = 15
      path = [{name = "a", delay_ms = 15, rate_mbps = 5}, {name = "b", delay_ms = 45, rate_mbps = 5}]
      [[traffic]]
      priority = "high"
      rate_pps = 50
      size_bytes = 200
      lifetime_ms = 55
      [[traffic]]
      name = "other")",
                                          traffic});
    EXPECT_GE(report.get_on_time_ratio("other"), kPromisedRatio) << traffic;
  }
}

TEST(LifetimeMixTest, LongLifetimeDoesNotKeepItsChannelBehindMessageOfAnother) {
  const Report report = simulate_parts({R"(
    duration_s = 10
    warmup_s = 3
    path = [{name = "a", delay_ms = 25, rate_mbps = 5}]
    traffic = [{channel = 9, rate_pps = 1.9, size_bytes = 120000, lifetime_ms = 900},
               {channel = 10, rate_pps = 11, size_bytes = 100, lifetime_ms = 1000},
               {name = "short", channel = 10, rate_pps = 40, size_bytes = 100}])"});
  EXPECT_GE(report.get_on_time_ratio("short"), kPromisedRatio);
}

// The frames make the long lifetimes queue behind another batch of their channel.
TEST(LifetimeMixTest, SecondLongLifetimeDoesNotKeepItsChannelBehindMessageOfAnother) {
  const Report report = simulate_parts({R"(
    duration_s = 10
    warmup_s = 3
    robots = 4
    path = [{name = "a", delay_ms = 25, rate_mbps = 5}]
    traffic = [{channel = 9, rate_pps = 1.9, size_bytes = 120000, lifetime_ms = 900},
               {channel = 10, rate_pps = 11, size_bytes = 100, lifetime_ms = 1000},
               {channel = 10, rate_pps = 11, size_bytes = 100, lifetime_ms = 2000},
               {priority = "high", rate_pps = 192, burst = 24, size_bytes = 1000},
               {name = "short", channel = 10, rate_pps = 40, size_bytes = 100}])"});
  EXPECT_GE(report.get_on_time_ratio("short"), kPromisedRatio);
}

TEST(LifetimeMixTest, QueueOfMessageLeavesTimeForWholeFrame) {
  const Report report = simulate_parts({R"(
    duration_s = 15
    warmup_s = 4
    path = [{name = "a", delay_ms = 57, jitter_ms = 1, rate_mbps = 9}]
    traffic = [{name = "video", age_ms = 23, rate_pps = 66, size_bytes = 1100, burst = 6},
               {channel = 9, rate_pps = 1.7, size_bytes = 96000, lifetime_ms = 600}])"});
  EXPECT_GE(report.get_on_time_ratio("video"), kPromisedRatio);
}

// The first message waited for a measurement that only it could cause, and then left at 24 Mbit/s.
TEST(LifetimeMixTest, FirstMessageOnDistantLinkMakesNothingLate) {
  const Report report = simulate_parts({R"(
    duration_s = 5
    warmup_s = 0.5
    robots = 8
    path = [{name = "a", delay_ms = 66, jitter_ms = 3, rate_mbps = 15}]
    traffic = [{direction = "down", priority = "high", rate_pps = 73, size_bytes = 900},
               {direction = "down", rate_pps = 1.9, size_bytes = 145000, lifetime_ms = 1900}])"});
  EXPECT_GE(report.get_on_time_ratio(), 0.999);
}

TEST(LifetimeMixTest, MessagesOnNearlyFullLinkWithHeavyJitterMakeNothingLate) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 8
    warmup_s = 2
    robots = 8
    path = [{name = "a", delay_ms = 30, jitter_ms = 24, rate_mbps = 6.3}]
    traffic = [{age_ms = 30, rate_pps = 68, burst = 4, size_bytes = 1100},
               {rate_pps = 2.2, size_bytes = 135000, lifetime_ms = 1500}])"},
                                       3),
            0.998);
}

TEST(LifetimeMixTest, PacketsThatAreReorderedWithinTheirLifetimeAreDelivered) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 10
    path = [{name = "a", delay_ms = 10, up = {reorder_percent = 3, reorder_ms = 50}}])"},
                                       3),
            kPromisedRatio);
}

TEST(LifetimeMixTest, GatewayLeavesTimeForTheOperatorsLegAfterPathDeath) {
  const Report report = simulate_parts({R"(
    duration_s = 5.6
    robots = 30
    traffic = [{peer = "operator"}]
    operator = [{name = "office", delay_ms = 20}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3}, {name = "b", delay_ms = 20, jitter_ms = 3}]
    event = [{at_s = 4, spread_s = 1, path = "a", state = "blackhole"}])"});
  // The path dies with at most 23 ms of datagrams, and 1% of the next 500 ms may miss.
  const double missed_count = report.get_number("/takeovers/uplink/offered") -
                              report.get_number("/takeovers/uplink/delivered");
  EXPECT_LE(missed_count, 30 * 200 * (0.023 + 0.005));
}

TEST(LifetimeMixTest, MessageThatCannotArriveIsNotStarted) {
  for (const std::string_view setup : {R"(
      path = [{name = "a", delay_ms = 15, rate_mbps = 2}, {name = "b", delay_ms = 200, rate_mbps = 20}]
      traffic = [{rate_pps = 20, burst = 2},
                 {rate_pps = 0.6, size_bytes = 250000, lifetime_ms = 1000, start_s = 3}])",
                                       R"(
      path = [{name = "a", delay_ms = 15, rate_mbps = 2}]
      traffic = [{rate_pps = 120, burst = 4, lifetime_ms = 400},
                 {priority = "low", rate_pps = 0.4, size_bytes = 250000, lifetime_ms = 2000, start_s = 3}])"}) {
    EXPECT_EQ(simulate_parts({"duration_s = 15", setup}).get_number("/sent_on_time_ratio"), 1)
        << setup;
  }
}

TEST(LifetimeMixTest, StreamOfLongMessagesLeavesRoomForControlOfItsPriority) {
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 10
    traffic = [{name = "control", rate_pps = 50, size_bytes = 200},
               {rate_pps = 20, size_bytes = 50000, lifetime_ms = 1000}]
    path = [{name = "a", delay_ms = 15, rate_mbps = 5}])"},
                                       3, "control"),
            kPromisedRatio);
}

TEST(LifetimeMixTest, SpuriousTimeoutMovesNoFrameWithoutReorderBuffer) {
  const auto scenario = scenario::parse_scenario(R"(
    duration_s = 20
    traffic = [{priority = "low", rate_pps = 181.8, burst = 6},
               {priority = "low", rate_pps = 34.965, burst = 35}]
    path = [{name = "a", delay_ms = 10, rate_mbps = 5}, {name = "b", delay_ms = 30, rate_mbps = 5}])",
                                                 "keyframes.toml");
  EXPECT_EQ(Report(scenario.value(), {.reorder = ReorderKind::none}).get_on_time_ratio(), 1);
}

constexpr std::string_view kPeriodicControl =
    R"({name = "control", priority = "high", rate_pps = 20, size_bytes = 200, lifetime_ms = 55})";
constexpr std::string_view kIrregularControl = R"(
  {name = "control", priority = "high", rate_pps = 11.3, size_bytes = 200, lifetime_ms = 55},
  {priority = "high", rate_pps = 8.7, size_bytes = 200, lifetime_ms = 55})";

/// Returns a scenario with video and the flows `control`, a path with the link keys `primary`, and
/// a faster standby.
std::string make_standby_scenario(std::string_view control, std::string_view primary,
                                  int standby_mbps) {
  return fmt::format(R"(
    duration_s = 10
    warmup_s = 3
    traffic = [{}, {{name = "video", priority = "low", rate_pps = 150, burst = 5}}]
    path = [{{name = "a", {}, rate_mbps = 10}},
            {{name = "b", delay_ms = 20, jitter_ms = 3, rate_mbps = {}}}]
    event = [{{at_s = 0, path = "b", action = "set_priority", value = 1}}])",
                     control, primary, standby_mbps);
}

void expect_control_and_video_on_time(const std::string& scenario) {
  EXPECT_GE(compute_mean_on_time_ratio({scenario}, 5, "video"), kPromisedRatio);
  EXPECT_GE(compute_mean_on_time_ratio({scenario}, 5, "control"), kPromisedRatio);
}

TEST(LifetimeMixTest, VideoWaitsForPeriodicControlThatWouldOvertakeIt) {
  expect_control_and_video_on_time(
      make_standby_scenario(kPeriodicControl, "delay_ms = 40, jitter_ms = 5", 1));
}

TEST(LifetimeMixTest, VideoSharesNarrowStandbyWithIrregularControl) {
  expect_control_and_video_on_time(
      make_standby_scenario(kIrregularControl, "delay_ms = 45, jitter_ms = 3", 3));
}

TEST(LifetimeMixTest, VideoFollowsControlOffPrimaryWithHeavyJitter) {
  expect_control_and_video_on_time(
      make_standby_scenario(kPeriodicControl, "delay_ms = 22, jitter_ms = 50", 10));
}

TEST(LifetimeMixTest, IrregularControlOnStandbyThatIsNarrowerThanVideoOvertakesNothing) {
  const Report report =
      simulate_parts({make_standby_scenario(kIrregularControl, "delay_ms = 45, jitter_ms = 3", 1)});
  ASSERT_GE(report.get_on_time_ratio("control"), 0.95);
  const double ratio = report.get_number("/sent_on_time_ratio");
  expect_known_issue("Control with a short lifetime displaces video", ratio >= kPromisedRatio,
                     fmt::format("{:.3f} on time", ratio));
}

TEST(LifetimeMixTest, TwoFullPathsKeepOrderWithoutReorderBuffer) {
  const auto scenario = scenario::parse_scenario(std::string{kMixedTraffic} + R"(
    duration_s = 8
    robots = 8
    path = [{name = "a", delay_ms = 15, rate_mbps = 1.4}, {name = "b", delay_ms = 35, rate_mbps = 1.4}])",
                                                 "aggregation.toml");
  const Report report{scenario.value(), {.reorder = ReorderKind::none}};
  EXPECT_GE(report.get_on_time_ratio(), 0.95);
}

}  // namespace
}  // namespace mpdgram::simulator
