// Batches through a gateway. Report fails a test on any violation, such as `interrupted_batch`.

#include <map>
#include <set>
#include <sstream>

#include "known_issues/expected_failure.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

TEST(RelayedBatchTest, BatchThatBuildsBacklogOnOperatorLinkArrivesWhole) {
  const Report report = simulate_parts({R"(duration_s = 8
path = [{name = "lte", delay_ms = 15}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 1.5}]
traffic = [{peer = "operator", priority = "high", rate_pps = 40, size_bytes = 100},
           {peer = "operator", rate_pps = 5, size_bytes = 100, lifetime_ms = 500},
           {peer = "operator", rate_pps = 24, burst = 30, lifetime_ms = 1000}])"});
  EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1);
}

TEST(RelayedBatchTest, FrameThatHasTimeForOnlyOneTransmissionUsesBothLegsAtOnce) {
  const Report report = simulate_parts({R"(duration_s = 6
warmup_s = 3
path = [{name = "lte", delay_ms = 25, rate_mbps = 4}]
operator = [{name = "alice", delay_ms = 25, rate_mbps = 4}]
traffic = [{peer = "operator", rate_pps = 40, burst = 10, size_bytes = 1200}])"});
  EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1);
}

// It needs about 130 of its 150 ms.
TEST(OpenRelayIssueTest, FrameWithLittleSlackOnTwoSlowLegsArrivesWhole) {
  const double ratio = simulate_parts({R"(duration_s = 6
warmup_s = 3
path = [{name = "lte", delay_ms = 15, rate_mbps = 4}]
operator = [{name = "alice", delay_ms = 15, rate_mbps = 4}]
traffic = [{peer = "operator", rate_pps = 100, burst = 25, size_bytes = 1200}])"})
                           .get_number("/takeovers/uplink/complete_burst_ratio");
  expect_known_issue("A large frame on two slow legs loses its end", ratio == 1,
                     fmt::format("{} of the frames are whole", ratio));
}

TEST(RelayedBatchTest, ReorderingOnLoadedOperatorLinkIsNoPolicer) {
  const Report report = simulate_parts({R"(duration_s = 30
warmup_s = 4
robots = 12
path = [{name = "lte", delay_ms = 20}]
operator = [{name = "alice", delay_ms = 30, rate_mbps = 2, jitter_ms = 4, reorder_percent = 40, reorder_ms = 6}]
traffic = [{peer = "operator", rate_pps = 50, size_bytes = 100},
           {peer = "operator", direction = "down", rate_pps = 20, size_bytes = 100},
           {peer = "operator", rate_pps = 150, burst = 5}])"});
  EXPECT_GT(report.get_number("/takeovers/uplink/on_time_ratio"), 0.999);
}

struct FrameCounts {
  int whole_count = 0;
  int partial_count = 0;
};

/// Counts the robot's batches of several datagrams, from 1 s on, by what its operator receives.
FrameCounts count_relayed_frames(const std::string& scenario_text) {
  std::stringstream listing;
  const auto report = simulate_scenario(
      scenario::parse_scenario(scenario_text, "frames.toml").value(),
      {.thread_count = 1, .listed_robot = 0, .listing_callback = [&](const std::string& text) {
         listing << text;
       }});
  EXPECT_EQ(checker::count_violations(report.value()), 0);
  const auto read_number = [](const std::string& line, std::string_view key) {
    return std::stoi(line.substr(line.find(key) + key.size()));
  };
  std::map<int, int> batch_sizes;  // By the first offer index.
  std::set<int> received_indices;
  for (std::string line; std::getline(listing, line);) {
    if (line.find("robot 0: offer") != std::string::npos && std::stod(line) >= 1) {
      batch_sizes[read_number(line, "index=")] = read_number(line, "count=");
    } else if (line.find("operator 0: delivery") != std::string::npos) {
      received_indices.insert(read_number(line, "index="));
    }
  }
  FrameCounts counts;
  for (const auto& [index, size] : batch_sizes) {
    const auto received_count = std::distance(received_indices.lower_bound(index),
                                              received_indices.lower_bound(index + size));
    if (size > 1 && received_count > 0) {
      ++(received_count == size ? counts.whole_count : counts.partial_count);
    }
  }
  return counts;
}

// On the slower path, `high` datagrams interrupt the frames. On the faster one, they follow them.
TEST(RelayedBatchTest, FullOperatorLinkCarriesWholeFramesBesideHighPriority) {
  for (const double rate_mbps : {2.6, 20.0}) {
    const FrameCounts counts = count_relayed_frames(fmt::format(R"(duration_s = 15
path = [{{name = "lte", delay_ms = 15, rate_mbps = {}}}]
operator = [{{name = "alice", delay_ms = 5, rate_mbps = 1.2}}]
traffic = [{{peer = "operator", priority = "high", rate_pps = 47, size_bytes = 100}},
           {{peer = "operator", priority = "low", rate_pps = 200, burst = [4, 16]}}])",
                                                                rate_mbps));
    EXPECT_GT(counts.whole_count, 60) << rate_mbps;
    EXPECT_LT(counts.partial_count, 15) << rate_mbps;
  }
}

TEST(RelayedBatchTest, StreamPassesDeferredBatchesWithoutInterruptingThem) {
  const Report report = simulate_parts({R"(duration_s = 7
gateways = 2
path = [{name = "lte", delay_ms = 15}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 4}]
traffic = [{peer = "operator", rate_pps = 100, size_bytes = 100, lifetime_ms = 2000},
           {peer = "operator", rate_pps = 20, burst = 10, size_bytes = 10000, lifetime_ms = 2000}]
event = [{at_s = 3.2, gateway = 0, action = "drain"}])"});
  EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1);
}

