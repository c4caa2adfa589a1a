#include "lab/emulator/emulator.h"

#include <thread>

#include "emulation/test_network.h"
#include "runtime/io/poller.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::emulation {
namespace {

io::UdpSocket open_socket(const std::string& ip) {
  return io::UdpSocket::open({.local_address = parse_ip_address(ip).value()}).value();
}

class EmulatorTest : public testing::Test {
 public:
  void start_relay(const std::string& keys, emulator::PacketObserver observer = {}) {
    emulator = emulator::start_emulator(
                   {.network = make_test_config(keys),
                    .layout = {parse_ip_address("127.0.0.1").value(), 2},
                    .gateways = {gateways[0].get_local_address(), gateways[1].get_local_address()},
                    .observer = std::move(observer)})
                   .value();
    emulator->start_traffic(io::read_host_time());
  }

  /// Sends one packet from a new socket of `robot`, and returns that socket.
  io::UdpSocket send_from_robot(std::uint32_t robot, std::size_t gateway = 0) {
    const emulator::RelayedPath path = emulator->get_relayed_path(robot, 0);
    io::UdpSocket socket = open_socket(path.bind);
    EXPECT_EQ(socket.send_to(parse_socket_address(path.via[gateway]).value(), payload), 0);
    return socket;
  }

  ReceivedPacket wait_for_packet(io::UdpSocket& socket) {
    EXPECT_TRUE(io::wait_until_readable(socket.get_descriptor(), 30s));
    const auto packets = socket.receive(batch);
    return packets.empty() ? ReceivedPacket{} : packets[0];
  }

