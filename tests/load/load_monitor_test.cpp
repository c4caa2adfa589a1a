#include "core/endpoint/load_monitor.h"

#include <gtest/gtest.h>

namespace mpdgram::load {
namespace {

using namespace std::chrono_literals;

class LoadMonitorTest : public testing::Test {
 protected:
  /// Reads one packet per millisecond, while the queue's delay changes by `growth` each time.
  /// Returns the number of discarded packets.
  int read_packets(Duration duration, Duration growth = {}) {
    int discarded_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 1ms;
      queue_delay = std::max(queue_delay + growth, Duration{});
      counters.cpu_time += 400us;
      counters.socket_drop_count += is_overflowing ? 1 : 0;
      discarded_count +=
          monitor.admit_packet(now, now - queue_delay, [this] { return importance; }) ? 0 : 1;
      monitor.finish_read(now, now, queue_delay > 0ms, [this] { return counters; });
    }
    return discarded_count;
  }

  TimePoint now;
  Duration queue_delay{};
  endpoint::HostCounters counters;
  bool is_overflowing = false;
  endpoint::Importance importance = endpoint::Importance::ordinary;
  endpoint::LoadMonitor monitor;
};

TEST_F(LoadMonitorTest, MeasuresUtilizationBelowCapacity) {
  read_packets(200ms);
  const endpoint::LoadSample sample = monitor.poll_sample().value();
  EXPECT_FALSE(sample.is_saturated);
  EXPECT_DOUBLE_EQ(sample.utilization, 0.4);
  EXPECT_EQ(monitor.get_sample_time(), kNever);
}

TEST_F(LoadMonitorTest, DrainTimeIsStartOfLatestReadThatEmptiedSockets) {
  const TimePoint start_time = now;
  monitor.finish_read(start_time, start_time + 80ms, false, [this] { return counters; });
  monitor.finish_read(start_time + 81ms, start_time + 82ms, true, [this] { return counters; });
  EXPECT_EQ(monitor.get_drain_time(), start_time);
}

TEST_F(LoadMonitorTest, KeepsEveryPacketWhileTheQueueOfStallShrinks) {
  read_packets(200ms);
  now += 100ms;
  queue_delay = 100ms;
  EXPECT_EQ(read_packets(1s, -100us), 0);
}

TEST_F(LoadMonitorTest, DiscardsIfTheQueueOfStallStaysTooLongForDrivenRobots) {
  read_packets(200ms);
  now += 200ms;
  queue_delay = 200ms;
  read_packets(101ms, -100us);
  EXPECT_EQ(read_packets(10ms, -100us), 10);
}

TEST_F(LoadMonitorTest, DerivesDemandFromTheGrowthOfTheQueue) {
  read_packets(110ms, 500us);
  const endpoint::LoadSample sample = monitor.poll_sample().value();
  EXPECT_TRUE(sample.is_saturated);
  EXPECT_DOUBLE_EQ(sample.demand_ratio, 2);
}

TEST_F(LoadMonitorTest, DiscardsOldPacketsUntilPersistentBacklogEnds) {
  read_packets(300ms, 500us);
  EXPECT_EQ(read_packets(10ms), 10);
  queue_delay = endpoint::LoadMonitor::kMaxQueueDelay;
  EXPECT_EQ(read_packets(100ms, -1ms), 0);
  queue_delay = 100ms;
  EXPECT_EQ(read_packets(10ms), 0);
}

TEST_F(LoadMonitorTest, KeepsImportantPacketsForLonger) {
  read_packets(300ms, 500us);
  for (const auto& [value, max_delay] : {std::pair{endpoint::Importance::driven, 100ms},
                                         std::pair{endpoint::Importance::control, 75ms}}) {
    importance = value;
    queue_delay = max_delay + 1ms;
    EXPECT_EQ(read_packets(10ms), 10);
    queue_delay = max_delay;
    EXPECT_EQ(read_packets(10ms), 0);
  }
}

TEST_F(LoadMonitorTest, DiscardsOnlyOrdinaryPacketsAtOnceWhilePeersAreThrottled) {
  monitor.set_throttling(true);
  queue_delay = 50ms;
  EXPECT_EQ(read_packets(10ms), 0);
  queue_delay = 90ms;
  EXPECT_EQ(read_packets(10ms), 10);
  importance = endpoint::Importance::control;
  EXPECT_EQ(read_packets(10ms), 0);
}

TEST_F(LoadMonitorTest, OnlyRepeatedOverflowOfSmallBufferIsSaturation) {
  read_packets(201ms);
  is_overflowing = true;
  read_packets(50ms);
  EXPECT_FALSE(monitor.poll_sample().value().is_saturated);
  read_packets(50ms);
  EXPECT_TRUE(monitor.poll_sample().value().is_saturated);
}

}  // namespace
}  // namespace mpdgram::load
