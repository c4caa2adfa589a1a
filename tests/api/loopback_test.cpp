#include <numeric>
#include <thread>

#include <gmock/gmock.h>

#include "api/loopback_fixture.h"
#include "runtime/io/poller.h"

namespace mpdgram::api {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::optional<PathStatistics> find_path(const Application& application, std::string_view name) {
  const Statistics statistics = application.endpoint->get_statistics();
  std::vector<PathStatistics> paths = statistics.unconnected_paths;
  for (const ConnectionStatistics& connection : statistics.connections) {
    paths.insert(paths.end(), connection.paths.begin(), connection.paths.end());
  }
  const auto path = std::ranges::find(paths, name, &PathStatistics::name);
  return path == paths.end() ? std::nullopt : std::optional{*path};
}

class LoopbackTest : public LoopbackFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run_until([&] { return gateway.has_event(Connected{}); }));
  }

  /// Processes the gateway until it has read a packet of `size` bytes, without calling receive.
  void buffer_datagram_at_gateway(std::size_t size, const SendOptions& options) {
    const auto count_bytes = [&] {
      return find_path(gateway, "a").value_or(PathStatistics{}).bytes_received +
             find_path(gateway, "b").value_or(PathStatistics{}).bytes_received;
    };
    gateway.process_endpoint();
    const std::uint64_t expected_byte_count = count_bytes() + size;
    ASSERT_TRUE(robot.get_robot().send(std::vector<std::byte>(size), options));
    while (count_bytes() < expected_byte_count) {
      robot.endpoint->process();
      gateway.endpoint->process();
    }
  }

  RobotConfig& robot_config = add_robot();
  Application& gateway = start_gateway();
  Application& robot = connect_robot(robot_config);
};

TEST_F(LoopbackTest, CarriesDatagramsInBothDirections) {
  ASSERT_TRUE(robot.get_robot().send(to_payload("frame"), kLongLifetime));
  ASSERT_TRUE(gateway.get_gateway().send(PeerId{0}, to_payload("command"), kLongLifetime));
  ASSERT_TRUE(run_until([&] { return !gateway.payloads.empty() && !robot.payloads.empty(); }));
  EXPECT_THAT(gateway.payloads, ElementsAre("frame"));
  EXPECT_THAT(robot.payloads, ElementsAre("command"));
}

TEST_F(LoopbackTest, ReportsDeliveredOutcomeAfterLogCommit) {
  ASSERT_TRUE(robot.get_robot().send(to_payload("frame"), kLongLifetime));
  EXPECT_TRUE(run_until(
      [&] { return robot.has_event(OutcomeReport{.count = 1, .outcome = Outcome::delivered}); }));
}

TEST_F(LoopbackTest, DescriptorStaysReadableWhileDatagramWaits) {
  buffer_datagram_at_gateway(1000, kLongLifetime);
  gateway.endpoint->process();
  EXPECT_TRUE(io::wait_until_readable(gateway.endpoint->get_descriptor(), 0s));
  EXPECT_TRUE(gateway.endpoint->receive());
}

TEST_F(LoopbackTest, SlowReaderGetsGapInsteadOfLateDatagram) {
  buffer_datagram_at_gateway(1000, {.lifetime = 500ms});
  std::this_thread::sleep_for(501ms);
  ASSERT_TRUE(run_until([&] { return gateway.has_event(Gap{0, 1}); }));
  EXPECT_TRUE(gateway.payloads.empty());
}

TEST_F(LoopbackTest, DescriptorsOfIdleEndpointsAreRarelyReadable) {
  int readable_count = 0;
  for (const TimePoint end = robot.endpoint->get_time() + 500ms;
       robot.endpoint->get_time() < end;) {
    readable_count += process_readable_endpoints();
  }
  EXPECT_LT(readable_count, 1000);
}

