// Robots leave a gateway that answers but cannot deliver, and only such a gateway.

#include <numeric>

#include <gmock/gmock.h>

#include "endpoint/test_fleet.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::endpoint {
namespace {

constexpr ChannelId kControlChannel = 1;
constexpr ChannelId kVideoChannel = 2;

enum class ServiceFault {
  no_application,
  no_video_application,
  inbound_loss,
  outbound_loss,
  full_disk,
  stalled_disk
};

/// 24 robots that send on two channels. The first of them is driven.
class FaultyGatewayTest : public testing::TestWithParam<ServiceFault> {
 public:
  void SetUp() override {
    for (TestRobot& robot : fleet.robots) {
      robot.channels = {kControlChannel, kVideoChannel};
    }
    fleet.robots[0].config.policy.weight = kMaxWeight;
    fleet.start_all(15s);
    fleet.start_traffic(20ms);
    fleet.run_for(3s);
    fleet.filter = [this](const TestPacket& packet) {
      const bool is_lossy =
          (packet.is_uplink() ? inbound_lossy : outbound_lossy)
              .contains(packet.get_gateway_index()) ||
          lossy_robots.contains((packet.is_uplink() ? packet.source : packet.destination).ip[3]);
      return !is_lossy || fleet.random.draw_integer() % loss_period != 0;
    };
    initial_connection_count_ = count_connections();
  }

  void set_fault(std::size_t index, std::optional<ServiceFault> fault) {
    TestGateway& gateway = fleet.gateways[index];
    gateway.unread_channels.clear();
    gateway.is_log_durable = fault == ServiceFault::stalled_disk
                                 ? std::nullopt
                                 : std::optional{fault != ServiceFault::full_disk};
    inbound_lossy.erase(index);
    outbound_lossy.erase(index);
    if (fault == ServiceFault::no_application) {
      gateway.unread_channels = {kControlChannel, kVideoChannel};
    } else if (fault == ServiceFault::no_video_application) {
      gateway.unread_channels = {kVideoChannel};
    } else if (fault == ServiceFault::inbound_loss) {
      inbound_lossy.insert(index);
    } else if (fault == ServiceFault::outbound_loss) {
      outbound_lossy.insert(index);
    }
  }

  [[nodiscard]] std::ptrdiff_t count_robots(std::size_t gateway_index) const {
    return std::ranges::count(fleet.robots, gateway_index, &TestRobot::get_gateway_index);
  }
  /// Counts the connections so far, to `gateway_index` or to any gateway.
  [[nodiscard]] std::size_t count_connections(std::optional<std::size_t> gateway_index = {}) const {
    std::size_t count = 0;
    for (const TestRobot& robot : fleet.robots) {
      count += std::ranges::count_if(robot.find_events<Connected>(), [&](const auto& event) {
        return !gateway_index || *gateway_index == static_cast<std::size_t>(event.peer);
      });
    }
    return count;
  }
  [[nodiscard]] std::size_t count_moves() const {
    return count_connections() - initial_connection_count_;
  }

  TestFleet fleet{{.robot_count = 24, .gateway_count = 3, .loss_ratio = 0.002}};
  std::set<std::size_t> inbound_lossy;
  std::set<std::size_t> outbound_lossy;
  std::set<std::size_t> lossy_robots;
  std::uint64_t loss_period = 5;  ///< A lossy node loses one of this many packets.

