// An authorized robot that misbehaves must not harm the others.

#include <gmock/gmock.h>

#include "core/robot/handshake_attempt.h"
#include "endpoint/hostile_peer.h"

namespace mpdgram::endpoint {
namespace {

TEST(IsolationTest, BacklogOfOneRobotDoesNotDelayAnother) {
  TestFleet fleet{{.robot_count = 2, .path_delays = {5ms}}};
  fleet.start_all();
  TestGateway& gateway = fleet.gateways[0];
  gateway.is_reading = false;
  for (const auto& [index, count] : {std::pair{0, 10}, std::pair{1, 1}}) {
    const std::vector<Payload> batch(count);
    ASSERT_TRUE(fleet.robots[index].get_core().send_batch(fleet.get_time(), batch, {}));
    fleet.flush_node(fleet.robots[index]);
    fleet.run_for(40ms);
  }
  gateway.is_reading = true;
  fleet.flush_node(gateway);
  ASSERT_THAT(gateway.deliveries, testing::SizeIs(11));
  EXPECT_EQ(gateway.deliveries[1].peer, PeerId{1});
}

TEST(IsolationTest, PacketFloodIsLimitedToItsOwnConnection) {
  TestFleet fleet{{.robot_count = 2}};
  const auto secret = start_compromised_connection(fleet);
  PlainPacket flood_packet;
  fleet.filter = [&](const TestPacket& packet) {
    if (packet.is_uplink() && packet.has_type(wire::PacketType::data)) {
      flood_packet = open_packet(secret, packet).value_or(flood_packet);
    }
    return true;
  };
  fleet.start_all();
  fleet.start_traffic(10ms);
  fleet.run_for(100ms);
  fleet.filter = nullptr;
  for (int index = 0; index < 30'000; ++index) {
    ++flood_packet.header.sequence_number;
    fleet.deliver_packet(seal_packet(secret, flood_packet));
    fleet.run_for(10us);
  }
  EXPECT_GT(fleet.count_drops(fleet.gateways[0], DropReason::rate_limited), 15'000U);
  fleet.stop_traffic();
  fleet.run_for(60ms);  // The hold and the transit time.
  EXPECT_GE(fleet.gateways[0].count_deliveries(PeerId{1}), fleet.robots[1].offered_count);
  EXPECT_GE(fleet.robots[1].deliveries.size(), fleet.robots[1].offered_count);
}

TEST(IsolationTest, HandshakeFloodOfOneRobotHoldsOneReservation) {
  TestFleet fleet{{.robot_count = 2}};
  fleet.gateways[0].config.max_connections = 2;
  fleet.start_gateway(0);
  const robot::RobotCoreConfig& config = fleet.robots[0].config;
  const crypto::KeyPair key_pair{config.private_key};
  for (Epoch epoch = 1; epoch <= 300; ++epoch) {
    robot::HandshakeAttempt attempt{
        key_pair, config.gateways[0], {}, {.epoch = epoch}, fleet.random};
    attempt.start_round({{PathId{}, fleet.robots[0].paths[0]}});
    std::vector<std::byte> request(kMaxPacketSize);
    request.resize(attempt.poll_transmit(fleet.get_time(), request).value().size);
    fleet.deliver_packet({get_third_party_address(), get_gateway_address(0), request});
    fleet.run_for(1ms);
  }
  fleet.start_robot(1);
  fleet.run_for(200ms);
  EXPECT_THAT(fleet.robots[1].find_events<Connected>(), testing::SizeIs(1));
  // A cookie, with which the gateway answers the other Requests, has no state.
  std::erase_if(fleet.third_party_packets, [](const TestPacket& packet) {
    return packet.parse().header.reset.code == wire::ResetCode::bad_init_cookie;
  });
  EXPECT_THAT(fleet.third_party_packets.size(), testing::AllOf(testing::Gt(0), testing::Le(13)));
}

TEST(IsolationTest, ArbitraryAuthenticPacketsHarmOnlyTheirConnection) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::vector<std::byte> script(2000);
    SeededRandomSource{seed}.fill_bytes(script);
    EXPECT_NO_THROW(run_hostile_peer_script(script)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace mpdgram::endpoint