TEST_F(LoopbackTest, PathPriorityReachesGateway) {
  ASSERT_TRUE(robot.get_robot().set_path_priority("b", 1));
  EXPECT_TRUE(
      run_until([&] { return find_path(gateway, "b").value_or(PathStatistics{}).priority == 1; }));
}

TEST_F(LoopbackTest, UnavailablePathIsDownAndOtherPathCarriesDatagrams) {
  ASSERT_TRUE(robot.get_robot().set_path_available("a", false));
  EXPECT_EQ(find_path(robot, "a")->status, PathStatus::link_down);
  ASSERT_TRUE(run_until(
      [&] { return robot.get_robot().send(to_payload("frame"), kLongLifetime).has_value(); }));
  EXPECT_TRUE(run_until([&] { return !gateway.payloads.empty(); }));
  EXPECT_EQ(find_path(robot, "b")->datagrams_sent, 1U);
}

TEST_F(LoopbackTest, PathWithLongReportedQueueCarriesNoDatagram) {
  for (const auto& [full_path, empty_path] : {std::pair{"a", "b"}, {"b", "a"}}) {
    const std::uint64_t initial_count = find_path(robot, full_path)->datagrams_sent;
    const std::size_t expected_count = gateway.payloads.size() + 1;
    ASSERT_TRUE(run_until([&] {
      return robot.get_robot().report_path_queue(full_path, SIZE_MAX) &&
             robot.get_robot().report_path_queue(empty_path, 0) &&
             robot.get_robot().send(to_payload("frame"), kLongLifetime);
    }));
    EXPECT_TRUE(run_until([&] { return gateway.payloads.size() == expected_count; }));
    EXPECT_EQ(find_path(robot, full_path)->datagrams_sent, initial_count);
  }
}

TEST_F(LoopbackTest, RejectsInvalidPathSettings) {
  EXPECT_FALSE(robot.get_robot().report_path_queue("unknown", 0));
  EXPECT_FALSE(robot.get_robot().set_path_priority("a", kMaxPathPriority + 1));
  EXPECT_FALSE(robot.get_robot().set_path_priority("unknown", 1));
  EXPECT_FALSE(robot.get_robot().set_path_available("unknown", true));
}

TEST_F(LoopbackTest, CloseEndsConnectionAtBothEnds) {
  robot.endpoint->close();
  EXPECT_TRUE(run_until([&] {
    return robot.endpoint->is_closed() && gateway.has_event(Reset{ResetReason::closed_by_peer});
  }));
}

TEST_F(LoopbackTest, DestructorResetsConnection) {
  robot.endpoint.reset();
  EXPECT_TRUE(run_until([&] { return gateway.has_event(Reset{ResetReason::closed_by_peer}); }));
}

TEST_F(LoopbackTest, EpochIncreasesAcrossRobotRestart) {
  robot.endpoint.reset();
  EXPECT_GT(connect_robot(robot_config).events.front().epoch, robot.events.front().epoch);
}

using WorkerTest = LoopbackFixture;

TEST_F(WorkerTest, EachRobotReachesOneWorkerOnBothPaths) {
  constexpr std::size_t kRobotCount = 24;
  constexpr std::size_t kWorkerCount = 3;
  for (std::size_t index = 0; index < kRobotCount; ++index) {
    add_robot();
  }
  start_gateway(kWorkerCount);
  for (const RobotConfig& config : robot_configs) {
    connect_robot(config);
  }
  std::vector<std::size_t> robot_counts(kWorkerCount);
  ASSERT_TRUE(run_until([&] {
    auto worker = applications.begin();
    for (std::size_t& count : robot_counts) {
      count = std::ranges::count_if(
          (worker++)->endpoint->get_statistics().connections,
          [](const auto& connection) { return connection.paths.size() == 2; });
    }
    return std::reduce(robot_counts.begin(), robot_counts.end()) == kRobotCount;
  }));
  EXPECT_LT(std::ranges::max(robot_counts), kRobotCount);
}

}  // namespace
}  // namespace mpdgram::api
