// Gateways in zones and regions.

#include <gtest/gtest.h>

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(ZoneTest, DelayAppliesToEachLegOfItsOwnGateways) {
  const auto measure_latency = [](std::string_view direction, std::string_view zone) {
    return simulate_parts({"duration_s = 4\npath = [{name = 'a', delay_ms = 10}]",
                           fmt::format("traffic = [{{direction = '{}'}}]", direction), zone})
        .get_number("/latency_ms/p50");
  };
  for (const std::string_view direction : {"up", "down"}) {
    EXPECT_NEAR(measure_latency(direction, ""), 10, 0.5);
    EXPECT_NEAR(
        measure_latency(direction, "zone = [{name = 'z', gateways = [0, 1], delay_ms = 7}]"), 17,
        0.5);
    EXPECT_NEAR(measure_latency(direction, R"(
      gateways = 2
      event = [{at_s = 0, gateway = 1, action = "kill"}]
      zone = [{name = "z", gateways = [1, 2], delay_ms = 7}])"),
                10, 0.5);
  }
}

}  // namespace
}  // namespace mpdgram::simulator
