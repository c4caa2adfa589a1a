#include "runtime/io/udp_socket.h"

#include <thread>

#include <gtest/gtest.h>

#include "runtime/io/poller.h"

namespace mpdgram::io {
namespace {

using namespace std::chrono_literals;

SocketAddress make_address(std::string_view ip_address, std::uint16_t port = 0) {
  SocketAddress address = parse_ip_address(ip_address).value();
  address.port = port;
  return address;
}

class UdpSocketTest : public testing::Test {
 protected:
  ReceivedPacket receive_packet(UdpSocket& socket) {
    EXPECT_TRUE(wait_until_readable(socket.get_descriptor(), 10s));
    const auto packets = socket.receive(receive_batch);
    return packets.empty() ? ReceivedPacket{} : packets.front();
  }

  UdpSocket sender = UdpSocket::open({make_address("127.0.0.1")}).value();
  UdpSocket receiver = UdpSocket::open({make_address("127.0.0.1")}).value();
  ReceiveBatch receive_batch{1};
  SendBatch send_batch;
  std::vector<std::byte> payload{std::size_t{100}, std::byte{0x5A}};
};

TEST_F(UdpSocketTest, ReportsPayloadAndSource) {
  ASSERT_EQ(sender.send_to(receiver.get_local_address(), payload), 0);
  const ReceivedPacket packet = receive_packet(receiver);
  EXPECT_TRUE(std::ranges::equal(packet.bytes, payload));
  EXPECT_EQ(packet.route.remote, sender.get_local_address());
}

TEST_F(UdpSocketTest, ArrivalTimeIncludesWaitInSocketBuffer) {
  // The kernel enables timestamps asynchronously, so the first packets may have none.
  Duration age{};
  for (int attempt = 0; attempt < 200 && age < 20ms; ++attempt) {
    sender.send_to(receiver.get_local_address(), payload);
    std::this_thread::sleep_for(25ms);
    const TimePoint read_time = read_host_time();
    age = read_time - receive_packet(receiver).arrival_time;
  }
  EXPECT_GE(age, 20ms);
}

TEST_F(UdpSocketTest, RefusedPacketDoesNotAffectRestOfBatch) {
  send_batch.append_packet({.remote = receiver.get_local_address()}, std::span{payload}.first(1));
  send_batch.append_packet({.remote = make_address("127.0.0.1", 0)}, payload);
  send_batch.append_packet({.remote = receiver.get_local_address()}, std::span{payload}.first(3));
  const SendFailures failures = sender.send(send_batch);
  EXPECT_EQ(failures.packet_count, 1U);
  EXPECT_EQ(failures.error_number, EINVAL);
  EXPECT_EQ(receive_packet(receiver).bytes.size(), 1U);
  EXPECT_EQ(receive_packet(receiver).bytes.size(), 3U);
}

TEST_F(UdpSocketTest, CountsPacketsDroppedByFullReceiveBuffer) {
  const UdpSocket small_socket =
      UdpSocket::open({.local_address = make_address("127.0.0.1"), .receive_buffer_size = 1})
          .value();
  for (int index = 0; index < 100; ++index) {
    sender.send_to(small_socket.get_local_address(), payload);
  }
  EXPECT_GT(small_socket.get_receive_drop_count(), 0U);
  EXPECT_EQ(receiver.get_receive_drop_count(), 0U);
}

TEST_F(UdpSocketTest, ErrorNamesAddressInUse) {
  const auto duplicate = UdpSocket::open({receiver.get_local_address()});
  ASSERT_FALSE(duplicate);
  EXPECT_EQ(duplicate.error().message, "cannot bind to " + to_string(receiver.get_local_address()) +
                                           ": Address already in use");
}

class WildcardSocketTest : public UdpSocketTest, public testing::WithParamInterface<const char*> {};

TEST_P(WildcardSocketTest, RepliesFromAddressThatPacketWasSentTo) {
  auto server =
      UdpSocket::open({.local_address = make_address(GetParam()), .reports_destination = true});
  if (!server) {
    GTEST_SKIP() << server.error().message;
  }
  const SocketAddress destination = make_address("127.0.0.9", server->get_local_address().port);
  sender.send_to(destination, payload);
  send_batch.append_packet(receive_packet(*server).route, payload);
  server->send(send_batch);
  EXPECT_EQ(receive_packet(sender).route.remote, destination);
}

INSTANTIATE_TEST_SUITE_P(Families, WildcardSocketTest, testing::Values("0.0.0.0", "::"));

}  // namespace
}  // namespace mpdgram::io
