#include "connection/connection_fixture.h"

namespace mpdgram::connection {
namespace {

class RouteTest : public ConnectionFixture {
 protected:
  static constexpr std::uint16_t kThirdPartyPort = 666;

  /// Makes a copy of every uplink packet arrive first from another address, and records the
  /// packets that the gateway sends to that address.
  void race_uplink_packets() {
    filter = [this](const LinkPacket& packet) {
      if (packet.is_uplink) {
        LinkPacket copy = packet;
        copy.route.remote.port = kThirdPartyPort;
        raced_byte_count += copy.bytes.size();
        inject_packet(copy, 14ms);
      } else if (packet.route.remote.port == kThirdPartyPort) {
        recorded_packets.push_back(packet);
      }
      return true;
    };
  }

  bool wait_for_rebinding(Duration timeout) {
    return wait_until(
        [&] { return get_path_statistics(gateway, 0).remote_address.port == links[0].nat_port; },
        timeout);
  }

  static std::size_t get_payload_limit(std::size_t mtu) {
    return mtu - 28 - wire::kDataPacketOverhead;
  }

  std::size_t raced_byte_count = 0;
};

TEST_F(RouteTest, FollowsEachRebindingInOneRoundTripWithoutUplinkLoss) {
  open_paths(1);
  for (int count = 0; count < 300; ++count) {
    ++links[0].nat_port;
    send_datagram(robot);
    ASSERT_TRUE(wait_for_rebinding(3 * links[0].delay + 1ms));
    advance_time(200ms);
  }
  EXPECT_EQ(gateway.delivered_count, 300U);
  EXPECT_EQ(gateway.table_event_count, 2U);
}

TEST_F(RouteTest, FollowsRebindingOfIdlePath) {
  open_paths(2);
  set_path(0, 1);
  advance_time(10s);
  ++links[0].nat_port;
  EXPECT_TRUE(wait_for_rebinding(2s));
}

TEST_F(RouteTest, FollowsRebindingDuringJoin) {
  open_paths(1);
  set_path(1);
  advance_time(20ms);
  ++links[1].nat_port;
  ASSERT_TRUE(wait_for_agreement(2, 100ms));
  EXPECT_EQ(get_path_statistics(gateway, 1).remote_address.port, links[1].nat_port);
}

TEST_F(RouteTest, RacedCopiesNeitherMoveNorStallThePath) {
  open_paths(1);
  race_uplink_packets();
  EXPECT_EQ(count_missed_datagrams(100), 0U);
  EXPECT_TRUE(wait_for_rebinding(0s));
  EXPECT_TRUE(std::ranges::all_of(recorded_packets, has_type(PacketType::sync)));
}

TEST_F(RouteTest, UnvalidatedAddressReceivesNoMoreThanItSent) {
  open_paths(1);
  race_uplink_packets();
  advance_time(10s);
  ASSERT_FALSE(recorded_packets.empty());
  EXPECT_LE(recorded_packets.size() * recorded_packets[0].bytes.size(), raced_byte_count);
}

TEST_F(RouteTest, FollowsRebindingWhileCopiesAreRaced) {
  open_paths(1);
  race_uplink_packets();
  ++links[0].nat_port;
  send_datagram(robot);
  EXPECT_TRUE(wait_for_rebinding(3 * links[0].delay + 1ms));
}

TEST_F(RouteTest, JoinsWhileCopiesAreRaced) {
  open_paths(1);
  race_uplink_packets();
  set_path(1);
  ASSERT_TRUE(wait_for_agreement(2));
  EXPECT_EQ(get_path_statistics(gateway, 1).remote_address.port, links[1].nat_port);
}

TEST_F(RouteTest, ReplayFromAnotherAddressGetsNoReply) {
  record_packets([](const LinkPacket& packet) { return packet.is_uplink; });
  open_paths(2);
  const auto packets = std::exchange(recorded_packets, {});
  record_packets(
      [](const LinkPacket& packet) { return packet.route.remote.port == kThirdPartyPort; });
  for (LinkPacket packet : packets) {
    packet.route.remote.port = kThirdPartyPort;
    inject_packet(packet, 100ms);
  }
  EXPECT_EQ(count_missed_datagrams(20), 0U);
  EXPECT_TRUE(recorded_packets.empty());
}

TEST_F(RouteTest, WrongChallengeTokenDoesNotValidateAddress) {
  open_paths(1);
  filter = [&](LinkPacket& packet) {
    if (packet.get_type() == PacketType::sync_ack) {
      edit_packet(packet, append_options(wire::encode_options(wire::AddressChallenge{1})));
    }
    return true;
  };
  ++links[0].nat_port;
  EXPECT_FALSE(wait_for_rebinding(2s));
}

TEST_F(RouteTest, FindsMtuOfEachDirection) {
  links[0].uplink_mtu = 1358;
  links[0].downlink_mtu = 1280;
  advance_time(3s);
  EXPECT_EQ(get_path_statistics(robot, 0).max_payload_size, get_payload_limit(1358));
  EXPECT_EQ(get_path_statistics(gateway, 0).max_payload_size, get_payload_limit(1280));
  EXPECT_EQ(count_missed_datagrams(10, get_payload_limit(1281)), 0U);
  EXPECT_EQ(count_missed_datagrams(10, get_payload_limit(1280)), 0U);
  EXPECT_EQ(get_path_statistics(robot, 0).packets_lost, 0U);
}

TEST_F(RouteTest, LargeDatagramsLeavePathWhoseMtuDecreases) {
  open_paths(2);
  count_missed_datagrams(50, 1200);
  links[0].uplink_mtu = 1200;
  count_missed_datagrams(200, 1200);
  EXPECT_EQ(count_missed_datagrams(100, 1200), 0U);
}

TEST_F(RouteTest, PayloadLimitFallsAlthoughSchedulerLeavesPath) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    ConnectionPair pair{{.seed = seed}};
    pair.links[1].delay = 35ms;
    pair.links[0].set_loss_ratio(seed % 2 == 0 ? 0.005 : 0);
    pair.open_paths(2);
    const auto send_datagrams = [&](Duration duration) {
      for (const TimePoint end = pair.now + duration; pair.now < end;) {
        pair.send_datagram(pair.robot, 1200);
        pair.advance_time(seed * 2ms);
      }
    };
    send_datagrams(2s);
    pair.links[0].uplink_mtu = 1000;
    send_datagrams(4s);
    EXPECT_EQ(pair.get_path_statistics(pair.robot, 0).max_payload_size, get_payload_limit(1000))
        << "seed " << seed;
  }
}

TEST_F(RouteTest, DetectsMtuDecreaseFromLostDatagrams) {
  open_paths(1);
  count_missed_datagrams(50, 1200);
  links[0].uplink_mtu = 1200;
  count_missed_datagrams(200, 1200);
  EXPECT_EQ(get_path_statistics(robot, 0).max_payload_size, get_payload_limit(1200));
  EXPECT_EQ(count_missed_datagrams(10, 1200), 0U);
}

}  // namespace
}  // namespace mpdgram::connection
