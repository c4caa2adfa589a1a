// How long the reorder buffer waits for a missing datagram.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(ReorderWaitTest, DistantOperatorReceivesVideoOfSlowerPath) {
  for (const int delay_ms : {50, 55}) {
    const Report report = simulate_parts({fmt::format(R"(duration_s = 5
robots = 3
stated_clock_error_ms = 1
operator = [{{name = "alice", robots = [0, 3], delay_ms = {}, rate_mbps = 200}}]
traffic = [{{peer = "operator", rate_pps = 830, burst = [5, 8]}}]
path = [{{name = "a", delay_ms = 14, rate_mbps = 20, grant_interval_ms = 6, harq_percent = 10}},
        {{name = "b", delay_ms = 24, rate_mbps = 20, grant_interval_ms = 6, harq_percent = 10}}])",
                                                      delay_ms)});
    EXPECT_GE(report.get_number("/takeovers/uplink/on_time_ratio"), 0.9995) << delay_ms;
  }
}

}  // namespace
}  // namespace mpdgram::simulator
