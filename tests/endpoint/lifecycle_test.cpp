// One robot and one gateway: connecting, send identifiers, logs, statistics and closing.

#include <set>

#include <gmock/gmock.h>

#include "base/software_version.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::array<std::byte, 10> kBytes{};
constexpr std::array<Payload, 2> kBatch{kBytes, kBytes};

std::vector<RangeRecord> find_ranges(const TestNode& node, RangeKind kind) {
  std::vector<RangeRecord> ranges;
  for (const LogBatch& batch : node.log_batches) {
    std::ranges::copy_if(batch.ranges, std::back_inserter(ranges),
                         [&](const RangeRecord& range) { return range.kind == kind; });
  }
  return ranges;
}

TEST(LifecycleTest, ExchangesDatagramsWithEitherCipher) {
  for (const bool has_aes_instructions : {true, false}) {
    TestFleet fleet;
    fleet.robots[0].config.has_aes_instructions = has_aes_instructions;
    fleet.start_all();
    fleet.start_traffic(10ms);
    fleet.run_for(1s);
    EXPECT_GE(fleet.gateways[0].deliveries.size(), 95U);
    EXPECT_GE(fleet.robots[0].deliveries.size(), 95U);
  }
}

TEST(LifecycleTest, SendSucceedsAsSoonAsConnectedIsReported) {
  TestFleet fleet;
  fleet.start_all(0s);
  for (int step = 0; step < 200 && fleet.robots[0].events.empty(); ++step) {
    fleet.run_for(1ms);
  }
  ASSERT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(1));
  EXPECT_TRUE(fleet.robots[0].get_core().send_batch(fleet.get_time(), kBatch, {}));
  fleet.flush_node(fleet.robots[0]);
  fleet.run_for(100ms);
  EXPECT_THAT(fleet.gateways[0].deliveries, SizeIs(2));
}

TEST(LifecycleTest, WallClockStepBeforeFirstConnectionCausesNoLateDelivery) {
  TestFleet fleet{{.path_delays = {50ms}}};
  fleet.robots[0].config.policy.stated_clock_error = 1ms;
  fleet.gateways[0].config.policy.stated_clock_error = 1ms;
  fleet.start_all(0s);
  fleet.robots[0].core->set_wall_clock_offset(fleet.get_time(), 1h);
  fleet.gateways[0].core->set_wall_clock_offset(fleet.get_time(), 1h);
  fleet.gateways[0].core->set_wall_clock_offset(fleet.get_time(), 1h - 35ms);
  fleet.run_for(1s);
  for (const Duration lifetime : {150ms, 45ms}) {
    (void)fleet.robots[0].get_core().send_batch(fleet.get_time(), kBatch, {.lifetime = lifetime});
    fleet.flush_node(fleet.robots[0]);
    fleet.run_for(200ms);
    EXPECT_THAT(fleet.gateways[0].deliveries, SizeIs(2));
  }
}

TEST(LifecycleTest, NegativeStatedClockErrorIsRejected) {
  TestFleet fleet;
  fleet.robots[0].config.policy.stated_clock_error = -1ms;
  const auto core = robot::make_robot_core(fleet.get_time(), fleet.robots[0].config, fleet.random);
  ASSERT_FALSE(core);
  EXPECT_THAT(core.error().message, HasSubstr("stated_clock_error"));
}

TEST(LifecycleTest, ConnectsOverAnyWorkingPath) {
  for (const std::size_t working_path : {0, 1, 2}) {
    TestFleet fleet{{.path_delays = {15ms, 25ms, 35ms}}};
    fleet.filter = [&](const TestPacket& packet) {
      return packet.get_path_index() == working_path;
    };
    fleet.start_all(300ms);
    EXPECT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(1)) << working_path;
  }
}

TEST(LifecycleTest, ConnectsWhenFastestPathHasNoDownlink) {
  TestFleet fleet;
  fleet.filter = [](const TestPacket& packet) {
    return packet.is_uplink() || packet.get_path_index() == 1;
  };
  fleet.start_all(300ms);
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(1));
}

