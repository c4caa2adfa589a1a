// The filters, and what a receiver measures with them.

#include <gtest/gtest.h>

#include "core/path/estimation/arrival_meter.h"

namespace mpdgram::estimation {
namespace {

TEST(FilterTest, WindowedMinimumKeepsSampleOnlyForItsWindow) {
  WindowedMinimum<int, 3> minimum{1s};
  minimum.add_sample(TimePoint{}, 5);
  for (Duration time = 100ms; time < 3s; time += 100ms) {
    minimum.add_sample(TimePoint{time}, 9);
    ASSERT_EQ(minimum.get_value(), 5);
  }
  minimum.add_sample(TimePoint{3s}, 11);
  EXPECT_EQ(minimum.get_value(), 9);
  minimum.add_sample(TimePoint{1h}, 20);
  EXPECT_EQ(minimum.get_value(), 20);
}

TEST(FilterTest, DelayStatisticsFollowStepWithoutLargeDeviation) {
  DelayStatistics statistics;
  for (int index = 0; index < 120; ++index) {
    statistics.add_sample(index < 100 ? 30ms : 400ms);
  }
  EXPECT_GT(statistics.get_mean(), 370ms);
  EXPECT_LT(statistics.get_deviation(), 30ms);
}

TEST(FilterTest, RateMeterConvergesAndDecays) {
  RateMeter meter{500ms};
  for (Duration time{}; time < 5s; time += 5ms) {
    meter.add_amount(TimePoint{time}, 1);
  }
  EXPECT_NEAR(meter.get_rate(TimePoint{5s}), 200, 4);
  EXPECT_LT(meter.get_rate(TimePoint{15s}), 2);
}

class ArrivalMeterTest : public testing::Test {
 protected:
  /// Passes bursts of 1,000-byte packets, one burst per 40 ms, through a link of 8 Mbit/s.
  void receive_bursts(int burst_count, int burst_size) {
    for (; burst_count > 0; --burst_count) {
      latest.send_time += 40ms;
      latest.time = latest.send_time + kClockOffset;
      for (int index = 0; index < burst_size; ++index) {
        latest.time += 1ms;
        ++latest.number;
        meter.handle_arrival(latest);
      }
    }
  }

  static constexpr Duration kClockOffset = 7h;
  ArrivalMeter meter;
  Arrival latest{.size = 1000, .is_ack_eliciting = true};
};

TEST_F(ArrivalMeterTest, BurstsRevealLinkRate) {
  receive_bursts(50, 10);
  EXPECT_NEAR(meter.make_report(latest.time).time_per_byte.count(), 1000, 100);
}

TEST_F(ArrivalMeterTest, SparsePacketsAreNotMistakenForSlowLink) {
  receive_bursts(200, 1);
  EXPECT_LE(meter.make_report(latest.time).time_per_byte, 1000ns);
}

TEST_F(ArrivalMeterTest, RareBurstsDoNotPreserveEstimateThatTrafficDisproves) {
  // First a link that takes 25 ms per packet, and then one without any delay.
  for (int index = 0; index < 100; ++index, ++latest.number, latest.time += 25ms) {
    meter.handle_arrival(latest);
  }
  for (int index = 0; index < 400; ++index, ++latest.number) {
    latest.send_time = latest.time += index % 60 == 0 ? 0ms : 6ms;
    meter.handle_arrival(latest);
  }
  EXPECT_LE(meter.make_report(latest.time).time_per_byte.count(), 10'000);
}

TEST_F(ArrivalMeterTest, ReportSeparatesOwnBurstAndFeedbackDelayFromPathDelay) {
  receive_bursts(3, 10);
  const wire::ArrivalReport report = meter.make_report(latest.time + 4ms);
  EXPECT_EQ(report.elapsed_time, 4ms);
  EXPECT_EQ(report.excess_delay, 9ms);
}

TEST_F(ArrivalMeterTest, HeartbeatIsOverdueSoonAfterPromisedInterval) {
  receive_bursts(1, 1);
  EXPECT_EQ(meter.get_heartbeat_deadline(), kNever);
  latest.heartbeat_interval = 40ms;
  receive_bursts(100, 1);
  EXPECT_GE(meter.get_heartbeat_deadline(), latest.time + 40ms);
  EXPECT_LE(meter.get_heartbeat_deadline(), latest.time + 45ms);
}

TEST_F(ArrivalMeterTest, ReorderToleranceCoversRecentReorderingOnly) {
  Arrival overtaken = latest;
  receive_bursts(1, 1);
  EXPECT_EQ(meter.get_reorder_tolerance(latest.time), 0ms);
  overtaken.send_time = latest.send_time;
  overtaken.time = latest.time + 10ms;
  meter.handle_arrival(overtaken);
  EXPECT_GE(meter.get_reorder_tolerance(overtaken.time), 10ms);
  EXPECT_EQ(meter.get_reorder_tolerance(overtaken.time + 10min), 0ms);
}

}  // namespace
}  // namespace mpdgram::estimation
