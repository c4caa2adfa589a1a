#include "daemon/channels/discard_history.h"

#include "daemon/support.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::daemon {
namespace {

class DiscardHistoryTest : public testing::Test {
 protected:
  DiscardHistoryTest() { add_idle_readings(10); }

  /// Other packets are delivered between the readings. Returns a time that follows the last one.
  TimePoint add_busy_readings(const std::vector<std::int64_t>& discarded_counts) {
    for (const std::int64_t count : discarded_counts) {
      history.add_reading(now += 1ms, {++delivered_count, count});
    }
    return now += 1ms;
  }

  TimePoint add_idle_readings(std::int64_t discarded_count) {
    add_busy_readings({discarded_count});
    history.add_reading(now, {delivered_count, discarded_count});
    return now += 1ms;
  }

  [[nodiscard]] bool proves_arrival(TimePoint send_time) const {
    return history.excludes_discards(send_time, send_time);
  }

  DiscardHistory history;
  TimePoint now = kStart;
  std::int64_t delivered_count = 0;
};

TEST_F(DiscardHistoryTest, PacketsInFlightAreNoDiscards) {
  const TimePoint send_time = add_busy_readings({11, 12, 11});
  add_busy_readings({11, 11, 10, 13, 12, 10});
  EXPECT_TRUE(proves_arrival(send_time));
  EXPECT_FALSE(history.has_recent_discards());
}

TEST_F(DiscardHistoryTest, PacketInFlightBeforeSendDoesNotHideDiscard) {
  const TimePoint send_time = add_busy_readings({11, 11, 11});
  add_idle_readings(11);
  add_idle_readings(11);
  EXPECT_FALSE(proves_arrival(send_time));
  EXPECT_GT(history.get_decided_time(), send_time);
}

TEST_F(DiscardHistoryTest, PacketInFlightDuringTwoIdleReadingsDoesNotHideDiscard) {
  const TimePoint send_time = add_idle_readings(11);
  add_idle_readings(11);
  expect_known_issue("A firewall's rare discard can go unnoticed", !proves_arrival(send_time),
                     "the readings exclude a discard");
}

/// Of the 4,000 readings per second, each of 15 workers has 66 in the 250 ms that a datagram waits.
TEST_F(DiscardHistoryTest, ArrivalIsProvenIfEveryReadingHasPacketsInFlight) {
  const TimePoint send_time = now;
  for (int count = 0; count < 22; ++count) {
    add_busy_readings({12, 11, 13});
  }
  expect_known_issue("Some read datagrams of a UDP channel stay unknown", proves_arrival(send_time),
                     "the readings do not exclude a discard");
}

TEST_F(DiscardHistoryTest, ReadingThatIsTooLowDoesNotHideDiscard) {
  const TimePoint send_time = add_busy_readings({10});
  add_busy_readings({10, 11, 11});
  EXPECT_FALSE(proves_arrival(send_time));
}

TEST_F(DiscardHistoryTest, ReadingThatIsTooLowPreventsNoProof) {
  const TimePoint send_time = add_busy_readings({4});
  add_busy_readings({10, 10});
  EXPECT_TRUE(proves_arrival(send_time));
}

TEST_F(DiscardHistoryTest, BusyNamespaceProvesArrivalsAgainAfterDiscard) {
  const TimePoint send_time = add_busy_readings(std::vector<std::int64_t>(40, 11));
  add_busy_readings({12, 11, 11});
  EXPECT_TRUE(proves_arrival(send_time));
  EXPECT_TRUE(history.has_recent_discards());
  now += 2s;
  add_busy_readings({11});
  EXPECT_FALSE(history.has_recent_discards());
}

TEST_F(DiscardHistoryTest, PacketOnPausedCoreIsNoDiscard) {
  const TimePoint send_time = add_idle_readings(11);
  add_busy_readings({10, 10});
  EXPECT_TRUE(proves_arrival(send_time));
}

}  // namespace
}  // namespace mpdgram::daemon
