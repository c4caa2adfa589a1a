// Changes of the gateway while the preferred path is throttled or slow, and another one is good.

#include <fmt/format.h>

#include "known_issues/expected_failure.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kDownlinkVideoTraffic = R"(
traffic = [{direction = "down", channel = 1, priority = "high", rate_pps = 50, size_bytes = 100},
           {direction = "down", channel = 2, rate_pps = 150, burst = 5, size_bytes = 1200},
           {channel = 1, priority = "high", rate_pps = 50, size_bytes = 100}])";
constexpr std::string_view kCommandAndVideoTraffic = R"(
operator = [{name = "driver", robots = [0, 12], delay_ms = 2}]
traffic = [{peer = "operator", direction = "down", channel = 1, priority = "high", rate_pps = 50, size_bytes = 100},
           {peer = "operator", channel = 2, rate_pps = 150, burst = 5, size_bytes = 1200}])";

/// Applies `action` to the gateway of 12 robots. They have a path with the settings `primary`, and
/// a good one with `good_priority`.
Report simulate_gateway_change(std::string_view action, std::string_view primary, int good_priority,
                               std::string_view traffic, int duration_s = 12, int seed = 1) {
  const std::string text = fmt::format(R"(duration_s = {}
seed = {}
warmup_s = 7
robots = 12
gateways = 2
path = [{{name = "good", delay_ms = 20, rate_mbps = 10}}, {{name = "narrow", queue_ms = 300, {}}}]
event = [{{at_s = 0, path = "good", action = "set_priority", value = {}}},
         {{at_s = 0, until_s = 4, gateway = 1, action = "drain"}},
         {{at_s = 8, gateway = 0, action = "{}"}}]
{})",
                                       duration_s, seed, primary, good_priority, action, traffic);
  return Report{scenario::parse_scenario(text, "throttled.toml").value()};
}

TEST(ThrottledPrimaryTest, DrainLosesNoDownlinkDatagram) {
  for (const std::string_view primary :
       {"delay_ms = 25, rate_mbps = 0.256", "delay_ms = 50, rate_mbps = 0.5"}) {
    const Report report = simulate_gateway_change("drain", primary, 2, kDownlinkVideoTraffic);
    EXPECT_EQ(report.get_number("/sent_on_time_ratio"), 1) << primary;
  }
}

TEST(ThrottledPrimaryTest, DrainLosesNoDatagramOfDrivenRobot) {
  // With priority 2, the run ends before the traffic returns to the primary, 3 s after the move.
  for (const auto& [priority, duration_s] : {std::pair{1, 12}, std::pair{2, 11}}) {
    const Report report = simulate_gateway_change("drain", "delay_ms = 50, rate_mbps = 0.5",
                                                  priority, kCommandAndVideoTraffic, duration_s);
    EXPECT_GE(report.get_number("/takeovers/planned_moves"), 12);
    EXPECT_EQ(report.get_number("/takeovers/accepted_and_lost"), 0) << "priority " << priority;
  }
}

/// Returns the mean on-time ratio of the commands of driven robots with a primary of 128 kbit/s and
/// a good standby, both with a delay of `delay_ms`. The gateway does not change.
double compute_command_ratio_beside_standby(int delay_ms) {
  const std::string text = fmt::format(R"(duration_s = 12
robots = 3
path = [{{name = "good", delay_ms = {0}, rate_mbps = 10}},
        {{name = "narrow", delay_ms = {0}, rate_mbps = 0.128, queue_ms = 300}}]
event = [{{at_s = 0, path = "good", action = "set_priority", value = 1}}]
operator = [{{name = "driver", delay_ms = 2}}]
traffic = [{{peer = "operator", direction = "down", priority = "high", rate_pps = 50, size_bytes = 100}},
           {{peer = "operator", rate_pps = 150, burst = 5}}])",
                                       delay_ms);
  return compute_mean({text}, 3, [](const Report& report) {
    return report.get_number("/takeovers/commands/on_time_ratio");
  });
}

TEST(ThrottledPrimaryTest, CommandsThatOverloadPrimaryTakeStandby) {
  EXPECT_GE(compute_command_ratio_beside_standby(20), kPromisedRatio);
}

