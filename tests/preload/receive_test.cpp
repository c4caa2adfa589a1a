#include <linux/net_tstamp.h>
#include <netinet/udp.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <csignal>
#include <future>

#include "preload/channel_fixture.h"

extern "C" {
ssize_t call_read_chk(int, void*, size_t, size_t) __asm__("__read_chk");
ssize_t call_recv_chk(int, void*, size_t, size_t, int) __asm__("__recv_chk");
ssize_t call_recvfrom_chk(int, void*, size_t, size_t, int, sockaddr*,
                          socklen_t*) __asm__("__recvfrom_chk");
}

namespace mpdgram::preload {
namespace {

using testing::UnorderedElementsAre;

struct ReceiveFunction {
  const char* name;
  ssize_t (*receive)(int descriptor, iovec buffer);
};

void PrintTo(const ReceiveFunction& function, std::ostream* stream) { *stream << function.name; }

ssize_t receive_batch_of_one(iovec buffer, const auto& call) {
  mmsghdr message{{.msg_iov = &buffer, .msg_iovlen = 1}};
  return call(&message) == 1 ? ssize_t{message.msg_len} : -1;
}

constexpr std::array<ReceiveFunction, 16> kReceiveFunctions{{
    {"read", [](int socket, iovec data) { return read(socket, data.iov_base, data.iov_len); }},
    {"readv", [](int socket, iovec data) { return readv(socket, &data, 1); }},
    {"preadv2", [](int socket, iovec data) { return preadv2(socket, &data, 1, -1, 0); }},
    {"preadv64v2", [](int socket, iovec data) { return preadv64v2(socket, &data, 1, -1, 0); }},
    {"recv", [](int socket, iovec data) { return recv(socket, data.iov_base, data.iov_len, 0); }},
    {"recvfrom",
     [](int socket, iovec data) {
       return recvfrom(socket, data.iov_base, data.iov_len, 0, nullptr, nullptr);
     }},
    {"recvmsg",
     [](int socket, iovec data) {
       msghdr message{.msg_iov = &data, .msg_iovlen = 1};
       return recvmsg(socket, &message, 0);
     }},
    {"recvmmsg",
     [](int socket, iovec data) {
       return receive_batch_of_one(
           data, [&](mmsghdr* batch) { return recvmmsg(socket, batch, 1, 0, nullptr); });
     }},
    {"read_chk",
     [](int socket, iovec data) {
       return call_read_chk(socket, data.iov_base, data.iov_len, data.iov_len);
     }},
    {"recv_chk",
     [](int socket, iovec data) {
       return call_recv_chk(socket, data.iov_base, data.iov_len, data.iov_len, 0);
     }},
    {"recvfrom_chk",
     [](int socket, iovec data) {
       return call_recvfrom_chk(socket, data.iov_base, data.iov_len, data.iov_len, 0, nullptr,
                                nullptr);
     }},
    {"SYS_read",
     [](int socket, iovec data) { return syscall(SYS_read, socket, data.iov_base, data.iov_len); }},
    {"SYS_readv", [](int socket, iovec data) { return syscall(SYS_readv, socket, &data, 1); }},
    {"SYS_recvfrom",
     [](int socket, iovec data) {
       return syscall(SYS_recvfrom, socket, data.iov_base, data.iov_len, 0, nullptr, nullptr);
     }},
    {"SYS_recvmsg",
     [](int socket, iovec data) {
       msghdr message{.msg_iov = &data, .msg_iovlen = 1};
       return syscall(SYS_recvmsg, socket, &message, 0);
     }},
    {"SYS_recvmmsg",
     [](int socket, iovec data) {
       return receive_batch_of_one(data, [&](mmsghdr* batch) {
         return syscall(SYS_recvmmsg, socket, batch, 1, 0, nullptr);
       });
     }},
}};

class ReceiveFunctionTest : public ChannelTest,
                            public testing::WithParamInterface<ReceiveFunction> {
 protected:
  /// Returns the result of a call, and all of its buffer, which starts with `size` dots.
  static std::pair<ssize_t, std::string> receive_from(int socket, std::size_t size = 8) {
    std::string buffer(size, '.');
    return {GetParam().receive(socket, {buffer.data(), buffer.size()}), buffer};
  }
};

TEST_P(ReceiveFunctionTest, ReturnsOnlyLivePayloadAndReportsBoth) {
  send_datagram("too old!", kExpired);
  send_datagram("new");
  errno = EDOM;
  const auto result = receive_from(descriptor);
  EXPECT_EQ(errno, EDOM);
  EXPECT_THAT(result, testing::Pair(3, "new....."));
  EXPECT_THAT(take_receipts(), ElementsAre("expired too old!", "read new"));
}

TEST_P(ReceiveFunctionTest, LeavesBufferUnchangedIfAllHaveExpired) {
  ASSERT_EQ(fcntl(descriptor, F_SETFL, O_NONBLOCK), 0);
  send_datagram("old", kExpired);
  EXPECT_THAT(receive_from(descriptor), testing::Pair(-1, "........"));
  EXPECT_EQ(errno, EAGAIN);
  EXPECT_THAT(take_receipts(), ElementsAre("expired old"));
}

TEST_P(ReceiveFunctionTest, SendsNoReceiptForTruncatedDatagram) {
  send_datagram("123456789");
  send_datagram("12345678");
  EXPECT_THAT(receive_from(descriptor), testing::Pair(8, "12345678"));
  EXPECT_THAT(take_receipts(), IsEmpty());
  EXPECT_THAT(receive_from(descriptor), testing::Pair(8, "12345678"));
  EXPECT_THAT(take_receipts(), ElementsAre("read 12345678"));
}

TEST_P(ReceiveFunctionTest, LeavesOtherDatagramsUnchanged) {
  const std::string header = encode_datagram(make_header("x", kExpired), "");
  for (const std::string& data : {std::string{}, std::string{"short"}, header.substr(0, 47),
                                  "?" + header, std::string(65507, 'x')}) {
    daemon.send_to(application, data);
    EXPECT_THAT(receive_from(descriptor, data.size() + 1), testing::Pair(data.size(), data + "."));
  }
  EXPECT_THAT(take_receipts(), IsEmpty());
}

TEST_P(ReceiveFunctionTest, LeavesHeaderOnUnixSocketThatReusesDescriptor) {
  send_datagram("new");
  ASSERT_EQ(receive_from(descriptor).first, 3);
  std::array<int, 2> pair{};
  close(descriptor);
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, pair.data()), 0);
  ASSERT_EQ(pair[0], descriptor);
  const std::string data = encode_datagram(make_header("old", kExpired), "old");
  ASSERT_EQ(write(pair[1], data.data(), data.size()), data.size());
  EXPECT_THAT(receive_from(descriptor, data.size()), testing::Pair(data.size(), data));
  EXPECT_THAT(take_receipts(), ElementsAre("read new"));
  close(pair[1]);
}

