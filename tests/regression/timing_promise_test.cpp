// The limits of the promise check's phases with healthy paths, in virtual time. On real processes,
// they need an idle machine.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kPromiseCheckFleet = R"(
  warmup_s = 2
  robots = 12
  gateways = 5
  path = [{name = "a", delay_ms = [5, 15], jitter_ms = 1}, {name = "b", delay_ms = [15, 25], jitter_ms = 1}])";

/// Returns events that apply `action` to each gateway in turn.
std::string make_rolling_events(std::string_view action) {
  std::string events;
  for (int gateway = 0; gateway < 5; ++gateway) {
    events += fmt::format("{{at_s = {}, until_s = {}, gateway = {}, action = '{}'}},",
                          2 + (3 * gateway), 4.5 + (3 * gateway), gateway, action);
  }
  return fmt::format("event = [{}]", events);
}

TEST(TimingPromiseTest, RollingRestartMissesAndReordersNothingAndResetsNobody) {
  // An operator that starts too late has the checker compare a robot's order across the gateways.
  const Report report = simulate_parts({kPromiseCheckFleet, make_rolling_events("drain"), R"(
    duration_s = 18
    operator = [{name = "driver", robots = [0, 2], delay_ms = 2}, {name = "late", robots = [2, 12], start_s = 1000}]
    traffic = [{robots = [2, 12], rate_pps = 100},
               {robots = [0, 2], peer = "operator", rate_pps = 100},
               {robots = [0, 2], peer = "operator", direction = "down", rate_pps = 50, size_bytes = 100}])"});
  EXPECT_GE(report.get_number("/takeovers/planned_moves"), 12);
  EXPECT_EQ(report.get_value("/takeovers/accepted_and_lost"), 0);
  EXPECT_EQ(report.get_value("/takeovers/would_block"), 0);
  EXPECT_EQ(report.get_value("/takeovers/unplanned_resets"), 0);
  EXPECT_EQ(report.get_value("/takeovers/commands/on_time_ratio"), 1);
  EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1);
}

TEST(TimingPromiseTest, CrashesEndInFailoverResetsOutcomesAndBalanceInTime) {
  const Report report = simulate_parts({kPromiseCheckFleet, make_rolling_events("kill"), R"(
    duration_s = 47
    traffic = [{rate_pps = 30}])"});
  EXPECT_GE(report.get_number("/resets/robot/gateway_failed"), 12);
  EXPECT_LE(report.get_number("/reconnect_max_ms"), 300);
  EXPECT_LE(report.get_number("/reset_notice_max_ms"), 4200);
  EXPECT_LE(report.get_number("/outcome_delay_max_ms"), 4000);
  EXPECT_LE(report.get_number("/gateway_imbalance"), 1.3);
}

}  // namespace
}  // namespace mpdgram::simulator