TEST(OpenThrottledPrimaryIssueTest, CommandsThatOverloadDistantPrimaryTakeStandbyInTime) {
  const double ratio = compute_command_ratio_beside_standby(45);
  ASSERT_GT(ratio, 0.5);
  expect_known_issue("Commands that overload a throttled primary are late", ratio >= kPromisedRatio,
                     fmt::format("{:.3f} on time", ratio));
}

TEST(ThrottledPrimaryTest, LongLifetimeThatOverloadsSlowPrimaryTakesStandby) {
  const Report report = simulate_parts({R"(
    duration_s = 8
    traffic = [{rate_pps = 100, burst = 10, lifetime_ms = 1000}]
    path = [{name = "a", delay_ms = 140, rate_mbps = 0.5}, {name = "b", delay_ms = 20, rate_mbps = 10}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"});
  EXPECT_EQ(report.get_number("/refused"), 0);
  EXPECT_GE(report.get_on_time_ratio(), kPromisedRatio);
}

TEST(ThrottledPrimaryTest, LongLifetimeDoesNotStayOnNarrowStandbyBesideIdlePrimary) {
  const double ratio =
      compute_mean({R"(
    duration_s = 15
    traffic = [{rate_pps = 600, size_bytes = 400, lifetime_ms = 2000}]
    path = [{name = "a", delay_ms = 130, rate_mbps = 5}, {name = "b", delay_ms = 25, rate_mbps = 0.256}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"},
                   4, [](const Report& report) { return report.get_on_time_ratio(); });
  EXPECT_GE(ratio, kPromisedRatio);
}

TEST(ThrottledPrimaryTest, NarrowerStandbyDoesNotReplaceFullSlowPrimary) {
  const Report report = simulate_parts({R"(
    duration_s = 40
    traffic = [{rate_pps = 110, burst = 5, size_bytes = 1200, lifetime_ms = 500}]
    path = [{name = "a", delay_ms = 160, rate_mbps = 1},
            {name = "b", delay_ms = 25, rate_mbps = 0.128, queue_ms = 100}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1}])"});
  const double accepted_count = report.get_number("/offered") - report.get_number("/refused");
  EXPECT_GE(report.get_on_time_ratio() * report.get_number("/offered"),
            kPromisedRatio * accepted_count);
}

TEST(ThrottledPrimaryTest, ReturnToPrimaryAfterDrainLosesNoVideo) {
  for (const int seed : {10, 20, 42, 78}) {
    EXPECT_EQ(simulate_gateway_change("drain", "delay_ms = 50, rate_mbps = 0.5", 2,
                                      kCommandAndVideoTraffic, 12, seed)
                  .get_number("/takeovers/accepted_and_lost"),
              0)
        << "seed " << seed;
  }
}

TEST(OpenThrottledPrimaryIssueTest, DrainLosesNoCommandAt128Kbps) {
  const double lost_count = simulate_gateway_change("drain", "delay_ms = 25, rate_mbps = 0.128", 2,
                                                    kCommandAndVideoTraffic)
                                .get_number("/takeovers/accepted_and_lost");
  expect_known_issue("A planned move loses datagrams beside a throttled primary", lost_count == 0,
                     fmt::format("{} datagrams were lost", lost_count));
}

void expect_slow_failover(std::string_view primary) {
  const double pause_ms = simulate_gateway_change("kill", primary, 1, kCommandAndVideoTraffic)
                              .get_number("/takeovers/commands/longest_gap_ms/max");
  expect_known_issue("A slow or throttled primary prolongs a failover", pause_ms < 200,
                     fmt::format("commands stopped for {:.0f} ms", pause_ms));
}

TEST(OpenThrottledPrimaryIssueTest, CrashStopsCommandsBrieflyBesideThrottledPrimary) {
  expect_slow_failover("delay_ms = 20, rate_mbps = 0.128");
}

TEST(OpenThrottledPrimaryIssueTest, CrashStopsCommandsBrieflyBesideSlowPrimary) {
  expect_slow_failover("delay_ms = 100, rate_mbps = 10");
}

}  // namespace
}  // namespace mpdgram::simulator
