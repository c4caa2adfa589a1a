// Known issues of an overloaded gateway, in virtual time.

#include "endpoint/test_fleet.h"
#include "known_issues/expected_failure.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kTwoPaths =
    R"(path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 25}])";

/// Returns the on-time ratio of a driven robot's video beside `low` traffic in `direction`.
double measure_driven_video(std::string_view direction) {
  return simulate_parts({kTwoPaths, fmt::format(R"(
    duration_s = 6
    warmup_s = 3
    robots = 16
    gateway_capacity_pps = 8000
    group = [{{robots = [0, 1], driven = true}}]
    traffic = [{{name = "camera", rate_pps = 300, burst = 10, robots = [0, 1]}},
               {{priority = "high", rate_pps = 20, robots = [1, 16]}},
               {{direction = "{}", priority = "low", rate_pps = 800, robots = [1, 16], start_s = 2}}])",
                                                direction)})
      .get_on_time_ratio("camera");
}

TEST(OpenLoadIssueTest, LowPriorityDownlinkSparesDrivenRobot) {
  ASSERT_GE(measure_driven_video("up"), 0.95);
  const double ratio = measure_driven_video("down");
  expect_known_issue("A gateway's downlink displaces driven robots", ratio >= 0.95,
                     fmt::format("{:.3f} of the driven robot's video is on time", ratio));
}

TEST(OpenLoadIssueTest, RobotsReduceTheirRateBelowSharedPacketLimit) {
  endpoint::TestFleet fleet{{.robot_count = 40, .path_delays = {15ms, 16ms}}};
  fleet.start_all();
  fleet.start_traffic(20ms);
  // A token bucket for the uplink, whose rate is unlimited at first.
  constexpr double kBucketDepth = 20;
  double rate_pps = 1e9;
  double token_count = kBucketDepth;
  TimePoint refill_time = fleet.get_time();
  int packet_count = 0;
  int drop_count = 0;
  fleet.filter = [&](const endpoint::TestPacket& packet) {
    if (!packet.is_uplink()) {
      return true;
    }
    token_count =
        std::min(token_count + rate_pps * to_seconds(fleet.get_time() - refill_time), kBucketDepth);
    refill_time = fleet.get_time();
    ++packet_count;
    if (token_count < 1) {
      ++drop_count;
      return false;
    }
    --token_count;
    return true;
  };
  fleet.run_for(1s);
  ASSERT_GE(packet_count, 1900);

  rate_pps = 0.7 * packet_count;
  fleet.run_for(10s);
  packet_count = drop_count = 0;
  fleet.run_for(2s);
  expect_known_issue("A packet limit before a gateway causes no back-pressure",
                     20 * drop_count <= packet_count,
                     fmt::format("{} of {} packets were dropped", drop_count, packet_count));
}

/// Returns the on-time ratio at a gateway that is paused for 60% of every `period_s`.
double measure_periodic_pauses(double period_s) {
  constexpr double kDurationS = 9;
  std::string events;
  for (int index = 0; 2 + index * period_s < kDurationS; ++index) {
    const double start_s = 2 + index * period_s;
    events += fmt::format("{{at_s = {:.3f}, until_s = {:.3f}, gateway = 0, action = 'pause'}},",
                          start_s, start_s + 0.6 * period_s);
  }
  return simulate_parts(
             {kMixedTraffic, fmt::format("duration_s = {}\nevent = [{}]", kDurationS, events), R"(
    warmup_s = 7
    robots = 32
    gateway_capacity_pps = 12000
    path = [{name = "a", delay_ms = 1}, {name = "b", delay_ms = 1}])"})
      .get_on_time_ratio();
}

TEST(OpenLoadIssueTest, PeriodicPausesDoNotCollapseThroughput) {
  const double short_pause_ratio = measure_periodic_pauses(0.01);
  ASSERT_GE(short_pause_ratio, 0.3);
  const double ratio = measure_periodic_pauses(0.1);
  expect_known_issue(
      "A gateway underestimates its capacity", ratio >= 0.7 * short_pause_ratio,
      fmt::format("{:.3f} is on time, and {:.3f} with short pauses", ratio, short_pause_ratio));
}

/// Returns the on-time ratio of the video at the driver.
double measure_video_beside_observers(int observer_count) {
  std::string operators = "operator = [{name = 'driver', delay_ms = 10}";
  for (int index = 0; index < observer_count; ++index) {
    operators += fmt::format(", {{name = 'observer-{}', observer = true, delay_ms = 10}}", index);
  }
  return simulate_parts({operators + "]", R"(
    duration_s = 6
    warmup_s = 3
    gateway_capacity_pps = 5000
    path = [{name = "a", delay_ms = 15}]
    traffic = [{peer = "operator", rate_pps = 600, burst = 20},
               {peer = "operator", direction = "down", priority = "high", rate_pps = 50, size_bytes = 100}])"})
      .get_number("/takeovers/uplink/on_time_ratio");
}

TEST(OpenLoadIssueTest, ObserversDoNotDisplaceVideoOfDriver) {
  ASSERT_GE(measure_video_beside_observers(0), kPromisedRatio);
  const double ratio = measure_video_beside_observers(12);
  expect_known_issue("Observers cost the driver video", ratio >= kPromisedRatio,
                     fmt::format("{:.3f} of the driver's video is on time", ratio));
}

/// Returns the longest gap around an outage of 5.8 s, in which one of two gateways crashes.
double measure_outage_gap_ms(int capacity_pps) {
  const Report report = simulate_parts({fmt::format("gateway_capacity_pps = {}", capacity_pps), R"(
    duration_s = 11
    robots = 100
    gateways = 2
    traffic = [{priority = "high", rate_pps = 20, size_bytes = 200}]
    path = [{name = "a", delay_ms = [12, 18]}, {name = "b", delay_ms = [18, 28]}]
    event = [{at_s = 2.5, until_s = 8.3, path = "a", state = "blackhole"},
             {at_s = 2.5, until_s = 8.3, path = "b", state = "blackhole"},
             {at_s = 3, gateway = 1, action = "kill"}])"});
  EXPECT_GE(report.get_number("/timeline/105/delivered"),
            0.9 * report.get_number("/timeline/105/offered"))
      << "the survivor lacks the capacity for the fleet at 10.5 s";
  return report.get_number("/longest_gap_ms/p99");
}

TEST(OpenLoadIssueTest, RobotsReturnPromptlyToBusyGatewayAfterOutage) {
  constexpr double kMaxGapMs = 6550;
  ASSERT_LE(measure_outage_gap_ms(1'000'000), kMaxGapMs);
  const double gap_ms = measure_outage_gap_ms(5500);
  expect_known_issue("Robots return slowly after a fleet-wide outage", gap_ms <= kMaxGapMs,
                     fmt::format("the 99th percentile of the gaps is {:.0f} ms", gap_ms));
}

}  // namespace
}  // namespace mpdgram::simulator
