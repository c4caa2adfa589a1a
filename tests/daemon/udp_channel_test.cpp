// UDP channels between real application sockets and a mock of the transport.

#include <libmnl/libmnl.h>
#include <linux/filter.h>
#include <linux/inet_diag.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstring>
#include <fstream>
#include <map>
#include <set>
#include <thread>

#include "core/wire/byte_io.h"
#include "daemon/channels/delivery_batch.h"
#include "daemon/channels/forward_host.h"
#include "daemon/channels/port_token.h"
#include "daemon/channels/udp_port.h"
#include "daemon/private_network.h"
#include "daemon/support.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::daemon {
namespace {

using testing::Each;

std::atomic<bool> has_udp_diag = true;  ///< The thread of a `BackgroundLister` reads it too.

/// Replaces libmnl's function. The kernel answers a request for a protocol without a sock_diag
/// handler as it answers one for UDP without udp_diag.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t mnl_socket_sendto(const mnl_socket* socket, const void* request, size_t size) {
  std::vector<char> bytes{static_cast<const char*>(request),
                          static_cast<const char*>(request) + size};
  if (!has_udp_diag) {
    bytes.at(NLMSG_HDRLEN + offsetof(inet_diag_req_v2, sdiag_protocol)) = 61;
  }
  return send(mnl_socket_get_fd(socket), bytes.data(), size, 0);
}

Duration send_delay{};
bool withholds_send = false;  ///< The next send call succeeds without a packet, as with a qdisc.
bool lacks_timestamps = false;
// Each runs once, directly before or after the next send call.
std::function<void()> before_send;
std::function<void()> after_send;

void run_hook(std::function<void()>& hook) {
  if (hook) {
    std::exchange(hook, nullptr)();
  }
}

/// Replaces the C library's function, so that the process can pause once before a send call.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  std::this_thread::sleep_for(std::exchange(send_delay, {}));
  run_hook(before_send);
  const ssize_t result =
      std::exchange(withholds_send, false) ? 0 : syscall(SYS_sendmsg, descriptor, message, flags);
  run_hook(after_send);
  return result;
}

/// Replaces the C library's function. Until the kernel has enabled receive timestamps, a packet
/// gets the time of this call.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags,
                        timespec* timeout) {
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

std::atomic<int> error_queue_read_count = 0;

/// Replaces the C library's function, to count the reads of error queues.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  error_queue_read_count += (flags & MSG_ERRQUEUE) != 0 ? 1 : 0;
  return syscall(SYS_recvmsg, descriptor, message, flags);
}

/// A busy host can defer one probe of a LoopbackProbe, which then distrusts the device for 10 s.
enum class ProbeTiming : std::uint8_t { natural, prompt, late_once };
std::atomic<ProbeTiming> probe_timing = ProbeTiming::natural;

/// Replaces the C library's function. Only a probe is received without a buffer.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t recv(int descriptor, void* buffer, size_t size, int flags) {
  if (buffer == nullptr && probe_timing != ProbeTiming::natural) {
    if (probe_timing.exchange(ProbeTiming::prompt) == ProbeTiming::late_once) {
      errno = EAGAIN;
      return -1;
    }
    std::ignore = io::wait_until_readable(descriptor, 1s);
  }
  return syscall(SYS_recvfrom, descriptor, buffer, size, flags, nullptr, nullptr);
}

io::UdpSocket open_application(io::UdpSocketOptions options = {}) {
  if (options.local_address.family == AddressFamily::unspecified) {
    options.local_address = parse_ip_address("127.0.0.1").value();
  }
  return io::UdpSocket::open(options).value();
}

class UdpChannelTest : public testing::Test, public PeerSender, public api::ForwardingReceiver {
 public:
  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    if (refusal_reason) {
      return tl::unexpected{Refusal{*refusal_reason}};
    }
    accepted_token = options.token;
    batch_size = batch.size();
    std::ranges::transform(batch, std::back_inserter(sent_texts), to_text);
    return SendId{sent_texts.size() - batch.size()};
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override { return {}; }
  std::optional<TakenDatagram> take_datagram() override { return std::nullopt; }
  void settle_datagram(const DeliveryId& id, Disposition disposition) override {
    EXPECT_TRUE(dispositions.try_emplace(id.sequence, disposition).second);
  }

 protected:
  /// Opens a channel with `config`, and returns its address.
  SocketAddress open_channel() {
    config.forward = config.forward.value_or(application.get_local_address());
    EXPECT_EQ(get_error(add_udp_port(ports, {&config, 1})), "");
    SocketAddress address;
    for (int count = 0; count < 10; ++count) {  // Shows that the application reads promptly.
      write_channel("first");
      run_until([&] {
        const auto packets = application.receive(storage);
        address = packets.empty() ? address : packets.front().route.remote;
        return !packets.empty();
      });
      list_dispositions();
    }
    dispositions.clear();
    next_sequence = 0;
    return address;
  }

  void write_channel(std::string_view text, Duration remaining_lifetime = 1h) {
    const TimePoint deadline = io::read_host_time() + remaining_lifetime;
    const SequenceNumber sequence = next_sequence++;
    ports.write_delivery({.sequence = sequence,
                          .capture_time = deadline - lifetime,
                          .deadline = deadline,
                          .payload = to_payload(text),
                          .receipt = {*this, {.sequence = sequence}}},
                         "r1");
  }

