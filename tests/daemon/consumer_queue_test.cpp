#include "daemon/channels/consumer_queue.h"

#include <functional>

#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

void record_send(ConsumerQueue& queue, TimePoint now, const SendSize& size) {
  queue.end_send(now, size, queue.begin_send(size), true);
}

/// A socket that gets 200 datagrams per second unless it is stalled. Like Linux, it moves all
/// waiting datagrams to a reader queue, and frees their memory only when that is empty.
class SocketModel {
 public:
  /// `count_reads` returns how many datagrams the application tries to read in a millisecond.
  /// Returns how many datagrams the daemon drops within `duration`.
  int run(Duration duration, const std::function<int(Duration time)>& count_reads) {
    int drop_count = 0;
    for (const Duration end = time_ + duration; time_ < end; time_ += 1ms) {
      read_datagrams(count_reads(time_));
      if (time_ % 5ms == 0ms || time_ % 5ms == 2ms) {
        queue_.handle_sample(kStart + time_, {.queue_size = charged_count_ * kCharge});
      }
      if (time_ % 5ms == 0ms && queue_.is_stalled(kMinStallTimeout)) {
        ++drop_count;
      } else if (time_ % 5ms == 0ms) {
        record_send(queue_, kStart + time_, {1, 100});
        ++charged_count_;
        ++unread_count_;
      }
    }
    return drop_count;
  }

  [[nodiscard]] std::size_t get_unread_count() const { return unread_count_; }

 private:
  static constexpr std::size_t kCharge = 832;

  void read_datagrams(int count) {
    for (; count > 0 && unread_count_ > 0; --count) {
      reader_count_ = reader_count_ == 0 ? unread_count_ : reader_count_;
      --unread_count_;
      charged_count_ = --reader_count_ == 0 ? unread_count_ : charged_count_;
    }
  }

  ConsumerQueue queue_;
  Duration time_{};
  std::size_t unread_count_ = 0;
  std::size_t reader_count_ = 0;
  std::size_t charged_count_ = 0;
};

auto make_reader(Duration interval, int count = 1000) {
  return [=](Duration time) { return time % interval == 0ms ? count : 0; };
}

int read_nothing(Duration /*time*/) { return 0; }

TEST(StallDetectionTest, RegularReaderLosesNothing) {
  for (const Duration interval : {1ms, 33ms, 99ms, 200ms, 280ms}) {
    EXPECT_EQ(SocketModel{}.run(60s, make_reader(interval)), 0) << interval / 1ms;
  }
}

TEST(StallDetectionTest, LearnsLongerIntervalFromTwoReads) {
  for (const Duration interval : {503ms, 1000ms}) {
    SocketModel socket;
    socket.run(2 * interval + 1ms, make_reader(interval));
    EXPECT_EQ(socket.run(60s, make_reader(interval)), 0) << interval / 1ms;
  }
}

TEST(StallDetectionTest, ReaderThatStaysBehindByLessThanTimeoutLosesNothing) {
  SocketModel socket;
  socket.run(1s, make_reader(1ms));
  const auto keep_backlog = [&](Duration time) {
    return static_cast<int>(socket.get_unread_count()) > std::min<int>(time / 100ms - 10, 17);
  };
  EXPECT_EQ(socket.run(20s, keep_backlog), 0);
  EXPECT_GE(socket.get_unread_count(), 17);
}

TEST(StallDetectionTest, StopsAfterMinTimeoutAlsoAfterEarlierStall) {
  SocketModel socket;
  for (const Duration stall : {800ms, 3000ms, 800ms}) {
    EXPECT_EQ(socket.run(200ms, make_reader(1ms)), 0);
    socket.run(stall, read_nothing);
    EXPECT_LE(socket.get_unread_count(), 21);
  }
}

TEST(StallDetectionTest, ForgetsIntervalOfReaderThatBecomesPrompt) {
  SocketModel socket;
  socket.run(5s, make_reader(500ms));
  socket.run(4s, make_reader(1ms));
  socket.run(1s, read_nothing);
  EXPECT_LE(socket.get_unread_count(), 21);
}

