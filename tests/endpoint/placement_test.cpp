// Which gateways a robot prefers, and how it finds one when many have failed.

#include <gmock/gmock.h>

#include "core/handshake/handshake_packets.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

using robot::GatewayTable;

/// Returns the table of the first robot of `fleet`, with `zone_size` gateways in each zone.
GatewayTable make_table(const TestFleet& fleet, std::size_t zone_size) {
  const robot::RobotCoreConfig& config = fleet.robots[0].config;
  std::vector<robot::KnownGateway> gateways;
  gateways.reserve(config.gateways.size());
  for (const Peer& identity : config.gateways) {
    gateways.push_back(
        {.identity = identity, .placement = {.zone = std::to_string(gateways.size() / zone_size)}});
  }
  GatewayTable table{derive_public_key(config.private_key), config.gateways};
  table.set_gateways(gateways);
  return table;
}

TEST(GatewayTableTest, ConsecutiveCandidatesAreInDifferentZones) {
  const TestFleet fleet{{.gateway_count = 12}};
  const GatewayTable table = make_table(fleet, 4);
  for (const PeerId current : table.list_members(std::nullopt)) {
    std::vector<PeerId> order = table.list_candidates(current);
    EXPECT_THAT(order, testing::UnorderedElementsAreArray(table.list_members(current)));
    EXPECT_FALSE(table.is_same_zone(order[1], current));
    order.insert(order.begin(), current);
    EXPECT_EQ(
        std::ranges::adjacent_find(
            order, [&](PeerId left, PeerId right) { return table.is_same_zone(left, right); }),
        order.end());
  }
}

TEST(GatewayTableTest, OrdersZonesByMedianDistanceAndSilentOnesLast) {
  const TestFleet fleet{{.gateway_count = 8}};
  GatewayTable table = make_table(fleet, 2);
  table.set_distances({{PeerId{2}, 40ms},
                       {PeerId{3}, 0ms},
                       {PeerId{3}, 41ms},
                       {PeerId{4}, 0ms},
                       {PeerId{5}, 90ms},
                       {PeerId{5}, 1ms},
                       {PeerId{6}, 9ms}});
  std::vector<unsigned> zones;
  for (const PeerId gateway : table.list_members(std::nullopt)) {
    zones.push_back(static_cast<unsigned>(gateway) / 2);
  }
  EXPECT_THAT(std::vector(zones.begin() + 4, zones.end()), testing::ElementsAre(1, 1, 0, 0));
  EXPECT_EQ(table.get_tier(PeerId{4}), table.get_tier(PeerId{7}));
  EXPECT_TRUE(table.is_nearer(PeerId{7}, PeerId{2}));
  EXPECT_FALSE(table.is_nearer(PeerId{4}, PeerId{7}));
  EXPECT_FALSE(table.is_nearer(PeerId{4}, PeerId{0}));
}

/// Kills every gateway but one, and returns after how long the robot is connected to that.
Duration measure_search_time(std::size_t gateway_count, unsigned weight, std::uint64_t seed) {
  TestFleet fleet{{.gateway_count = gateway_count, .seed = seed}};
  fleet.robots[0].config.policy.weight = static_cast<std::uint8_t>(weight);
  fleet.start_all();
  fleet.start_traffic(10ms);
  fleet.run_for(2s);
  const std::size_t survivor = (fleet.robots[0].get_gateway_index() + 1) % gateway_count;
  for (TestGateway& gateway : fleet.gateways) {
    if (&gateway != &fleet.gateways[survivor]) {
      gateway.core.reset();
    }
  }
  const TimePoint fault_time = fleet.get_time();
  for (int step = 0; step < 300 && fleet.robots[0].get_gateway_index() != survivor; ++step) {
    fleet.run_for(100ms);
  }
  EXPECT_EQ(fleet.robots[0].get_gateway_index(), survivor);
  return fleet.robots[0].find_events<Connected>().back().time - fault_time;
}

TEST(WideSearchTest, FindsTheOnlySurvivorOfTwelveGatewaysWithinFourRoundTrips) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    EXPECT_LE(measure_search_time(12, 1, seed), 300ms) << seed;
    EXPECT_LE(measure_search_time(12, kMaxWeight, seed), 300ms) << seed;
  }
}

TEST(WideSearchTest, FindsTheOnlySurvivorOfTheLargestListWithinTwentySeconds) {
  EXPECT_LE(measure_search_time(kMaxGatewayListSize, 1, 1), 20s);
}

TEST(WideSearchTest, PingsNoFurtherGatewaysAfterAnAnswer) {
  TestFleet fleet{{.gateway_count = 30}};
  fleet.start_all();
  fleet.start_traffic(10ms);
  fleet.run_for(2s);
  const auto current = static_cast<PeerId>(fleet.robots[0].get_gateway_index());
  const std::set failed_gateways{current, make_table(fleet, 1).list_candidates(current).front()};
  std::set<std::size_t> pinged_indices;
  fleet.filter = [&](const TestPacket& packet) {
    if (handshake::is_ping(packet.parse())) {
      pinged_indices.insert(packet.get_gateway_index());
    }
    return !failed_gateways.contains(static_cast<PeerId>(packet.get_gateway_index()));
  };
  fleet.run_for(500ms);
  ASSERT_FALSE(failed_gateways.contains(static_cast<PeerId>(fleet.robots[0].get_gateway_index())));
  EXPECT_THAT(pinged_indices, testing::SizeIs(8));
}