  void run_until(const std::function<bool()>& condition) {
    ports.flush();
    const TimePoint deadline = io::read_host_time() + 20s;
    while (!condition()) {
      ASSERT_LT(io::read_host_time(), deadline);
      for (const std::uint64_t token : poller.wait_for_events(5ms)) {
        ports.handle_readable(token);
      }
    }
  }

  /// Waits until every written datagram is settled.
  std::vector<Disposition> list_dispositions() {
    run_until([&] { return dispositions.size() == next_sequence; });
    std::vector<Disposition> values;
    std::ranges::transform(dispositions, std::back_inserter(values),
                           [](const auto& entry) { return entry.second; });
    return values;
  }

  std::vector<std::string> read_application(std::size_t min_count) {
    std::vector<std::string> texts;
    run_until([&] {
      for (const ReceivedPacket& packet : application.receive(storage)) {
        texts.emplace_back(to_text(packet.bytes));
      }
      return texts.size() >= min_count;
    });
    return texts;
  }

  /// Sends "other" to the application until its socket drops a datagram.
  void overflow_application() {
    for (const auto drop_count = application.get_receive_drop_count();
         application.get_receive_drop_count() == drop_count;) {
      application.send_to(application.get_local_address(), to_payload("other"));
    }
  }

  /// Reports a refused datagram of the channel, and returns the expected notice.
  std::string report_refusal() {
    OutcomeReport report{.count = 1, .outcome = Outcome::refused};
    report.first_token = encode_token({PortKind::udp});
    ports.handle_event({.detail = report}, "r1");
    return encode_notice(
        {.type = RecordType::refused, .count = 1, .payload = to_payload("expired")});
  }

  /// Ends the connection, and returns the notices that the application reads before the reset.
  std::vector<std::string> read_notices_until_reset() {
    const Event reset{.detail = Reset{}};
    ports.handle_event(reset, "r1");
    const std::string last = encode_notice(make_header_record(reset).value());
    std::vector<std::string> notices;
    while (std::erase(notices, last) == 0 && !HasFailure()) {
      std::ranges::remove_copy(read_application(1), std::back_inserter(notices),
                               std::string{"other"});
    }
    return notices;
  }

  [[nodiscard]] std::uint64_t get_drop_count(ChannelDropReason reason) const {
    return ports.copy_counters(kOnlyPeer).dropped[static_cast<std::size_t>(reason)];
  }

  static std::string encode_notice(const HeaderRecord& record) {
    return to_text(HeaderEncoder{}.encode_record(record, 0, "r1"));
  }

  io::UdpSocket application = open_application();
  ChannelConfig config;
  Duration lifetime = 1h;
  std::optional<RefusalReason> refusal_reason;
  std::vector<std::string> sent_texts;
  SendToken accepted_token = 0;
  std::size_t batch_size = 0;
  std::uint64_t next_sequence = 0;
  std::map<std::uint64_t, Disposition> dispositions;
  io::ReceiveBatch storage{256};
  io::Poller poller = io::Poller::open().value();
  PortSet ports{*this, poller, PortSet::Peers::single};
};

TEST_F(UdpChannelTest, DatagramThatExpiresBeforeHandOverIsGap) {
  open_channel();
  write_channel("a");
  write_channel("b", -1ns);
  write_channel("c");
  EXPECT_THAT(read_application(2), ElementsAre("a", "c"));
  EXPECT_THAT(list_dispositions(),
              ElementsAre(Disposition::delivered, Disposition::dropped, Disposition::delivered));
  EXPECT_EQ(get_drop_count(ChannelDropReason::expired), 1);
}

TEST_F(UdpChannelTest, ReportsExpiryAtHandOverAsGap) {
  config.has_header = true;
  open_channel();
  write_channel("late", -1ns);
  EXPECT_THAT(read_application(1), ElementsAre(encode_notice({RecordType::gap, 1})));
}

TEST_F(UdpChannelTest, ExactlyTheDatagramsThatFitReceiveBufferAreDelivered) {
  application = open_application({.receive_buffer_size = 16'000});
  open_channel();
  for (int index = 0; index < 100; ++index) {
    write_channel(std::string(1200, 'x'));
  }
  const std::size_t read_count = read_application(1).size();
  const auto delivered_count = std::ranges::count(list_dispositions(), Disposition::delivered);
  EXPECT_GE(delivered_count, 10);
  EXPECT_EQ(read_count, delivered_count);
  EXPECT_EQ(get_drop_count(ChannelDropReason::application_overflow), 100 - delivered_count);
  EXPECT_EQ(application.get_receive_drop_count(), 0);
}

TEST_F(UdpChannelTest, DatagramIsUnknownIfAnotherSenderOverflowsSocket) {
  application = open_application({.receive_buffer_size = 16'000});
  open_channel();
  write_channel("a");
  ports.flush();
  while (application.get_receive_drop_count() == 0) {
    application.send_to(application.get_local_address(), to_payload("other"));
  }
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::unknown));
}

TEST_F(UdpChannelTest, StopsDuringStallAndReportsGapAfterwards) {
  config.has_header = true;
  lifetime = kDefaultLifetime;
  open_channel();
  write_channel("unread");
  ports.flush();
  std::this_thread::sleep_for(100ms);
  write_channel("a");
  write_channel("b");
  dispositions[next_sequence++] = Disposition::delivered;  // On another channel.
  write_channel("c");
  ports.flush();
  EXPECT_EQ(get_drop_count(ChannelDropReason::application_stalled), 3);

  EXPECT_THAT(read_application(3),
              ElementsAre(HasSubstr("unread"),
                          encode_notice({.type = RecordType::gap, .count = 2, .sequence = 1}),
                          encode_notice({.type = RecordType::gap, .count = 1, .sequence = 4})));
  EXPECT_EQ(std::ranges::count(list_dispositions(), Disposition::dropped), 3);
  write_channel("resumed");
  read_application(1);
  EXPECT_EQ(list_dispositions().back(), Disposition::delivered);
}

TEST_F(UdpChannelTest, StopsForApplicationWithLargeBufferThatHasNeverRead) {
  application = open_application({.receive_buffer_size = 4 << 20});
  config.forward = application.get_local_address();
  lifetime = kDefaultLifetime;
  ASSERT_EQ(get_error(add_udp_port(ports, {&config, 1})), "");
  write_channel("unread");
  ports.flush();
  std::this_thread::sleep_for(kInitialStallTimeout);
  write_channel("stale");
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::unknown, Disposition::dropped));
}

