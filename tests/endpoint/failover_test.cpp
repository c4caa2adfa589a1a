// When a robot moves to another gateway, and when it must not.

#include <gmock/gmock.h>

#include "core/handshake/handshake_packets.h"
#include "core/robot/gateway_table.h"
#include "endpoint/test_fleet.h"
#include "membership/test_gateways.h"

namespace mpdgram::endpoint {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

/// Returns when a gateway first delivered a datagram of the latest connection of the robot.
TimePoint find_resumption_time(const TestFleet& fleet, std::size_t robot_index) {
  const TestRobot& robot = fleet.robots[robot_index];
  const Epoch epoch = robot.find_events<Connected>().back().epoch;
  for (const auto& delivery : fleet.gateways[robot.get_gateway_index()].deliveries) {
    if (delivery.peer == static_cast<PeerId>(robot_index) && delivery.epoch == epoch) {
      return delivery.time;
    }
  }
  return kNever;
}

/// Starts the fleet, and discards the events up to the end of its initial rebalancing.
void start_balanced_fleet(TestFleet& fleet) {
  fleet.start_all(20s);
  for (TestRobot& robot : fleet.robots) {
    ASSERT_THAT(robot.core->get_statistics(fleet.get_time()).connections, SizeIs(1));
    robot.events.clear();
  }
  for (TestGateway& gateway : fleet.gateways) {
    gateway.events.clear();
  }
}

void expect_no_reset(const TestFleet& fleet) {
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_THAT(robot.find_events<Connected>(), IsEmpty());
    EXPECT_THAT(robot.get_reset_reasons(), IsEmpty());
  }
  for (const TestGateway& gateway : fleet.gateways) {
    EXPECT_THAT(gateway.get_reset_reasons(), IsEmpty());
  }
}

enum class GatewayFault { kill, pause, partition, inbound_partition, outbound_partition };
const auto kGatewayFaults =
    testing::Values(GatewayFault::kill, GatewayFault::pause, GatewayFault::partition,
                    GatewayFault::inbound_partition, GatewayFault::outbound_partition);

void apply_fault(TestFleet& fleet, GatewayFault fault, std::size_t gateway_index) {
  if (fault == GatewayFault::kill) {
    fleet.gateways[gateway_index].core.reset();
  } else if (fault == GatewayFault::pause) {
    fleet.gateways[gateway_index].is_paused = true;
  } else {
    fleet.filter = [=](const TestPacket& packet) {
      return packet.get_gateway_index() != gateway_index ||
             fault == (packet.is_uplink() ? GatewayFault::outbound_partition
                                          : GatewayFault::inbound_partition);
    };
  }
}

void make_robots_driven(TestFleet& fleet) {
  for (TestRobot& robot : fleet.robots) {
    robot.config.policy.weight = kMaxWeight;
  }
}

class GatewayFaultTest : public testing::TestWithParam<GatewayFault> {};

/// Returns a list of the gateways of `config` with the given indexes.
membership::SignedList make_signed_list(const robot::RobotCoreConfig& config, std::uint64_t version,
                                        const std::vector<std::size_t>& member_indexes,
                                        const std::vector<std::size_t>& revoked_indexes,
                                        unsigned authority_number = 0) {
  membership::GatewayList list{.version = version};
  for (const std::size_t index : member_indexes) {
    list.entries.push_back({{config.gateways[index].public_key, config.gateways[index].name}});
  }
  for (const std::size_t index : revoked_indexes) {
    list.revoked_keys.push_back(config.gateways[index].public_key);
  }
  return membership::sign_test_list(list, authority_number);
}

/// The gateways of `config` that are neither members nor revoked become fallbacks.
void set_learned_list(robot::RobotCoreConfig& config,
                      const std::vector<std::size_t>& member_indexes,
                      const std::vector<std::size_t>& revoked_indexes) {
  std::vector<GatewayAddress> gateways;
  gateways.reserve(config.gateways.size());
  for (const Peer& gateway : config.gateways) {
    gateways.push_back({gateway.public_key, gateway.name});
  }
  config.membership =
      std::make_shared<membership::Membership>(gateways, membership::get_test_fleet());
  config.membership->handle_list(
      {}, make_signed_list(config, 1, member_indexes, revoked_indexes).bytes);
}

TEST_P(GatewayFaultTest, RobotsAreResetAndDeliverElsewhereWithinOneSecond) {
  TestFleet fleet{{.robot_count = 240, .gateway_count = 3, .loss_ratio = 0.02}};
  fleet.start_all();
  fleet.start_traffic(20ms);
  fleet.run_for(300ms);
  const TimePoint fault_time = fleet.get_time();
  apply_fault(fleet, GetParam(), 0);
  fleet.run_for(1s);

  for (std::size_t index = 0; index < fleet.robots.size(); ++index) {
    const TestRobot& robot = fleet.robots[index];
    if (robot.find_events<Connected>().at(0).peer != PeerId{0}) {
      EXPECT_THAT(robot.get_reset_reasons(), IsEmpty());
      continue;
    }
    ASSERT_THAT(robot.get_reset_reasons(), ElementsAre(ResetReason::gateway_failed));
    EXPECT_NE(robot.get_gateway_index(), 0U);
    EXPECT_LE((find_resumption_time(fleet, index) - fault_time) / 1ms, 1000);
  }
}