TEST(StallDetectionTest, BoundsBacklogOfReaderThatIsTooSlow) {
  SocketModel socket;
  socket.run(1s, make_reader(1ms));
  for (int step = 0; step < 300; ++step) {
    socket.run(100ms, make_reader(8ms, 1));
    ASSERT_LE(socket.get_unread_count(), 40);
  }
}

TEST(StallDetectionTest, LearnsIntervalFromSparseDatagramsThatWaitBriefly) {
  StallTimeoutEstimator estimator;
  for (int index = 0; index < 10; ++index) {
    estimator.add_read(kStart + index * 1s, 40ms);
  }
  EXPECT_GT(estimator.get_timeout(), 1s);
  for (int index = 1; index <= 3; ++index) {
    estimator.add_read(kStart + 9s + index * 50ms, 40ms);
  }
  EXPECT_EQ(estimator.get_timeout(), kMinStallTimeout);
}

TEST(StallDetectionTest, AllowsTwiceTheTimeoutForReadingBurst) {
  ConsumerQueue queue;
  const SocketSample sample{.queue_size = 50'000};
  record_send(queue, kStart, {22, 26'400});
  queue.handle_sample(kStart + 2ms, sample);
  queue.handle_sample(kStart + 1500ms, sample);
  EXPECT_FALSE(queue.is_stalled(1s));
  queue.handle_sample(kStart + 2s, sample);
  EXPECT_TRUE(queue.is_stalled(1s));
}

TEST(ConsumerQueueTest, DroppedDatagramsAreNoRead) {
  ConsumerQueue queue;
  record_send(queue, kStart, {1, 100});
  queue.handle_sample(kStart, {.queue_size = 832});
  record_send(queue, kStart + 1ms, {4, 4000});
  queue.handle_sample(kStart + 2ms, {.queue_size = 832, .drop_count = 4});
  EXPECT_EQ(queue.get_unread_time(), kStart);
}

TEST(ConsumerQueueTest, MeasuresDelayOfSlowReaderButNotOfBusyOne) {
  ConsumerQueue slow;
  ConsumerQueue busy;
  for (std::size_t step = 1; step <= 100; ++step) {
    record_send(slow, kStart + (step - 1) * 10ms, {2, 1000});
    slow.handle_sample(kStart + step * 10ms, {.queue_size = step * 1280});
    record_send(busy, kStart + (step - 1) * 10ms, {2, 1000});
    busy.handle_sample(kStart + step * 10ms, {.queue_size = 1280});
  }
  EXPECT_GE(slow.get_delay(), 500ms);
  EXPECT_LE(busy.get_delay(), 10ms);
}

TEST(ConsumerQueueTest, SampleDuringSendOfAnotherWorkerIsNoRead) {
  ConsumerQueue queue;
  record_send(queue, kStart, {1, 100});
  const std::uint64_t ticket = queue.begin_send({10, 10'000});
  queue.handle_sample(kStart + 1ms, {.queue_size = 23'872});
  queue.end_send(kStart + 1ms, {10, 10'000}, ticket, true);
  queue.handle_sample(kStart + 3ms, {.queue_size = 23'872});
  EXPECT_EQ(queue.get_unread_time(), kStart);
}

TEST(ConsumerQueueTest, SendInProgressKeepsItsSpaceAcrossSamples) {
  ConsumerQueue queue;
  std::ignore = queue.begin_send({10, 12'000});
  queue.handle_sample(kStart, {.max_queue_size = 40'000});
  EXPECT_FALSE(queue.has_capacity({10, 12'000}));
}

TEST(ConsumerQueueTest, NoticesAndOtherSendersCauseNoDelay) {
  ConsumerQueue queue;
  queue.end_send(kStart, {1, 34}, queue.begin_send({1, 34}), false);
  queue.handle_sample(kStart, {.queue_size = 832});
  queue.handle_sample(kStart + 1s, {.queue_size = 832});
  EXPECT_EQ(queue.get_delay(), 0s);
}

}  // namespace
}  // namespace mpdgram::daemon