TEST_F(UdpChannelTest, DatagramIsUnknownIfApplicationExitsWithoutReadingIt) {
  open_channel();
  write_channel("unread");
  const TimePoint exit_time = io::read_host_time() + 20ms;
  run_until([&] { return io::read_host_time() > exit_time; });
  application = open_application();
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::unknown));
}

TEST_F(UdpChannelTest, StallAppliesToOtherWorkerAfterFirstFlowIsRemoved) {
  const auto backlogs = std::make_shared<BacklogRegistry>();
  EgressTracker first{open_socket_inspector().value(), InputCounterReader::open().value(),
                      backlogs};
  EgressTracker second{open_socket_inspector().value(), InputCounterReader::open().value(),
                       backlogs};
  const SocketAddress address = application.get_local_address();
  ChannelCounters counters;
  EgressFlow flow = make_egress_flow(address, address, counters);
  ASSERT_EQ(first.check_send(kStart, flow, {1, 1}, kDefaultLifetime), std::nullopt);
  ASSERT_EQ(application.send_to(address, to_payload("a")), 0);
  ASSERT_EQ(get_error(poller.add_descriptor(application.get_descriptor(), 0)), "");
  ASSERT_FALSE(poller.wait_for_events(20s).empty());
  first.handle_send(kStart, flow, {1, 1}, {});
  first.handle_timeout(kStart + 10ms);
  first.remove_flow(flow);
  flow = make_egress_flow(address, address, counters);
  first.handle_timeout(kStart + kMaxLifetime + 1s);
  const TimePoint now = kStart + kMaxLifetime + 2s;
  first.handle_timeout(now);

  EXPECT_EQ(second.check_send(now, flow, {1, 1}, kDefaultLifetime),
            ChannelDropReason::application_stalled);
  ASSERT_EQ(application.receive(storage).size(), 1);
  EXPECT_EQ(second.check_send(now + 10ms, flow, {1, 1}, kDefaultLifetime), std::nullopt);
}

TEST_F(UdpChannelTest, UnreadNoticesAreNoStall) {
  config.has_header = true;
  lifetime = kDefaultLifetime;
  open_channel();
  write_channel("late", -1ns);
  ports.handle_event({.detail = Connected{}}, "r1");
  std::this_thread::sleep_for(100ms);
  write_channel("fresh");
  read_application(3);
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::dropped, Disposition::delivered));
}

class FullSocketTest : public UdpChannelTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    has_udp_diag = GetParam();
    probe_timing = ProbeTiming::prompt;
    config.has_header = true;
    application = open_application({.receive_buffer_size = 106'496});
    open_channel();
  }
  void TearDown() override {
    has_udp_diag = true;
    probe_timing = ProbeTiming::natural;
  }

  /// Reads until each sequence number from `first_sequence` was in a datagram or in a gap notice.
  /// Returns how many were reported twice. The earlier numbers have already been reported once.
  std::size_t count_repeated_reports(SequenceNumber first_sequence = 0) {
    std::set<SequenceNumber> reported;
    std::size_t repeated_count = 0;
    run_until([&] {
      for (const ReceivedPacket& packet : application.receive(storage)) {
        const auto count = wire::ByteReader{packet.bytes.subspan(4)}.read_integer<std::uint32_t>();
        const auto first =
            wire::ByteReader{packet.bytes.subspan(16)}.read_integer<SequenceNumber>();
        for (SequenceNumber sequence = first; sequence < first + count; ++sequence) {
          repeated_count += sequence >= first_sequence && reported.insert(sequence).second ? 0 : 1;
        }
      }
      return reported.size() == next_sequence - first_sequence;
    });
    return repeated_count;
  }
};

TEST_P(FullSocketTest, NoticesWaitForSpaceInTheirOrder) {
  std::vector<std::string> expected;
  const auto write_event = [&](const Event& event) {
    ports.handle_event(event, "r1");
    expected.push_back(encode_notice(make_header_record(event).value()));
  };
  for (SequenceNumber sequence = 0; sequence < 800; sequence += 2) {
    write_event({.epoch = 1, .detail = Gap{sequence, 1}});
  }
  write_event({.epoch = 1, .detail = Reset{}});
  write_event({.epoch = 2, .detail = Connected{}});
  EXPECT_EQ(read_application(expected.size()), expected);
}