TEST_P(GatewayFaultTest, DrivenRobotsGetCommandsAgainWithin150Milliseconds) {
  TestFleet fleet{{.robot_count = 30, .gateway_count = 3, .path_delays = {20ms, 35ms}}};
  make_robots_driven(fleet);
  fleet.start_all();
  fleet.start_traffic(10ms);
  fleet.run_for(2s);
  const std::size_t first_index = fleet.robots[0].deliveries.size();
  const std::size_t gateway_index = fleet.robots[0].get_gateway_index();
  apply_fault(fleet, GetParam(), gateway_index);
  fleet.run_for(1s);
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), ElementsAre(ResetReason::gateway_failed));
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_NE(robot.get_gateway_index(), gateway_index);
    for (std::size_t index = first_index; index < robot.deliveries.size(); ++index) {
      ASSERT_LE((robot.deliveries[index].time - robot.deliveries[index - 1].time) / 1ms, 150);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, GatewayFaultTest, kGatewayFaults);

/// One driven robot with traffic, which has a permanent standby.
class PermanentStandbyTest : public testing::Test {
 public:
  void SetUp() override {
    make_robots_driven(fleet);
    fleet.start_traffic(10ms);
    fleet.start_all(2s);
    const auto ranking =
        robot::rank_gateways(derive_public_key(robot.config.private_key), robot.config.gateways);
    std::ranges::transform(ranking, std::back_inserter(order),
                           [](PeerId gateway) { return static_cast<std::size_t>(gateway); });
  }

  /// Returns the time from the crash of the robot's gateway to the next Connected event, in ms.
  [[nodiscard]] auto measure_failover() {
    const TimePoint fault_time = fleet.get_time();
    fleet.gateways[robot.get_gateway_index()].core.reset();
    fleet.run_for(1s);
    EXPECT_THAT(robot.get_reset_reasons(), ElementsAre(ResetReason::gateway_failed));
    return (robot.find_events<Connected>().back().time - fault_time) / 1ms;
  }

  /// A failover with a handshake takes 170 ms on these paths.
  TestFleet fleet{{.gateway_count = 3, .path_delays = {25ms, 35ms}}};
  TestRobot& robot = fleet.robots[0];
  std::vector<std::size_t> order;
};

TEST_F(PermanentStandbyTest, IsReplacedWhenItsGatewayCrashes) {
  fleet.gateways[order[1]].core.reset();
  fleet.run_for(2s);
  EXPECT_LE(measure_failover(), 130);
  EXPECT_EQ(robot.get_gateway_index(), order[2]);
}

TEST_F(PermanentStandbyTest, DoesNotDelayDrainOfItsGateway) {
  fleet.gateways[order[1]].core->close(fleet.get_time());
  fleet.flush_node(fleet.gateways[order[1]]);
  fleet.run_for(1s);
  EXPECT_TRUE(fleet.gateways[order[1]].core->is_closed());
  EXPECT_LE(measure_failover(), 130);
}

TEST_F(PermanentStandbyTest, RobotFindsThirdGatewayIfBothCrashAtOnce) {
  fleet.gateways[order[1]].core.reset();
  EXPECT_LE(measure_failover(), 350);
  EXPECT_EQ(robot.get_gateway_index(), order[2]);
}

TEST_F(PermanentStandbyTest, IsAnnouncedOnlyWhileOwnGatewayIsSilent) {
  const gateway::GatewayCore& standby_gateway = fleet.gateways[order[1]].get_core();
  EXPECT_FALSE(standby_gateway.has_standby(PeerId{0}));
  fleet.gateways[order[0]].is_paused = true;
  fleet.run_for(45ms);
  fleet.resume_node(fleet.gateways[order[0]]);
  fleet.run_for(40ms);
  EXPECT_TRUE(standby_gateway.has_standby(PeerId{0}));
  fleet.run_for(100ms);
  EXPECT_FALSE(standby_gateway.has_standby(PeerId{0}));
  EXPECT_THAT(robot.get_reset_reasons(), IsEmpty());
}

