// Takeovers whose operator has no usable route to one of the gateways.

#include <fmt/format.h>

#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(OperatorRouteTest, RobotRefusesNoMessageForMoveThatItsOperatorCannotFollow) {
  const Report report = simulate_parts({R"(duration_s = 12
    warmup_s = 2
    gateways = 2
    path = [{name = "lte", delay_ms = 15, rate_mbps = 3}]
    operator = [{name = "driver", delay_ms = 5}]
    traffic = [{direction = "down", peer = "operator", rate_pps = 30},
               {peer = "operator", rate_pps = 30}, {rate_pps = 30},
               {peer = "operator", rate_pps = 2, size_bytes = 60000, lifetime_ms = 1000}]
    event = [{at_s = 0.5, operator = "driver", gateways = [0, 1], state = "blackhole"},
             {at_s = 4, gateway = 1, disk = "full"}])"});
  EXPECT_EQ(report.get_number("/takeovers/uplink/on_time_ratio"), 1);
}

}  // namespace
}  // namespace mpdgram::simulator
