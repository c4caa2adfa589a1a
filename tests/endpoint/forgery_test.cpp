// What somebody who sees all packets, but lacks a connection's keys, can and cannot do.

#include <gmock/gmock.h>

#include "core/gateway/load/request_pacer.h"
#include "core/handshake/handshake_packets.h"
#include "core/robot/handshake_attempt.h"
#include "core/wire/control_options.h"
#include "endpoint/hostile_peer.h"

namespace mpdgram::endpoint {
namespace {

using testing::IsEmpty;
using testing::SizeIs;
using wire::PacketType;

/// The forged packets target robot 1. The test has the keys of robot 0.
class ForgeryTest : public testing::Test {
 public:
  void SetUp() override {
    fleet.filter = [this](const TestPacket& packet) {
      const SocketAddress address = get_robot_address(1, packet.get_path_index());
      if (packet.source == address || packet.destination == address) {
        captured_packets.push_back(packet);
      }
      return true;
    };
    fleet.start_all(500ms);
    fleet.start_traffic(10ms);
    fleet.run_for(200ms);
    fleet.filter = nullptr;
    fleet.run_for(50ms);
  }

  [[nodiscard]] TestPacket find_uplink_packet(PacketType type, bool is_first_subflow) const {
    for (const TestPacket& packet : captured_packets) {
      if (packet.is_uplink() && packet.has_type(type) &&
          (packet.get_subflow_id() == wire::kFirstSubflowId) == is_first_subflow) {
        return packet;
      }
    }
    throw std::logic_error{"no such packet was captured"};
  }

  void replay_all_packets() {
    for (TestPacket packet : captured_packets) {
      fleet.deliver_packet(packet);
      packet.source = get_third_party_address();
      fleet.deliver_packet(packet);
    }
  }

  void expect_target_robot_unaffected() {
    fleet.run_for(1s);
    const TestRobot& target_robot = fleet.robots[1];
    EXPECT_THAT(target_robot.get_reset_reasons(), IsEmpty());
    EXPECT_THAT(gateway.get_reset_reasons(), IsEmpty());
    EXPECT_THAT(gateway.find_events<Connected>(), SizeIs(2));
    EXPECT_NEAR(gateway.count_deliveries(PeerId{1}), target_robot.offered_count - 2, 2);
    EXPECT_NEAR(target_robot.deliveries.size(), target_robot.offered_count - 2, 2);
    for (const auto& connection : gateway.core->get_statistics(fleet.get_time()).connections) {
      EXPECT_THAT(connection.paths, SizeIs(2));
    }
  }

  /// Returns the gateway's replies to `packet` from a third-party address.
  std::vector<TestPacket> collect_replies(TestPacket packet) {
    packet.source = get_third_party_address();
    fleet.deliver_packet(packet);
    fleet.run_for(20ms);
    return std::exchange(fleet.third_party_packets, {});
  }

  TestFleet fleet{{.robot_count = 2}};
  TestGateway& gateway = fleet.gateways[0];
  crypto::ConnectionSecret other_secret = start_compromised_connection(fleet);
  std::vector<TestPacket> captured_packets;
};

TEST_F(ForgeryTest, ReplayedHandshakesJoinsAndDataChangeNothing) {
  replay_all_packets();
  fleet.run_for(6s);
  replay_all_packets();
  expect_target_robot_unaffected();
  EXPECT_GT(fleet.count_drops(gateway, DropReason::stale_epoch), 0U);
}

TEST_F(ForgeryTest, ReplayToRestartedGatewayOpensNoConnection) {
  fleet.robots[0].core.reset();
  fleet.robots[1].core.reset();
  fleet.start_gateway(0);
  gateway.events.clear();
  gateway.deliveries.clear();
  replay_all_packets();
  fleet.run_for(6s);
  EXPECT_THAT(gateway.events, IsEmpty());
  EXPECT_THAT(gateway.deliveries, IsEmpty());
  EXPECT_TRUE(fleet.third_party_packets.at(0).has_type(PacketType::response));
}

TEST_F(ForgeryTest, RobotCannotJoinOrSendOnConnectionOfAnother) {
  for (const PacketType type : {PacketType::request, PacketType::data}) {
    const TestPacket original = find_uplink_packet(type, type == PacketType::data);
    const wire::PacketView view = original.parse();
    PlainPacket forged{get_robot_address(0, 0),
                       original.destination,
                       view.header,
                       {view.options.begin(), view.options.end()}};
    forged.header.sequence_number += 1000;
    if (type == PacketType::request) {
      forged.header.source_port = 1002;
      wire::ByteWriter writer{forged.options};
      wire::encode_option(wire::SubflowNumber{forged.header.source_port}, writer);
      forged.options.resize(writer.get_size());
    }
    fleet.deliver_packet(seal_packet(other_secret, forged));
  }
  EXPECT_EQ(fleet.count_drops(gateway, DropReason::unauthenticated), 2U);
  expect_target_robot_unaffected();
}

TEST_F(ForgeryTest, ResetWithTokenOfAnotherIdentifierIsIgnored) {
  const TestPacket original = find_uplink_packet(PacketType::data, true);
  TestPacket probe = original;
  probe.bytes[wire::get_steering_byte_offset(PacketType::data) + 7] ^= std::byte{1};
  TestPacket reset = collect_replies(probe).at(0);
  ASSERT_TRUE(wire::find_option(reset.parse().options, wire::OptionType::reset_token));
  reset.bytes[wire::get_steering_byte_offset(PacketType::reset) + 7] ^= std::byte{1};
  fleet.deliver_packet({original.destination, original.source, reset.bytes});
  fleet.deliver_packet({original.source, original.destination, reset.bytes});
  expect_target_robot_unaffected();
}

TEST_F(ForgeryTest, OnlyWorkerOfSteeringByteAnswers) {
  fleet.robots[0].core.reset();
  fleet.robots[1].core.reset();
  gateway.config.worker_count = 3;
  for (const PacketType type : {PacketType::request, PacketType::data}) {
    const std::size_t expected_index =
        handshake::derive_steering_byte(gateway.config.robots[1].public_key) % 3;
    for (std::size_t index = 0; index < 3; ++index) {
      gateway.config.worker_index = index;
      fleet.start_gateway(0);
      EXPECT_THAT(collect_replies(find_uplink_packet(type, true)), SizeIs(index == expected_index));
    }
  }
}

TEST_F(ForgeryTest, RepliesToUnvalidatedAddressAreNoLargerThanPacket) {
  fleet.robots[0].core.reset();
  fleet.robots[1].core.reset();
  std::size_t reply_count = 0;
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) {
      fleet.start_gateway(0);
    }
    for (const TestPacket& packet : captured_packets) {
      std::size_t reply_size = 0;
      for (const TestPacket& reply : collect_replies(packet)) {
        reply_size += reply.bytes.size();
        ++reply_count;
      }
      EXPECT_LE(reply_size, packet.bytes.size());
    }
  }
  EXPECT_GT(reply_count, 20U);
}

