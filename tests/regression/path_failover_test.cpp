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

}  // namespace
}  // namespace mpdgram::simulator
