// Control traffic stays on time while a link or a shared queue is overloaded, in virtual time.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(DrivenOverloadTest, YieldsToCrossTrafficThatDoesNot) {
  EXPECT_GE(compute_mean_on_time_ratio({kMixedTraffic, R"(
    duration_s = 20
    warmup_s = 8
    group = [{driven = true}]
    bottleneck = [{name = "cell", rate_mbps = 10}]
    path = [{name = "a", delay_ms = 20, jitter_ms = 3, rate_mbps = 10, via = ["cell"]},
            {name = "b", delay_ms = 25, jitter_ms = 3, rate_mbps = 10, via = ["cell"]}]
    event = [{at_s = 3, bottleneck = "cell", cross_traffic_mbps = 8.5}])"},
                                       10, "control"),
            0.98);
}

TEST(DrivenOverloadTest, EvenTrafficDoesNotOverfillItsOwnLink) {
  // The link carries 72% of the traffic.
  EXPECT_GE(compute_mean_on_time_ratio({R"(
    duration_s = 12
    warmup_s = 4
    group = [{driven = true}]
    path = [{name = "a", delay_ms = 15, rate_mbps = 10, queue_ms = 500}]
    event = [{at_s = 3, path = "a", direction = "up", rate_mbps = 1.5}])"},
                                       10),
            0.85 * 0.72);
}

}  // namespace
}  // namespace mpdgram::simulator
