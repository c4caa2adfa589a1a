// Threads, fork, signals and the reuse of descriptors.

#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <set>

#include "preload/channel_fixture.h"

namespace mpdgram::preload {
namespace {

/// Returns the lowest free descriptor, which the library has just seen as a regular file.
int release_file_descriptor() {
  const int descriptor = open("/proc/self/exe", O_RDONLY);
  std::array<char, 4> magic{};
  EXPECT_EQ(read(descriptor, magic.data(), magic.size()), 4);
  close(descriptor);
  return descriptor;
}

TEST_F(ChannelTest, WrapsEveryDuplicateThatReusesDescriptorOfFile) {
  const std::vector<std::function<long(int)>> duplicators{
      [&](int /*target*/) { return dup(descriptor); },
      [&](int target) { return dup2(descriptor, target); },
      [&](int target) { return dup3(descriptor, target, O_CLOEXEC); },
      [&](int target) { return fcntl(descriptor, F_DUPFD, target); },
      [&](int target) { return fcntl64(descriptor, F_DUPFD_CLOEXEC, target); },
      [&](int /*target*/) { return syscall(SYS_dup, descriptor); },
      [&](int target) { return syscall(SYS_dup3, descriptor, target, 0); }};
  for (const auto& duplicate : duplicators) {
    const int target = release_file_descriptor();
    ASSERT_EQ(duplicate(target), target);
    send_datagram("new");
    EXPECT_EQ(receive_text(target), "new");
    close(target);
  }
}

TEST_F(ChannelTest, WrapsNewSocketThatReusesDescriptorOfFile) {
  const int target = release_file_descriptor();
  const LoopbackSocket second;
  ASSERT_EQ(second.descriptor, target);
  daemon.send_to(second, encode_datagram(make_header("new", kLive), "new"));
  EXPECT_EQ(receive_text(target), "new");
}

TEST_F(ChannelTest, WrapsSocketThatIsPassedInMessage) {
  std::array<int, 2> pair{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, pair.data()), 0);
  const cmsghdr control{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> buffer{};
  std::memcpy(buffer.data(), &control, sizeof(control));
  std::memcpy(&buffer[CMSG_LEN(0)], &descriptor, sizeof(int));
  msghdr message{.msg_control = buffer.data(), .msg_controllen = buffer.size()};
  ASSERT_EQ(sendmsg(pair[0], &message, 0), 0);
  const int target = release_file_descriptor();
  ASSERT_EQ(recvmsg(pair[1], &message, 0), 0);
  send_datagram("new");
  EXPECT_EQ(receive_text(target), "new");
  std::ranges::for_each(std::array{pair[0], pair[1], target}, close);
}

TEST_F(ChannelTest, SendsNoReceiptToDescriptorThatProgramHasReplaced) {
  send_datagram("first");
  ASSERT_EQ(receive_text(descriptor), "first");
  constexpr int kReceiptDescriptor = 48;
  ASSERT_NE(fcntl(kReceiptDescriptor, F_GETFD), -1);
  std::array<int, 2> pair{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair.data()), 0);
  ASSERT_EQ(dup2(pair[0], kReceiptDescriptor), kReceiptDescriptor);
  send_datagram("second");
  EXPECT_EQ(receive_text(descriptor), "second");
  EXPECT_EQ(receive_text(pair[1], MSG_DONTWAIT), "EAGAIN");
  EXPECT_THAT(take_receipts(), ElementsAre("read first", "read second"));
  std::ranges::for_each(std::array{pair[0], pair[1], kReceiptDescriptor}, close);
}

/// Several readers poll one socket, and pass on what they read.
class ConcurrentReadersTest : public ChannelTest {
 protected:
  static constexpr int kReaderCount = 4;

  void run_reader() const {
    for (std::string text; text != "exit";) {
      pollfd request{descriptor, POLLIN, 0};
      poll(&request, 1, -1);
      if (text = receive_text(descriptor, MSG_DONTWAIT); text != "EAGAIN") {
        application.send_to(daemon, text);
      }
    }
  }

