// A stall of either host is not a dead path.

#include <gtest/gtest.h>

#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kPrimaryAndMeteredBackup = R"(
  path = [{name = "primary", delay_ms = 20, jitter_ms = 3, loss_percent = 0.1, rate_mbps = 20},
          {name = "backup", delay_ms = 30, jitter_ms = 3, loss_percent = 0.1, rate_mbps = 8, priority = 1, metered = true}])";
constexpr std::string_view kLocalPrimaryAndMeteredBackup = R"(
  path = [{name = "primary"}, {name = "backup", priority = 1, metered = true}])";
constexpr std::string_view kEvenUplink = "traffic = [{rate_pps = 200}]";
constexpr std::string_view kEvenDownlink = R"(traffic = [{rate_pps = 200, direction = "down"}])";
constexpr std::string_view kDrivenVideo =
    "traffic = [{rate_pps = 300, burst = 10}]\ngroup = [{driven = true}]";
/// The host runs for 89% of the time.
constexpr std::string_view kGatewayStalls =
    R"(event = [{at_s = 1, gateway = 0, action = "stall", stall_ms = [1, 50], interval_s = 0.2}])";
constexpr std::string_view kRobotStalls =
    R"(event = [{at_s = 1, action = "stall", stall_ms = [1, 50], interval_s = 0.2}])";

double get_backup_share(const Report& report) {
  return report.get_number("/paths/backup/wire_bytes") /
         report.get_number("/paths/primary/wire_bytes");
}

class MeteredBackupTest : public testing::TestWithParam<std::string_view> {};

INSTANTIATE_TEST_SUITE_P(Traffic, MeteredBackupTest,
                         testing::Values(kEvenUplink, kEvenDownlink, kMixedTraffic, kDrivenVideo),
                         [](const auto& test) { return std::to_string(test.index); });

TEST_P(MeteredBackupTest, CarriesAlmostNothingWhileEitherHostStalls) {
  for (const std::string_view paths : {kPrimaryAndMeteredBackup, kLocalPrimaryAndMeteredBackup}) {
    for (const std::string_view stalls : {kGatewayStalls, kRobotStalls}) {
      const Report report =
          simulate_parts({"duration_s = 12\nrobots = 3", paths, GetParam(), stalls});
      EXPECT_LT(get_backup_share(report), 0.025) << paths << stalls;
      EXPECT_GE(report.get_on_time_ratio(), 0.997) << paths << stalls;
    }
  }
}

TEST_P(MeteredBackupTest, KeepsThePromiseAfterThePrimaryDies) {
  const Report report = simulate_parts(
      {"duration_s = 5\nrobots = 80", kPrimaryAndMeteredBackup, GetParam(),
       R"(event = [{at_s = 3, spread_s = 1, path = "primary", state = "blackhole"}])"});
  EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(MeteredBackupLimitTest, BackupWithLittleSpareCapacityKeepsThePromise) {
  const Report report = simulate_parts({"duration_s = 5\nrobots = 150", kDrivenVideo, R"(
    path = [{name = "primary", delay_ms = 20, jitter_ms = 3, rate_mbps = 20},
            {name = "backup", delay_ms = 30, jitter_ms = 3, rate_mbps = 3.5, priority = 1, metered = true}]
    event = [{at_s = 3, spread_s = 1, path = "primary", state = "blackhole"}])"});
  EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), kPromisedRatio);
}

TEST(MeteredBackupLimitTest, MixedLifetimesKeepThePromise) {
  const Report report =
      simulate_parts({"duration_s = 4.1\nrobots = 120", kPrimaryAndMeteredBackup, R"(
    traffic = [{rate_pps = 200, size_bytes = 300}, {rate_pps = 200, burst = 10, lifetime_ms = 1000}]
    event = [{at_s = 2.5, spread_s = 0.5, path = "primary", state = "blackhole"}])"});
  EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), 0.994);
}

TEST(MeteredBackupLimitTest, HighPriorityDoesNotWaitBehindHeldFrameOfItsChannel) {
  const Report report = simulate_parts({R"(
    duration_s = 4.1
    robots = 80
    group = [{driven = true}]
    traffic = [{priority = "high", rate_pps = 50, size_bytes = 200, channel = 1},
               {priority = "low", rate_pps = 200, burst = 7, channel = 1}]
    event = [{at_s = 2.5, spread_s = 0.5, path = "primary", state = "blackhole"}]
    path = [{name = "primary", delay_ms = 40, rate_mbps = 20},
            {name = "backup", delay_ms = 8, grant_interval_ms = 10, harq_percent = 10, rate_mbps = 8.7, priority = 1, metered = true}])"});
  EXPECT_GE(report.get_number("/events/0/first_500ms_on_time_ratio"), 0.993);
}

TEST(MeteredBackupLimitTest, LongLifetimesOutlastLongStalls) {
  const Report report = simulate_parts(
      {"duration_s = 20\nrobots = 2\ndeadline_ms = 1000", kLocalPrimaryAndMeteredBackup,
       kEvenUplink,
       R"(event = [{at_s = 1, gateway = 0, action = "stall", stall_ms = 200, interval_s = 1}])"});
  EXPECT_LT(get_backup_share(report), 0.01);
  EXPECT_EQ(report.get_on_time_ratio(), 1);
}

TEST(HostStallTest, ShortStallsOfBothHostsLoseNothingAndResetNothing) {
  const Report report = simulate_parts({"duration_s = 60\ngateways = 2", kMixedTraffic,
                                        R"(
    path = [{name = "a", delay_ms = 15}, {name = "b", delay_ms = 25}]
    event = [{at_s = 1, gateway = 0, action = "stall", stall_ms = [1, 30], interval_s = 0.3},
             {at_s = 1, gateway = 1, action = "stall", stall_ms = [1, 30], interval_s = 0.3},
             {at_s = 1, action = "stall", stall_ms = [1, 30], interval_s = 0.3}])"});
  EXPECT_EQ(report.get_on_time_ratio(), 1);
  for (const auto& [reason, count] : report.get_value("/resets/robot").items()) {
    EXPECT_EQ(count, 0) << reason;
  }
}

}  // namespace
}  // namespace mpdgram::simulator
