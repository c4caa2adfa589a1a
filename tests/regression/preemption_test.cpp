#include <sstream>

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

std::stringstream list_history(const std::string& text) {
  std::stringstream listing;
  EXPECT_TRUE(simulate_scenario(
      scenario::parse_scenario(text, "preemption.toml").value(),
      {.thread_count = 1, .listed_robot = 0, .listing_callback = [&](const std::string& lines) {
         listing << lines;
       }}));
  return listing;
}

/// Expects each command that the second operator of the scenario `text` accepts to be delivered.
void expect_supervisor_deliveries(const std::string& text) {
  SCOPED_TRACE(text);
  std::stringstream listing = list_history(text);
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

TEST(PreemptionTest, OnlyOperatorThatHasWaitedForAnotherStartsWithGap) {
  std::stringstream listing = list_history(R"(duration_s = 6
path = [{name = "lte", delay_ms = 10}]
operator = [{name = "alice", delay_ms = 5}, {name = "sue", delay_ms = 5, supervisor = true, start_s = 1},
            {name = "bob", delay_ms = 5, start_s = 2}]
traffic = [{peer = "operator", rate_pps = 100}]
event = [{at_s = 4, operator = "sue", action = "drain"}])");
  std::vector<std::string> gaps;
  for (std::string line; std::getline(listing, line);) {
    // A takeover's end has gaps too.
    const auto is_gap_of = [&](int index, double end_s) {
      return line.find(fmt::format("operator {}: gap", index)) != std::string::npos &&
             std::stod(line) < end_s;
    };
    if (is_gap_of(0, 1) || is_gap_of(1, 4) || is_gap_of(2, 6)) {
      gaps.push_back(line);
    }
  }
  int missed_count = 0;
  for (const std::string& gap : gaps) {
    EXPECT_NE(gap.find("operator 2"), std::string::npos) << gap;
    EXPECT_LT(std::stod(gap), 4.2) << gap;
    EXPECT_GT(std::stod(gap), 4.0) << gap;
    missed_count += std::stoi(gap.substr(gap.rfind('=') + 1));
  }
  EXPECT_GT(missed_count, 150);
}

TEST(FullOperatorLinkTest, GatewayDropsLowestPriorityFirst) {
  std::stringstream listing = list_history(R"(duration_s = 5
path = [{name = "lte", delay_ms = 10}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 2}]
traffic = [{peer = "operator", priority = "normal", rate_pps = 60, burst = 2, size_bytes = 1000},
           {peer = "operator", priority = "low", rate_pps = 300, burst = 3, size_bytes = 1000}])");
  std::map<int, int> missing_flows;  // By offer index.
  for (std::string line; std::getline(listing, line);) {
    const auto read_value = [&](const std::string& key) {
      return std::stoi(line.substr(line.find(key) + key.size()));
    };
    if (line.find("robot 0: offer") != std::string::npos && std::stod(line) > 2) {
      missing_flows[read_value("index=")] = read_value("flow=");
    } else if (line.find("operator 0: delivery") != std::string::npos) {
      missing_flows.erase(read_value("index="));
    }
  }
  EXPECT_GT(missing_flows.size(), 100);
  EXPECT_TRUE(std::ranges::all_of(missing_flows, [](auto entry) { return entry.second == 1; }));
}

TEST(PreemptionTest, GapOfWaitingOperatorOmitsChannelsThatItDoesNotRead) {
  std::stringstream listing = list_history(R"(duration_s = 6
path = [{name = "lte", delay_ms = 10}]
operator = [{name = "alice", delay_ms = 5}, {name = "bob", delay_ms = 5, start_s = 2}]
traffic = [{peer = "gateway", rate_pps = 1000, size_bytes = 100}, {peer = "operator", rate_pps = 100}]
event = [{at_s = 4, operator = "alice", action = "drain"}])");
  int missed_count = 0;
  for (std::string line; std::getline(listing, line);) {
    if (line.find("operator 1: gap") != std::string::npos && std::stod(line) < 6) {
      missed_count += std::stoi(line.substr(line.rfind('=') + 1));
    }
  }
  EXPECT_GT(missed_count, 150);
  EXPECT_LT(missed_count, 400);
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