TEST_F(PermanentStandbyTest, EndsWithoutLogRecordWhenRobotIsNoLongerDriven) {
  ASSERT_TRUE(robot.get_core().set_weight(fleet.get_time(), 1));
  fleet.flush_node(robot);
  fleet.run_for(1s);
  fleet.filter = [this](const TestPacket& packet) {
    EXPECT_EQ(packet.get_gateway_index(), order[0]);
    return true;
  };
  fleet.run_for(1s);
  for (const LogBatch& batch : fleet.gateways[order[1]].log_batches) {
    EXPECT_THAT(batch.opened, IsEmpty());
  }
  for (const LogBatch& batch : robot.log_batches) {
    EXPECT_THAT(batch.closed, IsEmpty());
  }
}

TEST(FailoverTest, RobotsOfStalledGatewayMoveOnceAndOthersRestoreBalance) {
  TestFleet fleet{{.robot_count = 40, .gateway_count = 2}};
  start_balanced_fleet(fleet);
  fleet.start_traffic(40ms);
  fleet.run_for(1s);
  fleet.gateways[0].is_paused = true;
  fleet.run_for(400ms);
  fleet.resume_node(fleet.gateways[0]);
  fleet.run_for(14s);
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_LE(robot.find_events<Connected>().size(), 1U);
  }
  EXPECT_GE(fleet.gateways[0].core->get_statistics(fleet.get_time()).connections.size(), 14U);
}

TEST(FailoverTest, HandshakeSurvivesChangeOfSourcePortBeforeAck) {
  TestFleet fleet;
  fleet.filter = [](TestPacket& packet) {
    if (packet.is_uplink() && !packet.has_type(wire::PacketType::request)) {
      ++packet.source.port;
    }
    return true;
  };
  fleet.start_all(200ms);
  EXPECT_THAT(fleet.gateways[0].find_events<Connected>(), SizeIs(1));
}

TEST(FailoverTest, OnlyPathThatLosesManyDatagramsAsksForNewSourcePort) {
  TestFleet fleet{{.path_delays = {15ms}}};
  fleet.start_traffic(5ms);
  fleet.start_all(10s);
  robot::RobotCore& core = fleet.robots[0].get_core();
  EXPECT_THAT(core.take_throttled_paths(fleet.get_time()), IsEmpty());
  fleet.options.loss_ratio = 0.1;
  fleet.run_for(7s);
  EXPECT_THAT(core.take_throttled_paths(fleet.get_time()), ElementsAre(PathId{0}));
  EXPECT_THAT(core.take_throttled_paths(fleet.get_time()), IsEmpty());
}

TEST(FailoverTest, PathAsksForNewSourcePortWhileBatchesWouldBlock) {
  TestFleet fleet{{.path_delays = {15ms}}};
  fleet.robots[0].config.policy.congestion = CongestionKind::ccid2;
  fleet.gateways[0].config.policy.congestion = CongestionKind::ccid2;
  fleet.start_all();
  robot::RobotCore& core = fleet.robots[0].get_core();
  const std::vector<std::byte> payload(1000);
  const std::vector<Payload> batch(500, payload);
  for (int second = 0; second < 7; ++second) {
    ASSERT_EQ(core.send_batch(fleet.get_time(), batch, {}).error().reason,
              RefusalReason::would_block);
    fleet.run_for(1s);
  }
  EXPECT_THAT(core.take_throttled_paths(fleet.get_time()), ElementsAre(PathId{0}));
}

TEST(FailoverTest, HandshakeCompletesOnPathWithLongRoundTrip) {
  for (const Duration delay : {800ms, 1400ms}) {
    TestFleet fleet{{.gateway_count = 2, .path_delays = {delay}}};
    fleet.start_all(15s);
    EXPECT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(1)) << delay / 1ms;
  }
}

TEST(FailoverTest, GapThatEndsOnLongDeadPathKeepsConnection) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    TestFleet fleet{{.gateway_count = 2, .path_delays = {30ms, 30ms}, .seed = seed}};
    fleet.robots[0].config.policy.weight = seed % 2 == 0 ? 1 : kMaxWeight;
    std::optional<std::size_t> working_path = 0;
    fleet.filter = [&](const TestPacket& packet) {
      return packet.get_path_index() == working_path;
    };
    fleet.start_all(7s + 100ms * static_cast<int>(seed));
    fleet.start_traffic(5ms);
    fleet.run_for(1s);
    working_path.reset();
    fleet.run_for(500ms);
    working_path = 1;
    fleet.run_for(2s);
    EXPECT_THAT(fleet.robots[0].get_reset_reasons(), IsEmpty()) << seed;
  }
}

TEST(FailoverTest, RevocationEndsHandshakeInProgress) {
  TestFleet fleet{{.gateway_count = 3}};
  robot::RobotCoreConfig& config = fleet.robots[0].config;
  set_learned_list(config, {0, 1, 2}, {});
  fleet.gateways[2].extra_delay = 300ms;
  fleet.filter = [](const TestPacket& packet) { return packet.get_gateway_index() == 2; };
  fleet.start_all(500ms);

  config.membership->handle_list({}, make_signed_list(config, 2, {0, 1}, {2}).bytes);
  fleet.run_for(3s);
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), IsEmpty());
  EXPECT_THAT(fleet.gateways[2].find_events<Connected>(), IsEmpty());
}