TEST(PingTest, ReplyIsNoLargerThanPingAndDrainingGatewaySendsNone) {
  TestFleet fleet;
  fleet.start_all();
  const handshake::HandshakePacket ping = handshake::encode_ping(ConnectionId{77}, 5);
  const auto send_ping = [&] {
    fleet.deliver_packet(
        {get_third_party_address(), get_gateway_address(0), {ping.begin(), ping.end()}});
    fleet.run_for(100ms);
  };
  fleet.gateways[0].socket_delay = 7ms;
  send_ping();
  ASSERT_THAT(fleet.third_party_packets, testing::SizeIs(1));
  EXPECT_LE(fleet.third_party_packets[0].bytes.size(), ping.size());
  EXPECT_EQ(handshake::decode_ping_reply(fleet.third_party_packets[0].parse()), 7ms);
  fleet.gateways[0].core->close(fleet.get_time());
  send_ping();
  EXPECT_THAT(fleet.third_party_packets, testing::SizeIs(1));
}

/// Gateways 0 and 1 are near, and the four others 40 ms farther. The first robot is driven.
class NearnessTest : public testing::Test {
 public:
  static constexpr std::size_t kNearCount = 2;

  void SetUp() override {
    for (std::size_t index = kNearCount; index < fleet.gateways.size(); ++index) {
      fleet.gateways[index].extra_delay = 20ms;
    }
    fleet.robots[0].config.policy.weight = kMaxWeight;
  }

  void set_near_reachable(bool is_reachable) {
    fleet.filter = [=](const TestPacket& packet) {
      return is_reachable || packet.get_gateway_index() >= kNearCount;
    };
  }
  [[nodiscard]] std::size_t count_near_robots() const {
    return std::ranges::count_if(fleet.robots, [](const TestRobot& robot) {
      return robot.get_gateway_index() < kNearCount;
    });
  }

  TestFleet fleet{{.robot_count = 6, .gateway_count = 6}};
};

TEST_F(NearnessTest, RobotsUseOnlyNearGatewaysAlthoughTheOthersAreEmpty) {
  fleet.start_traffic(50ms);
  fleet.start_all(40s);
  for (std::size_t index = kNearCount; index < fleet.gateways.size(); ++index) {
    EXPECT_THAT(fleet.gateways[index].find_events<Connected>(), testing::IsEmpty());
  }
  EXPECT_EQ(count_near_robots(), fleet.robots.size());
}

TEST_F(NearnessTest, QueueDuringFirstSurveyDoesNotMakeGatewaysFar) {
  fleet.robots[0].config.policy.weight = 1;
  fleet.start_traffic(50ms);
  fleet.start_all(1500ms);
  ASSERT_EQ(count_near_robots(), fleet.robots.size());
  for (TestGateway& gateway : fleet.gateways) {
    gateway.extra_delay = {};
  }
  fleet.run_for(30s);
  EXPECT_LE(count_near_robots(), 4U);
}

TEST_F(NearnessTest, RobotsThatStartDuringAnOutageMoveNearerAfterIt) {
  set_near_reachable(false);
  fleet.start_traffic(50ms);
  fleet.start_all(20s);
  ASSERT_EQ(count_near_robots(), 0U);
  set_near_reachable(true);
  fleet.run_for(10s);
  EXPECT_EQ(count_near_robots(), fleet.robots.size());
}

TEST_F(NearnessTest, RobotsReturnAfterAnOutageInPlannedMoves) {
  fleet.start_traffic(50ms);
  fleet.start_all(3s);
  set_near_reachable(false);
  fleet.run_for(10s);
  ASSERT_EQ(count_near_robots(), 0U);
  set_near_reachable(true);
  fleet.run_for(15s);
  EXPECT_EQ(count_near_robots(), fleet.robots.size());
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_TRUE(robot.find_events<Reset>().back().value.is_planned_move);
  }
}

TEST_F(NearnessTest, RobotsStopReturningToGatewaysThatKeepFailing) {
  fleet.start_traffic(50ms);
  fleet.start_all(3s);
  for (int cycle = 0; cycle < 6; ++cycle) {
    set_near_reachable(false);
    fleet.run_for(5s);
    set_near_reachable(true);
    fleet.run_for(12s);
  }
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_LE(std::ranges::count(robot.get_reset_reasons(), ResetReason::gateway_failed), 3);
  }
}

TEST_F(NearnessTest, RobotsStayFarWhileTheNearGatewaysAreFull) {
  fleet.robots[0].config.policy.weight = 1;
  for (std::size_t index = 0; index < kNearCount; ++index) {
    fleet.gateways[index].config.max_connections = 2;
  }
  fleet.start_all(30s);
  EXPECT_EQ(count_near_robots(), 4U);
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_LE(robot.find_events<Connected>().size(), 2U);
  }
}

}  // namespace
}  // namespace mpdgram::endpoint
