#include "lab/runner/socket_bridge.h"

#include <sys/syscall.h>

#include <functional>
#include <thread>

#include <gmock/gmock.h>

#include "lab/history/history.h"
#include "runtime/io/clock.h"

namespace mpdgram::runner {
namespace {

using namespace std::chrono_literals;

std::function<void()> before_receive;  ///< Runs once.

/// Replaces the C library's function.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags,
                        timespec* timeout) {
  if (before_receive) {
    std::exchange(before_receive, nullptr)();
  }
  return static_cast<int>(syscall(SYS_recvmmsg, descriptor, messages, count, flags, timeout));
}

class MockShard : public emulation::NetworkShard {
 public:
  MOCK_METHOD(void, send, (TimePoint, const emulation::Flow&, std::span<const std::byte>),
              (override));
  MOCK_METHOD(emulation::QueueReporter*, find_queue_reporter, (const emulation::Flow&), (override));
  MOCK_METHOD(void, reset_mappings, (std::uint32_t), (override));
  MOCK_METHOD(void, change_source_port, (TimePoint, std::uint32_t, std::uint8_t), (override));
  MOCK_METHOD(TimePoint, get_next_arrival_time, (), (override));
  MOCK_METHOD(emulation::Packet*, poll_arrival, (TimePoint), (override));
  MOCK_METHOD(emulation::Packet*, poll_packet_in_flight, (), (override));
  MOCK_METHOD(void, finish_window, (TimePoint), (override));
};

// A robot that gets a packet before it was sent overestimates its gateway's clock, and so extends
// its deadlines.
TEST(SocketBridgeTest, PacketThatArrivesDuringStallIsNotBackdated) {
  auto gateway =
      io::UdpSocket::open({.local_address = parse_ip_address("127.0.0.1").value()}).value();
  const std::array addresses{gateway.get_local_address()};
  const scenario::Scenario scenario{};
  history::History history;
  MockShard shard;
  std::vector<TimePoint> arrival_times;
  EXPECT_CALL(shard, send).WillRepeatedly([&](TimePoint time, auto&&... /*packet*/) {
    arrival_times.push_back(time);
  });
  SocketBridge bridge{scenario, addresses, shard, history.add_recorder({}), TimePoint{}};
  const std::vector<std::byte> bytes(10);
  bridge.send_packet({.send_time = io::read_host_time(), .bytes = bytes});
  io::ReceiveBatch batch;
  std::span<ReceivedPacket> requests;
  while (requests.empty()) {
    requests = gateway.receive(batch);
  }
  const SocketAddress robot_address = requests.front().route.remote;

  TimePoint send_time = kNever;
  before_receive = [&] {
    std::this_thread::sleep_for(50ms);
    send_time = io::read_host_time();
    ASSERT_EQ(gateway.send_to(robot_address, bytes), 0);
  };
  ASSERT_EQ(gateway.send_to(robot_address, bytes), 0);
  while (arrival_times.size() < 2) {
    bridge.receive_packets(io::read_host_time().time_since_epoch());
  }

  EXPECT_GE(arrival_times.back(), send_time - 10ms);
}

}  // namespace
}  // namespace mpdgram::runner