TEST(FailoverTest, GatewayCannotHideItsRevocationBehindSeriesOfLists) {
  TestFleet fleet{{.robot_count = 12, .gateway_count = 3, .path_delays = {60ms}}};
  for (TestRobot& robot : fleet.robots) {
    set_learned_list(robot.config, {0, 1, 2}, {});
  }
  fleet.start_all(20s);
  ASSERT_GT(std::ranges::count(fleet.robots, 2U, &TestRobot::get_gateway_index), 0);
  const auto publish_list = [&](std::size_t index, const membership::SignedList& list) {
    fleet.gateways[index].get_core().publish_gateway_list(fleet.get_time(), list);
    fleet.flush_node(fleet.gateways[index]);
  };
  const robot::RobotCoreConfig& config = fleet.robots[0].config;
  membership::SignedList thief_list = make_signed_list(config, 1, {0, 1, 2}, {}, 7);
  const membership::SignedList list = make_signed_list(config, 2, {0, 1}, {2});
  publish_list(0, list);
  publish_list(1, list);
  for (const TimePoint end_time = fleet.get_time() + 5min; fleet.get_time() < end_time;) {
    thief_list.id.version += 2;
    publish_list(2, thief_list);
    fleet.run_for(100ms);
  }
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_EQ(robot.config.membership->get_list_id(), list.id);
    EXPECT_NE(robot.get_gateway_index(), 2U);
  }
}

TEST(FailoverTest, GatewayCannotHideItsRevocationByInterruptingSearches) {
  TestFleet fleet{{.gateway_count = 3, .path_delays = {5ms}}};
  TestRobot& robot = fleet.robots[0];
  set_learned_list(robot.config, {0, 1, 2}, {});
  fleet.start_all();
  const std::size_t thief_index = robot.get_gateway_index();
  const membership::SignedList list = make_signed_list(
      robot.config, 2, {(thief_index + 1) % 3, (thief_index + 2) % 3}, {thief_index});
  for (const std::size_t index : {(thief_index + 1) % 3, (thief_index + 2) % 3}) {
    fleet.gateways[index].extra_delay = 150ms;
    fleet.gateways[index].get_core().publish_gateway_list(fleet.get_time(), list);
  }
  // Each false alarm ends the robot's handshakes before a distant gateway can answer them.
  fleet.filter = [&](const TestPacket& packet) {
    return packet.is_uplink() || packet.get_gateway_index() != thief_index ||
           fleet.get_time().time_since_epoch() % 250ms >= 150ms;
  };
  fleet.start_traffic(20ms);
  fleet.run_for(5min);
  EXPECT_THAT(robot.get_reset_reasons(), ElementsAre(ResetReason::revoked));
  EXPECT_NE(robot.get_gateway_index(), thief_index);
}

/// The alert MpdgramGatewayUnreachable relies on this.
TEST(FailoverTest, UnusedGatewayCountsListQueryEveryFiveMinutes) {
  TestFleet fleet{{.gateway_count = 3, .path_delays = {5ms}}};
  set_learned_list(fleet.robots[0].config, {0, 1, 2}, {});
  fleet.start_all();
  auto& gateway = fleet.gateways[(fleet.robots[0].get_gateway_index() + 1) % 3].get_core();
  for (int interval_index = 0; interval_index < 2; ++interval_index) {
    const std::uint64_t previous_count = gateway.get_robot_totals().list_query_count;
    fleet.run_for(5min);
    EXPECT_GT(gateway.get_robot_totals().list_query_count, previous_count);
  }
}

TEST(FailoverTest, GatewayWhoseRepliesAreLostCountsNoListQuery) {
  TestFleet fleet{{.gateway_count = 3, .path_delays = {5ms}}};
  set_learned_list(fleet.robots[0].config, {0, 1, 2}, {});
  fleet.start_all(10min);
  const std::size_t index = (fleet.robots[0].get_gateway_index() + 1) % 3;
  const auto get_query_count = [&] {
    return fleet.gateways[index].get_core().get_robot_totals().list_query_count;
  };
  fleet.filter = [&](const TestPacket& packet) {
    return packet.is_uplink() || packet.get_gateway_index() != index;
  };
  fleet.run_for(5min);
  const std::uint64_t previous_count = get_query_count();
  fleet.run_for(5min);
  fleet.start_robot(0);
  fleet.run_for(6min);
  EXPECT_EQ(get_query_count(), previous_count);

  fleet.filter = nullptr;
  fleet.run_for(6min);
  EXPECT_GT(get_query_count(), previous_count);
}