  /// A lost datagram blocks it.
  void expect_each_live_datagram_once() {
    for (int round = 0; round < 200; ++round) {
      std::multiset<std::string> payloads;
      for (int index = 0; index < 10; ++index) {
        send_datagram("old", kExpired);
        send_datagram(*payloads.insert(std::to_string(10 * round + index)));
      }
      for (int index = 0; index < 10; ++index) {
        ASSERT_EQ(payloads.erase(receive_text(daemon.descriptor)), 1);
      }
    }
    for (int index = 0; index < kReaderCount; ++index) {
      send_datagram("exit");
    }
  }
};

TEST_F(ConcurrentReadersTest, ThreadsLoseNoLiveDatagram) {
  std::vector<std::jthread> readers;
  readers.reserve(kReaderCount);
  for (int index = 0; index < kReaderCount; ++index) {
    readers.emplace_back([this] { run_reader(); });
  }
  expect_each_live_datagram_once();
}

TEST_F(ConcurrentReadersTest, ForkedProcessesLoseNoLiveDatagram) {
  for (int index = 0; index < kReaderCount; ++index) {
    if (fork() == 0) {
      run_reader();
      _exit(0);
    }
  }
  expect_each_live_datagram_once();
  for (int index = 0; index < kReaderCount; ++index) {
    int status = -1;
    wait(&status);
    EXPECT_EQ(status, 0);
  }
}

TEST_F(ChannelTest, SignalInterruptsBlockingCall) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) {};
  ASSERT_EQ(sigaction(SIGUSR1, &action, nullptr), 0);
  std::packaged_task task{[&] { return receive_text(descriptor); }};
  auto result = task.get_future();
  std::jthread reader{std::move(task)};
  while (result.wait_for(1ms) == std::future_status::timeout) {
    send_datagram("old", kExpired);
    pthread_kill(reader.native_handle(), SIGUSR1);
  }
  EXPECT_EQ(result.get(), "EINTR");
}

TEST_F(ChannelTest, SignalHandlerReceivesWhileItsThreadDoes) {
  static std::atomic<int> shared_descriptor;
  static std::atomic<int> read_count;
  static std::atomic<int> wrong_count;
  static constexpr auto kReadDatagram = [](int /*signal*/) {
    const int previous_errno = errno;
    std::array<char, 8> text{};
    if (recv(shared_descriptor, text.data(), text.size(), MSG_DONTWAIT) >= 0) {
      wrong_count += std::string_view{text.data(), 4} == std::string_view{"new\0", 4} ? 0 : 1;
      ++read_count;
    }
    errno = previous_errno;
  };
  shared_descriptor = descriptor;
  read_count = 0;
  std::signal(SIGUSR2, kReadDatagram);
  std::jthread reader{[](const std::stop_token& token) {
    while (!token.stop_requested()) {
      pollfd request{shared_descriptor, POLLIN, 0};
      poll(&request, 1, 0);
      kReadDatagram(0);
    }
  }};
  for (int sent_count = 0; sent_count < 1000;) {
    for (const int end = sent_count + 50; sent_count < end; ++sent_count) {
      send_datagram("old", kExpired);
      send_datagram("new");
      pthread_kill(reader.native_handle(), SIGUSR2);
    }
    while (read_count < sent_count) {
      std::this_thread::yield();
    }
  }
  EXPECT_EQ(wrong_count, 0);
}

TEST_F(ChannelTest, CancelledReaderLeavesSocketUsable) {
  pthread_t thread{};
  const auto read_forever = [](void* socket) -> void* {
    while (true) {
      recv(*static_cast<int*>(socket), nullptr, 0, 0);
    }
  };
  ASSERT_EQ(pthread_create(&thread, nullptr, read_forever, &descriptor), 0);
  send_datagram("old", kExpired);
  EXPECT_EQ(receive_text(receipt_socket.descriptor).substr(0, 5), "\x02\x01old");
  pthread_cancel(thread);
  pthread_join(thread, nullptr);
  send_datagram("new");
  EXPECT_EQ(receive_text(descriptor), "new");
}

}  // namespace
}  // namespace mpdgram::preload
