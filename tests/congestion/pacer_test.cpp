#include "core/path/congestion/pacer.h"

#include <gtest/gtest.h>

namespace mpdgram::congestion {
namespace {

class PacerTest : public testing::Test {
 protected:
  /// Sends packets that cost 1 ms each for as long as the pacer allows, and returns their count.
  int send_burst(Priority priority) {
    int packet_count = 0;
    for (; pacer.get_transmit_time(priority) < now; ++packet_count) {
      pacer.handle_packet_sent(now, 1ms, priority);
    }
    return packet_count;
  }

  TimePoint now{1h};
  Pacer pacer;
};

TEST_F(PacerTest, MeanRateEqualsLimitAtAnyFrameInterval) {
  send_burst(Priority::low);
  for (const Duration interval : {1ms, 8ms, 25ms}) {
    int packet_count = 0;
    for (const TimePoint end = now + 1s; now < end;) {
      now += interval;
      packet_count += send_burst(Priority::low);
    }
    EXPECT_EQ(packet_count, 1000);
  }
}

TEST_F(PacerTest, IdleTimeEarnsBoundedCredit) {
  send_burst(Priority::low);
  now += 1s;
  const int packet_count = send_burst(Priority::low);
  EXPECT_GT(packet_count, 0);
  EXPECT_LT(packet_count * 1ms, kDefaultLifetime / 2);
  now += 1h;
  EXPECT_EQ(send_burst(Priority::low), packet_count);
}

TEST_F(PacerTest, PacketDelaysOnlyItsOwnAndLowerPriorities) {
  pacer.handle_packet_sent(now, 1s, Priority::normal);
  EXPECT_LE(pacer.get_transmit_time(Priority::high), now);
  EXPECT_GT(pacer.get_transmit_time(Priority::normal), now);
  EXPECT_GT(pacer.get_transmit_time(Priority::low), pacer.get_transmit_time(Priority::normal));
}

TEST_F(PacerTest, AdmissionResumesByTransmitTime) {
  EXPECT_GT(pacer.get_admissible_cost(now, Priority::low), 0s);
  pacer.handle_packet_sent(now, 1s, Priority::low);
  EXPECT_LT(pacer.get_admissible_cost(now, Priority::low), 0s);
  EXPECT_GT(pacer.get_admissible_cost(now, Priority::normal), 0s);
  EXPECT_GT(pacer.get_admissible_cost(pacer.get_transmit_time(Priority::low), Priority::low), 0s);
}

TEST_F(PacerTest, DeferralAffectsLowPriorityMostAndHighPriorityNever) {
  pacer.defer_traffic(now, 200ms);
  EXPECT_EQ(pacer.get_transmit_time(Priority::low), now + 200ms);
  EXPECT_LT(pacer.get_transmit_time(Priority::normal), now + 200ms);
  EXPECT_GT(pacer.get_transmit_time(Priority::normal), now);
  EXPECT_LE(pacer.get_transmit_time(Priority::high), now);
}

TEST_F(PacerTest, ScalingChangesWaitsButNotCredit) {
  pacer.handle_packet_sent(now, 1ms, Priority::high);
  const TimePoint high_priority_time = pacer.get_transmit_time(Priority::high);
  pacer.defer_traffic(now, 200ms);
  pacer.scale_waits(now, 0.25);
  EXPECT_EQ(pacer.get_transmit_time(Priority::low), now + 50ms);
  EXPECT_EQ(pacer.get_transmit_time(Priority::high), high_priority_time);
}

TEST_F(PacerTest, CancelledDeferralKeepsCostOfSentPackets) {
  pacer.handle_packet_sent(now, 500ms, Priority::low);
  const TimePoint transmit_time = pacer.get_transmit_time(Priority::low);
  pacer.defer_traffic(now, 100ms);
  pacer.handle_packet_sent(now, 1ms, Priority::high);
  pacer.cancel_deferral();
  EXPECT_EQ(pacer.get_transmit_time(Priority::low), transmit_time + 1ms);
  EXPECT_LT(pacer.get_transmit_time(Priority::normal), now);
}

}  // namespace
}  // namespace mpdgram::congestion