  std::array<io::UdpSocket, 2> gateways{open_socket("127.0.0.1"), open_socket("127.0.0.1")};
  std::vector<std::byte> payload = std::vector(kTestPayloadSize, std::byte{7});
  io::ReceiveBatch batch{1};
  std::unique_ptr<emulator::Emulator> emulator;
};

TEST_F(EmulatorTest, RelaysBothDirectionsWithTheDelayAndNotifiesTheObserver) {
  std::vector<Flow> observed_flows;
  start_relay("delay_ms = 30",
              [&](auto, auto, const Flow& flow, auto) { observed_flows.push_back(flow); });
  const TimePoint start = io::read_host_time();
  io::UdpSocket robot = send_from_robot(3, 1);
  const ReceivedPacket request = wait_for_packet(gateways[1]);
  gateways[1].send_to(request.route.remote, request.bytes);
  const ReceivedPacket reply = wait_for_packet(robot);
  EXPECT_GE(io::read_host_time() - start, 59ms);
  EXPECT_TRUE(std::ranges::equal(reply.bytes, payload));
  EXPECT_EQ(to_string(reply.route.remote), emulator->get_relayed_path(3, 0).via[1]);
  EXPECT_EQ(get_wire_bytes(emulator->stop().network), (PerDirection<std::uint64_t>{1000, 1000}));
  EXPECT_THAT(observed_flows,
              testing::ElementsAre(Flow{3, 1, 1}, Flow{3, 1, 1, 0, Direction::down}));
}

TEST_F(EmulatorTest, RelaysPacketsThatWaitedForSleepingModemInOrder) {
  start_relay("drx_cycle_ms = 100\ndrx_on_ms = 0\ndrx_inactivity_ms = 0");
  io::UdpSocket robot = send_from_robot(0);
  const SocketAddress mapping = wait_for_packet(gateways[0]).route.remote;
  for (std::size_t size = 1; size <= 20; ++size) {
    gateways[0].send_to(mapping, std::span{payload}.first(size));
  }
  for (std::size_t size = 1; size <= 20; ++size) {
    EXPECT_EQ(wait_for_packet(robot).bytes.size(), size);
  }
  EXPECT_EQ(emulator->stop().network.paths[0].packet_count.down, 20);
}

TEST_F(EmulatorTest, WorkersShareOneBottleneckQueue) {
  start_relay("via = ['b']\n[[bottleneck]]\nname = 'b'\nrate_mbps = 0.2\nqueue_ms = 1000");
  const TimePoint start = io::read_host_time();
  for (std::uint32_t robot = 0; robot < 4; ++robot) {
    send_from_robot(robot);
  }
  for (int packet_count = 1; packet_count <= 4; ++packet_count) {
    wait_for_packet(gateways[0]);
    EXPECT_GE(io::read_host_time() - start, packet_count * 39ms);
  }
}

TEST_F(EmulatorTest, NewRobotSocketGetsANewSourcePort) {
  start_relay("");
  const io::UdpSocket first_socket = send_from_robot(0);
  const SocketAddress first_source = wait_for_packet(gateways[0]).route.remote;
  send_from_robot(0);
  EXPECT_NE(wait_for_packet(gateways[0]).route.remote, first_source);
}

TEST_F(EmulatorTest, RepliesStillReachARobotsPreviousSocket) {
  start_relay("");
  io::UdpSocket first_socket = send_from_robot(0);
  const SocketAddress first_source = wait_for_packet(gateways[0]).route.remote;
  io::UdpSocket second_socket = send_from_robot(0);
  const SocketAddress second_source = wait_for_packet(gateways[0]).route.remote;
  gateways[0].send_to(first_source, std::span{payload}.first(1));
  gateways[0].send_to(second_source, std::span{payload}.first(2));
  EXPECT_EQ(wait_for_packet(first_socket).bytes.size(), 1);
  EXPECT_EQ(wait_for_packet(second_socket).bytes.size(), 2);
}

TEST_F(EmulatorTest, TwoSocketsThatSendInTurnKeepTheirSourcePorts) {
  start_relay("");
  std::array sockets{send_from_robot(0), send_from_robot(0)};
  const std::array sources{wait_for_packet(gateways[0]).route.remote,
                           wait_for_packet(gateways[0]).route.remote};
  const auto relays = emulator->get_relayed_path(0, 0).via;
  ASSERT_EQ(sockets[0].send_to(parse_socket_address(relays[1]).value(), payload), 0);
  wait_for_packet(gateways[1]);
  const SocketAddress relay = parse_socket_address(relays[0]).value();
  for (const std::size_t index : {0, 1, 0, 1}) {
    ASSERT_EQ(sockets[index].send_to(relay, payload), 0);
    EXPECT_EQ(wait_for_packet(gateways[0]).route.remote, sources[index]);
  }
}

TEST_F(EmulatorTest, RepliesReachAClientWithOneSocketPerGateway) {
  start_relay("");
  std::array sockets{send_from_robot(0, 0), send_from_robot(0, 1)};
  for (const std::size_t index : {1, 0}) {
    gateways[index].send_to(wait_for_packet(gateways[index]).route.remote, payload);
    EXPECT_EQ(wait_for_packet(sockets[index]).bytes.size(), payload.size());
  }
}

TEST_F(EmulatorTest, ReplayComesFromAnotherSource) {
  start_relay("replay_percent = 100");
  send_from_robot(0);
  const SocketAddress first_source = wait_for_packet(gateways[0]).route.remote;
  EXPECT_NE(wait_for_packet(gateways[0]).route.remote, first_source);
}

TEST_F(EmulatorTest, StalledWorkerMakesTheRunInvalid) {
  start_relay("", [](auto...) { std::this_thread::sleep_for(50ms); });
  std::this_thread::sleep_for(10ms);
  send_from_robot(0);
  wait_for_packet(gateways[0]);
  const emulator::EmulatorHealth health = emulator->stop().health;
  EXPECT_EQ(health.late_packet_count, 1);
  EXPECT_GE(health.max_lateness_ms, 45);
  EXPECT_FALSE(emulator::is_valid(health));
}

TEST(EmulatorHealthTest, SocketDropsMakeTheRunInvalid) {
  EXPECT_TRUE(emulator::is_valid({.forwarded_packet_count = 10'000, .socket_drop_count = 10}));
  EXPECT_FALSE(emulator::is_valid({.forwarded_packet_count = 10'000, .socket_drop_count = 11}));
}

TEST(RelayLayoutTest, IdentifiesRemoteRobotsBySourcePort) {
  const emulator::RelayLayout layout{parse_socket_address("192.0.2.1:9000").value(), 4, 20'000};
  const emulator::RelayedPath path = emulator::get_relayed_path(layout, 3, 2, 5, 1);
  EXPECT_EQ(path.bind, "0.0.0.0:20016");
  EXPECT_THAT(path.via, testing::ElementsAre("192.0.2.1:9008", "192.0.2.1:9009"));
  EXPECT_EQ(emulator::find_robot(layout, 3, parse_socket_address("192.0.2.7:20016").value()), 5);
  EXPECT_FALSE(emulator::find_robot(layout, 3, parse_socket_address("192.0.2.7:19999").value()));
}

}  // namespace
}  // namespace mpdgram::emulation
