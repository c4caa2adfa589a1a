#include "runtime/io/udp_socket.h"

#include <netinet/udp.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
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

thread_local std::chrono::seconds wall_clock_offset{};

/// Replaces the C library's function. The kernel's timestamps have no offset.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  const auto result = syscall(SYS_clock_gettime, clock, time);
  time->tv_sec += clock == CLOCK_REALTIME ? wall_clock_offset.count() : 0;
  return static_cast<int>(result);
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

TEST_F(UdpSocketTest, CountsBytesUntilKernelHasSentThem) {
  for (const std::size_t size : {100, 300, 1300}) {
    sender =
        UdpSocket::open({.local_address = make_address("127.0.0.1"), .tracks_unsent_bytes = true})
            .value();
    // UDP_CORK makes the kernel hold the packet, as a qdisc would, and needs no privilege.
    const auto set_cork = [&](int value) {
      return setsockopt(sender.get_descriptor(), SOL_UDP, UDP_CORK, &value, sizeof(value));
    };
    ASSERT_EQ(set_cork(1), 0);
    payload.resize(size);
    send_batch.append_packet({.remote = receiver.get_local_address()}, payload);
    ASSERT_EQ(sender.send(send_batch).packet_count, 0);
    const auto ip_size = static_cast<double>(size + 28);
    EXPECT_NEAR(static_cast<double>(sender.estimate_unsent_bytes()), ip_size, ip_size / 4);
    ASSERT_EQ(set_cork(0), 0);
    EXPECT_EQ(receive_packet(receiver).bytes.size(), payload.size());
    EXPECT_EQ(sender.estimate_unsent_bytes(), 0);
  }
}

TEST(SendHistoryTest, AttributesMemoryToLatestPackets) {
  SendHistory history;
  for (const std::size_t ip_size : {128, 1328, 1328, 328, 128}) {
    history.add_packet(ip_size);
  }
  // SIOCOUTQ behind a tbf qdisc is 832, 1,280 and 2,304 for these three sizes.
  EXPECT_EQ(history.estimate_unsent_bytes(0), 0);
  EXPECT_EQ(history.estimate_unsent_bytes(832), 128);
  EXPECT_EQ(history.estimate_unsent_bytes(832 + 1280 + 2304), 128 + 328 + 1328);
}

TEST_F(UdpSocketTest, IcmpErrorDuringReceiveCallKeepsAgeOfBacklog) {
  receiver =
      UdpSocket::open({.local_address = make_address("127.0.0.1"), .queues_errors = true}).value();
  UdpSocket rejecting = UdpSocket::open({make_address("127.0.0.1")}).value();
  ASSERT_TRUE(rejecting.connect(sender.get_local_address()));
  const std::jthread error_source{[&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      receiver.send_to(rejecting.get_local_address(), payload);
      std::ignore = receiver.poll_error({});
    }
  }};
  ReceiveBatch batch{16};
  for (int round = 0; round < 100; ++round) {
    for (int count = 0; count < 100; ++count) {
      sender.send_to(receiver.get_local_address(), payload);
    }
    const TimePoint max_arrival_time = read_host_time() + 4ms;
    std::this_thread::sleep_for(5ms);
    std::vector<TimePoint> arrival_times;
    while (arrival_times.size() < 100 && read_host_time() < max_arrival_time + 10s) {
      std::ranges::transform(receiver.receive(batch), std::back_inserter(arrival_times),
                             &ReceivedPacket::arrival_time);
    }
    // The kernel enables timestamps asynchronously, so the first rounds may have none.
    if (arrival_times.at(0) <= max_arrival_time) {
      ASSERT_LE(arrival_times.at(50), max_arrival_time);
    }
  }
}

TEST_F(UdpSocketTest, BackwardClockStepBeforeIdleCheckAgesNoPacket) {
  wall_clock_offset = 1s;
  receiver = UdpSocket::open({make_address("127.0.0.1")}).value();
  wall_clock_offset = 0s;
  std::this_thread::sleep_for(1100ms);
  receiver.update_empty_time();
  const TimePoint send_time = read_host_time();
  ASSERT_EQ(sender.send_to(receiver.get_local_address(), payload), 0);
  EXPECT_GT(receive_packet(receiver).arrival_time, send_time - 500ms);
}

