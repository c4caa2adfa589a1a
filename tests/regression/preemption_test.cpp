#include <sstream>

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

/// Expects each command that the second operator of the scenario `text` accepts to be delivered.
void expect_supervisor_deliveries(const std::string& text) {
  SCOPED_TRACE(text);
  std::stringstream listing;
  ASSERT_TRUE(simulate_scenario(
      scenario::parse_scenario(text, "preemption.toml").value(),
      {.thread_count = 1, .listed_robot = 0, .listing_callback = [&](const std::string& lines) {
         listing << lines;
       }}));
  int outcome_count = 0;
  for (std::string line; std::getline(listing, line);) {
    if (line.find("operator 1: outcome") != std::string::npos) {
      ++outcome_count;
      EXPECT_NE(line.find("delivered"), std::string::npos) << line;
    }
  }
  EXPECT_GT(outcome_count, 0);
}

TEST(PreemptionTest, NoCommandOfSupervisorOvertakesItsRequest) {
  for (int seed = 1; seed <= 24; ++seed) {
    expect_supervisor_deliveries(fmt::format(R"(seed = {}
duration_s = 4
warmup_s = 0
path = [{{name = "lte", delay_ms = 20}}, {{name = "wifi", delay_ms = 22}}]
operator = [{{name = "alice", delay_ms = 20}}, {{name = "sue", delay_ms = 20, supervisor = true, start_s = {}}}]
traffic = [{{direction = "down", peer = "operator", priority = "high", rate_pps = 500, size_bytes = 50, stop_s = 2.5}}])",
                                             seed, 1 + 0.013 * seed));
  }
}

TEST(PreemptionTest, PlannedMoveLosesNoCommandOfSupervisor) {
  for (int time_ms = 1500; time_ms < 2000; time_ms += 20) {
    expect_supervisor_deliveries(fmt::format(R"(duration_s = 3
warmup_s = 0
gateways = 2
path = [{{name = "lte", delay_ms = 10}}]
operator = [{{name = "alice", delay_ms = 5}}, {{name = "sue", delay_ms = 30, supervisor = true, start_s = {}}}]
traffic = [{{direction = "down", peer = "operator", priority = "high", rate_pps = 200, size_bytes = 50}},
           {{peer = "operator", rate_pps = 100, size_bytes = 500}}]
event = [{{at_s = 2, gateway = 0, action = "drain"}}])",
                                             time_ms / 1e3));
  }
}

TEST(PreemptionTest, CopyOfRequestDisplacesNoLongCommand) {
  // Some of these times lie between the gateway's answer and the grant.
  for (int time_ms = 1200; time_ms < 1500; time_ms += 20) {
    expect_supervisor_deliveries(fmt::format(R"(duration_s = 4
warmup_s = 0
deadline_ms = 2000
path = [{{name = "lte", delay_ms = 20, rate_mbps = 4}}]
operator = [{{name = "alice", delay_ms = 20}}, {{name = "sue", delay_ms = 20, rate_mbps = 4, supervisor = true, start_s = 1}}]
traffic = [{{name = "map", direction = "down", peer = "operator", channel = 1, rate_pps = 100, size_bytes = 120000, start_s = {}, stop_s = {}}},
           {{name = "drive", direction = "down", peer = "operator", channel = 1, rate_pps = 100, size_bytes = 50, stop_s = 1.6}}])",
                                             time_ms / 1e3, (time_ms + 10) / 1e3));
  }
}

}  // namespace
}  // namespace mpdgram::simulator
