// Simulated fleets whose gateway list changes, while an operator drives one robot.

#include <fmt/format.h>

#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

Report simulate_list_changes(std::string_view keys) {
  const std::string text = fmt::format(R"(
    robots = 12
    gateways = 3
    path = [{{name = "a", delay_ms = 20}}, {{name = "b", delay_ms = 35}}]
    operator = [{{name = "alice", robots = [0, 1], delay_ms = 5}}]
    traffic = [{{rate_pps = 20, robots = [1, 12]}},
               {{rate_pps = 20, robots = [0, 1], direction = "down", peer = "operator"}}]
    {})",
                                       keys);
  return Report{scenario::parse_scenario(text, "gateway-list.toml").value()};
}

TEST(GatewayListScenarioTest, RobotsAndOperatorsFailOverToLearnedGateways) {
  const Report report = simulate_list_changes(R"(
    duration_s = 6
    warmup_s = 4
    configured_gateways = 1
    gateway_list = [{version = 1, members = [0, 1, 2]}]
    event = [{at_s = 2, gateway = 0, action = "kill"}])");
  EXPECT_EQ(report.get_on_time_ratio(), 1);
}

TEST(GatewayListScenarioTest, ForgedListOfOneGatewayChangesNothing) {
  const Report report = simulate_list_changes(R"(
    duration_s = 12
    warmup_s = 1
    gateway_list = [{version = 1, members = [0, 1, 2]},
                    {at_s = 2, gateway = 2, version = 9, members = [2], revoked = [0, 1], forged = true}])");
  EXPECT_EQ(report.get_on_time_ratio(), 1);
  EXPECT_EQ(report.get_number("/resets/robot/revoked"), 0);
}

TEST(GatewayListScenarioTest, RevokedGatewayDeliversDatagramsThatWaitForLostOnes) {
  const Report report = simulate_parts({R"(
    duration_s = 6
    warmup_s = 2.45
    gateways = 3
    deadline_ms = 1500
    path = [{name = "a", delay_ms = 30}, {name = "b", delay_ms = 35}]
    traffic = [{rate_pps = 150}]
    gateway_list = [{version = 1, members = [0, 1, 2]},
                    {at_s = 2.3, version = 2, members = [1, 2], revoked = [0]}]
    event = [{at_s = 1.4, until_s = 2.4, path = "a", direction = "up", state = "blackhole"}])"},
                                       1);
  EXPECT_EQ(report.get_number("/resets/robot/revoked"), 1);
  EXPECT_GE(report.get_on_time_ratio(), kPromisedRatio);
}

TEST(GatewayListScenarioTest, CommandsResumeIfOnlyOperatorLearnsOfRevocation) {
  // The robot's standby, which would pass on the list, is at most in one of these pairs.
  for (const int gateway : {1, 3}) {
    const std::string lists = fmt::format(R"(gateway_list = [
      {{version = 1, members = [0, 1, 2, 3, 4]}},
      {{at_s = 5, gateway = {}, version = 2, members = [1, 2, 3, 4], revoked = [0]}},
      {{at_s = 5, gateway = {}, version = 2, members = [1, 2, 3, 4], revoked = [0]}}])",
                                          gateway, gateway + 1);
    const Report report = simulate_parts({lists, R"(
      duration_s = 14
      warmup_s = 4
      gateways = 5
      path = [{name = "lte", delay_ms = 20}]
      operator = [{name = "driver", delay_ms = 10}]
      traffic = [{direction = "down", peer = "operator", rate_pps = 50, size_bytes = 100},
                 {peer = "operator", rate_pps = 50}]
      event = [{at_s = 0, until_s = 2, gateway = 1, action = "kill"},
               {at_s = 0, until_s = 2, gateway = 2, action = "kill"},
               {at_s = 0, until_s = 2, gateway = 3, action = "kill"},
               {at_s = 0, until_s = 2, gateway = 4, action = "kill"}])"});
    EXPECT_GT(report.get_number("/takeovers/commands/on_time_ratio"), 0.9);
  }
}

TEST(GatewayListScenarioTest, NewerListRepairsWrongListOfAllGateways) {
  const Report report = simulate_list_changes(R"(
    duration_s = 20
    warmup_s = 16
    gateway_list = [{version = 1, members = [2], revoked = [0, 1]},
                    {at_s = 7, version = 2, members = [0, 1]}]
    event = [{at_s = 6, gateway = 2, action = "kill"}])");
  EXPECT_EQ(report.get_on_time_ratio(), 1);
}

TEST(GatewayListScenarioTest, RobotsLeaveRevokedGateway) {
  const Report report = simulate_list_changes(R"(
    duration_s = 6
    gateway_list = [{version = 1, members = [0, 1, 2]},
                    {at_s = 2, version = 2, members = [0, 1], revoked = [2]}])");
  EXPECT_GT(report.get_number("/gateway_connections/2"), 0);
  EXPECT_GE(report.get_number("/resets/robot/revoked"),
            report.get_number("/gateway_connections/2"));
}

TEST(GatewayListScenarioTest, RobotsLeaveRevokedGatewayThatKeepsItsOldList) {
  const Report report{scenario::parse_scenario(R"(
    duration_s = 310
    robots = 6
    gateways = 3
    path = [{name = "a", delay_ms = 20}]
    traffic = [{rate_pps = 1}]
    gateway_list = [{version = 1, members = [0, 1, 2]},
                    {at_s = 2, gateway = 0, version = 2, members = [0, 1], revoked = [2]},
                    {at_s = 2, gateway = 1, version = 2, members = [0, 1], revoked = [2]}])",
                                               "stolen-key.toml")
                          .value()};
  EXPECT_GT(report.get_number("/gateway_connections/2"), 0);
  EXPECT_GE(report.get_number("/resets/robot/revoked"),
            report.get_number("/gateway_connections/2"));
}

TEST(GatewayListScenarioTest, RevokingGatewayOfTakeoversInterruptsCommandsForUnder200Milliseconds) {
  const Report report{scenario::parse_scenario(R"(
    duration_s = 8
    robots = 18
    gateways = 3
    path = [{name = "a", delay_ms = 20}, {name = "b", delay_ms = 35}]
    operator = [{name = "operators", robots = [0, 18], delay_ms = 10}]
    traffic = [{rate_pps = 30, peer = "operator"},
               {rate_pps = 50, priority = "high", direction = "down", peer = "operator"}]
    gateway_list = [{version = 1, members = [0, 1, 2]},
                    {at_s = 3, version = 2, members = [0, 1], revoked = [2]}])",
                                               "revocation.toml")
                          .value()};
  EXPECT_LT(report.get_number("/takeovers/commands/longest_gap_ms/max"), 200);
}

}  // namespace
}  // namespace mpdgram::simulator