TEST_P(FullSocketTest, EachDatagramIsEitherReadOrInGapNotice) {
  for (int index = 0; index < 200; ++index) {
    write_channel(std::string(1200, 'x'));
  }
  EXPECT_EQ(count_repeated_reports(), 0);
}

TEST_P(FullSocketTest, GapNoticeIsExactAboveRateOfCheckedSends) {
  // The socket holds 93 datagrams. After 79, a sample shows space, but not for a batch of 16.
  for (const int single_count : {0, 0, 0, 79}) {
    if (!open_sock_diag_inspector()) {
      std::this_thread::sleep_for(500ms);  // Restores the reserved checks.
    }
    for (int index = 0; index < 600; ++index) {  // Uses up the others.
      write_channel("read");
      read_application(1);
    }
    const SequenceNumber first_sequence = next_sequence;
    for (int count = 1; count <= 200; ++count) {
      if (count == single_count) {
        std::this_thread::sleep_for(2 * kMinSampleInterval);
      }
      write_channel(std::string(1200, 'x'));
      if (count <= single_count) {
        ports.flush();
      }
    }
    EXPECT_EQ(count_repeated_reports(first_sequence), 0) << single_count;
  }
}

TEST_P(FullSocketTest, GapNoticeIsExactAfterLateLoopbackPacket) {
  probe_timing = ProbeTiming::late_once;
  while (probe_timing == ProbeTiming::late_once && !HasFailure()) {
    write_channel("read");
    read_application(1);
  }
  const SequenceNumber first_sequence = next_sequence;
  std::this_thread::sleep_for(500ms);  // Restores the checks.
  for (int index = 0; index < 200; ++index) {
    write_channel(std::string(1200, 'x'));
  }
  const std::size_t repeated_count = count_repeated_reports(first_sequence);
  if (open_sock_diag_inspector()) {
    EXPECT_EQ(repeated_count, 0);
  } else if (repeated_count == 0) {
    GTEST_SKIP() << "the process was paused just before the overflow";
  } else {
    expect_known_issue("A gap notice can include a datagram that was read", false,
                       "read datagrams are in a gap notice");
  }
}

TEST_P(FullSocketTest, GapNoticeIsExactInContinualOverflow) {
  std::size_t repeated_count = 0;
  for (int burst_index = 0; burst_index < 10 && repeated_count == 0; ++burst_index) {
    const SequenceNumber first_sequence = next_sequence;
    for (int index = 0; index < 1000; ++index) {
      write_channel(std::string(1200, 'x'));
    }
    repeated_count = count_repeated_reports(first_sequence);
  }
  if (open_sock_diag_inspector()) {
    EXPECT_EQ(repeated_count, 0);
  } else if (repeated_count == 0) {
    GTEST_SKIP() << "the process is too slow to use up the reserved checks";
  } else {
    expect_known_issue("A gap notice can include a datagram that was read", false,
                       "read datagrams are in a gap notice");
  }
}

TEST_P(FullSocketTest, RefusalIsReportedOnceIfAnotherSenderOverflowsSocketBehindNotice) {
  application.send_to(application.get_local_address(), to_payload("other"));
  after_send = [&] { overflow_application(); };
  const std::string expected = report_refusal();
  EXPECT_THAT(read_notices_until_reset(), ElementsAre(expected));
}

TEST_P(FullSocketTest, GapNoticeIsSentAgainIfAnotherSenderFillsSocketBeforeIt) {
  application.send_to(application.get_local_address(), to_payload("other"));
  before_send = [&] { overflow_application(); };
  ports.handle_event({.detail = Gap{7, 1}}, "r1");
  EXPECT_THAT(read_notices_until_reset(),
              ElementsAre(encode_notice({.type = RecordType::gap, .count = 1, .sequence = 7})));
}

TEST_P(FullSocketTest, RefusalIsReportedIfAnotherSenderFillsSocketBeforeNotice) {
  application.send_to(application.get_local_address(), to_payload("other"));
  before_send = [&] { overflow_application(); };
  report_refusal();
  expect_known_issue("A refusal notice can be lost", !read_notices_until_reset().empty(),
                     "the application got no notice");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutUdpDiag, FullSocketTest, testing::Bool());

/// A steered SO_REUSEPORT member that exists only during the send call has the effect of a `tproxy`
/// rule, and needs no privilege.
class DiversionTest : public UdpChannelTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (!has_private_network) {
      GTEST_SKIP() << "other processes may read UDP sockets of this network namespace";
    }
    has_udp_diag = GetParam();
    application = open_application({.reuses_port = true});
    inspector = open_socket_inspector().value();
  }
  void TearDown() override { has_udp_diag = true; }

  /// Returns once the kernel has reported the closure, if it makes such reports.
  void close_socket(std::optional<io::UdpSocket>& socket) {
    const std::uint16_t port = application.get_local_address().port;
    std::ignore = inspector->poll_closed_sockets({port, port});
    socket.reset();
    for (const TimePoint end = io::read_host_time() + 20s; io::read_host_time() < end;) {
      const auto closed = inspector->poll_closed_sockets({port, port});
      if (!closed || !closed->empty()) {
        return;
      }
    }
    FAIL() << "the closure was not reported";
  }

  void write_diverted_datagram(bool is_read_by_other_socket = false) {
    std::optional<io::UdpSocket> member;
    before_send = [&] {
      member =
          open_application({.local_address = application.get_local_address(), .reuses_port = true});
      sock_filter select_second = BPF_STMT(BPF_RET | BPF_K, 1);
      const sock_fprog program{1, &select_second};
      EXPECT_EQ(setsockopt(member->get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                           sizeof(program)),
                0);
    };
    after_send = [&] {
      if (is_read_by_other_socket) {
        EXPECT_EQ(member.value().receive(storage).size(), 1);
      }
      close_socket(member);
    };
    std::this_thread::sleep_for(20ms);  // The next send is then checked.
    write_channel("diverted");
    ports.flush();
  }

  std::unique_ptr<SocketInspector> inspector;
};