TEST(LifecycleTest, ConnectsWhenPathDiesDuringHandshake) {
  TestFleet fleet;
  fleet.start_all(20ms);
  fleet.filter = [](const TestPacket& packet) { return packet.get_path_index() == 1; };
  fleet.run_for(2s);
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(1));
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), IsEmpty());
}

// Two connections from one handshake would repeat nonces under one key.
TEST(LifecycleTest, UsesHandshakeOnceWhenResponseArrivesOnLinkThatIsDown) {
  TestFleet fleet;
  TestRobot& robot = fleet.robots[0];
  fleet.start_all(20ms);
  robot.get_core().set_path(fleet.get_time(), PathId{0}, {.link_state = robot::LinkState::down});
  fleet.run_for(2s);
  std::set<ConnectionId> connection_ids;
  for (const LogBatch& batch : robot.log_batches) {
    for (const ConnectionOpenedRecord& record : batch.opened) {
      EXPECT_TRUE(connection_ids.insert(record.connection_id).second);
    }
  }
  EXPECT_EQ(robot.find_events<Connected>().at(0).epoch, 1U);
}

enum class Fault { lose, duplicate, delay };
class HandshakeFaultTest : public testing::TestWithParam<Fault> {};

TEST_P(HandshakeFaultTest, OpensOneConnectionWhicheverPacketIsAffected) {
  for (std::size_t faulty_index = 0; faulty_index < 12; ++faulty_index) {
    SCOPED_TRACE(faulty_index);
    TestFleet fleet{{.path_delays = {15ms}}};
    fleet.filter = [&, index = std::size_t{0}](const TestPacket& packet) mutable {
      if (index++ != faulty_index) {
        return true;
      }
      const auto deliver_copy = [&fleet, packet] { fleet.deliver_packet(packet); };
      if (GetParam() == Fault::duplicate) {
        fleet.schedule_action(fleet.get_time() + 16ms, deliver_copy);
      }
      if (GetParam() != Fault::lose) {
        fleet.schedule_action(fleet.get_time() + 300ms, deliver_copy);
      }
      return GetParam() == Fault::duplicate;
    };
    fleet.start_traffic(10ms);
    fleet.start_all(1500ms);
    for (const TestNode* node : std::array<TestNode*, 2>{&fleet.robots[0], &fleet.gateways[0]}) {
      EXPECT_THAT(node->find_events<Connected>(), SizeIs(1));
      EXPECT_THAT(node->get_reset_reasons(), IsEmpty());
      EXPECT_GE(node->deliveries.size(), 110U);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, HandshakeFaultTest,
                         testing::Values(Fault::lose, Fault::duplicate, Fault::delay));

TEST(LifecycleTest, NumbersCountsAndCoalescesRefusals) {
  TestFleet fleet;
  fleet.start_robot(0);
  TestRobot& robot = fleet.robots[0];
  for (const SendId expected_id : {0, 2, 4}) {
    const Refusal expected_refusal{RefusalReason::not_connected, expected_id};
    EXPECT_EQ(robot.get_core().send_batch(fleet.get_time(), kBatch, {}),
              SendResult{tl::unexpected{expected_refusal}});
  }
  fleet.start_all();
  EXPECT_EQ(robot.get_core().send_batch(fleet.get_time(), kBatch, {}), SendResult{6});
  EXPECT_THAT(
      find_ranges(robot, RangeKind::refused),
      ElementsAre(RangeRecord{
          .kind = RangeKind::refused, .refusal_reason = RefusalReason::not_connected, .count = 6}));
  const auto counters = robot.core->get_statistics(fleet.get_time()).datagrams;
  EXPECT_EQ(counters.refused[static_cast<std::size_t>(RefusalReason::not_connected)], 6U);
}

TEST(LifecycleTest, GatewayRefusesUnknownPeer) {
  TestFleet fleet;
  fleet.start_all();
  gateway::GatewayCore& gateway = fleet.gateways[0].get_core();
  EXPECT_EQ(gateway.send_batch(fleet.get_time(), PeerId{1}, kBatch, {}),
            SendResult{tl::unexpected{Refusal{RefusalReason::invalid_argument}}});
  EXPECT_FALSE(gateway.set_profile(fleet.get_time(), PeerId{1}, Profile::economy));
  EXPECT_EQ(gateway.get_peer(PeerId{1}), nullptr);
}

TEST(LifecycleTest, OrderlyCloseCollectsOutcomesAndKeepsTotals) {
  TestFleet fleet;
  fleet.start_all();
  TestRobot& robot = fleet.robots[0];
  ASSERT_TRUE(robot.get_core().send_batch(fleet.get_time(), kBatch, {}));
  robot.core->close(fleet.get_time());
  fleet.flush_node(robot);
  fleet.run_for(700ms);

  EXPECT_TRUE(robot.core->is_closed());
  EXPECT_EQ(robot.core->get_next_timeout(), kNever);
  EXPECT_THAT(robot.get_reset_reasons(), ElementsAre(ResetReason::closed));
  EXPECT_THAT(fleet.gateways[0].get_reset_reasons(), ElementsAre(ResetReason::closed_by_peer));
  const Statistics statistics = robot.core->get_statistics(fleet.get_time());
  EXPECT_THAT(statistics.connections, IsEmpty());
  EXPECT_EQ(statistics.datagrams.acknowledged, 2U);
  EXPECT_EQ(statistics.connections_established, 1U);
  EXPECT_THAT(robot.log_batches.front().opened, SizeIs(1));
  EXPECT_THAT(robot.log_batches.back().closed, SizeIs(1));
  EXPECT_EQ(robot.log_batches.back().batch_id, robot.log_batches.size());
}

TEST(LifecycleTest, OrderlyCloseCollectsOutcomeOfLongLifetime) {
  TestFleet fleet;
  fleet.start_all();
  TestRobot& robot = fleet.robots[0];
  fleet.gateways[0].is_reading = false;
  ASSERT_TRUE(robot.get_core().send_batch(fleet.get_time(), kBatch, {.lifetime = kMaxLifetime}));
  robot.core->close(fleet.get_time());
  fleet.flush_node(robot);
  fleet.run_for(1900ms);
  fleet.gateways[0].is_reading = true;
  fleet.flush_node(fleet.gateways[0]);
  fleet.run_for(1s);
  EXPECT_TRUE(robot.core->is_closed());
  EXPECT_EQ(robot.core->get_statistics(fleet.get_time()).datagrams.acknowledged, 2U);
}

TEST(LifecycleTest, AbortYieldsLastLogBatchAtOnce) {
  TestFleet fleet;
  fleet.start_all();
  TestGateway& gateway = fleet.gateways[0];
  gateway.core->abort(fleet.get_time());
  fleet.flush_node(gateway);
  EXPECT_TRUE(gateway.core->is_closed());
  EXPECT_THAT(gateway.log_batches.back().closed, SizeIs(1));
  fleet.run_for(50ms);
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), ElementsAre(ResetReason::closed_by_peer));
}

