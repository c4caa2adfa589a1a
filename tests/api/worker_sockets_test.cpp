#include "runtime/driver/worker_sockets.h"

#include <gmock/gmock.h>

#include "core/gateway/gateway_core.h"
#include "core/wire/packet.h"
#include "runtime/io/poller.h"

namespace mpdgram::api {
namespace {

using namespace std::chrono_literals;

const SocketAddress kLoopback = parse_ip_address("127.0.0.1").value();

std::vector<std::byte> make_packet(wire::PacketType type, std::uint64_t steering_byte) {
  std::vector<std::byte> packet(kMaxPacketSize);
  wire::ByteWriter writer{packet};
  wire::begin_header({.type = type, .connection_id = ConnectionId{steering_byte << 56U}}, writer);
  packet.resize(wire::finish_header(packet, writer));
  return packet;
}

TEST(WorkerSocketsTest, SteersEveryPacketTypeByConnectionIdentifier) {
  std::vector<io::UdpSocket> sockets = driver::open_worker_sockets(kLoopback, 3).value();
  io::UdpSocket sender = io::UdpSocket::open({kLoopback}).value();
  io::ReceiveBatch batch;
  for (unsigned type = 0; type <= static_cast<unsigned>(wire::PacketType::sync_ack); ++type) {
    for (const unsigned steering_byte : {0, 1, 2, 100, 254, 255}) {
      const auto packet = make_packet(static_cast<wire::PacketType>(type), steering_byte);
      EXPECT_EQ(driver::select_worker(packet, sockets.size()), steering_byte % sockets.size());
      sender.send_to(sockets[0].get_local_address(), packet);
      io::UdpSocket& expected_socket = sockets[steering_byte % sockets.size()];
      ASSERT_TRUE(io::wait_until_readable(expected_socket.get_descriptor(), 10s))
          << "type " << type << ", steering byte " << steering_byte;
      EXPECT_EQ(expected_socket.receive(batch).size(), 1U);
    }
  }
}

TEST(WorkerSocketsTest, RejectsPortOfAnotherWorkerGroup) {
  const std::vector<io::UdpSocket> sockets = driver::open_worker_sockets(kLoopback, 2).value();
  const auto second_group = driver::open_worker_sockets(sockets[0].get_local_address(), 2);
  ASSERT_FALSE(second_group);
  EXPECT_THAT(second_group.error().message, testing::HasSubstr("already in use"));
}

TEST(WorkerSocketsTest, RejectsWorkerCountOutOfRange) {
  EXPECT_FALSE(driver::open_worker_sockets(kLoopback, 0));
  EXPECT_FALSE(driver::open_worker_sockets(kLoopback, gateway::kMaxWorkerCount + 1));
}

}  // namespace
}  // namespace mpdgram::api
