// UDP channels on real sockets. No test here depends on the speed of the host.

#include <sys/syscall.h>

#include <cstring>
#include <thread>

#include "daemon/channel_fixture.h"

namespace mpdgram::daemon {
namespace {

bool lacks_timestamps = false;
bool refuses_segmentation = false;
std::function<void()> before_receive;  ///< Runs once.

/// Replaces the C library's function. Until the kernel has enabled receive timestamps, a packet
/// gets the time of this call.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags,
                        timespec* timeout) {
  if (before_receive) {
    std::exchange(before_receive, nullptr)();
  }
  const auto result =
      static_cast<int>(syscall(SYS_recvmmsg, descriptor, messages, count, flags, timeout));
  for (int index = 0; index < result && lacks_timestamps; ++index) {
    if (cmsghdr* const control = CMSG_FIRSTHDR(&messages[index].msg_hdr)) {
      const timespec now = io::to_timespec(io::read_system_clock(CLOCK_REALTIME));
      std::memcpy(CMSG_DATA(control), &now, sizeof(now));
    }
  }
  return result;
}

/// Replaces the C library's function. The kernel refuses segmentation without UDP checksums.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  if (const int is_enabled = 1; refuses_segmentation) {
    setsockopt(descriptor, SOL_SOCKET, SO_NO_CHECK, &is_enabled, sizeof(is_enabled));
  }
  return syscall(SYS_sendmsg, descriptor, message, flags);
}

io::UdpSocket open_application(std::string_view ip_address = "127.0.0.1") {
  return io::UdpSocket::open({.local_address = make_address(ip_address, 0)}).value();
}

class SystemHostTest : public testing::Test, public MockTransport {
 protected:
  void TearDown() override { refuses_segmentation = false; }

  void open_channel() {
    config.forward = application.get_local_address();
    ASSERT_EQ(get_error(add_udp_port(ports, {&config, 1})), "");
  }

  void append_datagram(std::string_view text) {
    ports.write_delivery(make_delivery(text, io::read_host_time(), 1h), "r1");
  }

  void run_until(const std::function<bool()>& condition) {
    ports.flush();
    const TimePoint deadline = io::read_host_time() + 60s;
    while (!condition()) {
      ASSERT_LT(io::read_host_time(), deadline);
      for (const std::uint64_t token : poller.wait_for_events(5ms)) {
        ports.handle_readable(token);
      }
    }
  }

  std::vector<std::string> read_texts(std::size_t min_count) {
    std::vector<std::string> texts;
    run_until([&] {
      for (const ReceivedPacket& packet : application.receive(storage)) {
        texts.push_back(to_text(packet.bytes));
        channel_address = packet.route.remote;
      }
      return texts.size() >= min_count;
    });
    return texts;
  }

  io::UdpSocket application = open_application();
  SocketAddress channel_address;
  ChannelConfig config;
  io::ReceiveBatch storage{256};
  io::Poller poller = io::Poller::open().value();
  PortSet ports{*this, poller, PortSet::Peers::single};
};

TEST_F(SystemHostTest, SocketWithoutListenAddressHoldsLargestFrame) {
  open_channel();
  append_datagram("request");
  read_texts(1);
  const std::array<std::byte, 1200> payload{};
  for (int count = 0; count < 128; ++count) {
    application.send_to(channel_address, payload);
  }
  const auto count_drops = [&] {
    const auto drop_counts = ports.copy_counters({}).dropped;
    return drop_counts[static_cast<std::size_t>(ChannelDropReason::receive_overflow)];
  };
  run_until([&] { return sent_texts.size() == 128 || count_drops() > 0; });
  EXPECT_EQ(count_drops(), 0);
}

TEST_F(SystemHostTest, BatchArrivesAsSeparateDatagramsInOrderAlsoWithoutSegmentation) {
  open_channel();
  const std::vector<std::string> texts{"aa", "bb", "c", "dd", "eee", "", "", "f"};
  for (const bool is_refused : {false, true}) {
    refuses_segmentation = is_refused;
    for (const std::string& text : texts) {
      append_datagram(text);
    }
    EXPECT_EQ(read_texts(texts.size()), texts);
  }
  EXPECT_THAT(dispositions, Each(Disposition::forwarded));
}

