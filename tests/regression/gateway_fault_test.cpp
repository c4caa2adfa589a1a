// Simulated fleets whose gateways fail, with the real takeover logic and several workers.

#include <fmt/format.h>

#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

Report simulate_fleet(std::string_view keys) {
  return Report{scenario::parse_scenario(fmt::format(R"(
    gateway_workers = 2
    clock_offset_ms = 60000
    path = [{{name = "a", delay_ms = 20, jitter_ms = 5, rate_mbps = 10}},
            {{name = "b", delay_ms = 35, jitter_ms = 5, rate_mbps = 10}}]
    {})",
                                                     keys),
                                         "gateway-fault.toml")
                    .value()};
}

/// The parameter is the keys of the gateway's event.
class LastingFaultTest : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Faults, LastingFaultTest,
                         testing::Values("application = 'absent'", "application = 'stalled'",
                                         "loss_percent = 15, direction = 'up'", "disk = 'full'"));

TEST_P(LastingFaultTest, FleetIsOnTimeAndConfirmedFromFiveSecondsOn) {
  const Report report = simulate_fleet(fmt::format(R"(
    duration_s = 10
    warmup_s = 8
    robots = 30
    gateways = 3
    traffic = [{{rate_pps = 50}}]
    event = [{{at_s = 3, gateway = 0, {}}}])",
                                                   GetParam()));
  EXPECT_EQ(report.get_on_time_ratio(), 1);
  EXPECT_EQ(report.get_number("/unknown_ratio"), 0);
}

class SuddenFaultTest : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Faults, SuddenFaultTest,
                         testing::Values("action = 'kill'", "action = 'pause'",
                                         "loss_percent = 100, direction = 'up'",
                                         "loss_percent = 100, direction = 'down'"));

TEST_P(SuddenFaultTest, InterruptsOperatorsCommandsForLessThan200Milliseconds) {
  const Report report = simulate_fleet(fmt::format(R"(
    duration_s = 4
    robots = 12
    gateways = 2
    operator = [{{name = "operators", robots = [0, 12], delay_ms = 10, jitter_ms = 5}}]
    traffic = [{{peer = "operator", rate_pps = 180, burst = 6}},
               {{peer = "operator", direction = "down", priority = "high", rate_pps = 50, size_bytes = 100}}]
    event = [{{at_s = 3, gateway = 0, {}}}])",
                                                   GetParam()));
  EXPECT_GT(report.get_number("/takeovers/commands/longest_gap_ms/max"), 100);
  EXPECT_LT(report.get_number("/takeovers/commands/longest_gap_ms/max"), 200);
}

}  // namespace
}  // namespace mpdgram::simulator