INSTANTIATE_TEST_SUITE_P(All, ReceiveFunctionTest, testing::ValuesIn(kReceiveFunctions),
                         testing::PrintToStringParamName{});

TEST_F(ChannelTest, PassesEmptyAndLargestPayloads) {
  const std::string largest(65507 - sizeof(receipts::Header), 'x');
  send_datagram("");
  send_datagram(largest);
  EXPECT_EQ(read(descriptor, nullptr, 0), 0);
  EXPECT_THAT(take_receipts(), IsEmpty());
  EXPECT_EQ(receive_text(descriptor), "");
  EXPECT_EQ(receive_text(descriptor, 0, largest.size()), largest);
  EXPECT_THAT(take_receipts(), ElementsAre("read ", "read xxxxxxxxxxxxxxxx"));
}

TEST_F(ChannelTest, PassesNoticeWithoutReceipt) {
  receipts::Header header = make_header("", kExpired);
  header.flags = receipts::Header::kIsNotice | receipts::Header::kHasVersion1Header;
  daemon.send_to(application, encode_datagram(header, "notice"));
  EXPECT_EQ(receive_text(descriptor), "notice");
  EXPECT_THAT(take_receipts(), IsEmpty());
}

TEST_F(ChannelTest, ConditionalGapBecomesNoticeOnlyForDiscardedDatagram) {
  send_datagram("discarded", kExpired);
  send_datagram("used");
  for (const std::string token : {"used", "discarded", "lost"}) {
    receipts::Header header = make_header(token, kExpired);
    header.flags = receipts::Header::kIsNotice | receipts::Header::kIsConditionalGap;
    header.token = receipts::complement_token(header.token);
    daemon.send_to(application, encode_datagram(header, "\1\7" + token));
  }
  for (const char* const expected_text : {"used", "\1\1discarded", "EAGAIN"}) {
    EXPECT_EQ(receive_text(descriptor, MSG_DONTWAIT), expected_text);
  }
  EXPECT_THAT(take_receipts(), ElementsAre("expired discarded", "read used"));
}

