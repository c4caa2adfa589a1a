#include "takeover/operator/health_monitor.h"

#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

using testing::FieldsAre;

class HealthMonitorTest : public testing::Test {
 protected:
  /// In each interval, both directions are offered 10 datagrams and miss `missed_count`.
  void run_intervals(int interval_count, std::uint64_t missed_count, Duration age_bound = 60ms) {
    for (int index = 0; index < interval_count; ++index) {
      monitor.count_datagrams(Direction::commands, 10, 0);
      monitor.count_datagrams(Direction::uplink, 10, missed_count);
      status.missed_command_count += missed_count;
      monitor.record_status(status, age_bound, true);
      monitor.start_interval();
    }
  }

  LeaseStatus status{.uplink_lifetime = 150ms};
  HealthMonitor monitor;
};

TEST_F(HealthMonitorTest, ReportsOutageWithinFourIntervalsAndThenRecovery) {
  run_intervals(100, 0);
  run_intervals(4, 10);
  EXPECT_THAT(monitor.get_health().commands, FieldsAre(6, MissCause::lost, testing::_));
  EXPECT_THAT(monitor.get_health().uplink, FieldsAre(6, MissCause::lost, testing::_));
  monitor.record_reset();
  EXPECT_EQ(monitor.get_health().uplink.cause, MissCause::disconnected);
  run_intervals(51, 0);
  EXPECT_EQ(monitor.get_health().commands.miss_percent, 0);
  EXPECT_EQ(monitor.get_health().uplink.miss_percent, 0);
}

TEST_F(HealthMonitorTest, ToleratesOnePercent) {
  for (int index = 0; index < 10; ++index) {
    run_intervals(12, 0);
    run_intervals(1, 1);
    EXPECT_EQ(monitor.get_health().uplink.miss_percent, 0);
  }
}

TEST_F(HealthMonitorTest, NamesCauseOfMostMisses) {
  run_intervals(10, 5);
  monitor.attribute_misses({Direction::uplink, MissCause::operator_link_full, 30});
  EXPECT_THAT(monitor.get_health().uplink,
              FieldsAre(50, MissCause::operator_link_full, testing::_));
}

TEST_F(HealthMonitorTest, AttributesMissesToDistanceOnlyWhereLifetimeIsNearlyUsed) {
  monitor.set_command_lifetime(500ms);
  run_intervals(10, 10, 142ms);
  EXPECT_EQ(monitor.get_health().uplink.cause, MissCause::too_slow);
  EXPECT_EQ(monitor.get_health().commands.cause, MissCause::lost);
}

}  // namespace
}  // namespace mpdgram::takeover