TEST(RelayedBatchTest, ChannelReturnsToStreamWithoutOvertakingItsDeferredDatagrams) {
  const Report report = simulate_parts({R"(duration_s = 20
warmup_s = 2
path = [{name = "lte", delay_ms = 15}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 3}]
traffic = [{peer = "operator", channel = 5, rate_pps = 97, size_bytes = 400, lifetime_ms = 500},
           {peer = "operator", channel = 5, rate_pps = 0.7, size_bytes = 10000, lifetime_ms = 500},
           {peer = "operator", channel = 6, rate_pps = 100, burst = 20}])"});
  EXPECT_EQ(report.get_value("/takeovers/uplink/on_time_ratio"), 1);
}

TEST(RelayedBatchTest, SlowBatchOfCommandsArrivesWhole) {
  const Report report = simulate_parts({R"(duration_s = 10
path = [{name = "lte", delay_ms = 15, rate_mbps = 2.5}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 1}]
traffic = [{direction = "down", peer = "operator", rate_pps = 100, size_bytes = 50},
           {direction = "down", peer = "operator", rate_pps = 65, size_bytes = 1000, burst = 130, lifetime_ms = 2000, start_s = 1}])"});
  EXPECT_GT(report.get_value("/takeovers/commands/delivered"), 600);
}

TEST(RelayedBatchTest, LossPutsNoDatagramInsideBatchOfCommands) {
  const Report report = simulate_parts({R"(duration_s = 8
path = [{name = "lte", delay_ms = 15, rate_mbps = 2}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 6, loss_percent = 5}]
traffic = [{direction = "down", peer = "operator", priority = "high", rate_pps = 200, size_bytes = 50},
           {direction = "down", peer = "operator", rate_pps = 100, size_bytes = 50},
           {direction = "down", peer = "operator", rate_pps = 100, burst = 20, lifetime_ms = 1000}])"});
  EXPECT_GT(report.get_number("/takeovers/commands/on_time_ratio"), 0.8);
}

TEST(RelayedBatchTest, LowBatchesOnFullOperatorLinkDoNotPauseStream) {
  const Report report = simulate_parts({R"(duration_s = 8
path = [{name = "lte", delay_ms = 15}]
operator = [{name = "alice", delay_ms = 5, rate_mbps = 0.5}]
traffic = [{peer = "operator", priority = "high", rate_pps = 40, size_bytes = 100},
           {peer = "operator", priority = "low", rate_pps = 300, burst = 10, lifetime_ms = 2000, start_s = 1}])"});
  // The first batches precede the measurement of the link, and cause the longest gap.
  EXPECT_LT(report.get_number("/takeovers/uplink/longest_gap_ms/max"), 300);
  EXPECT_GT(report.get_value("/takeovers/uplink/delivered"), 400);
}

TEST(RelayedBatchTest, AdmissionAllowsForHigherPriorityDuringWholeWait) {
  const Report report = simulate_parts({R"(duration_s = 8
path = [{name = "lte", delay_ms = 15, rate_mbps = 3}]
traffic = [{rate_pps = 180, burst = 6},
           {name = "bulk", priority = "low", rate_pps = 300, burst = 10, lifetime_ms = 1000}])"});
  EXPECT_GT(report.get_number("/traffic/bulk/complete_burst_ratio"), 0.3);
}

}  // namespace
}  // namespace mpdgram::simulator
