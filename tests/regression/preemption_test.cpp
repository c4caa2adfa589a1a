#include <sstream>

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(PreemptionTest, NoCommandOfSupervisorOvertakesItsRequest) {
  for (int seed = 1; seed <= 24; ++seed) {
    const std::string text = fmt::format(R"(seed = {}
duration_s = 4
warmup_s = 0
path = [{{name = "lte", delay_ms = 20}}, {{name = "wifi", delay_ms = 22}}]
operator = [{{name = "alice", delay_ms = 20}}, {{name = "sue", delay_ms = 20, supervisor = true, start_s = {}}}]
traffic = [{{direction = "down", peer = "operator", priority = "high", rate_pps = 500, size_bytes = 50, stop_s = 2.5}}])",
                                         seed, 1 + 0.013 * seed);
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
        EXPECT_NE(line.find("delivered"), std::string::npos) << "seed " << seed << ":" << line;
      }
    }
    EXPECT_GT(outcome_count, 0);
  }
}

}  // namespace
}  // namespace mpdgram::simulator
