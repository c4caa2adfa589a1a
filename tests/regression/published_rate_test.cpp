// Four cameras of up to 3 Mbit/s that follow the published rate.

#include "known_issues/expected_failure.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kWidePaths = R"(
  path = [{name = "a", delay_ms = 20, jitter_ms = 5, rate_mbps = 15},
          {name = "b", delay_ms = 35, jitter_ms = 5, rate_mbps = 15}])";

std::string make_cameras(std::string_view peer = "gateway") {
  std::string text = "traffic = [";
  for (int camera = 0; camera < 4; ++camera) {
    text += fmt::format(
        R"({{priority = "low", rate_pps = 300, burst = 10, size_bytes = 1250, follows_rate = true, peer = "{}"}},)",
        peer);
  }
  return text + "]";
}

double get_megabits_per_second(const Report& report, double duration_s,
                               const std::string& pointer = "") {
  return report.get_number(pointer + "/delivered") * 1250 * 8e-6 / duration_s;
}

TEST(PublishedRateTest, CamerasReachFullRateWithinASecond) {
  const Report report =
      simulate_parts({"duration_s = 1.5\nwarmup_s = 1", kWidePaths, make_cameras()});
  EXPECT_GT(get_megabits_per_second(report, 0.5), 0.9 * 12);
  EXPECT_GT(report.get_on_time_ratio(), kPromisedRatio);
}

TEST(PublishedRateTest, CamerasUseSharedBottleneckWithoutMisses) {
  const Report report = simulate_parts({R"(duration_s = 25
    warmup_s = 5
    bottleneck = [{name = "cell", rate_mbps = 7}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 5, rate_mbps = 15, via = ["cell"]},
            {name = "b", delay_ms = 35, jitter_ms = 5, rate_mbps = 15, via = ["cell"]}])",
                                        make_cameras()});
  EXPECT_GT(get_megabits_per_second(report, 20), 5);
  EXPECT_GT(report.get_on_time_ratio(), kPromisedRatio);
}

TEST(PublishedRateTest, CamerasUseHalfOfStallingLinksThatReportTheirQueues) {
  constexpr std::string_view kScenario = R"(duration_s = 12
    warmup_s = 2
    group = [{driven = true}]
    path = [{name = "a", delay_ms = 20, rate_mbps = 6, queue_report_ms = 5, handovers_per_minute = 120},
            {name = "b", delay_ms = 35, rate_mbps = 4, queue_report_ms = 5, handovers_per_minute = 120}])";
  const double rate = compute_mean({kScenario, make_cameras()}, 4, [](const Report& report) {
    EXPECT_GT(report.get_on_time_ratio(), kPromisedRatio);
    return get_megabits_per_second(report, 10);
  });
  EXPECT_GT(rate, 4.4);
}

TEST(PublishedRateTest, TakeoverHasFullRateWithinASecond) {
  const Report report = simulate_parts({R"(duration_s = 5
    warmup_s = 4.5
    operator = [{name = "driver", delay_ms = 10, rate_mbps = 100, start_s = 3.5}])",
                                        kWidePaths, make_cameras("operator")});
  EXPECT_GT(get_megabits_per_second(report, 0.5, "/takeovers/uplink"), 0.9 * 12);
  EXPECT_GT(report.get_number("/takeovers/uplink/on_time_ratio"), kPromisedRatio);
}

TEST(PublishedRateTest, StallsOfOperatorLinkCostLittleMoreThanTheirDuration) {
  const Report report = simulate_parts({R"(duration_s = 23
    warmup_s = 3
    operator = [{name = "driver", delay_ms = 10, rate_mbps = 200, handovers_per_minute = 15, handover_ms = 400}])",
                                        kWidePaths, make_cameras("operator")});
  EXPECT_GT(get_megabits_per_second(report, 20, "/takeovers/uplink"), 0.8 * 12);
}

TEST(PublishedRateTest, CamerasFollowNarrowOperatorLinkFromTheStart) {
  for (const char* link : {"rate_mbps = 4", "rate_mbps = 4, jitter_ms = 10"}) {
    const Report report = simulate_parts(
        {"duration_s = 12\nwarmup_s = 3.5",
         fmt::format(R"(operator = [{{name = "driver", delay_ms = 10, start_s = 3.5, {}}}])", link),
         kWidePaths, make_cameras("operator")});
    EXPECT_GT(get_megabits_per_second(report, 8.5, "/takeovers/uplink"), 2.5) << link;
    EXPECT_GT(report.get_number("/takeovers/uplink/on_time_ratio"), kPromisedRatio) << link;
  }
}

TEST(PublishedRateTest, CameraRegainsFullRateAfterTwoDips) {
  const auto measure_rate = [](std::string_view second_dip) {
    const Report report = simulate_parts(
        {R"(duration_s = 30
          warmup_s = 22
          traffic = [{priority = "low", rate_pps = 180, burst = 6, size_bytes = 1250, follows_rate = true}]
          path = [{name = "a", delay_ms = 10, rate_mbps = 100}])",
         fmt::format("event = [{{at_s = 3, until_s = 6, path = 'a', rate_mbps = 0.5}}, {}]",
                     second_dip)});
    return get_megabits_per_second(report, 8);
  };
  constexpr double kMinRateMbps = 0.9 * 1.8;
  ASSERT_GE(measure_rate(""), kMinRateMbps);
  const double rate = measure_rate("{at_s = 14, until_s = 17, path = 'a', rate_mbps = 0.5}");
  expect_known_issue("A camera's bit rate stays low on idle links", rate >= kMinRateMbps,
                     fmt::format("{:.2f} Mbit/s from 5 s after the second dip", rate));
}

}  // namespace
}  // namespace mpdgram::simulator