TEST_P(DiversionTest, SingleDivertedDatagramIsUnknown) {
  open_channel();
  write_diverted_datagram();
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::unknown));
  write_channel("read");
  EXPECT_THAT(read_application(1), ElementsAre("read"));
  EXPECT_EQ(list_dispositions().back(), Disposition::delivered);
}

TEST_P(DiversionTest, RepeatedDiversionsAlsoAffectDatagramWithoutEvidence) {
  open_channel();
  const TimePoint start_time = io::read_host_time();
  for (const bool is_read_by_other_socket : {false, false, true}) {
    write_diverted_datagram(is_read_by_other_socket);
  }
  if (io::read_host_time() > start_time + 1s) {
    GTEST_SKIP() << "the process was paused for longer than the result of a check is valid";
  }
  EXPECT_THAT(list_dispositions(), Each(Disposition::unknown));
}

TEST_P(DiversionTest, SocketThatHasNeverReceivedConfirmsNothing) {
  config.forward = application.get_local_address();
  ASSERT_EQ(get_error(add_udp_port(ports, {&config, 1})), "");
  write_diverted_datagram(open_sock_diag_inspector().has_value());
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::unknown));
}

TEST_P(DiversionTest, DivertedDatagramIsUnknownIfAnotherSocketIsReadDuringItsSend) {
  open_channel();
  write_diverted_datagram(true);
  ASSERT_TRUE(application.receive(storage).empty());
  if (open_sock_diag_inspector()) {
    EXPECT_THAT(list_dispositions(),
                ElementsAre(testing::AnyOf(Disposition::unknown, Disposition::forwarded)));
    return;
  }
  expect_known_issue("A rule behind the loopback device diverts datagrams unnoticed",
                     list_dispositions().at(0) != Disposition::delivered,
                     "the diverted datagram is delivered");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutUdpDiag, DiversionTest, testing::Bool());

TEST_F(UdpChannelTest, DatagramsForSocketThatBindsBetweenLookupAndSendAreUnknown) {
  if (!open_sock_diag_inspector()) {
    GTEST_SKIP() << "the kernel has no udp_diag";
  }
  application = open_application({.reuses_address = true});
  open_channel();
  io::UdpSocket unrelated = open_application();
  for (int count = 0; count < 30; ++count) {  // Only the first sends are checked.
    std::optional<io::UdpSocket> second;
    before_send = [&] {
      second = open_application(
          {.local_address = application.get_local_address(), .reuses_address = true});
      unrelated.send_to(unrelated.get_local_address(), to_payload("a"));
      std::ignore = unrelated.receive(storage);
    };
    write_channel("unread");
    ports.flush();
  }
  ASSERT_TRUE(application.receive(storage).empty());
  EXPECT_THAT(list_dispositions(), Each(Disposition::unknown));
}

TEST_F(UdpChannelTest, DatagramThatEntersSocketAfterDeadlineIsUnknown) {
  open_channel();
  send_delay = 1100ms;
  write_channel("late", 1s);
  EXPECT_THAT(read_application(1), ElementsAre("late"));
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::unknown));
}

TEST_F(UdpChannelTest, FrameOfEarlierSendConfirmsNothing) {
  open_channel();
  withholds_send = true;
  for (int count = 0; count < 2; ++count) {  // The second call may have released the first packet.
    write_channel("a");
    ports.flush();
  }
  EXPECT_THAT(read_application(1), ElementsAre("a"));
  EXPECT_THAT(list_dispositions(), Each(Disposition::forwarded));
}

TEST_F(UdpChannelTest, ReadDatagramIsDeliveredWhileRepliesFillChannelSocket) {
  const auto read_limit = [](const char* path) {
    std::size_t limit = 0;
    std::ifstream{path} >> limit;
    return limit;
  };
  if (read_limit("/proc/sys/net/core/rmem_default") > read_limit("/proc/sys/net/core/rmem_max")) {
    GTEST_SKIP() << "net.core.rmem_default exceeds net.core.rmem_max";
  }
  const SocketAddress address = open_channel();
  for (int count = 0; count < 5000; ++count) {
    application.send_to(address, to_payload("reply"));
  }
  write_channel("read");
  EXPECT_THAT(read_application(1), ElementsAre("read"));
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::delivered));
}