 private:
  std::size_t initial_connection_count_ = 0;
};

TEST_P(FaultyGatewayTest, LosesItsRobotsWithinFiveSecondsAndRegainsThemAfterRepair) {
  const std::size_t index = fleet.robots[0].get_gateway_index();
  const auto robot_count = static_cast<std::size_t>(count_robots(index));
  const std::size_t connection_count = count_connections(index);
  const TimePoint fault_time = fleet.get_time();
  set_fault(index, GetParam());
  fleet.run_for(5s);
  EXPECT_EQ(count_robots(index), 0);
  fleet.run_for(20s);
  // One robot has tried the gateway again. Others may have moved once, to balance the two that
  // work.
  EXPECT_LE(count_connections(index), connection_count + 1);
  std::vector<PeerId> balancing_targets;
  for (const TestRobot& robot : fleet.robots) {
    const auto connections = robot.find_events<Connected>();
    const auto is_balancing_move = [&](const auto& previous, const auto& next) {
      return next.time >= fault_time && static_cast<std::size_t>(previous.peer) != index &&
             static_cast<std::size_t>(next.peer) != index;
    };
    EXPECT_LE(std::inner_product(connections.begin(), connections.end() - 1,
                                 connections.begin() + 1, 0, std::plus{}, is_balancing_move),
              1);
    if (const auto move = std::ranges::adjacent_find(connections, is_balancing_move);
        move != connections.end()) {
      balancing_targets.push_back(std::next(move)->peer);
    }
  }
  // Only balancing adds moves, and all of those go in one direction.
  EXPECT_LE(count_moves(), robot_count + 2 + balancing_targets.size());
  EXPECT_EQ(std::ranges::adjacent_find(balancing_targets, std::not_equal_to{}),
            balancing_targets.end());
  EXPECT_LE(count_moves(), robot_count + 2 + (fleet.robots.size() - robot_count) / 4);
  set_fault(index, std::nullopt);
  fleet.run_for(25s);
  EXPECT_GE(count_robots(index), 5);
}

TEST_P(FaultyGatewayTest, NobodyMovesIfAllGatewaysHaveTheFault) {
  for (const std::optional<ServiceFault> fault :
       {std::optional{GetParam()}, std::optional<ServiceFault>{}}) {
    for (std::size_t index = 0; index < fleet.gateways.size(); ++index) {
      set_fault(index, fault);
    }
    fleet.run_for(10s);
  }
  EXPECT_EQ(count_moves(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultyGatewayTest,
                         testing::Values(ServiceFault::no_application,
                                         ServiceFault::no_video_application,
                                         ServiceFault::inbound_loss, ServiceFault::outbound_loss,
                                         ServiceFault::full_disk, ServiceFault::stalled_disk));

TEST_F(FaultyGatewayTest, RobotsWithLossyLinksStay) {
  for (std::size_t index = 0; index < fleet.robots.size(); index += 2) {
    lossy_robots.insert(index);
  }
  fleet.run_for(20s);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(FaultyGatewayTest, RobotsThatConfirmNothingStay) {
  const std::size_t index = fleet.robots[0].get_gateway_index();
  for (TestRobot& robot : fleet.robots) {
    robot.is_log_durable = robot.get_gateway_index() != index;
  }
  fleet.run_for(10s);
  EXPECT_EQ(count_moves(), 0U);
  EXPECT_EQ(fleet.gateways[index].get_core().get_service_states().failing, 0U);
}

TEST_F(FaultyGatewayTest, RobotWithUnwatchedCameraStaysAlthoughAnotherGatewayHasViewer) {
  constexpr ChannelId kCameraChannel = 3;
  TestRobot& unwatched = fleet.robots[1];
  fleet.gateways[unwatched.get_gateway_index()].unread_channels = {kCameraChannel};
  for (TestRobot& robot : fleet.robots) {
    if (&robot == &unwatched || robot.get_gateway_index() != unwatched.get_gateway_index()) {
      robot.channels.push_back(kCameraChannel);
    }
  }
  fleet.run_for(10s);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(FaultyGatewayTest, ChannelThatNobodyReadsPreventsNeitherBalanceNorEscape) {
  for (std::size_t index = 0; index < fleet.gateways.size(); ++index) {
    set_fault(index, ServiceFault::no_video_application);
  }
  fleet.run_for(10s);
  fleet.gateways[0].is_log_durable = false;
  fleet.run_for(5s);
  EXPECT_EQ(count_robots(0), 0);
  fleet.gateways[0].is_log_durable = true;
  fleet.run_for(25s);
  EXPECT_GE(count_robots(0), 5);
}

TEST_F(FaultyGatewayTest, GatewayWithSixPercentLossLosesItsRobotsWithinFiveSeconds) {
  fleet.start_traffic(10ms);
  fleet.run_for(5s);
  loss_period = 16;
  set_fault(0, ServiceFault::inbound_loss);
  ASSERT_GE(count_robots(0), 4);
  fleet.run_for(5s);
  EXPECT_EQ(count_robots(0), 0);
}

/// Returns how long the robots, which send once per `interval`, need to leave a gateway that loses
/// one packet in 16, or `timeout`.
Duration measure_departure_time(Duration interval, Duration timeout, std::uint64_t seed) {
  TestFleet fleet{{.robot_count = 24, .gateway_count = 2, .seed = seed}};
  const auto count_robots = [&] {
    return std::ranges::count(fleet.robots, 0U, &TestRobot::get_gateway_index);
  };
  fleet.start_all(15s);
  fleet.start_traffic(interval);
  fleet.run_for(5s);
  EXPECT_GE(count_robots(), 4);
  fleet.filter = [&](const TestPacket& packet) {
    return !packet.is_uplink() || packet.get_gateway_index() != 0 ||
           fleet.random.draw_integer() % 16 != 0;
  };
  Duration time{};
  for (; time < timeout && count_robots() > 0; time += 100ms) {
    fleet.run_for(100ms);
  }
  return time;
}

TEST(SparseSenderTest, GatewayWithSixPercentLossLosesItsRobotsInMedianOfFiveSeconds) {
  std::vector<Duration> times;
  for (std::uint64_t seed = 1; seed <= 9; ++seed) {
    times.push_back(measure_departure_time(20ms, 6s, seed));
  }
  std::ranges::sort(times);
  EXPECT_LE(times[times.size() / 2], 5s);
}

TEST(SparseSenderTest, GatewayWithSixPercentLossLosesItsRobotsWithinFiveSeconds) {
  EXPECT_LE(measure_departure_time(40ms, 6s, 1), 5s);
  EXPECT_LE(measure_departure_time(100ms, 6s, 1), 5s);
}

TEST(SmallGatewayTest, RobotsLeaveLossyGatewayAlthoughOneOtherLosesNothing) {
  const auto count_remaining_robots = [](bool has_unaffected_robot) {
    TestFleet fleet{{.robot_count = 12, .gateway_count = 2}};
    const auto count_robots = [&] {
      return std::ranges::count(fleet.robots, 0U, &TestRobot::get_gateway_index);
    };
    fleet.start_all(40s);
    fleet.start_traffic(10ms);
    fleet.run_for(5s);
    EXPECT_THAT(count_robots(), testing::AnyOf(5, 6));
    const std::ptrdiff_t unaffected_index =
        has_unaffected_robot ? std::ranges::find(fleet.robots, 0U, &TestRobot::get_gateway_index) -
                                   fleet.robots.begin()
                             : -1;
    fleet.filter = [&](const TestPacket& packet) {
      return !packet.is_uplink() || packet.get_gateway_index() != 0 ||
             std::cmp_equal(packet.source.ip[3], unaffected_index) ||
             fleet.random.draw_integer() % 10 != 0;
    };
    fleet.run_for(10s);
    return count_robots();
  };
  ASSERT_EQ(count_remaining_robots(false), 0);
  EXPECT_LE(count_remaining_robots(true), 1);
}

/// Eight robots are at gateway 0, because the other three are farther.
class EmptyGatewayTest : public testing::Test {
 public:
  static constexpr std::size_t kGatewayCount = 4;

  void SetUp() override {
    for (std::size_t index = 1; index < kGatewayCount; ++index) {
      fleet.gateways[index].extra_delay = 12ms;
    }
    fleet.start_traffic(10ms);
    fleet.start_all(5s);
    ASSERT_EQ(count_remaining_robots(), 8);
  }
  [[nodiscard]] std::ptrdiff_t count_remaining_robots() {
    return std::ranges::count(fleet.robots, 0U, &TestRobot::get_gateway_index);
  }
  /// Makes the gateways below `gateway_count` lose 2% of their incoming packets.
  void start_loss(std::size_t gateway_count) {
    fleet.filter = [=, this](const TestPacket& packet) {
      return !packet.is_uplink() || packet.get_gateway_index() >= gateway_count ||
             fleet.random.draw_integer() % 50 != 0;
    };
  }

  TestFleet fleet{{.robot_count = 8, .gateway_count = kGatewayCount}};
};

TEST_F(EmptyGatewayTest, TakesRobotsOfGatewayWithTwoPercentLoss) {
  start_loss(1);
  fleet.run_for(12s);
  expect_known_issue("Robots stay at a lossy gateway beside empty ones",
                     count_remaining_robots() == 0,
                     std::to_string(count_remaining_robots()) + " robots remain");
}

TEST_F(EmptyGatewayTest, CommonLossMovesNoRobotAndIsNoFailure) {
  start_loss(kGatewayCount);
  for (int second = 0; second < 30; ++second) {
    fleet.run_for(1s);
    ASSERT_EQ(fleet.gateways[0].get_core().get_service_states().failing, 0U);
    ASSERT_EQ(count_remaining_robots(), 8);
  }
}

TEST_F(FaultyGatewayTest, RobotsWithLossyLinksStayIfTwoOthersOfTheirGatewayLoseNothing) {
  fleet.options.loss_ratio = 0;
  fleet.run_for(2s);
  const std::size_t gateway_index =
      std::ranges::max({0U, 1U, 2U}, {}, [&](std::size_t index) { return count_robots(index); });
  std::ptrdiff_t remaining_count = count_robots(gateway_index) - 2;
  for (std::size_t index = 0; index < fleet.robots.size(); ++index) {
    if (fleet.robots[index].get_gateway_index() == gateway_index && remaining_count-- > 0) {
      lossy_robots.insert(index);
    }
  }
  fleet.run_for(8s);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(FaultyGatewayTest, NobodyMovesForOneOutageOfGatewaysUplink) {
  fleet.run_for(5s);
  for (int outage = 0; outage < 5; ++outage) {
    loss_period = 1;
    inbound_lossy = {0};
    fleet.run_for(60ms);
    inbound_lossy.clear();
    fleet.run_for(4040ms);
  }
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(FaultyGatewayTest, GatewayWithTwoPercentLossLosesItsRobotsWithinSixSeconds) {
  fleet.start_traffic(10ms);
  fleet.run_for(2s);
  loss_period = 50;
  const std::size_t index = fleet.robots[0].get_gateway_index();
  set_fault(index, ServiceFault::inbound_loss);
  fleet.run_for(6s);
  EXPECT_EQ(count_robots(index), 0);
  EXPECT_EQ(fleet.gateways[index].get_core().get_service_states().failing, wire::kUplinkService);
}

TEST_F(FaultyGatewayTest, NobodyMovesIfAllGatewaysLoseThreePercent) {
  loss_period = 33;
  inbound_lossy = {0, 1, 2};
  fleet.run_for(30s);
  EXPECT_EQ(count_moves(), 0U);
}

TEST_F(FaultyGatewayTest, RepairedGatewayRegainsRobotsDespiteChannelThatNobodyReads) {
  constexpr ChannelId kUnreadChannel = 3;
  fleet.robots[1].channels = {kUnreadChannel};
  const std::size_t index = fleet.robots[1].get_gateway_index();
  for (TestGateway& gateway : fleet.gateways) {
    gateway.unread_channels = {kUnreadChannel};
  }
  fleet.run_for(11s);
  fleet.gateways[index].unread_channels.insert({kControlChannel, kVideoChannel});
  fleet.run_for(5s);
  ASSERT_EQ(count_robots(index), 1);
  fleet.gateways[index].unread_channels = {kUnreadChannel};
  fleet.run_for(30s);
  EXPECT_GE(count_robots(index), 5);
}

/// One robot and two gateways, of which it has used only the first.
class SoleRobotTest : public testing::Test {
 public:
  void SetUp() override {
    fleet.start_all();
    fleet.start_traffic(20ms);
    first_index = fleet.robots[0].get_gateway_index();
  }

  /// Runs for 5 s with an application at the chosen gateways. Returns the robot's moves so far.
  std::size_t run_with_applications(bool is_at_first, bool is_at_second) {
    constexpr Duration kInterval = gateway::ServiceMonitor::kReadinessInterval;
    for (Duration time{}; time < 5s; time += kInterval) {
      for (std::size_t index = 0; index < fleet.gateways.size(); ++index) {
        const bool has_application = index == first_index ? is_at_first : is_at_second;
        TestGateway& gateway = fleet.gateways[index];
        gateway.unread_channels = has_application ? std::set<ChannelId>{} : std::set<ChannelId>{0};
        gateway.get_core().set_readiness(
            fleet.get_time(), {ChannelSet{}.set(0), ChannelSet{}.set(0, has_application)});
      }
      fleet.run_for(kInterval);
    }
    return fleet.robots[0].find_events<Connected>().size() - 1;
  }

  TestFleet fleet{{.gateway_count = 2}};
  std::size_t first_index = 0;
};

TEST_F(SoleRobotTest, FollowsApplicationToUnusedGatewayAndBack) {
  EXPECT_EQ(run_with_applications(false, true), 1U);
  EXPECT_EQ(run_with_applications(true, true), 1U);
  EXPECT_EQ(run_with_applications(true, false), 2U);
}

TEST_F(SoleRobotTest, LeavesGatewayThatForwardsOnlyIfDestinationIsUnreachable) {
  const ChannelSet channels = ChannelSet{}.set(0);
  TestGateway& first = fleet.gateways[first_index];
  first.unread_channels = {0};
  first.unread_disposition = Disposition::forwarded;
  for (const bool is_unreachable : {false, true}) {
    for (int step = 0; step < 20; ++step) {
      first.get_core().set_readiness(fleet.get_time(),
                                     is_unreachable ? ChannelReadiness{channels, {}, channels}
                                                    : ChannelReadiness{channels, channels});
      fleet.gateways[1 - first_index].get_core().set_readiness(fleet.get_time(),
                                                               {channels, channels});
      fleet.run_for(250ms);
    }
    EXPECT_EQ(fleet.robots[0].get_gateway_index() != first_index, is_unreachable);
  }
}

TEST_F(SoleRobotTest, FindsFirstRepairedGatewayAfterLongCommonFault) {
  for (int step = 0; step < 8; ++step) {
    EXPECT_EQ(run_with_applications(false, false), 0U);
  }
  EXPECT_EQ(run_with_applications(false, true), 1U);
}

TEST_F(SoleRobotTest, LeavesAbsentApplicationAlthoughAnotherChannelIsDelivered) {
  fleet.robots[0].channels.push_back(kVideoChannel);
  EXPECT_EQ(run_with_applications(false, true), 1U);
}

TEST_F(SoleRobotTest, LeavesFailingLogForGatewayWhoseApplicationHasReturned) {
  run_with_applications(false, true);
  ASSERT_EQ(run_with_applications(true, true), 1U);
  fleet.gateways[1 - first_index].is_log_durable = false;
  EXPECT_EQ(run_with_applications(true, true), 2U);
}

TEST_F(SoleRobotTest, StaysIfAllApplicationsStopAndStartTogether) {
  for (const bool has_application : {false, true, false, true}) {
    EXPECT_EQ(run_with_applications(has_application, has_application), 0U);
  }
}

/// 12 robots at one gateway, and a second gateway that has just started.
class NewGatewayTest : public testing::Test {
 public:
  void SetUp() override {
    fleet.filter = [](const TestPacket& packet) { return packet.get_gateway_index() == 0; };
    fleet.start_all(20s);
    fleet.start_traffic(20ms);
    fleet.run_for(20s);
    fleet.filter = nullptr;
  }

  /// Reports `readiness` at the new gateway for `duration`. Returns the moves to it so far.
  std::ptrdiff_t run_with_readiness(Duration duration, const ChannelReadiness& readiness) {
    constexpr Duration kInterval = gateway::ServiceMonitor::kReadinessInterval;
    for (Duration time{}; time < duration; time += kInterval) {
      fleet.gateways[1].get_core().set_readiness(fleet.get_time(), readiness);
      fleet.run_for(kInterval);
    }
    return std::ssize(fleet.gateways[1].find_events<Connected>());
  }

  TestFleet fleet{{.robot_count = 12, .gateway_count = 2}};
};

TEST_F(NewGatewayTest, TakesRobotsForBalanceOnlyOnceItsApplicationIsReady) {
  fleet.gateways[1].unread_channels = {0};
  EXPECT_EQ(run_with_readiness(50s, {}), 0);
  fleet.gateways[1].unread_channels.clear();
  EXPECT_GE(run_with_readiness(9s, {ChannelSet{}.set(0), ChannelSet{}.set(0)}), 1);
}

TEST_F(NewGatewayTest, TakesOnlyTrialsIfItsApplicationNeverStarts) {
  fleet.gateways[1].unread_channels = {0};
  EXPECT_LE(run_with_readiness(74s, {}), 1);
}

TEST_F(NewGatewayTest, IsBalancedIfItsApplicationsReadSingleRobots) {
  EXPECT_GE(run_with_readiness(90s, {}), 4);
}

TEST(SparseSenderTest, RobotStaysIfApplicationOfSparseSendersGatewayStopsToo) {
  TestFleet fleet{{.robot_count = 2, .gateway_count = 2}};
  fleet.filter = [](const TestPacket& packet) {
    return !packet.is_uplink() || packet.source.ip[3] == packet.get_gateway_index();
  };
  fleet.start_all(5s);
  fleet.filter = nullptr;
  const std::array<std::byte, 100> payload{};
  for (int step = 0; step < 48; ++step) {
    const bool has_application = step < 34;
    for (std::size_t index = 0; index < 2; ++index) {
      TestGateway& gateway = fleet.gateways[index];
      gateway.unread_channels = has_application ? std::set<ChannelId>{} : std::set<ChannelId>{0};
      gateway.get_core().set_readiness(fleet.get_time(),
                                       {ChannelSet{}.set(0), ChannelSet{}.set(0, has_application)});
      if (index == 0 || step % 16 == 0) {
        (void)fleet.robots[index].get_core().send_batch(fleet.get_time(),
                                                        std::array<Payload, 1>{payload}, {});
        fleet.flush_node(fleet.robots[index]);
      }
    }
    fleet.run_for(250ms);
  }
  ASSERT_EQ(fleet.gateways[1].count_deliveries(PeerId{1}), 3U);
  EXPECT_EQ(fleet.robots[0].find_events<Connected>().size(), 1U);
}

}  // namespace
}  // namespace mpdgram::endpoint
