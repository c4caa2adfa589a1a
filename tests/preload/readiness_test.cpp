#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/select.h>

#include <future>

#include "preload/channel_fixture.h"

extern "C" {
int call_poll_chk(pollfd*, nfds_t, int, size_t) __asm__("__poll_chk");
int call_ppoll_chk(pollfd*, nfds_t, const timespec*, const sigset_t*,
                   size_t) __asm__("__ppoll_chk");
}

namespace mpdgram::preload {
namespace {

/// Waits for one socket to become readable, by each of libc's functions.
class WaitFunctionTest : public ChannelTest, public testing::WithParamInterface<std::string> {
 protected:
  WaitFunctionTest() {
    if (GetParam().starts_with("epoll")) {
      epoll_event event{GetParam() == "epoll_edge" ? EPOLLIN | EPOLLET : EPOLLIN, {.ptr = this}};
      EXPECT_EQ(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event), 0);
    }
  }
  void TearDown() override { close(epoll_descriptor_); }

  /// Returns the number of ready descriptors. A negative `timeout_ms` stands for none.
  int wait_until_readable(int timeout_ms) {
    // The kernel interrupts epoll when the process is stopped and continued.
    return TEMP_FAILURE_RETRY(call_wait_function(timeout_ms));
  }

 private:
  int call_wait_function(int timeout_ms) {
    const timespec time = io::to_timespec(std::max(timeout_ms, 0) * 1ms);
    const timespec* const timeout = timeout_ms < 0 ? nullptr : &time;
    const std::string& name = GetParam();
    if (name.ends_with("select")) {
      return call_select(timeout);
    }
    if (name.starts_with("epoll")) {
      epoll_event event{};
      if (name == "epoll_pwait2") {
        return epoll_pwait2(epoll_descriptor_, &event, 1, timeout, nullptr);
      }
      return name == "epoll_pwait" ? epoll_pwait(epoll_descriptor_, &event, 1, timeout_ms, nullptr)
                                   : epoll_wait(epoll_descriptor_, &event, 1, timeout_ms);
    }
    pollfd request{descriptor, POLLIN, 0};
    if (name.ends_with("_chk")) {
      return name == "poll_chk" ? call_poll_chk(&request, 1, timeout_ms, sizeof(request))
                                : call_ppoll_chk(&request, 1, timeout, nullptr, sizeof(request));
    }
    return name == "poll" ? poll(&request, 1, timeout_ms) : ppoll(&request, 1, timeout, nullptr);
  }

  int call_select(const timespec* timeout) {
    fd_set readers{};
    FD_SET(descriptor, &readers);
    timeval time{};
    if (timeout != nullptr) {
      time = {timeout->tv_sec, timeout->tv_nsec / 1000};
    }
    const int count = GetParam() == "select"
                          ? select(descriptor + 1, &readers, nullptr, nullptr,
                                   timeout != nullptr ? &time : nullptr)
                          : pselect(descriptor + 1, &readers, nullptr, nullptr, timeout, nullptr);
    EXPECT_EQ(FD_ISSET(descriptor, &readers), count == 1);
    return count;
  }