TEST_F(UdpChannelTest, ReadDatagramIsDeliveredIfRepliesAlsoFillReservedSpace) {
  const SocketAddress address = open_channel();
  before_send = [&] {
    for (int count = 0; count < 5000; ++count) {
      application.send_to(address, to_payload("reply"));
    }
  };
  write_channel("read");
  EXPECT_THAT(read_application(1), ElementsAre("read"));
  const bool is_delivered = list_dispositions().at(0) == Disposition::delivered;
  if (is_delivered && get_drop_count(ChannelDropReason::receive_overflow) == 0) {
    GTEST_SKIP() << "net.core.rmem_default has space for all replies";
  }
  expect_known_issue("Some read datagrams of a UDP channel stay unknown", is_delivered,
                     "the copy of the frame was dropped");
}

/// The readings and lookups of a busy worker have rate limits. The copies of its frames have none.
TEST_F(UdpChannelTest, ProofNeedsNoSystemCallForEachSend) {
  open_channel();
  error_queue_read_count = 0;
  for (int count = 0; count < 1000; ++count) {
    write_channel("read");
    read_application(1);
  }
  const int call_count = error_queue_read_count;
  expect_known_issue("UDP channels miss deadlines on a very busy host", call_count < 1000,
                     fmt::format("1,000 sends read the error queue {} times", call_count));
}