TEST(HandshakeForgeryTest, ForgedRejectionsDoNotStopHandshake) {
  TestFleet fleet;
  fleet.filter = [&](const TestPacket& packet) {
    for (const auto code :
         {handshake::RejectionCode::unauthorized, handshake::RejectionCode::stale_epoch}) {
      const auto reset = handshake::encode_rejection(packet.parse().header, {code, 1000});
      const TestPacket forged{packet.destination, packet.source, {reset.begin(), reset.end()}};
      fleet.schedule_action(fleet.get_time() + 1ms, [&, forged] { fleet.deliver_packet(forged); });
    }
    return true;
  };
  fleet.start_all(3s);
  EXPECT_EQ(fleet.robots[0].find_events<Connected>().at(0).epoch, 1U);
  EXPECT_THAT(fleet.robots[0].find_events<Rejected>(), IsEmpty());
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), IsEmpty());
}

TEST(HandshakeForgeryTest, CorruptedOrRedirectedCopiesThatArriveFirstDoNotStopHandshake) {
  TestFleet fleet{{.path_delays = {15ms}}};
  fleet.filter = [&](const TestPacket& packet) {
    TestPacket corrupted = packet;
    corrupted.bytes.back() ^= std::byte{1};
    const TestPacket redirected{get_third_party_address(), packet.destination, packet.bytes};
    if (packet.is_uplink()) {
      fleet.schedule_action(fleet.get_time() + 1ms, [&, corrupted, redirected] {
        fleet.deliver_packet(corrupted);
        fleet.deliver_packet(redirected);
      });
    }
    return true;
  };
  fleet.start_all(50ms);
  fleet.filter = nullptr;
  fleet.run_for(200ms);
  const auto statistics = fleet.gateways[0].core->get_statistics(fleet.get_time());
  EXPECT_EQ(statistics.connections.at(0).epoch, 1U);
  EXPECT_EQ(statistics.connections.at(0).paths.at(0).remote_address, get_robot_address(0, 0));
}

TEST(HandshakeForgeryTest, CopiesThatArriveFirstGetNoMoreBytesThanTheyHave) {
  TestFleet fleet;
  std::vector<std::size_t> copy_sizes;
  fleet.filter = [&](const TestPacket& packet) {
    if (packet.is_uplink()) {
      const TestPacket copy{get_third_party_address(copy_sizes.size()), packet.destination,
                            packet.bytes};
      copy_sizes.push_back(packet.bytes.size());
      fleet.schedule_action(fleet.get_time() + 1ms, [&, copy] { fleet.deliver_packet(copy); });
    }
    // Lost Responses make the robot repeat its join.
    return packet.destination != get_robot_address(0, 1) || copy_sizes.size() > 100;
  };
  fleet.start_traffic(20ms);
  fleet.start_all(5s);
  std::map<SocketAddress, std::size_t> reply_sizes;
  for (const TestPacket& reply : fleet.third_party_packets) {
    reply_sizes[reply.destination] += reply.bytes.size();
  }
  EXPECT_GT(reply_sizes.size(), 100U);
  for (std::size_t index = 0; index < copy_sizes.size(); ++index) {
    EXPECT_LE(reply_sizes[get_third_party_address(index)], copy_sizes[index]) << index;
  }
  const auto statistics = fleet.gateways[0].core->get_statistics(fleet.get_time());
  EXPECT_EQ(statistics.connections.at(0).paths.at(1).remote_address, get_robot_address(0, 1));
}

