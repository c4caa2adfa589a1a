// Known issues of the sender that a simulation shows. Each limit is the promised one.

#include "known_issues/expected_failure.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

void expect_known_miss(std::string_view title, double ratio, double promised_ratio) {
  ASSERT_GT(ratio, 0.2) << "the scenario carries hardly any traffic";
  expect_known_issue(title, ratio >= promised_ratio, fmt::format("{:.3f} on time", ratio));
}

TEST(OpenSenderIssueTest, StandbyTakesWhatThePrimaryCannotCarry) {
  const double ratio = compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 15
    warmup_s = 8
    path = [{name = "a", delay_ms = 20, rate_mbps = 10}, {name = "b", delay_ms = 20, rate_mbps = 10}]
    event = [{at_s = 0, path = "b", action = "set_priority", value = 1},
             {at_s = 3, path = "a", direction = "up", rate_mbps = 1}])"},
                                                  3);
  expect_known_miss("A good standby stays unused beside a bad primary", ratio, kPromisedRatio);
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

}  // namespace
}  // namespace mpdgram::simulator