TEST(FailoverTest, SilentFallbacksDoNotDelayMembers) {
  TestFleet fleet{{.robot_count = 6, .gateway_count = 100}};
  fleet.filter = [](const TestPacket& /*packet*/) { return false; };
  for (std::size_t index = 0; index < fleet.robots.size(); ++index) {
    set_learned_list(fleet.robots[index].config, {0, 1, 2}, {});
    fleet.start_robot(index);
  }
  fleet.start_all(6s);
  fleet.filter = [](const TestPacket& packet) { return packet.get_gateway_index() == 2; };
  fleet.run_for(600ms);
  EXPECT_THAT(fleet.gateways[2].find_events<Connected>(), SizeIs(6));
}

TEST(FailoverTest, CrashCostsAtMost300MillisecondsAnd45DatagramsEvenIfAnotherGatewayIsDown) {
  TestFleet fleet{{.robot_count = 60, .gateway_count = 4, .loss_ratio = 0.002}};
  fleet.start_all();
  fleet.start_traffic(5ms);
  fleet.run_for(1500ms);
  const TimePoint fault_time = fleet.get_time();
  fleet.gateways[0].core.reset();
  fleet.gateways[1].core.reset();
  fleet.run_for(1s);
  for (std::size_t index = 0; index < fleet.robots.size(); ++index) {
    const TestRobot& robot = fleet.robots[index];
    EXPECT_GE(robot.get_gateway_index(), 2U);
    EXPECT_LE((find_resumption_time(fleet, index) - fault_time) / 1ms, 300);
    std::size_t delivery_count = 0;
    for (const TestGateway& gateway : fleet.gateways) {
      delivery_count += gateway.count_deliveries(static_cast<PeerId>(index));
    }
    EXPECT_LE(robot.offered_count - delivery_count, 45U + 7U);  // Seven may be in flight.
  }
}

/// Robots with 200 datagrams/s on one path with a round trip of 85 ms.
class DistantRobotTest : public testing::Test {
 public:
  void SetUp() override {
    start_balanced_fleet(fleet);
    fleet.start_traffic(5ms);
    fleet.run_for(1s);
  }

  void expect_fast_failover() {
    const TimePoint fault_time = fleet.get_time();
    fleet.gateways[0].core.reset();
    fleet.run_for(1s);
    fleet.stop_traffic();
    fleet.run_for(200ms);
    EXPECT_THAT(fleet.gateways[1].find_events<Connected>(), testing::Not(IsEmpty()));
    for (std::size_t index = 0; index < fleet.robots.size(); ++index) {
      const auto robot = static_cast<PeerId>(index);
      EXPECT_LE(fleet.robots[index].offered_count - fleet.gateways[0].count_deliveries(robot) -
                    fleet.gateways[1].count_deliveries(robot),
                40U);  // Jitter adds up to 5.
      if (!fleet.robots[index].get_reset_reasons().empty()) {
        EXPECT_LE((find_resumption_time(fleet, index) - fault_time) / 1ms, 280);
      }
    }
  }

  TestFleet fleet{{.robot_count = 8, .gateway_count = 2, .path_delays = {42500us}}};
};

TEST_F(DistantRobotTest, CrashCostsAtMost40Datagrams) { expect_fast_failover(); }

TEST_F(DistantRobotTest, LossOfHandshakeAckCostsNoFurtherDatagram) {
  std::set<ConnectionId> ids;
  fleet.filter = [&](const TestPacket& packet) {
    const wire::PacketView view = packet.parse();
    return !packet.has_type(wire::PacketType::ack) || !handshake::find_cookie(view) ||
           !ids.insert(view.header.connection_id).second;
  };
  expect_fast_failover();
  EXPECT_THAT(ids, testing::Not(IsEmpty()));
}

TEST_F(DistantRobotTest, LossOfFirstRequestCostsNoRoundTrip) {
  std::set<ConnectionId> ids;
  fleet.filter = [&](const TestPacket& packet) {
    return !packet.has_type(wire::PacketType::request) ||
           !ids.insert(packet.parse().header.connection_id).second;
  };
  expect_fast_failover();
}

TEST_F(DistantRobotTest, SendsNoPaddingDuringFailover) {
  std::set<ConnectionId> new_ids;
  TimePoint padding_time = kNever;
  fleet.filter = [&](const TestPacket& packet) {
    const wire::PacketView view = packet.parse();
    if (packet.has_type(wire::PacketType::ack) && handshake::find_cookie(view)) {
      new_ids.insert(view.header.connection_id);
    } else if (packet.is_uplink() && packet.has_type(wire::PacketType::ack) &&
               packet.bytes.size() > 300 && new_ids.contains(view.header.connection_id)) {
      padding_time = std::min(padding_time, fleet.get_time());
    }
    return true;
  };
  for (TestRobot& robot : fleet.robots) {
    robot.payload_sizes = {1200};
  }
  const TimePoint fault_time = fleet.get_time();
  fleet.gateways[0].core.reset();
  fleet.run_for(3s);
  EXPECT_GT(padding_time, fault_time + 600ms);
  EXPECT_THAT(new_ids, testing::Not(IsEmpty()));
}