TEST_F(ChannelTest, FillsScatterListAndSourceAndReportsFullSize) {
  send_datagram("0123456789");
  std::array<char, 7> text{};
  std::array<iovec, 3> buffers{{{&text[4], 3}, {nullptr, 0}, {text.data(), 4}}};
  sockaddr_in6 source{};
  msghdr message{&source, sizeof(source), buffers.data(), buffers.size()};
  EXPECT_EQ(recvmsg(descriptor, &message, MSG_TRUNC), 10);
  EXPECT_EQ(std::string_view(text.data(), text.size()), "3456012");
  EXPECT_EQ(message.msg_flags, MSG_TRUNC);
  EXPECT_EQ(message.msg_namelen, sizeof(sockaddr_in));
  EXPECT_EQ(source.sin6_port, daemon.address.sin_port);
}

TEST_F(ChannelTest, TruncatesAncillaryDataAsKernelDoes) {
  application.set_option(IPPROTO_IP, IP_PKTINFO, 1);
  application.set_option(IPPROTO_IP, IP_RECVTTL, 1);
  const auto receive_control = [&](std::size_t capacity, int flags) {
    std::string control(64, '.');
    std::array<char, 64> data{};
    iovec buffer{data.data(), data.size()};
    msghdr message{nullptr, 0, &buffer, 1, control.data(), capacity};
    EXPECT_GT(recvmsg(descriptor, &message, flags), 0);
    return std::tuple{control, message.msg_controllen, message.msg_flags};
  };
  application.set_option(SOL_SOCKET, SO_PEEK_OFF, 0);  // Peeks then bypass the library.
  for (std::size_t capacity = 0; capacity <= 64; ++capacity) {
    send_datagram("new");
    const auto expected_result = receive_control(capacity, MSG_PEEK);
    EXPECT_EQ(receive_control(capacity, 0), expected_result) << capacity;
  }
}

TEST_F(ChannelTest, PeekSkipsExpiredDatagramsAndSendsNoReceipt) {
  send_datagram("old", kExpired);
  send_datagram("newer");
  EXPECT_EQ(recv(descriptor, nullptr, 0, MSG_PEEK | MSG_TRUNC), 5);
  EXPECT_EQ(receive_text(descriptor, MSG_PEEK), "newer");
  EXPECT_THAT(take_receipts(), ElementsAre("expired old"));
  EXPECT_EQ(receive_text(descriptor), "newer");
  EXPECT_THAT(take_receipts(), ElementsAre("read newer"));
}

TEST_F(ChannelTest, DatagramThatExpiresAfterPeekIsNeitherReadNorGap) {
  expire_after([&] { return receive_text(descriptor, MSG_PEEK | MSG_DONTWAIT) == "stale"; });
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
  EXPECT_THAT(take_receipts(), IsEmpty());
}

TEST_F(ChannelTest, BlockingBatchReturnsWithoutWaitingForMoreDatagrams) {
  application.set_option(SOL_SOCKET, SO_RCVBUF, 1 << 20);
  std::vector<std::string> expected_receipts;
  for (int index = 0; index < 140; ++index) {
    send_datagram(std::to_string(index), index % 2 == 0 ? kLive : kExpired);
    expected_receipts.push_back((index % 2 == 0 ? "read " : "expired ") + std::to_string(index));
  }
  std::array<std::array<char, 8>, 100> texts{};
  std::array<iovec, 100> buffers{};
  std::array<mmsghdr, 100> messages{};
  for (std::size_t index = 0; index < messages.size(); ++index) {
    buffers[index] = {texts[index].data(), texts[index].size()};
    messages[index].msg_hdr = {.msg_iov = &buffers[index], .msg_iovlen = 1};
  }
  ASSERT_EQ(recvmmsg(descriptor, messages.data(), messages.size(), 0, nullptr), 70);
  EXPECT_EQ(std::string_view(texts[69].data(), messages[69].msg_len), "138");
  EXPECT_THAT(take_receipts(), testing::UnorderedElementsAreArray(expected_receipts));
}

TEST_F(ChannelTest, BlockingBatchOfOtherDatagramsWaitsUntilItIsFull) {
  std::array<mmsghdr, 2> messages{};
  daemon.send_to(application, "first");
  EXPECT_EQ(recvmmsg(descriptor, messages.data(), 2, MSG_WAITFORONE, nullptr), 1);
  daemon.send_to(application, "second");
  auto result = std::async(std::launch::async,
                           [&] { return recvmmsg(descriptor, messages.data(), 2, 0, nullptr); });
  EXPECT_EQ(result.wait_for(50ms), std::future_status::timeout);
  daemon.send_to(application, "third");
  EXPECT_EQ(result.get(), 2);
}

