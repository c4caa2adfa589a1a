#include "daemon/channels/socket_inspector.h"

#include <filesystem>

#include <fmt/format.h>

#include "daemon/support.h"
#include "runtime/io/poller.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {
namespace {

io::UdpSocket open_socket(std::string_view ip_address, io::UdpSocketOptions options = {}) {
  options.local_address = parse_ip_address(ip_address).value();
  return io::UdpSocket::open(options).value();
}

using Opener = Result<std::unique_ptr<SocketInspector>> (*)();

class SocketInspectorTest : public testing::TestWithParam<Opener> {
 protected:
  std::optional<SocketSample> find_socket(const io::UdpSocket& source,
                                          const SocketAddress& destination) {
    return inspector->find_socket(source.get_local_address(), destination, {});
  }

  std::unique_ptr<SocketInspector> inspector = GetParam()().value();
};

TEST_P(SocketInspectorTest, ReportsQueueAndDropsOfEveryKindOfBinding) {
  for (const auto& [bound, reached] : {std::pair{"127.0.7.3", "127.0.7.3"},
                                       {"0.0.0.0", "127.0.7.3"},
                                       {"::", "127.0.7.3"},
                                       {"::", "::1"},
                                       {"::1", "::1"}}) {
    SCOPED_TRACE(std::string{bound} + " from " + reached);
    io::UdpSocket sender = open_socket(reached);
    const io::UdpSocket receiver = open_socket(bound, {.receive_buffer_size = 16'000});
    SocketAddress destination = sender.get_local_address();
    destination.port = receiver.get_local_address().port;
    const SocketSample empty = find_socket(sender, destination).value();
    EXPECT_EQ(empty.queue_size, 0);

    while (receiver.get_receive_drop_count() < 20) {
      sender.send_to(destination, to_payload("a"));
    }
    const SocketSample full = find_socket(sender, destination).value();
    EXPECT_EQ(full.cookie, empty.cookie);
    EXPECT_EQ(
        std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(receiver.get_descriptor())),
        "socket:[" + std::to_string(full.inode) + "]");
    EXPECT_NEAR(full.queue_size, 32'000, 2000);
    EXPECT_GE(full.drop_count, 20);
  }
}

TEST_P(SocketInspectorTest, IgnoresSocketThatIsClosedOrConnectedElsewhere) {
  const io::UdpSocket peer = open_socket("127.0.7.4");
  const io::UdpSocket other = open_socket("127.0.7.4");
  std::optional<io::UdpSocket> receiver = open_socket("127.0.7.4");
  const SocketAddress destination = receiver->get_local_address();
  ASSERT_EQ(get_error(receiver->connect(peer.get_local_address())), "");
  EXPECT_TRUE(find_socket(peer, destination));
  EXPECT_FALSE(find_socket(other, destination));
  receiver.reset();
  EXPECT_FALSE(find_socket(peer, destination));
}

TEST(ProcfsInspectorTest, ReportsGroupAsEmptyWhileOneMemberIs) {
  const auto inspector = open_procfs_inspector().value();
  io::UdpSocket hung = open_socket("127.0.7.7", {.reuses_port = true});
  const SocketAddress address = hung.get_local_address();
  hung.send_to(address, to_payload("a"));
  EXPECT_GT(inspector->find_socket(address, address, {}).value().queue_size, 0);

  io::UdpSocket replacement =
      io::UdpSocket::open({.local_address = address, .reuses_port = true}).value();
  EXPECT_EQ(inspector->find_socket(address, address, {}).value().queue_size, 0);
  for (int count = 0; count < 40; ++count) {
    open_socket("127.0.7.7").send_to(address, to_payload("b"));
  }
  ASSERT_TRUE(io::wait_until_readable(replacement.get_descriptor(), 20s));
  EXPECT_GT(inspector->find_socket(address, address, {}).value().queue_size, 0);
  io::ReceiveBatch storage{64};
  std::ignore = replacement.receive(storage);
  EXPECT_EQ(inspector->find_socket(address, address, {}).value().queue_size, 0);
}

using SocketTableTest = FileTest;

// A channel without `forward` looks up each new source port of its application.
TEST_F(SocketTableTest, SampleIntervalCountsOnlyPortsThatStillHaveSockets) {
  const auto inspector = open_table_inspector(write_file("udp", "")).value();
  const auto observe_ports = [&](const std::vector<std::uint16_t>& ports) {
    std::string table = "column titles\n";
    for (const std::uint16_t port : ports) {
      table += fmt::format("0: 00000000:{0:04X} 00000000:0000 07 0:0 0:0 0 0 0 {0} 2 0 0\n", port);
    }
    write_file("udp", table);
    for (const std::uint16_t port : ports) {
      const SocketAddress address{.port = port, .family = AddressFamily::ipv4};
      EXPECT_TRUE(inspector->find_socket(address, address, {}));
    }
    return inspector->get_sample_interval() - kMinSampleInterval;
  };
  const Duration socket_interval = observe_ports({1000});
  for (std::uint16_t port = 1001; port < 1100; ++port) {
    ASSERT_EQ(observe_ports({port}), socket_interval);
  }
  EXPECT_EQ(observe_ports({2000, 2001}), 4 * socket_interval);  // Two samples list two sockets.
}

INSTANTIATE_TEST_SUITE_P(DefaultAndProcfs, SocketInspectorTest,
                         testing::Values(open_socket_inspector, open_procfs_inspector));

}  // namespace
}  // namespace mpdgram::daemon