TEST_F(UdpChannelTest, PacketWithoutReceiveTimestampDoesNotSeemFresh) {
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

TEST_F(UdpChannelTest, ReadLimitDoesNotSplitFrame) {
  config.listen = parse_ip_address("127.0.7.6").value();
  const SocketAddress address = open_channel();
  io::UdpSocket other = open_application();
  // A frame is one only if the test is not preempted while it writes.
  for (int attempt = 0; attempt < 20 && batch_size != 10; ++attempt) {
    sent_texts.clear();
    for (int index = 0; index < 260; ++index) {
      (index < 250 ? other : application).send_to(address, to_payload("a"));
    }
    std::this_thread::sleep_for(5ms);
    run_until([&] { return sent_texts.size() == 260; });
  }
  EXPECT_EQ(batch_size, 10);
}

class WithoutUdpDiagTest : public UdpChannelTest {
 protected:
  void SetUp() override {
    has_udp_diag = false;
    ASSERT_FALSE(open_sock_diag_inspector());
  }
  void TearDown() override { has_udp_diag = true; }
};

TEST_F(WithoutUdpDiagTest, ConfirmsOnlyWhatApplicationReads) {
  application = open_application({.receive_buffer_size = 16'000});
  open_channel();
  write_channel("read");
  read_application(1);
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::delivered));
  for (int index = 0; index < 100; ++index) {
    write_channel(std::string(1200, 'x'));
  }
  const std::size_t read_count = 1 + read_application(1).size();
  EXPECT_LT(read_count, 100);
  EXPECT_LE(std::ranges::count(list_dispositions(), Disposition::delivered), read_count);
}

TEST_F(WithoutUdpDiagTest, GapNoticeIsExactIfAnotherSenderOverflowsSocketDuringSend) {
  config.has_header = true;
  application = open_application({.receive_buffer_size = 16'000});
  open_channel();
  after_send = [&] {
    const std::string filler(kFixedHeaderSize + 1200, '\0');  // It reports no sequence number.
    while (application.get_receive_drop_count() == 0) {
      application.send_to(application.get_local_address(), to_payload(filler));
    }
  };
  write_channel("read");
  ports.flush();
  ASSERT_THAT(read_application(1).front(), HasSubstr("read"));
  list_dispositions();
  ports.handle_event({.detail = Reset{}}, "r1");
  const bool is_exact = read_application(1).front() != encode_notice({RecordType::gap, 1});
  expect_known_issue("A gap notice can include a datagram that was read", is_exact,
                     "the read datagram is in a gap notice");
}

TEST_F(WithoutUdpDiagTest, NoticeThatSmallSocketDropsIsSentAgain) {
  config.has_header = true;
  application = open_application({.receive_buffer_size = 16'000});
  open_channel();
  before_send = [&] { overflow_application(); };
  ports.handle_event({.detail = Gap{7, 1}}, "r1");
  ASSERT_THAT(read_application(1), Each("other"));
  EXPECT_THAT(read_application(1),
              ElementsAre(encode_notice({.type = RecordType::gap, .count = 1, .sequence = 7})));
}

TEST_F(WithoutUdpDiagTest, RefusalNoticeThatFullSocketDropsIsSentAgain) {
  config.has_header = true;
  application = open_application({.receive_buffer_size = 1});
  open_channel();
  const std::string filler(4000, 'x');  // Fills the socket without a drop.
  application.send_to(application.get_local_address(), to_payload(filler));
  std::this_thread::sleep_for(100ms);  // Outdates the inspector's sample.
  const std::string expected = report_refusal();
  EXPECT_THAT(read_notices_until_reset(), ElementsAre(HasSubstr("xxx"), expected));
}

TEST_F(WithoutUdpDiagTest, RefusalNoticeBehindDatagramThatFillsSocketIsSentAgain) {
  config.has_header = true;
  application = open_application({.receive_buffer_size = 1});
  std::vector<io::UdpSocket> others;  // With these, no sample is due between the two sends.
  while (others.size() < 300) {
    others.push_back(open_application());
  }
  open_channel();
  write_channel(std::string(4000, 'x'));
  ports.flush();
  const std::string expected = report_refusal();
  EXPECT_THAT(read_notices_until_reset(), ElementsAre(HasSubstr("xxx"), expected));
}

TEST_F(WithoutUdpDiagTest, StopsDuringStall) {
  lifetime = kDefaultLifetime;
  open_channel();
  write_channel("unread");
  EXPECT_THAT(list_dispositions(), ElementsAre(Disposition::unknown));
  write_channel("stale");
  EXPECT_EQ(list_dispositions().back(), Disposition::dropped);
}

TEST_F(WithoutUdpDiagTest, DualStackChannelFindsConnectedIpv4Application) {
  config.listen = parse_ip_address("::").value();
  const SocketAddress address = open_channel();
  ASSERT_EQ(get_error(application.connect(address)), "");
  EgressTracker tracker{open_socket_inspector().value(), InputCounterReader::open().value(),
                        std::make_shared<BacklogRegistry>()};
  ChannelCounters counters;
  EgressFlow flow = make_egress_flow({.port = address.port, .family = AddressFamily::ipv6},
                                     *config.forward, counters);
  EXPECT_TRUE(tracker.look_up_socket(io::read_host_time(), flow));
}

TEST_F(WithoutUdpDiagTest, SecondSenderGetsChannelOnlyAfterFirstHasExited) {
  config.listen = open_application({.local_address = parse_ip_address("127.0.7.5").value()})
                      .get_local_address();
  ASSERT_EQ(get_error(add_udp_port(ports, {&config, 1})), "");
  const auto send_from = [&](io::UdpSocket& sender) {
    sender.send_to(*config.listen, to_payload("request"));
    run_until([&, count = sent_texts.size()] { return sent_texts.size() > count; });
  };
  io::UdpSocket second = open_application();
  send_from(application);
  send_from(second);
  write_channel("for the first");
  EXPECT_THAT(read_application(1), ElementsAre("for the first"));

  application = open_application();
  send_from(application);
  write_channel("for the new one");
  EXPECT_THAT(read_application(1), ElementsAre("for the new one"));
}

class ClosedPortTest : public UdpChannelTest, public testing::WithParamInterface<bool> {};

TEST_P(ClosedPortTest, DatagramsAreGapsUntilApplicationReturns) {
  if (GetParam()) {
    config.listen = parse_ip_address("127.0.0.1").value();
  }
  // No other test binds to this address while the port is closed.
  application = open_application(
      {.local_address = parse_ip_address(GetParam() ? "127.0.7.1" : "127.0.7.2").value()});
  open_channel();
  application = open_application();
  std::this_thread::sleep_for(5ms);
  for (int index = 0; index < 3; ++index) {
    write_channel("lost");
    ports.flush();
  }
  EXPECT_THAT(list_dispositions(), Each(Disposition::dropped));
  EXPECT_EQ(get_drop_count(ChannelDropReason::port_unreachable), 3);

  application = open_application({.local_address = *config.forward});
  write_channel("resumed");
  read_application(1);
  EXPECT_EQ(list_dispositions().back(), Disposition::delivered);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutListen, ClosedPortTest, testing::Bool());

TEST_F(UdpChannelTest, BatchArrivesAsSeparateDatagramsInOrder) {
  open_channel();
  std::vector<std::string> texts{"aa", "bb", "c", "d", "eee", "", "f"};
  texts.insert(texts.end(), io::kMaxSegmentCount + 1, std::string(kMaxPayloadSize, 'x'));
  for (const std::string& text : texts) {
    write_channel(text);
  }
  EXPECT_EQ(read_application(texts.size()), texts);
  EXPECT_THAT(list_dispositions(), Each(Disposition::delivered));
}

TEST_F(UdpChannelTest, EachDatagramOfBatchHasHeader) {
  config.has_header = true;
  open_channel();
  write_channel("aa");
  write_channel("b");
  const std::vector<std::string> texts = read_application(2);
  EXPECT_EQ(texts.at(0).substr(kFixedHeaderSize), "r1aa");
  EXPECT_EQ(texts.at(1).substr(kFixedHeaderSize), "r1b");
}

TEST_F(UdpChannelTest, SendsBatchIfKernelRefusesSegmentation) {
  config.forward = application.get_local_address();
  EgressTracker tracker{open_socket_inspector().value(), InputCounterReader::open().value(),
                        std::make_shared<BacklogRegistry>()};
  HeaderEncoder encoder;
  RefusalLog refusal_log;
  bool has_notices = false;
  ChannelContext context{kOnlyPeer, "r1",    ports,       ports.get_counters(kOnlyPeer),
                         tracker,   encoder, refusal_log, has_notices};
  UdpChannel channel{context, config, open_channel_socket(config).value()};
  // Segmentation requires UDP checksums.
  const int is_enabled = 1;
  ASSERT_EQ(setsockopt(channel.get_socket().get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled,
                       sizeof(is_enabled)),
            0);
  const TimePoint deadline = io::read_host_time() + 1h;
  channel.get_egress().write_deliveries(
      std::array<Delivery, 2>{{{.deadline = deadline, .payload = to_payload("a")},
                               {.deadline = deadline, .payload = to_payload("b")}}});
  EXPECT_THAT(read_application(2), ElementsAre("a", "b"));
}

TEST_F(UdpChannelTest, AcceptsRepliesFromForwardAddressOnly) {
  const SocketAddress address = open_channel();
  open_application().send_to(address, to_payload("other"));
  application.send_to(address, to_payload("reply"));
  run_until([&] { return !sent_texts.empty(); });
  EXPECT_THAT(sent_texts, ElementsAre("reply"));
}

TEST_F(UdpChannelTest, ReportsImmediateAndLaterRefusals) {
  config.has_header = true;
  const SocketAddress address = open_channel();
  application.send_to(address, to_payload("accepted"));
  run_until([&] { return !sent_texts.empty(); });
  refusal_reason = RefusalReason::would_block;
  application.send_to(address, to_payload("refused"));
  HeaderRecord expected{
      .type = RecordType::refused, .count = 1, .payload = to_payload("would_block")};
  EXPECT_THAT(read_application(1), ElementsAre(encode_notice(expected)));

  OutcomeReport report{.count = 5, .outcome = Outcome::refused};
  report.first_token = encode_token({PortKind::client});
  ports.handle_event({.detail = report}, "r1");
  report.count = 1;
  report.first_token = accepted_token;
  ports.handle_event({.detail = report}, "r1");
  expected.payload = to_payload("expired");
  EXPECT_THAT(read_application(1), ElementsAre(encode_notice(expected)));
}

TEST(PortTokenTest, RestoresIndexAcrossWrapAround) {
  const std::uint64_t index = 3 * PortToken::kIndexModulus - 1;
  const SendToken first_token =
      encode_token({PortKind::client, PortToken::kSenderCount - 1, index});
  const PortToken token = decode_token(advance_token(first_token, 2), index + 1000);
  EXPECT_EQ(token.kind, PortKind::client);
  EXPECT_EQ(token.sender, PortToken::kSenderCount - 1);
  EXPECT_EQ(token.index, index + 2);
  EXPECT_EQ(decode_token(first_token, index + 1000).index, index);
}

TEST(DeliveryBatchTest, HasOnePeerAndChannel) {
  DeliveryBatch batch;
  batch.append_delivery({.payload = to_payload("a")});
  EXPECT_TRUE(batch.can_append({.payload = to_payload("b")}));
  EXPECT_FALSE(batch.can_append({.peer = PeerId{1}, .payload = to_payload("b")}));
  EXPECT_FALSE(batch.can_append({.channel = 1, .payload = to_payload("b")}));
}

/// Returns the sizes of the bursts that a daemon offers if it reads each datagram as it arrives.
std::vector<std::size_t> list_burst_sizes(const std::vector<Duration>& arrival_times) {
  BurstAssembler assembler{true};
  std::vector<std::size_t> sizes;
  const auto pop_bursts = [&](TimePoint now) {
    while (!assembler.is_empty() && assembler.get_completion_time() <= now) {
      sizes.push_back(assembler.pop_burst().batch.size());
    }
  };
  for (const Duration time : arrival_times) {
    pop_bursts(kStart + time);
    assembler.append_datagram(kStart + time, {}, {});
  }
  pop_bursts(kNever);
  return sizes;
}

TEST(BurstTest, WaitsForRestOfFrameOnceApplicationHasWrittenBurst) {
  EXPECT_THAT(list_burst_sizes({0us, 20us, 40us, 33'000us, 33'020us, 33'040us, 66'000us}),
              ElementsAre(1, 2, 3, 1));
}

TEST(BurstTest, NeverDelaysEvenlySpacedDatagrams) {
  BurstAssembler assembler{true};
  for (TimePoint now = kStart; now < kStart + 100ms; now += 1ms) {
    assembler.append_datagram(now, {}, to_payload("a"));
    EXPECT_LE(assembler.get_completion_time(), now);
    EXPECT_EQ(to_text(assembler.pop_burst().batch.front()), "a");
  }
}

TEST(BurstTest, SplitsContinuousStream) {
  std::vector<Duration> arrival_times;
  for (Duration time{}; time < 10ms; time += 200us) {
    arrival_times.push_back(time);
  }
  EXPECT_THAT(list_burst_sizes(arrival_times), ElementsAre(1, 20, 20, 9));
}

TEST(BurstTest, RefusalCoversRestOfFrameOnly) {
  BurstAssembler assembler{true};
  for (const Duration time : {0us, 20us, 2000us, 4000us, 33'000us}) {
    assembler.append_datagram(kStart + time, {}, {});
  }
  EXPECT_FALSE(assembler.pop_burst().follows_refusal);
  assembler.handle_refusal();
  EXPECT_TRUE(assembler.pop_burst().follows_refusal);
  EXPECT_TRUE(assembler.pop_burst().follows_refusal);
  EXPECT_FALSE(assembler.pop_burst().follows_refusal);
}

TEST(ForwardHostTest, LeavesOnlyAddressThatFailsOrIsNoLongerListed) {
  const std::array<SocketAddress, 2> addresses{{{.port = 1}, {.port = 2}}};
  const auto moved = std::span{addresses}.last(1);
  const ForwardState silent{addresses[0], kDistantPast, kDistantPast};
  EXPECT_EQ(select_forward_address(kStart, silent, addresses), std::nullopt);
  EXPECT_EQ(select_forward_address(kStart, silent, {}), std::nullopt);
  EXPECT_EQ(select_forward_address(kStart, silent, moved), addresses[1]);
  EXPECT_EQ(select_forward_address(kStart, {addresses[0], kStart, kDistantPast}, moved),
            std::nullopt);
  EXPECT_EQ(select_forward_address(kStart, {addresses[1], kDistantPast, kStart}, addresses),
            addresses[0]);
}

}  // namespace
}  // namespace mpdgram::daemon