TEST_F(DistantRobotTest, ModemThatBuffersThroughGapCausesNoMoveToNearerGateway) {
  for (TestGateway& gateway : fleet.gateways) {
    for (gateway.extra_delay = 0ms; gateway.extra_delay < 25ms; gateway.extra_delay += 1ms) {
      fleet.run_for(40ms);
    }
    for (Duration gap = 100ms; gap <= 300ms; gap += 10ms) {
      fleet.run_for(2s);
      const TimePoint end_time = fleet.get_time() + gap;
      fleet.filter = [&](const TestPacket& packet) {
        if (packet.is_uplink()) {
          const Duration delay =
              fleet.options.path_delays[0] + fleet.gateways[packet.get_gateway_index()].extra_delay;
          fleet.schedule_action(end_time + delay, [&, packet] { fleet.deliver_packet(packet); });
        }
        return !packet.is_uplink();
      };
      fleet.run_for(gap);
      fleet.filter = nullptr;
    }
    fleet.run_for(1s);
    gateway.extra_delay = 0ms;
  }
  expect_no_reset(fleet);
}

TEST_F(DistantRobotTest, NatRebindingCausesNoMoveEvenIfFirstChallengesAreLost) {
  const TimePoint loss_end_time = fleet.get_time() + 70ms;
  const std::uint16_t old_port = get_robot_address(0, 0).port;
  fleet.filter = [&](TestPacket& packet) {
    if (packet.is_uplink()) {
      ++packet.source.port;
      return true;
    }
    return std::exchange(packet.destination.port, old_port) != old_port &&
           fleet.get_time() >= loss_end_time;
  };
  fleet.run_for(2s);
  expect_no_reset(fleet);
}

TEST_F(DistantRobotTest, ForgedProbesAndRepliesAreNoEvidence) {
  auto forged_type = wire::PacketType::sync;
  fleet.filter = [&](TestPacket& packet) {
    if (packet.has_type(forged_type) &&
        wire::find_option(packet.parse().options, wire::OptionType::handshake)) {
      packet.bytes.back() ^= std::byte{1};
    }
    return true;
  };
  fleet.gateways[0].core.reset();
  fleet.run_for(500ms);
  EXPECT_GT(fleet.count_drops(fleet.gateways[1], DropReason::unauthenticated), 0U);
  forged_type = wire::PacketType::sync_ack;
  fleet.run_for(500ms);
  expect_no_reset(fleet);
}

TEST(FailoverTest, DrivenRobotWithLightTrafficReconnectsWithin250Milliseconds) {
  TestFleet fleet{{.robot_count = 40, .gateway_count = 2}};
  make_robots_driven(fleet);
  fleet.start_all();
  fleet.start_traffic(100ms);
  fleet.run_for(3s);
  fleet.gateways[0].core.reset();
  fleet.run_for(250ms);
  for (const TestRobot& robot : fleet.robots) {
    EXPECT_EQ(robot.get_gateway_index(), 1U);
  }
}

TEST(FailoverTest, GatewayThatStallsFor100MillisecondsKeepsItsRobots) {
  TestFleet fleet{{.robot_count = 12, .gateway_count = 2}};
  start_balanced_fleet(fleet);
  fleet.start_traffic(5ms);
  for (int stall_index = 0; stall_index < 3; ++stall_index) {
    fleet.run_for(1s);
    fleet.gateways[0].is_paused = true;
    fleet.run_for(100ms);
    fleet.resume_node(fleet.gateways[0]);
  }
  fleet.run_for(1s);
  expect_no_reset(fleet);
}

TEST(FailoverTest, ReachesFallbackSoonAndNeverContactsRetiredGateway) {
  TestFleet fleet{{.gateway_count = 12}};
  TestRobot& robot = fleet.robots[0];
  set_learned_list(robot.config, {0, 3, 4, 5, 6, 7, 8, 9, 10, 11}, {1});
  fleet.start_traffic(5ms);
  fleet.start_all();
  fleet.filter = [](const TestPacket& packet) {
    EXPECT_NE(packet.get_gateway_index(), 1U);
    return packet.get_gateway_index() == 2;
  };
  fleet.run_for(1s);
  EXPECT_EQ(robot.get_gateway_index(), 2U);
}

