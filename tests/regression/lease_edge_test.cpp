// The starts and ends of leases in virtual time. Report fails a test unless each command that the
// robot or an observer misses is in a gap.

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kObservedFleet = R"(duration_s = 13
warmup_s = 0
robots = 2
path = [{name = "lte", delay_ms = 10}]
traffic = [{direction = "down", peer = "operator", rate_pps = 50, size_bytes = 100}]
[[operator]]
name = "recorder"
robots = [0, 2]
observer = true
delay_ms = 10)";
/// It drives the second robot from 2 s on.
constexpr std::string_view kSwitchingDriver = R"(
[[operator]]
name = "driver"
robots = [0, 2]
switch_s = 2
switch_until_s = 3
delay_ms = 10)";

std::string write_outage(std::string_view operator_name, double start_s, double end_s) {
  return fmt::format("[[event]]\noperator = \"{}\"\nstate = \"blackhole\"\nat_s = {}\nuntil_s = {}",
                     operator_name, start_s, end_s);
}

TEST(LeaseEdgeTest, CommandsBeforeSwitchInOutageHaveGaps) {
  for (const double end_s : {3.4, 5.5}) {  // Before and after the expiry of the lease.
    const Report report =
        simulate_parts({kObservedFleet, kSwitchingDriver, write_outage("driver", 1.9, end_s)});
    EXPECT_EQ(report.get_value("/takeovers/grants"), 2) << end_s;
  }
}

TEST(LeaseEdgeTest, ObserverThatMissesEndOfLeaseHasGaps) {
  const Report report =
      simulate_parts({kObservedFleet, kSwitchingDriver, write_outage("recorder", 1.9, 2.6)});
  EXPECT_LT(report.get_number("/takeovers/observed/on_time_ratio"), 1);
}

TEST(LeaseEdgeTest, CommandsBeforePreemptionHaveGaps) {
  const Report report = simulate_parts({kObservedFleet, R"(
[[operator]]
name = "driver"
observe = true
delay_ms = 10
[[operator]]
name = "supervisor"
supervisor = true
start_s = 2
delay_ms = 10)",
                                        write_outage("driver", 1.9, 2.6)});
  EXPECT_EQ(report.get_value("/takeovers/grants"), 4);
}

TEST(LeaseEdgeTest, CommandsOfSupervisorThatWaitsAcrossRestartOfRobotHaveGaps) {
  const Report report = simulate_parts({R"(duration_s = 16
path = [{name = "lte", delay_ms = 10}]
traffic = [{direction = "down", peer = "operator", rate_pps = 200, size_bytes = 100}]
operator = [{name = "first", supervisor = true, delay_ms = 5},
            {name = "near", supervisor = true, start_s = 1, timeout_s = 60, delay_ms = 5},
            {name = "far", supervisor = true, start_s = 1, timeout_s = 60, delay_ms = 30}]
event = [{at_s = 2, until_s = 2.5, robots = [0, 1], action = "kill"},
         {at_s = 7, operator = "first", action = "drain"}])"});
  EXPECT_GE(report.get_number("/takeovers/grants"), 2);
}

TEST(LeaseEdgeTest, GatewayDatagramsThatAreLostAsLeaseStartsHaveGaps) {
  const Report report = simulate_parts({R"(duration_s = 12
robots = 8
path = [{name = "lte", delay_ms = 40}]
traffic = [{direction = "down", rate_pps = 200, size_bytes = 100}]
operator = [{name = "driver", start_s = 1, delay_ms = 5}]
event = [{at_s = 1, until_s = 1.5, path = "lte", direction = "down", loss_percent = 20}])"});
  EXPECT_EQ(report.get_value("/takeovers/grants"), 8);
}

// Report also fails a test if a gateway's datagram arrives in another epoch than its outcome names.
TEST(LeaseEdgeTest, DatagramsOfDistantOldGatewayKeepTheirEpochInPlannedMove) {
  const Report report = simulate_parts({R"(duration_s = 6
robots = 4
gateways = 2
zone = [{name = "far", gateways = [0, 1], delay_ms = 30}, {name = "near", gateways = [1, 2]}]
path = [{name = "lte", delay_ms = 3}]
operator = [{name = "driver", robots = [0, 4], delay_ms = 1}]
traffic = [{direction = "down", peer = "operator", rate_pps = 100, size_bytes = 100, lifetime_ms = 300},
           {direction = "down", lease_exempt = true, rate_pps = 100, size_bytes = 100}]
event = [{at_s = 0, until_s = 1, gateway = 1, action = "drain"}, {at_s = 3, gateway = 0, action = "drain"}])"});
  EXPECT_GE(report.get_number("/takeovers/planned_moves"), 4);
}

}  // namespace
}  // namespace mpdgram::simulator
