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

}  // namespace
}  // namespace mpdgram::simulator