TEST(FailoverTest, RobotsOfOtherGatewaysLoseNothing) {
  TestFleet fleet{{.robot_count = 60, .gateway_count = 2}};
  fleet.start_all();
  fleet.start_traffic(20ms);
  fleet.run_for(200ms);
  fleet.gateways[0].core.reset();
  fleet.run_for(1500ms);
  fleet.stop_traffic();
  fleet.run_for(50ms);  // Until the held datagrams are transmitted.
  EXPECT_THAT(fleet.gateways[1].find_events<Connected>(), SizeIs(60));
  EXPECT_THAT(fleet.gateways[1].find_events<Gap>(), IsEmpty());
  for (const TestRobot& robot : fleet.robots) {
    if (robot.find_events<Connected>().size() == 1) {
      const auto counters = robot.core->get_statistics(fleet.get_time()).datagrams;
      EXPECT_EQ(counters.sent, robot.offered_count);
      EXPECT_EQ(counters.missed, 0U);
    }
  }
}

TEST(FailoverTest, RobotsOfOneGatewaySpreadEvenly) {
  SeededRandomSource random{1};
  std::vector<Peer> gateways(12);
  for (Peer& gateway : gateways) {
    random.fill_bytes(gateway.public_key.bytes);
  }
  std::map<PeerId, int> second_choice_counts;
  for (int robot_index = 0; robot_index < 12 * 11 * 100; ++robot_index) {
    PublicKey robot_key;
    random.fill_bytes(robot_key.bytes);
    if (const auto ranking = robot::rank_gateways(robot_key, gateways); ranking[0] == PeerId{0}) {
      ++second_choice_counts[ranking[1]];
    }
  }
  ASSERT_THAT(second_choice_counts, SizeIs(11));
  for (const auto& [gateway, count] : second_choice_counts) {
    EXPECT_NEAR(count, 100, 40);  // Four standard deviations.
  }
}

TEST(FailoverTest, FindsOnlyRunningGateway) {
  TestFleet fleet{{.robot_count = 24, .gateway_count = 12}};
  fleet.filter = [](const TestPacket& packet) { return packet.get_gateway_index() == 7; };
  fleet.start_all(4s);
  EXPECT_THAT(fleet.gateways[7].find_events<Connected>(), SizeIs(24));
}

TEST(FailoverTest, ResumedGatewayDeliversNothingStaleAndCannotCommandRobot) {
  TestFleet fleet{{.gateway_count = 2}};
  fleet.start_all();
  fleet.start_traffic(10ms);
  fleet.run_for(500ms);
  const TestRobot& robot = fleet.robots[0];
  const std::size_t old_index = robot.get_gateway_index();
  TestGateway& old_gateway = fleet.gateways[old_index];
  old_gateway.is_paused = true;
  // Without the robot's Reset, the old gateway keeps sending commands when it resumes.
  fleet.filter = [](const TestPacket& packet) { return !packet.has_type(wire::PacketType::reset); };
  fleet.run_for(1500ms);
  const std::size_t delivery_count = old_gateway.deliveries.size();
  const std::size_t command_count = robot.count_deliveries(static_cast<PeerId>(old_index));

  fleet.resume_node(old_gateway);
  fleet.run_for(6s);
  EXPECT_THAT(old_gateway.deliveries, SizeIs(delivery_count));
  EXPECT_THAT(old_gateway.get_reset_reasons(), ElementsAre(ResetReason::timeout));
  EXPECT_EQ(robot.count_deliveries(static_cast<PeerId>(old_index)), command_count);
  EXPECT_NE(robot.get_gateway_index(), old_index);
}

TEST(FailoverTest, GatewayRestartedWithoutStateResetsOldConnection) {
  TestFleet fleet;
  fleet.start_traffic(10ms);
  fleet.start_all(3s);
  const TimePoint restart_time = fleet.get_time();
  fleet.start_gateway(0);
  fleet.run_for(1s);
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), ElementsAre(ResetReason::peer_restarted));
  ASSERT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(2));
  EXPECT_LE((find_resumption_time(fleet, 0) - restart_time) / 1ms, 250);
}

TEST(FailoverTest, RobotRestartedWithoutStateCatchesUpAndSupersedesItself) {
  TestFleet fleet;
  TestRobot& robot = fleet.robots[0];
  robot.config.first_epoch = 1000;
  fleet.start_traffic(10ms);
  fleet.start_all();
  robot.config.first_epoch = 1;
  fleet.start_robot(0);
  fleet.run_for(300ms);
  EXPECT_EQ(robot.get_core().get_latest_epoch(), 1001U);
  EXPECT_EQ(fleet.gateways[0].deliveries.back().epoch, 1001U);
  EXPECT_THAT(fleet.gateways[0].get_reset_reasons(), ElementsAre(ResetReason::superseded));
}

TEST(FailoverTest, SuspendedRobotIsResetAndDeliversNoStaleCommand) {
  TestFleet fleet;
  TestRobot& robot = fleet.robots[0];
  fleet.start_traffic(10ms);
  fleet.start_all();
  robot.is_paused = true;
  fleet.run_for(10s);
  const std::size_t command_count = robot.deliveries.size();
  fleet.resume_node(robot);
  fleet.run_for(500ms);
  EXPECT_THAT(robot.get_reset_reasons(), SizeIs(1));
  EXPECT_GT(robot.deliveries.at(command_count).epoch, robot.deliveries.front().epoch);
}