/// A gateway's private key lets its thief make the Requests of any robot, but not complete them.
TEST(HandshakeForgeryTest, RequestsInRobotsNameDoNotKeepItOut) {
  for (const Duration interval : {2ms, 110ms}) {
    TestFleet fleet{{.path_delays = {150ms}}};
    const robot::RobotCoreConfig& config = fleet.robots[0].config;
    const robot::LocalPaths paths{{PathId{0}, fleet.robots[0].paths[0]}};
    fleet.start_gateway(0);
    std::array<std::byte, kMaxPacketSize> buffer{};
    for (Duration time{}; time < 2500ms; time += interval) {
      for (const Epoch epoch : {Epoch{1000} + time / 1ms, Epoch{500}}) {
        robot::HandshakeAttempt attempt{crypto::KeyPair{config.private_key},
                                        config.gateways[0],
                                        config.get_cipher(),
                                        {.epoch = epoch},
                                        fleet.random};
        attempt.start_round(paths);
        const auto request =
            std::span{buffer}.first(attempt.poll_transmit({}, buffer).value().size);
        fleet.deliver_packet(
            {get_third_party_address(), get_gateway_address(0), {request.begin(), request.end()}});
      }
      if (time >= 1s) {
        fleet.start_all(0s);
      }
      fleet.run_for(interval);
    }
    EXPECT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(1)) << interval / 1ms;
  }
}

/// Sends a Request that only a public-key operation shows to be invalid.
void send_flood_request(TestFleet& fleet, const crypto::Secret& mac_key,
                        const SocketAddress& source,
                        const std::optional<handshake::Cookie>& cookie) {
  handshake::RequestContent content{.cookie = cookie};
  content.message.resize(crypto::kNoiseRequestOverhead + 2 * crypto::kSecretSize);
  fleet.random.fill_bytes({content.message.data(), content.message.size()});
  auto request = handshake::encode_request(ConnectionId{1}, 0, {true, {}}, content);
  handshake::append_mac({}, request);
  handshake::append_mac(mac_key, request);
  fleet.deliver_packet({source, get_gateway_address(0), {request.begin(), request.end()}});
}

TEST(HandshakeForgeryTest, FloodFromSeveralRealHostsLeavesRobotsTheirShare) {
  TestFleet fleet{{.robot_count = 20, .path_delays = {15ms}}};
  fleet.start_gateway(0);
  const auto mac_key =
      handshake::derive_gateway_mac_key(fleet.robots[0].config.gateways[0].public_key);
  std::map<SocketAddress, std::optional<handshake::Cookie>> cookies;
  fleet.filter = [&](const TestPacket& packet) {
    cookies[packet.destination] = handshake::find_cookie(packet.parse());
    return true;
  };
  for (int index = 0; index < 40'000; ++index) {
    SocketAddress source = get_third_party_address(index % 40);
    source.port = index % 4000;
    send_flood_request(fleet, mac_key, source, cookies[source]);
    if (index == 10'000) {
      fleet.start_all(0s);
    }
    fleet.run_for(25us);
  }
  EXPECT_THAT(fleet.gateways[0].find_events<Connected>(), SizeIs(20));
}

/// The parameter says whether the flood comes from one real host, which can echo cookies, or from
/// forged addresses.
class HandshakeFloodTest : public testing::TestWithParam<bool> {};

TEST_P(HandshakeFloodTest, GetsBoundedProcessorTimeWhileRobotsConnect) {
  TestFleet fleet{{.robot_count = 20}};
  fleet.start_gateway(0);
  const auto mac_key =
      handshake::derive_gateway_mac_key(fleet.robots[0].config.gateways[0].public_key);
  std::map<SocketAddress, std::optional<handshake::Cookie>> cookies;
  fleet.filter = [&](const TestPacket& packet) {
    if (GetParam()) {
      cookies[packet.destination] = handshake::find_cookie(packet.parse());
    }
    return true;
  };
  for (int index = 0; index < 20'000; ++index) {
    SocketAddress source = get_third_party_address(GetParam() ? 0 : index);
    source.port = index % 1000;
    send_flood_request(fleet, mac_key, source, cookies[source]);
    if (index == 2000) {
      fleet.start_all(0s);
    }
    fleet.run_for(50us);
  }
  EXPECT_THAT(fleet.gateways[0].find_events<Connected>(), SizeIs(20));
  const auto decryption_count = fleet.count_drops(fleet.gateways[0], DropReason::unauthenticated);
  EXPECT_GT(decryption_count, GetParam() ? 1000 : 0);
  EXPECT_LT(decryption_count, GetParam() ? load::RequestPacer::kLimit.events_per_second
                                         : load::RequestPacer::kCapacity);
}

INSTANTIATE_TEST_SUITE_P(Sources, HandshakeFloodTest, testing::Bool());

}  // namespace
}  // namespace mpdgram::endpoint