TEST_F(ChannelTest, BlockingCallWaitsForLiveDatagramAndReportsExpiredOneMeanwhile) {
  auto result = std::async(std::launch::async, [&] { return receive_text(descriptor); });
  send_datagram("old", kExpired);
  EXPECT_EQ(receive_text(receipt_socket.descriptor).substr(0, 5), "\x02\x01old");
  send_datagram("new");
  EXPECT_EQ(result.get(), "new");
}

TEST_F(ChannelTest, ExpiredDatagramsDoNotRestartReceiveTimeout) {
  application.set_option(SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_usec = 300'000});
  const TimePoint start_time = io::read_host_time();
  auto result = std::async(std::launch::async, [&] {
    std::string text;
    do {  // The kernel interrupts such a call when the process is stopped and continued.
      text = receive_text(descriptor);
    } while (text == "EINTR");
    return text;
  });
  while (result.wait_for(10ms) == std::future_status::timeout) {
    send_datagram("old", kExpired);
  }
  EXPECT_EQ(result.get(), "EAGAIN");
  EXPECT_GT(io::read_host_time() - start_time, 250ms);
}

TEST_F(ChannelTest, ShutdownEndsBlockingCall) {
  auto result = std::async(std::launch::async, [&] { return receive_text(descriptor); });
  send_datagram("old", kExpired);
  shutdown(descriptor, SHUT_RD);
  EXPECT_EQ(result.get(), "");
}

TEST_F(ChannelTest, FiltersEachSegmentOfCoalescedDatagram) {
  application.set_option(IPPROTO_UDP, UDP_GRO, 1);
  daemon.set_option(IPPROTO_UDP, UDP_SEGMENT, int{sizeof(receipts::Header) + 3});
  daemon.send_to(application, encode_datagram(make_header("one", kLive), "one") +
                                  encode_datagram(make_header("two", kExpired), "two") +
                                  encode_datagram(make_header("3", kLive), "3"));
  std::array<char, 16> text{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  iovec buffer{text.data(), text.size()};
  msghdr message{nullptr, 0, &buffer, 1, control.data(), control.size()};
  ASSERT_EQ(recvmsg(descriptor, &message, 0), 4);
  EXPECT_STREQ(text.data(), "one3");
  int segment_size = 0;
  std::memcpy(&segment_size, &control[CMSG_LEN(0)], sizeof(segment_size));
  EXPECT_EQ(segment_size, 3);
  EXPECT_THAT(take_receipts(), UnorderedElementsAre("read one", "expired two", "read 3"));
}

/// Has the name and the value of a timestamp option that the program sets.
class ArrivalTimeTest : public ChannelTest,
                        public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(ArrivalTimeTest, DecidesIfDaemonHasAnotherClock) {
  const auto [option, value] = GetParam();
  if (option != 0 && setsockopt(descriptor, SOL_SOCKET, option, &value, sizeof(value)) != 0) {
    GTEST_SKIP() << "the kernel or the emulator lacks the option";
  }
  ++clock_id;
  // The kernel enables arrival times asynchronously, and until then may report the current time.
  const auto repeat_until = [&](Duration lifetime, std::string_view expected_text) {
    for (int attempt_count = 0; attempt_count < 200; ++attempt_count) {
      receipts::Header header = make_header("data", lifetime);
      header.deadline_ns = 0;
      daemon.send_to(application, encode_datagram(header, "data"));
      std::this_thread::sleep_for(30ms);
      if (receive_text(descriptor, MSG_DONTWAIT) == expected_text) {
        return take_receipts().back();
      }
    }
    return std::string{};
  };
  EXPECT_EQ(repeat_until(20ms, "EAGAIN"), "expired data");
  EXPECT_EQ(repeat_until(kLive, "data"), "read data");
  send_datagram("stale", 20ms);
  send_datagram("new");
  std::this_thread::sleep_for(30ms);
  EXPECT_EQ(receive_text(descriptor), "new");
}

constexpr int kSoftwareFlags = SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;
constexpr int kHardwareFlags = SOF_TIMESTAMPING_RX_HARDWARE | SOF_TIMESTAMPING_RAW_HARDWARE;
INSTANTIATE_TEST_SUITE_P(
    All, ArrivalTimeTest,
    testing::Values(std::pair{0, 0}, std::pair{SO_TIMESTAMP, 1}, std::pair{SO_TIMESTAMPNS, 1},
                    std::pair{SO_TIMESTAMP_NEW, 1}, std::pair{SO_TIMESTAMPNS_NEW, 1},
                    std::pair{SO_TIMESTAMPING, kSoftwareFlags},
                    std::pair{SO_TIMESTAMPING_NEW, kSoftwareFlags},
                    std::pair{SO_TIMESTAMPING, kHardwareFlags},
                    std::pair{SO_TIMESTAMPING, kHardwareFlags | SOF_TIMESTAMPING_RX_SOFTWARE},
                    std::pair{SO_TIMESTAMPING_NEW, kHardwareFlags | SOF_TIMESTAMPING_RX_SOFTWARE}));

TEST_F(ChannelTest, DeadlineBeyondLifetimeShowsAnotherClockWithSameId) {
  receipts::Header header = make_header("stale", kLive);
  header.remaining_us = 10'000;
  daemon.send_to(application, encode_datagram(header, "stale"));
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(receive_text(descriptor, MSG_DONTWAIT), "EAGAIN");
}

TEST_F(ChannelTest, BatchOmitsDatagramThatExpiresDuringCall) {
  // The handler of a page fault pauses the call when it copies the last datagram.
  static void* page = nullptr;
  page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct sigaction action {};
  struct sigaction previous_action {};
  action.sa_handler = [](int /*signal*/) {
    mprotect(page, 1, PROT_READ | PROT_WRITE);
    std::this_thread::sleep_for(120ms);
  };
  ASSERT_EQ(sigaction(SIGSEGV, &action, &previous_action), 0);
  std::array<std::array<char, 8>, 2> texts{};
  std::array<iovec, 3> buffers{{{texts[0].data(), 8}, {texts[1].data(), 8}, {page, 8}}};
  std::array<sockaddr_in, 3> sources{};
  std::array<mmsghdr, 3> messages{};
  for (std::size_t index = 0; index < messages.size(); ++index) {
    messages[index].msg_hdr = {&sources[index], sizeof(sockaddr_in), &buffers[index], 1};
  }
  send_datagram("stale", 100ms);
  receipt_socket.send_to(application, "plain");
  send_datagram("new");
  const int count = recvmmsg(descriptor, messages.data(), messages.size(), 0, nullptr);
  sigaction(SIGSEGV, &previous_action, nullptr);
  // A pause of the host can also end the batch early.
  const std::string last_text = count == 2 ? std::string(texts[1].data(), messages[1].msg_len)
                                           : receive_text(descriptor, MSG_DONTWAIT);
  EXPECT_EQ(std::string_view(texts[0].data(), messages[0].msg_len), "plain");
  EXPECT_EQ(sources[0].sin_port, receipt_socket.address.sin_port);
  EXPECT_EQ(last_text, "new");
  EXPECT_THAT(take_receipts(), ElementsAre("expired stale", "read new"));
}

TEST_F(ChannelTest, AnswersIpv4SourceOfDualStackSocket) {
  const int dual_socket = socket(AF_INET6, SOCK_DGRAM, 0);
  sockaddr_in6 address{.sin6_family = AF_INET6};
  address.sin6_addr.s6_addr32[2] = htonl(0xffff);
  address.sin6_addr.s6_addr32[3] = htonl(INADDR_LOOPBACK);
  socklen_t size = sizeof(address);
  ASSERT_EQ(bind(dual_socket, reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(getsockname(dual_socket, reinterpret_cast<sockaddr*>(&address), &size), 0);
  application.address.sin_port = address.sin6_port;
  send_datagram("new");
  EXPECT_EQ(receive_text(dual_socket), "new");
  EXPECT_THAT(take_receipts(), ElementsAre("read new"));
  close(dual_socket);
}

TEST_F(ChannelTest, ReceiptDoesNotJoinCorkedData) {
  ASSERT_EQ(connect(descriptor, daemon.get_name(), sizeof(sockaddr_in)), 0);
  ASSERT_EQ(send(descriptor, "re", 2, MSG_MORE), 2);
  send_datagram("new");
  EXPECT_EQ(receive_text(descriptor), "new");
  ASSERT_EQ(send(descriptor, "ply", 3, 0), 3);
  EXPECT_EQ(receive_text(daemon.descriptor), "reply");
  EXPECT_THAT(take_receipts(), ElementsAre("read new"));
}

}  // namespace
}  // namespace mpdgram::preload
