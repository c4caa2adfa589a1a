#include "daemon/channels/consumer_queue.h"

#include <array>
#include <functional>

#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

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
        queue_.handle_send({1, 100});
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

  ConsumerQueue queue_{kStart, {}};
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

TEST(StallDetectionTest, ReadThatSeveralWorkersSeeCountsOnce) {
  const auto backlog = std::make_shared<ConsumerBacklog>();
  std::vector<ConsumerQueue> queues(16, ConsumerQueue{kStart, {}, backlog});
  for (ConsumerQueue& queue : queues) {
    queue.handle_send({1, 1});
  }
  for (ConsumerQueue& queue : queues) {
    queue.handle_sample(kStart + 2ms, {});
  }
  EXPECT_EQ(queues.back().get_stall_timeout(), kInitialStallTimeout);
}

TEST(StallDetectionTest, AllowsTwiceTheTimeoutForReadingBurst) {
  ConsumerQueue queue{kStart, {}};
  const SocketSample sample{.queue_size = 50'000};
  queue.handle_send({22, 26'400});
  queue.handle_sample(kStart + 2ms, sample);
  queue.handle_sample(kStart + 1500ms, sample);
  EXPECT_FALSE(queue.is_stalled(1s));
  queue.handle_sample(kStart + 2s, sample);
  EXPECT_TRUE(queue.is_stalled(1s));
}

TEST(ConsumerQueueTest, DroppedDatagramsProveNoRead) {
  ConsumerQueue queue{kStart, {}};
  queue.handle_sample(kStart, {.queue_size = 832});
  queue.handle_send({4, 4000});
  queue.handle_sample(kStart + 2ms, {.queue_size = 832, .drop_count = 4});
  EXPECT_EQ(queue.get_read_offset(), 0);
}

TEST(ConsumerQueueTest, MeasuresDelayOfSlowReaderButNotOfBusyOne) {
  ConsumerQueue slow{kStart, {}};
  ConsumerQueue busy{kStart, {}};
  for (std::size_t step = 1; step <= 100; ++step) {
    slow.handle_send({2, 1000});
    slow.handle_sample(kStart + step * 10ms, {.queue_size = step * 1280});
    busy.handle_send({2, 1000});
    busy.handle_sample(kStart + step * 10ms, {.queue_size = 1280});
  }
  EXPECT_GE(slow.get_delay(), 500ms);
  EXPECT_LE(busy.get_delay(), 10ms);
}

TEST(ConsumerQueueTest, WorkersMeasureDelayOfSlowReaderButNotOfBusyOne) {
  const auto measure_delay = [](std::size_t growth_per_step) {
    const auto backlog = std::make_shared<ConsumerBacklog>();
    std::array<ConsumerQueue, 2> queues{{{kStart, {}, backlog}, {kStart, {}, backlog}}};
    for (std::size_t step = 1; step <= 100; ++step) {
      ConsumerQueue& queue = queues.at(step % 2);
      queue.prepare_send();
      queue.handle_send({2, 1000});
      queue.handle_sample(kStart + step * 10ms, {.queue_size = 1280 + step * growth_per_step});
    }
    return queues[0].get_delay();
  };
  EXPECT_GE(measure_delay(1280), 500ms);
  EXPECT_LE(measure_delay(0), 30ms);
}

TEST(ConsumerQueueTest, EarlierSendsOfAnotherWorkerProveNoRead) {
  const auto backlog = std::make_shared<ConsumerBacklog>();
  ConsumerQueue first{kStart, {}, backlog};
  ConsumerQueue second{kStart, {}, backlog};
  // The application reads the datagrams of the first worker, and stops before that of the second.
  first.prepare_send();
  first.handle_send({10, 10'000});
  second.prepare_send();
  second.handle_send({1, 100});
  second.handle_sample(kStart + 1ms, {.queue_size = 832});
  const std::uint64_t end_offset = second.get_write_offset();
  first.handle_sample(kStart + 2ms, {.queue_size = 832});
  second.handle_sample(kStart + 3ms, {.queue_size = 832});
  EXPECT_LT(second.get_read_offset(), end_offset);
}

TEST(ConsumerQueueTest, NoticesAndOtherSendersCauseNoDelay) {
  ConsumerQueue queue{kStart, {.queue_size = 832}};
  queue.handle_sample(kStart + 1s, {.queue_size = 832});
  EXPECT_EQ(queue.get_delay(), 0s);
}

}  // namespace
}  // namespace mpdgram::daemon
