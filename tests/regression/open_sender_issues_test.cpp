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

TEST(OpenSenderIssueTest, FullRateReturnsSoonAfterPolicerEnds) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 17
    warmup_s = 14
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}]
    event = [{at_s = 3, until_s = 13, path = "a", policer_mbps = 1.5, policer_burst_bytes = 25000}])"},
                                                  5);
  expect_known_miss("Refusals outlast a dip of a shared hop", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, ControlMissesAtMost150MillisecondsWhenCapacityFallsToThird) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 6
    warmup_s = 5
    robots = 16
    bottleneck = [{name = "hop", rate_mbps = 60, queue_ms = 200}]
    path = [{name = "a", delay_ms = [20, 35], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}]
    event = [{at_s = 5, bottleneck = "hop", rate_mbps = 10.3}])"},
                                                  8, "control");
  expect_known_miss("Control is late after a sudden or severe overload", ratio, 0.85);
}

TEST(OpenSenderIssueTest, ControlIsOnTimeAfterLinkBecomesVerySlow) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 10
    warmup_s = 4
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10}]
    event = [{at_s = 2, path = "a", direction = "up", rate_mbps = 0.128}])"},
                                                  5, "control");
  expect_known_miss("Control is late after a sudden or severe overload", ratio, kPromisedRatio);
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
  expect_known_miss("Control is late after a sudden or severe overload", ratio, kPromisedRatio);
}

TEST(OpenSenderIssueTest, LargeFleetThatStartsOnFullShortBufferTransmitsOnlyWhatArrives) {
  const Report report = simulate_parts({kMixedTraffic, R"(
    duration_s = 6
    warmup_s = 2.5
    robots = 60
    group = [{start_s = 0.5}]
    bottleneck = [{name = "hop", rate_mbps = 46, queue_ms = 20}]
    path = [{name = "a", delay_ms = [15, 30], jitter_ms = 3, rate_mbps = 10, via = ["hop"]},
            {name = "b", delay_ms = [25, 40], jitter_ms = 3, rate_mbps = 10, via = ["hop"]}])"});
  expect_known_miss("Short shared buffers drop transmitted datagrams",
                    report.get_number("/sent_on_time_ratio"), 0.98);
}

TEST(OpenSenderIssueTest, VideoStaysOffPathWithUnknownPolicer) {
  const double ratio = compute_mean_on_time_ratio({R"(
    duration_s = 5
    robots = 4
    traffic = [{priority = "low", rate_pps = 140, burst = 4, start_s = 3}]
    path = [{name = "a", delay_ms = 21, jitter_ms = 10, rate_mbps = 2.2},
            {name = "b", delay_ms = 40, policer_mbps = 0.385}])"},
                                                  3);
  expect_known_miss("A second path's policer drops datagrams until it is recognized", ratio,
                    kPromisedRatio);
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

}  // namespace
}  // namespace mpdgram::simulator