TEST(FailoverTest, TotalOutageIsReportedAtOnceAndResetsBothEndsLater) {
  TestFleet fleet{{.gateway_count = 2}};
  const TestRobot& robot = fleet.robots[0];
  fleet.start_traffic(10ms);
  fleet.start_all();
  const TestGateway& gateway = fleet.gateways[robot.get_gateway_index()];
  fleet.options.loss_ratio = 1;
  fleet.run_for(350ms);
  EXPECT_FALSE(robot.find_events<Reachability>().at(0).value.is_reachable);
  EXPECT_FALSE(gateway.find_events<Reachability>().at(0).value.is_reachable);
  fleet.run_for(5s);
  EXPECT_THAT(robot.get_reset_reasons(), ElementsAre(ResetReason::timeout));
  EXPECT_THAT(gateway.get_reset_reasons(), ElementsAre(ResetReason::timeout));

  fleet.run_for(60s);
  fleet.options.loss_ratio = 0;
  fleet.run_for(1200ms);
  EXPECT_THAT(robot.find_events<Connected>(), SizeIs(2));
}

TEST(FailoverTest, IdleRobotsOnOneLossyLinkNeverMove) {
  TestFleet fleet{{.robot_count = 30, .gateway_count = 3, .path_delays = {25ms}}};
  start_balanced_fleet(fleet);
  fleet.options.loss_ratio = 0.3;
  fleet.run_for(60s);
  expect_no_reset(fleet);
}

/// The parameters are the robots' profile, whether they send datagrams, and their weight.
class CoverageTest : public testing::TestWithParam<std::tuple<Profile, bool, std::uint8_t>> {
 public:
  void SetUp() override {
    for (TestRobot& robot : fleet.robots) {
      robot.config.policy.profile = std::get<Profile>(GetParam());
      robot.config.policy.weight = std::get<std::uint8_t>(GetParam());
    }
    start_balanced_fleet(fleet);
    if (std::get<bool>(GetParam())) {
      fleet.start_traffic(40ms);
    }
  }

  void set_link_state(robot::LinkState state) {
    for (TestRobot& robot : fleet.robots) {
      for (std::size_t index = 0; index < robot.paths.size(); ++index) {
        robot.paths[index].link_state = state;
        robot.get_core().set_path(fleet.get_time(), static_cast<PathId>(index), robot.paths[index]);
      }
      fleet.flush_node(robot);
    }
  }

  void run_with_loss(double loss_ratio, Duration duration) {
    fleet.options.loss_ratio = loss_ratio;
    fleet.run_for(duration);
    fleet.options.loss_ratio = 0;
  }

  TestFleet fleet{{.robot_count = 12, .gateway_count = 3}};
};

TEST_P(CoverageTest, SilentGapUnderThreeSecondsCausesNoReset) {
  for (const Duration gap : {300ms, 700ms, 1600ms, 2990ms}) {
    run_with_loss(1, gap);
    run_with_loss(0.05, 2s);
  }
  expect_no_reset(fleet);
  EXPECT_TRUE(fleet.robots[0].find_events<Reachability>().at(1).value.is_reachable);
}

TEST_P(CoverageTest, AnnouncedGapUnderThreeSecondsCausesNoReset) {
  for (const Duration gap : {300ms, 2990ms}) {
    fleet.options.loss_ratio = 1;
    set_link_state(robot::LinkState::down);
    run_with_loss(1, gap);
    set_link_state(robot::LinkState::up);
    run_with_loss(0.05, 2s);
  }
  expect_no_reset(fleet);
}

TEST_P(CoverageTest, IntermittentCoverageCausesNoReset) {
  for (int cycle = 0; cycle < 4; ++cycle) {
    for (int window_index = 0; window_index < 8; ++window_index) {
      run_with_loss(1, 300ms);
      run_with_loss(0, 25ms);
    }
    run_with_loss(0, 1s);
  }
  expect_no_reset(fleet);
}

TEST_P(CoverageTest, ThirtyPercentLossCausesNoReset) {
  run_with_loss(0.3, 60s);
  expect_no_reset(fleet);
}

TEST_P(CoverageTest, DelayJumpOnEveryPathCausesNoReset) {
  fleet.options.path_delays = {400ms, 600ms};
  fleet.run_for(5s);
  expect_no_reset(fleet);
}

INSTANTIATE_TEST_SUITE_P(Traffic, CoverageTest,
                         testing::Combine(testing::Values(Profile::resilient, Profile::economy),
                                          testing::Bool(), testing::Values(1, kMaxWeight)));

}  // namespace
}  // namespace mpdgram::endpoint