TEST_F(UdpSocketTest, SecondSocketOnSamePortAdmitsNoThird) {
  UdpSocket second = sender.open_on_same_port({}).value();
  ASSERT_EQ(second.send_to(receiver.get_local_address(), payload), 0);
  EXPECT_EQ(receive_packet(receiver).route.remote, sender.get_local_address());
  EXPECT_FALSE(
      UdpSocket::open({.local_address = sender.get_local_address(), .reuses_address = true}));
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

class CoalescingTest : public UdpSocketTest {
 protected:
  using Sizes = std::vector<std::size_t>;

  void append_packets(const Route& route, const Sizes& sizes, bool may_coalesce = true) {
    for (const std::size_t size : sizes) {
      send_batch.append_packet(route, std::vector(size, static_cast<std::byte>(sent_count++)),
                               may_coalesce);
    }
  }

  /// Returns the packet sizes of each message, and checks the packets' order and content.
  std::vector<Sizes> receive_messages(UdpSocket& socket, std::size_t packet_count) {
    std::vector<Sizes> messages;
    const std::size_t end_count = received_count + packet_count;
    while (received_count < end_count && wait_until_readable(socket.get_descriptor(), 10s)) {
      messages.emplace_back();
      for (const ReceivedPacket& packet : socket.receive(coalescing_batch)) {
        EXPECT_EQ(std::ranges::count(packet.bytes, static_cast<std::byte>(received_count++)),
                  std::ssize(packet.bytes));
        messages.back().push_back(packet.bytes.size());
        latest_route = packet.route;
      }
    }
    return messages;
  }

  UdpSocket coalescing_receiver = UdpSocket::open({.local_address = make_address("0.0.0.0"),
                                                   .reports_destination = true,
                                                   .accepts_coalesced = true})
                                      .value();
  Route coalescing_route{
      .remote = make_address("127.0.0.3", coalescing_receiver.get_local_address().port)};
  ReceiveBatch coalescing_batch = ReceiveBatch::make_for_coalescing(1);
  std::size_t sent_count = 0;
  std::size_t received_count = 0;
  Route latest_route;
};

TEST_F(CoalescingTest, FirstPacketOfBurstKeepsItsOwnArrivalTime) {
  append_packets(coalescing_route, {900, 900, 900, 500, 500, 900});
  EXPECT_EQ(sender.send(send_batch).packet_count, 0U);
  const std::vector<Sizes> expected{{900}, {900, 900, 500}, {500}, {900}};
  EXPECT_EQ(receive_messages(coalescing_receiver, 6), expected);
}

TEST_F(CoalescingTest, LongBurstKeepsItsAddresses) {
  coalescing_route.local = make_address("127.0.0.2", sender.get_local_address().port);
  append_packets(coalescing_route, Sizes(kMaxSegmentCount + 3, kMaxPacketSize));
  sender.send(send_batch);
  const std::vector<Sizes> expected{
      {kMaxPacketSize}, Sizes(kMaxSegmentCount, kMaxPacketSize), Sizes(2, kMaxPacketSize)};
  EXPECT_EQ(receive_messages(coalescing_receiver, sent_count), expected);
  EXPECT_EQ(latest_route,
            (Route{.local = coalescing_route.remote, .remote = coalescing_route.local}));
}

TEST_F(CoalescingTest, OnlyMarkedPacketsWithOneRouteShareAMessage) {
  append_packets(coalescing_route, {100, 100});
  append_packets(coalescing_route, {100, 100}, /*may_coalesce=*/false);
  append_packets(coalescing_route, {100, 100});
  append_packets({.remote = receiver.get_local_address()}, {100, 100, 100});
  sender.send(send_batch);
  EXPECT_EQ(receive_messages(coalescing_receiver, 6), std::vector(6, Sizes{100}));
  EXPECT_EQ(receive_messages(receiver, 3), std::vector(3, Sizes{100}));
}

TEST_F(CoalescingTest, RefusedMessageIsSentAsSeparatePackets) {
  const int is_enabled = 1;  // The kernel refuses to segment without checksums.
  ASSERT_EQ(
      setsockopt(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof(is_enabled)),
      0);
  append_packets(coalescing_route, {100, 100, 100});
  EXPECT_EQ(sender.send(send_batch).packet_count, 0U);
  EXPECT_EQ(receive_messages(coalescing_receiver, 3), std::vector(3, Sizes{100}));
}

TEST_F(CoalescingTest, CountsEachRefusedPacket) {
  append_packets({.remote = make_address("127.0.0.1", 0)}, {100, 100, 100, 100});
  EXPECT_EQ(sender.send(send_batch).packet_count, 4U);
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