  int epoll_descriptor_ = epoll_create1(0);
};

TEST_P(WaitFunctionTest, ExpiredDatagramIsNotReportedAndDoesNotEndWait) {
  send_datagram("old", kExpired);
  EXPECT_EQ(wait_until_readable(0), 0);
  send_datagram("older", kExpired);
  const TimePoint start_time = io::read_host_time();
  EXPECT_EQ(wait_until_readable(50), 0);
  EXPECT_GT(io::read_host_time() - start_time, 45ms);
  EXPECT_THAT(take_receipts(), ElementsAre("expired old", "expired older"));
}

TEST_P(WaitFunctionTest, ExpiredDatagramsDoNotRestartTimeout) {
  auto result = std::async(std::launch::async, [&] { return wait_until_readable(300); });
  while (result.wait_for(3ms) == std::future_status::timeout) {
    send_datagram("old", kExpired);
  }
  EXPECT_EQ(result.get(), 0);
}

TEST_P(WaitFunctionTest, ReportsLiveDatagramThatArrivesAfterDiscard) {
  auto result = std::async(std::launch::async, [&] { return wait_until_readable(-1); });
  send_datagram("old", kExpired);
  EXPECT_EQ(receive_text(receipt_socket.descriptor).substr(0, 5), "\x02\x01old");
  send_datagram("new");
  EXPECT_EQ(result.get(), 1);
  EXPECT_THAT(take_receipts(), IsEmpty());
  EXPECT_EQ(receive_text(descriptor), "new");
}

TEST_P(WaitFunctionTest, DrainingReaderGetsEveryLiveDatagram) {
  for (const char* const payload : {"a", "b"}) {
    send_datagram("old", kExpired);
    send_datagram(payload);
  }
  send_datagram("old", kExpired);
  ASSERT_EQ(wait_until_readable(-1), 1);
  for (const char* const expected_result : {"a", "b", "EAGAIN"}) {
    EXPECT_EQ(receive_text(descriptor, MSG_DONTWAIT), expected_result);
  }
  send_datagram("c");
  ASSERT_EQ(wait_until_readable(-1), 1);
  EXPECT_EQ(receive_text(descriptor), "c");
}

TEST_P(WaitFunctionTest, BlockingReadFailsIfReportedDatagramHasExpired) {
  expire_after([&] { return wait_until_readable(0) == 1; });
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
  EXPECT_THAT(take_receipts(), ElementsAre("expired stale"));
}

TEST_P(WaitFunctionTest, ExpiredDatagramIsNotReportedAfterOtherTraffic) {
  daemon.send_to(application, "other");
  ASSERT_EQ(receive_text(descriptor), "other");
  send_datagram("old", kExpired);
  EXPECT_EQ(wait_until_readable(0), 0);
}

TEST_P(WaitFunctionTest, LeavesPendingErrorToProgram) {
  // A connected socket rejects the datagrams of other sources.
  ASSERT_EQ(connect(daemon.descriptor, receipt_socket.get_name(), sizeof(sockaddr_in)), 0);
  ASSERT_EQ(connect(descriptor, daemon.get_name(), sizeof(sockaddr_in)), 0);
  send_datagram("new");
  ASSERT_EQ(send(descriptor, "", 0, 0), 0);
  ASSERT_EQ(wait_until_readable(-1), 1);
  EXPECT_EQ(receive_text(descriptor), "ECONNREFUSED");
  EXPECT_EQ(receive_text(descriptor), "new");
}

INSTANTIATE_TEST_SUITE_P(All, WaitFunctionTest,
                         testing::Values("poll", "ppoll", "poll_chk", "ppoll_chk", "select",
                                         "pselect", "epoll_wait", "epoll_pwait", "epoll_pwait2",
                                         "epoll_edge"),
                         [](const auto& parameter) { return parameter.param; });

TEST_F(ChannelTest, FionreadReturnsSizeOfNextLivePayload) {
  send_datagram("old", kExpired);
  EXPECT_EQ(read_next_size(descriptor), 0);
  send_datagram("old", kExpired);
  send_datagram("newer");
  EXPECT_EQ(read_next_size(descriptor), 5);
  EXPECT_THAT(take_receipts(), ElementsAre("expired old", "expired old"));
}

TEST_F(ChannelTest, BlockingReadFailsIfFionreadHasDiscardedReportedDatagram) {
  pollfd request{descriptor, POLLIN, 0};
  expire_after([&] { return poll(&request, 1, 0) == 1; });
  EXPECT_EQ(read_next_size(descriptor), 0);
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
}

TEST_F(ChannelTest, BlockingReadFailsAfterSelectWithLargeSet) {
  std::array<fd_set, 2> readers{};
  FD_SET(descriptor, readers.data());
  timeval timeout{};
  send_datagram("old", kExpired);
  EXPECT_EQ(select(2 * FD_SETSIZE, readers.data(), nullptr, nullptr, &timeout), 1);
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
}

TEST_F(ChannelTest, PollKeepsOtherEvents) {
  send_datagram("old", kExpired);
  receipt_socket.send_to(daemon, "other");
  std::array<pollfd, 2> requests{{{descriptor, POLLIN | POLLOUT}, {daemon.descriptor, POLLIN}}};
  EXPECT_EQ(poll(requests.data(), requests.size(), -1), 2);
  EXPECT_EQ(requests[0].revents, POLLOUT);
  EXPECT_EQ(requests[1].revents, POLLIN);
}

TEST_F(ChannelTest, OneShotEventIsReportedAndItsReadDoesNotBlock) {
  const int epoll_descriptor = epoll_create1(0);
  epoll_event event{EPOLLIN | EPOLLONESHOT, {.fd = descriptor}};
  ASSERT_EQ(epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event), 0);
  send_datagram("old", kExpired);
  EXPECT_EQ(epoll_wait(epoll_descriptor, &event, 1, 0), 1);
  EXPECT_EQ(receive_text(descriptor), "EAGAIN");
  close(epoll_descriptor);
}

}  // namespace
}  // namespace mpdgram::preload
