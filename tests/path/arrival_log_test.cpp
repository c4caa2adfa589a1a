#include "core/path/arrival_log.h"

#include <gmock/gmock.h>

namespace mpdgram::path {
namespace {

using testing::ElementsAre;
using wire::kMaxArrivalAges;
using wire::kUnknownArrivalAge;

class ArrivalLogTest : public testing::Test {
 protected:
  static constexpr TimePoint kNow{1h};
  ArrivalLog log;
};

TEST_F(ArrivalLogTest, MissingPacketHasUnknownAgeUntilItArrives) {
  log.add_arrival(100, kNow - 9ms);
  log.add_arrival(102, kNow - 5ms);
  EXPECT_THAT(log.make_ages(kNow, 102), ElementsAre(5ms, kUnknownArrivalAge, 9ms));
  log.add_arrival(101, kNow - 1ms);
  EXPECT_THAT(log.make_ages(kNow, 103), ElementsAre(kUnknownArrivalAge, 5ms, 1ms, 9ms));
}

TEST_F(ArrivalLogTest, ReportsEachArrivalTwice) {
  log.add_arrival(100, kNow - 9ms);
  log.handle_report_sent();
  log.add_arrival(101, kNow - 5ms);
  EXPECT_THAT(log.make_ages(kNow, 101), ElementsAre(5ms, 9ms));
  log.handle_report_sent();
  EXPECT_THAT(log.make_ages(kNow, 101), ElementsAre(5ms));
  log.handle_report_sent();
  EXPECT_FALSE(log.has_unreported());
  EXPECT_THAT(log.make_ages(kNow, 101), ElementsAre());
}

TEST_F(ArrivalLogTest, AgesAreClampedToWireRange) {
  log.add_arrival(100, kNow - 1min);
  log.add_arrival(101, kNow + 1ms);
  EXPECT_THAT(log.make_ages(kNow, 101), ElementsAre(0ms, kUnknownArrivalAge));
}

TEST_F(ArrivalLogTest, PacketsOutsideWindowLeaveNoAges) {
  for (PacketNumber number = 100; number < 200; ++number) {
    log.add_arrival(number, kNow - 9ms);
  }
  log.add_arrival(1000, kNow - 5ms);
  log.add_arrival(1000 - kMaxArrivalAges, kNow - 1ms);
  wire::ArrivalAges expected_ages(kMaxArrivalAges, kUnknownArrivalAge);
  expected_ages.front() = 5ms;
  EXPECT_EQ(log.make_ages(kNow, 1000), expected_ages);
}

TEST_F(ArrivalLogTest, ReportIsDueBeforeMissingPacketsDisplaceArrivals) {
  for (const PacketNumber number : {PacketNumber{100}, 99 + kMaxArrivalAges}) {
    log.add_arrival(number, kNow);
    log.request_report(kNow, 50ms);
  }
  EXPECT_EQ(log.get_due_time(), kNow);
}

TEST_F(ArrivalLogTest, EarliestRequestSetsDueTimeUntilReport) {
  for (const Duration delay : {50ms, 20ms, 80ms}) {
    log.request_report(kNow, delay);
  }
  EXPECT_EQ(log.get_due_time(), kNow + 20ms);
  log.handle_report_sent();  // On another subflow, which does not confirm this one.
  EXPECT_EQ(log.get_due_time(), kNow + 20ms);
  log.cancel_report();
  EXPECT_EQ(log.get_due_time(), kNever);
}

TEST_F(ArrivalLogTest, ReportIsDueBeforeLogOverflows) {
  for (std::size_t count = 1; count < kMaxArrivalAges; ++count) {
    log.request_report(kNow, 100ms);
  }
  EXPECT_EQ(log.get_due_time(), kNow);
  log.cancel_report();
  log.request_report(kNow, 100ms);
  EXPECT_EQ(log.get_due_time(), kNow + 100ms);
}

}  // namespace
}  // namespace mpdgram::path