TEST_F(SystemHostTest, AcceptsRepliesFromForwardAddressOnly) {
  open_channel();
  append_datagram("request");
  read_texts(1);
  open_application().send_to(channel_address, to_payload("other"));
  application.send_to(channel_address, to_payload("reply"));
  run_until([&] { return !sent_texts.empty(); });
  EXPECT_THAT(sent_texts, ElementsAre("reply"));
}

TEST_F(SystemHostTest, ClosedPortCausesGaps) {
  application = open_application("127.0.7.2");  // No other test binds to this address.
  open_channel();
  application = open_application();
  run_until([&] {
    append_datagram("lost");
    ports.flush();
    return dispositions.back() == Disposition::dropped;
  });
}

TEST_F(SystemHostTest, ReceiptOverEitherFamilyConfirmsBehindFloodOfItsPort) {
  config.receipt_mode = ReceiptMode::always;
  for (const char* ip_address : {"127.0.0.1", "::1"}) {
    application = open_application(ip_address);
    ++config.send_options.channel;
    open_channel();
    Delivery delivery = make_delivery("a", io::read_host_time(), 1h);
    delivery.channel = config.send_options.channel;
    ports.write_delivery(std::move(delivery), "r1");
    const auto header = receipts::decode_header(to_payload(read_texts(1).at(0))).value();
    channel_address.port = header.receipt_port.value();
    std::array<std::byte, receipts::kMaxReceiptSize> buffer{};
    for (int count = 0; count < 10'000; ++count) {  // More than the socket's buffer holds.
      application.send_to(channel_address, buffer);
    }
    application.send_to(channel_address, receipts::encode_receipt(receipts::ReceiptType::read,
                                                                  {&header.token, 1}, buffer));
    run_until([&] { return dispositions.back() == Disposition::delivered; });
  }
}

TEST_F(SystemHostTest, LateReceiptDuringPauseBeforeReceiveCallConfirmsNothing) {
  config.receipt_mode = ReceiptMode::always;
  open_channel();
  TimePoint deadline;
  for (Duration lifetime = 50ms; dispositions.empty() || dispositions.back(); lifetime *= 2) {
    const TimePoint now = io::read_host_time();
    deadline = now + lifetime;
    ports.write_delivery(make_delivery("a", now, lifetime), "r1");  // A pause may expire it.
    ports.flush();
  }
  const auto header = receipts::decode_header(to_payload(read_texts(1).back())).value();
  channel_address.port = header.receipt_port.value();
  before_receive = [&] {
    while (io::read_host_time() < deadline + 10ms) {
      std::this_thread::sleep_for(1ms);
    }
    std::array<std::byte, receipts::kMaxReceiptSize> buffer{};
    application.send_to(channel_address, receipts::encode_receipt(receipts::ReceiptType::read,
                                                                  {&header.token, 1}, buffer));
  };
  run_until([&] { return !before_receive && dispositions.back(); });
  EXPECT_EQ(dispositions.back(), Disposition::unknown);
}

TEST_F(SystemHostTest, DualStackChannelFindsConnectedIpv4Application) {
  const io::UdpSocket channel = open_application("::");
  ASSERT_EQ(
      get_error(application.connect(make_address("127.0.0.1", channel.get_local_address().port))),
      "");
  const auto host = open_system_host().value();
  ConsumerRegistry registry;
  ConsumerMonitor monitor{*host, registry, channel.get_local_address(),
                          application.get_local_address(), false};
  EXPECT_TRUE(monitor.look_up_socket(host->get_time()));
}

TEST_F(SystemHostTest, PacketWithoutReceiveTimestampDoesNotSeemFresh) {
  application.send_to(application.get_local_address(), to_payload("a"));
  ASSERT_TRUE(io::wait_until_readable(application.get_descriptor(), 20s));
  const TimePoint arrival_time = io::read_host_time();
  std::this_thread::sleep_for(5ms);
  lacks_timestamps = true;
  const auto packets = application.receive(storage);
  lacks_timestamps = false;
  ASSERT_EQ(packets.size(), 1);
  EXPECT_LE(packets.front().arrival_time, arrival_time);
}

}  // namespace
}  // namespace mpdgram::daemon