TEST(LifecycleTest, ProfileAndWeightApplyToLaterConnections) {
  TestFleet fleet;
  fleet.start_all(10ms);
  fleet.robots[0].get_core().set_profile(fleet.get_time(), Profile::economy);
  ASSERT_TRUE(fleet.robots[0].get_core().set_weight(fleet.get_time(), 8));
  for (int connection_index = 0; connection_index < 2; ++connection_index) {
    fleet.run_for(3s);
    const auto statistics = fleet.gateways[0].core->get_statistics(fleet.get_time());
    EXPECT_EQ(statistics.connections.at(0).profile, Profile::economy);
    EXPECT_EQ(statistics.connections.at(0).weight, 8);
    fleet.start_gateway(0);
  }
}

TEST(LifecycleTest, BothEndsLearnPeerVersion) {
  TestFleet fleet;
  fleet.start_all();
  for (const TestNode* node : std::array<TestNode*, 2>{&fleet.robots[0], &fleet.gateways[0]}) {
    EXPECT_EQ(node->core->get_statistics(fleet.get_time()).connections.at(0).peer_version,
              format_version(get_software_version()));
  }
}

TEST(LifecycleTest, StatisticsSayWhyPathHasNoSubflow) {
  TestFleet fleet{{.path_delays = {15ms, 25ms, 35ms}}};
  fleet.robots[0].paths[0].link_state = robot::LinkState::down;
  fleet.robots[0].paths[1].link_state = robot::LinkState::no_route;
  fleet.start_all();
  const auto paths = fleet.robots[0].core->get_statistics(fleet.get_time()).unconnected_paths;
  ASSERT_THAT(paths, SizeIs(2));
  EXPECT_EQ(paths[0].status, PathStatus::link_down);
  EXPECT_EQ(paths[1].status, PathStatus::no_route);
}

