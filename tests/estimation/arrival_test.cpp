// The filters, and what a receiver measures with them.

#include <gtest/gtest.h>

#include "core/path/estimation/arrival_meter.h"

namespace mpdgram::estimation {
namespace {

TEST(FilterTest, WindowedMinimumKeepsSampleOnlyForItsWindow) {
  WindowedMinimum<3> minimum{1s};
  minimum.add_sample(TimePoint{}, 5ms);
  for (Duration time = 100ms; time < 3s; time += 100ms) {
    minimum.add_sample(TimePoint{time}, 9ms);
    ASSERT_EQ(minimum.get_value(), 5ms);
  }
  minimum.add_sample(TimePoint{3s}, 11ms);
  EXPECT_EQ(minimum.get_value(), 9ms);
  minimum.add_sample(TimePoint{1h}, 20ms);
  EXPECT_EQ(minimum.get_value(), 20ms);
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
      latest.time = to_local_time(latest.send_time, kClockOffset);
      for (int index = 0; index < burst_size; ++index) {
        latest.time += 1ms;
        ++latest.number;
        rises.push_back(meter.handle_arrival(latest));
      }
    }
  }

  static constexpr Duration kClockOffset = 7h;
  ArrivalMeter meter;
  std::vector<std::optional<Duration>> rises;
  Arrival latest{.size = 1000};
};

TEST_F(ArrivalMeterTest, OwnBurstIsNoPathDelay) {
  receive_bursts(3, 10);
  EXPECT_EQ(std::ranges::count(rises, std::optional<Duration>{0ms}), 3);
  EXPECT_EQ(std::ranges::count(rises, std::optional<Duration>{}), 27);
  EXPECT_EQ(meter.get_delay().get_mean(), kClockOffset + 1ms);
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
