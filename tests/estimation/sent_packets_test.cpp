// What a sender learns from acknowledgements.

#include <map>
#include <random>

#include <gmock/gmock.h>

#include "core/path/estimation/black_hole_detector.h"
#include "core/path/estimation/loss_detector.h"
#include "core/path/estimation/path_model.h"

namespace mpdgram::estimation {
namespace {

constexpr TimePoint kSendTime{1h};
constexpr PeerTime kPeerSendTime = to_peer_time(kSendTime, 7h);

/// Packets 0 to 3 have 1,000 bytes each and were sent together.
class SentPacketsTest : public testing::Test {
 protected:
  using Statuses = std::map<PacketNumber, PacketStatus>;
  using Arrivals = std::map<PacketNumber, std::optional<PeerTime>>;
  using enum PacketStatus;

  SentPacketsTest() {
    for (PacketNumber number = 0; number < 4; ++number) {
      packets.add_packet({.number = number, .send_time = kSendTime, .size = 1000, .is_data = true});
    }
  }

  /// `states` has one digit per packet, from `greatest` downwards.
  void acknowledge_packets(PacketNumber greatest, const std::string& states,
                           const std::vector<wire::ArrivalAgeTicks>& ages = {}) {
    const auto length = static_cast<std::uint8_t>(states.size());
    packets.handle_report({kPeerSendTime + 50ms,
                           greatest,
                           {std::stoull(states, nullptr, 2) << (64U - length), length},
                           ages},
                          [this](const SentPacket& packet, std::optional<PeerTime> time) {
                            EXPECT_TRUE(arrivals.emplace(packet.number, time).second);
                          });
  }

  void resolve_packets(TimePoint send_time) {
    packets.resolve_packets(send_time, [this](const SentPacket& packet) {
      EXPECT_TRUE(statuses.emplace(packet.number, packet.status).second);
    });
  }

  SentPackets packets;
  Arrivals arrivals;
  Statuses statuses;
};

TEST_F(SentPacketsTest, DiscardedPacketsLeaveFlight) {
  EXPECT_EQ(packets.get_bytes_in_flight(), 4000U);
  packets.discard_before(kNever);
  EXPECT_EQ(packets.get_bytes_in_flight(), 0U);
}

TEST_F(SentPacketsTest, PacketIsLostOnlyIfReportedMissingAndNotLaterReceived) {
  acknowledge_packets(3, "100");
  resolve_packets(kSendTime);
  acknowledge_packets(3, "110");
  resolve_packets(kNever);
  EXPECT_EQ(statuses, (Statuses{{1, missing}, {2, acknowledged}, {3, acknowledged}}));
  EXPECT_EQ(packets.get_count_in_flight(), 0U);
}

TEST_F(SentPacketsTest, PacketThatNothingHasOvertakenStaysOutstanding) {
  acknowledge_packets(1, "11");
  resolve_packets(kNever);
  EXPECT_EQ(packets.get_outstanding(0).number, 2U);
  EXPECT_EQ(packets.get_bytes_in_flight(), 2000U);
}

TEST_F(SentPacketsTest, RepeatedReportGivesOneArrivalPerPacketAndNoTimeForUnknownAge) {
  const std::vector ages{wire::ArrivalAgeTicks{1000}, wire::kUnknownArrivalAge};
  acknowledge_packets(2, "111", ages);
  acknowledge_packets(2, "111", ages);
  EXPECT_EQ(arrivals, (Arrivals{{0, std::nullopt}, {1, std::nullopt}, {2, kPeerSendTime + 30ms}}));
}

class LossDetectorTest : public testing::Test {
 protected:
  /// Returns the share of `packet_count` packets after which the path counted as lossy.
  double measure_lossy_share(int packet_count, double loss_ratio) {
    double lossy_count = 0;
    for (int index = 0; index < packet_count; ++index) {
      detector.add_resolution(now += 5ms, std::bernoulli_distribution{loss_ratio}(random));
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
  measure_lossy_share(50, 1);
  measure_lossy_share(1, 0);
  EXPECT_FALSE(detector.is_lossy());
  EXPECT_GT(detector.get_outage_risk(now, 50ms), 10 * detector.get_outage_risk(now + 10min, 50ms));
}

TEST_F(LossDetectorTest, DroppedEndOfBurstIsLossAndNoOutage) {
  for (int index = 0; index < 10; ++index) {
    detector.add_resolution(now, true);
  }
  measure_lossy_share(1, 0);
  EXPECT_TRUE(detector.is_lossy());
  EXPECT_EQ(detector.get_outage_risk(now, 50ms), 0);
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