TEST(LifecycleTest, RejectsInvalidRobotConfiguration) {
  TestFleet fleet;
  const auto get_error = [&](auto change_config) {
    robot::RobotCoreConfig config = fleet.robots[0].config;
    change_config(config);
    const auto core = robot::make_robot_core(fleet.get_time(), config, fleet.random);
    return core ? "" : core.error().message;
  };
  EXPECT_THAT(get_error([](auto& config) { config.gateways = {}; }), HasSubstr("one gateway"));
  EXPECT_THAT(get_error([](auto& config) { config.private_key = {}; }), HasSubstr("not set"));
  EXPECT_THAT(get_error([](auto& config) { config.policy.weight = 0; }), HasSubstr("weight 0"));
  EXPECT_THAT(get_error([](auto& config) { config.gateways[0].public_key = {}; }),
              HasSubstr("not a valid public key"));
  EXPECT_THAT(get_error([](auto& config) { config.gateways.push_back(config.gateways[0]); }),
              HasSubstr("repeated"));
}

TEST(LifecycleTest, WaitInTheSocketDoesNotDelayTheTimeout) {
  TestFleet fleet;
  TestGateway& gateway = fleet.gateways[0];
  fleet.start_all();
  fleet.start_traffic(10ms);
  fleet.run_for(1s);
  const TimePoint crash_time = fleet.get_time() + 100ms;
  gateway.is_paused = true;
  fleet.run_for(100ms);
  fleet.stop_traffic();
  fleet.robots[0].core.reset();
  fleet.run_for(2s);
  gateway.socket_delay = 2s;
  fleet.resume_node(gateway);
  fleet.run_for(5s);
  ASSERT_THAT(gateway.get_reset_reasons(), testing::ElementsAre(ResetReason::timeout));
  EXPECT_LT(gateway.find_events<Reset>()[0].time, crash_time + 5s);
}

TEST(SmallMtuTest, DeviceWithMtuBelow576CarriesLargeDatagramsInBothDirections) {
  for (const std::size_t mtu : {552, 364}) {
    TestFleet fleet{{.path_delays = {15ms}}};
    fleet.robots[0].paths[0].mtu = mtu;
    fleet.robots[0].payload_sizes = {1200};
    fleet.filter = [&](const TestPacket& packet) {
      return packet.bytes.size() + get_ip_udp_header_size(packet.source) <= mtu;
    };
    fleet.start_all(6s);
    fleet.start_traffic(20ms);
    fleet.run_for(2s);
    EXPECT_GE(fleet.gateways[0].deliveries.size(), 95U) << mtu;
    EXPECT_GE(fleet.robots[0].deliveries.size(), 95U) << mtu;
  }
}

}  // namespace
}  // namespace mpdgram::endpoint
