// What the library has told the program stays true, or a call fails with EAGAIN.

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <future>

#include "known_issues/expected_failure.h"
#include "preload/channel_fixture.h"

namespace mpdgram::preload {
namespace {

class ReportTest : public ChannelTest {
 protected:
  [[nodiscard]] bool is_readable() const {
    pollfd request{descriptor, POLLIN, 0};
    return poll(&request, 1, 0) == 1;
  }
  void expire_after_size() {
    expire_after([&] { return read_next_size(descriptor) == 5; });
  }
  /// Like expire_after, for a `wait` without a timeout, which an expired datagram would not end.
  void expire_after_wait(const auto& wait) const {
    std::atomic<Duration> lifetime{50ms};
    {
      const std::jthread sender{[&](const std::stop_token& token) {
        while (!token.stop_requested()) {
          lifetime = lifetime.load() + 10ms;
          send_datagram("stale", lifetime);
          std::this_thread::sleep_for(20ms);
        }
      }};
      EXPECT_EQ(wait(), 1);
    }
    std::this_thread::sleep_for(2 * lifetime.load());
  }
};

TEST_F(ReportTest, ReadFailsOnceIfPeekedDatagramHasExpired) {
  expire_after([&] { return receive_text(descriptor, MSG_PEEK | MSG_DONTWAIT, 1) == "s"; });
  send_datagram("other");
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
  EXPECT_EQ(receive_text(descriptor), "other");
  EXPECT_THAT(take_receipts(), ElementsAre("expired stale", "read other"));
}

TEST_F(ReportTest, ReadThatIsRepeatedAfterPollTimesOutIfPeekedDatagramHasExpired) {
  ASSERT_EQ(fcntl(descriptor, F_SETFL, O_NONBLOCK), 0);
  const auto receive_with_timeout = [&] {  // As CPython does.
    std::string text = "EAGAIN";
    for (pollfd request{descriptor, POLLIN, 0}; text == "EAGAIN";) {
      text = poll(&request, 1, 60'000) == 1 ? receive_text(descriptor) : "timeout";
    }
    return text;
  };
  for (const bool is_peek : {true, false}) {
    expire_after([&] {
      return is_peek ? receive_text(descriptor, MSG_PEEK, 1) == "s"
                     : read_next_size(descriptor) == 5;
    });
    send_datagram("longer");
    ASSERT_EQ(receive_with_timeout(), "timeout");
    EXPECT_EQ(receive_with_timeout(), "longer");
    EXPECT_THAT(take_receipts(), ElementsAre("expired stale", "read longer"));
  }
}

TEST_F(ReportTest, EventLoopGetsNoEarlyTimeoutAfterFailedRead) {
  pollfd request{descriptor, POLLIN, 0};
  expire_after([&] {
    return poll(&request, 1, 1) == 1 && receive_text(descriptor, MSG_PEEK | MSG_DONTWAIT, 1) == "s";
  });
  send_datagram("other");
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
  EXPECT_EQ(poll(&request, 1, 60'000), 1);
}

TEST_F(ReportTest, ReadThatIsRepeatedAfterEpollGetsNoOtherDatagram) {
  const int epoll_descriptor = epoll_create1(0);
  epoll_event event{EPOLLIN, {}};
  ASSERT_EQ(epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event), 0);
  expire_after([&] { return receive_text(descriptor, MSG_PEEK | MSG_DONTWAIT, 1) == "s"; });
  send_datagram("other");
  ASSERT_EQ(receive_text(descriptor, MSG_DONTWAIT), "EAGAIN");
  const bool is_replaced = epoll_wait(epoll_descriptor, &event, 1, 60'000) == 1 &&
                           receive_text(descriptor, MSG_DONTWAIT) == "other";
  close(epoll_descriptor);
  expect_known_issue("A runtime that hides EAGAIN can read another datagram than the peeked one",
                     !is_replaced, "the repeated read returns the next datagram");
}

TEST_F(ReportTest, OnlyDatagramOfSameSizeReplacesOneThatFionreadHasDescribed) {
  expire_after_size();
  send_datagram("longer");
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
  EXPECT_EQ(receive_text(descriptor), "longer");
  (void)take_receipts();
  expire_after_size();
  send_datagram("equal");
  EXPECT_EQ(receive_text(descriptor), "equal");
}

TEST_F(ReportTest, ProbeAfterReadinessSucceedsWithoutContentAndReadFails) {
  ASSERT_EQ(fcntl(descriptor, F_SETFL, O_NONBLOCK), 0);
  expire_after([&] { return is_readable(); });
  char byte = '.';
  EXPECT_EQ(read_next_size(descriptor), 5);
  EXPECT_EQ(recv(descriptor, &byte, 1, MSG_PEEK | MSG_TRUNC), 5);
  EXPECT_EQ(recv(descriptor, &byte, 1, MSG_PEEK), 0);
  EXPECT_EQ(byte, '.');
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
  EXPECT_EQ(receive_text(descriptor, MSG_PEEK, 1), "EAGAIN");
}

TEST_F(ReportTest, EpollInstanceWithoutEventLeavesReadBlocking) {
  const int epoll_descriptor = epoll_create1(0);
  epoll_event event{EPOLLIN, {}};
  ASSERT_EQ(epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event), 0);
  close(epoll_descriptor);
  send_datagram("old", kExpired);
  auto result = std::async(std::launch::async, [&] { return receive_text(descriptor); });
  EXPECT_EQ(result.wait_for(300ms), std::future_status::timeout);
  send_datagram("new");
  EXPECT_EQ(result.get(), "new");
}

TEST_F(ReportTest, BlockingReadResumesWaitUntilAnotherDescriptorIsReady) {
  for (const bool has_replacement : {true, false}) {
    const LoopbackSocket timer;
    std::promise<void> read_start;
    auto result = std::async(std::launch::async, [&] {
      std::array<pollfd, 2> requests{{{descriptor, POLLIN}, {timer.descriptor, POLLIN}}};
      expire_after_wait([&] { return poll(requests.data(), requests.size(), -1); });
      read_start.set_value();
      return receive_text(descriptor);
    });
    read_start.get_future().wait();
    EXPECT_EQ(result.wait_for(300ms), std::future_status::timeout);
    if (has_replacement) {
      send_datagram("new");
    } else {
      daemon.send_to(timer, "tick");
    }
    EXPECT_EQ(result.get(), has_replacement ? "new" : "EAGAIN");
  }
}

}  // namespace
}  // namespace mpdgram::preload
