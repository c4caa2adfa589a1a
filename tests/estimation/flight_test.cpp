// What a sender learns from acknowledgements.

#include <map>
#include <random>

#include <gmock/gmock.h>

#include "core/path/estimation/black_hole_detector.h"
#include "core/path/estimation/delay_predictor.h"
#include "core/path/estimation/loss_detector.h"

namespace mpdgram::estimation {
namespace {

/// Packets 0 to 3 have 1,000 bytes each and were sent together. Only packet 0 has high priority.
class FlightTest : public testing::Test {
 protected:
  using Fates = std::map<PacketNumber, PacketFate>;
  using enum PacketFate;

  FlightTest() {
    for (PacketNumber number = 0; number < 4; ++number) {
      flight.add_packet({.number = number,
                         .send_time = kSendTime,
                         .size = 1000,
                         .priority = number == 0 ? Priority::high : Priority::low});
    }
  }

  /// `states` has one digit per packet, from `greatest` downwards.
  std::optional<SentPacket> acknowledge_packets(PacketNumber greatest, const std::string& states) {
    const auto length = static_cast<std::uint8_t>(states.size());
    return flight.handle_ack_vector(
        greatest, {std::stoull(states, nullptr, 2) << (64U - length), length}, record_fate);
  }

  static constexpr TimePoint kSendTime{1h};
  Flight flight;
  DelayPredictor predictor;
  Fates fates;
  std::function<void(const SentPacket&, PacketFate)> record_fate = [this](const SentPacket& packet,
                                                                          PacketFate fate) {
    EXPECT_TRUE(fates.emplace(packet.number, fate).second);
  };
};

TEST_F(FlightTest, PriorityCountsOnlyItsOwnAndHigherPriorityBytes) {
  EXPECT_EQ(flight.get_bytes(Priority::normal), 1000U);
  EXPECT_EQ(flight.get_bytes(Priority::low), 4000U);
  flight.discard_before(kNever);
  EXPECT_EQ(flight.get_bytes(), 0U);
}

TEST_F(FlightTest, PacketIsLostOnlyIfReportedMissingAndNotLaterReceived) {
  EXPECT_EQ(acknowledge_packets(3, "100").value().number, 3U);
  flight.resolve_overtaken(kSendTime, record_fate);
  EXPECT_FALSE(acknowledge_packets(3, "110"));
  flight.resolve_overtaken(kNever, record_fate);
  EXPECT_EQ(fates, (Fates{{0, unknown}, {1, lost}, {2, acknowledged}, {3, acknowledged}}));
  EXPECT_EQ(flight.get_data_packet_count(), 0U);
}

TEST_F(FlightTest, PacketThatNothingHasOvertakenStaysOutstanding) {
  acknowledge_packets(1, "11");
  flight.resolve_overtaken(kNever, record_fate);
  EXPECT_EQ(flight.get_outstanding(0).number, 2U);
  EXPECT_EQ(flight.get_bytes(), 2000U);
}

TEST_F(FlightTest, PredictedArrivalIncludesQueueOfOutstandingPackets) {
  predictor.handle_arrival(*acknowledge_packets(0, "1"), kSendTime + 25ms,
                           {.elapsed_time = 5ms, .time_per_byte = 1us}, flight);
  EXPECT_EQ(predictor.predict_arrival(kSendTime, 1000, flight), kSendTime + 24ms);
  EXPECT_EQ(predictor.predict_arrival(kSendTime + 1s, 1000, flight), kSendTime + 1020ms);
}

TEST_F(FlightTest, QueueDelayIsDelayAboveMinimumLessExcess) {
  predictor.handle_arrival(*acknowledge_packets(0, "1"), kSendTime + 20ms, {}, flight);
  predictor.handle_arrival(*acknowledge_packets(1, "1"), kSendTime + 70ms, {.excess_delay = 10ms},
                           flight);
  EXPECT_EQ(predictor.get_queue_delay(), 40ms);
}

TEST_F(FlightTest, SaturatedElapsedTimeIsNoDelaySample) {
  predictor.handle_arrival(*acknowledge_packets(0, "1"), kSendTime + 2s, {wire::kMaxElapsedTime},
                           flight);
  EXPECT_FALSE(predictor.has_sample());
}

class LossDetectorTest : public testing::Test {
 protected:
  /// Returns the share of `packet_count` packets after which the path counted as lossy.
  double measure_lossy_share(int packet_count, double loss_ratio) {
    double lossy_count = 0;
    for (int index = 0; index < packet_count; ++index) {
      const std::size_t lost_count = std::bernoulli_distribution{loss_ratio}(random) ? 1 : 0;
      detector.handle_feedback(now += 5ms, 1 - lost_count, lost_count);
      lossy_count += detector.is_lossy() ? 1 : 0;
    }
    return lossy_count / packet_count;
  }

  std::mt19937 random{1};
  TimePoint now;
  LossDetector detector;
};

TEST_F(LossDetectorTest, LossWithinPromiseRarelyCountsAsLossy) {
  EXPECT_LT(measure_lossy_share(100'000, 0.005), 0.05);
}

TEST_F(LossDetectorTest, DetectsAndMeasuresLossAndItsEnd) {
  EXPECT_GT(measure_lossy_share(2000, 0.05), 0.85);
  EXPECT_NEAR(detector.get_loss_ratio(), 0.05, 0.02);
  EXPECT_LT(measure_lossy_share(2000, 0), 0.5);
}

TEST_F(LossDetectorTest, EndedOutageLeavesDecayingRiskAndNoLossRatio) {
  detector.handle_feedback(now, 1, 50);
  EXPECT_FALSE(detector.is_lossy());
  EXPECT_GT(detector.get_outage_risk(now), 10 * detector.get_outage_risk(now + 10min));
}

TEST(BlackHoleDetectorTest, SuspectsOnceWhenOnlySmallPacketsArriveAfterLargeLosses) {
  for (const int loss_count : {1, 3, 10}) {
    BlackHoleDetector detector;
    for (int index = 0; index < loss_count; ++index) {
      detector.handle_lost(1300);
    }
    for (int index = 0; index < 20; ++index) {
      detector.handle_acknowledged(0);
    }
    EXPECT_TRUE(detector.poll_detection()) << loss_count;
    EXPECT_FALSE(detector.poll_detection());
  }
}

TEST(BlackHoleDetectorTest, IgnoresLossWhileLargePacketsArrive) {
  BlackHoleDetector detector;
  for (int index = 0; index < 100; ++index) {
    detector.handle_lost(1300);
    detector.handle_acknowledged(200);
    detector.handle_acknowledged(1300);
  }
  EXPECT_FALSE(detector.poll_detection());
}

}  // namespace
}  // namespace mpdgram::estimation
