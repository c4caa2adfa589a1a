// The model of a path, fed with the packets of a first-in first-out link.

#include <cmath>
#include <random>

#include <gtest/gtest.h>

#include "core/path/estimation/path_model.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::estimation {
namespace {

class PathModelTest : public testing::Test {
 protected:
  SentPacket make_packet() {
    return {.number = next_number++, .send_time = now, .size = packet_size};
  }

  /// Sends `train_count` trains of `length` packets, and acknowledges each packet at once.
  void send_trains(int train_count, int length, Duration interval) {
    for (; train_count > 0; --train_count, now += interval) {
      for (int index = 0; index < length; ++index) {
        SentPacket packet = make_packet();
        model.predict_next(packet);
        busy_end = std::max(busy_end, now) + from_seconds(packet_size / rate);
        const double jitter_share = std::uniform_real_distribution{}(random);
        const TimePoint departure = std::max(now, busy_end - from_seconds(burst_size / rate));
        arrival = std::max(arrival,
                           to_peer_time(departure, delay + scale_duration(jitter, jitter_share)));
        model.add_sample(now, packet, arrival, jitter / 4);
        shaper = model.get_shaper() ? model.get_shaper() : shaper;
      }
    }
  }

  std::uint16_t packet_size = 1000;
  double rate = 1e6;
  double burst_size = 0;  ///< Of a shaper.
  Duration delay = 7h;    ///< Includes the clock offset.
  Duration jitter{};
  TimePoint now{1h};
  TimePoint busy_end;
  PeerTime arrival;
  PacketNumber next_number = 0;
  std::minstd_rand random{1};
  PathModel model;
  std::optional<TokenBucket> shaper;
};

TEST_F(PathModelTest, TrainsRevealLinkRateWhichOutlastsIdlePeriod) {
  send_trains(5, 10, 40ms);
  EXPECT_NEAR(model.get_capacity(now), rate, 0.05 * rate);
  EXPECT_NEAR(model.get_capacity(now + 10s), rate, 0.05 * rate);
}

TEST_F(PathModelTest, ShortPausesBetweenTrainsDoNotRaiseRate) {
  jitter = 8ms;
  send_trains(5, 100, 200ms);
  send_trains(300, 3, 3300us);
  EXPECT_LT(model.get_capacity(now), 1.15 * rate);
}

TEST_F(PathModelTest, JitterProvesNoRateAboveThatOfLink) {
  jitter = 24ms;
  for (unsigned seed = 1; seed <= 50; ++seed) {
    random.seed(seed * 1'000'003);
    model = {};
    send_trains(50, 4, 60ms);
    EXPECT_LT(model.get_proven_rate(now), rate) << "seed " << seed;
    send_trains(1, 200, 1s);
    EXPECT_GT(model.get_proven_rate(now), 0.8 * rate) << "seed " << seed;
  }
}

TEST_F(PathModelTest, JitterBetweenSmallPacketsDisprovesNoRate) {
  jitter = 24ms;
  for (int round = 0; round < 2000; ++round) {
    packet_size = 1200;
    send_trains(1, 1, 40ms);
    packet_size = 100;
    send_trains(1, 3, 40ms);
    ASSERT_GT(model.get_capacity(now), rate / 2) << "round " << round;
  }
}

TEST_F(PathModelTest, PacedStreamDoesNotConfirmRateThatIsFarTooLow) {
  rate = 30e3;
  send_trains(5, 10, 1s);
  rate = 1e6;
  send_trains(300, 1, 10ms);
  EXPECT_GT(model.get_capacity(now), 2 * packet_size / 0.010);
}

TEST_F(PathModelTest, MeasuresShaperThatBecomesEmptyRepeatedly) {
  rate = 100e3;
  burst_size = 16e3;
  jitter = 2ms;
  for (int cycle = 0; cycle < 3; ++cycle) {
    send_trains(20, 4, 30ms);
    send_trains(100, 2, 30ms);
  }
  EXPECT_NEAR(shaper.value().rate, rate, 0.05 * rate);
  EXPECT_NEAR(shaper.value().depth, burst_size, 0.15 * burst_size);
  for (int second = 0; second < 30; ++second) {
    send_trains(33, 2, 30ms);
    ASSERT_NEAR(model.get_source_rate(now), rate, 0.05 * rate) << second;
  }
  send_trains(2000, 2, 30ms);
  EXPECT_GT(model.get_source_rate(now), 2 * rate);
}

TEST_F(PathModelTest, TrafficAboveRateOfShaperEndsItsLimit) {
  rate = 100e3;
  burst_size = 16e3;
  for (int cycle = 0; cycle < 3; ++cycle) {
    send_trains(20, 4, 30ms);
    send_trains(100, 2, 30ms);
  }
  ASSERT_LT(model.get_link_rate(now), 110e3);
  rate = 4e6;
  send_trains(200, 10, 30ms);
  EXPECT_GT(model.get_link_rate(now), 300e3);
}

TEST_F(PathModelTest, PublishedRateStaysBelowShaperWithDeepBucket) {
  constexpr double kPublishedShare = 0.8;  // As in RatePublisher.
  constexpr double kEncoderShare = 0.9;
  constexpr Duration kFrameInterval = 40ms;
  rate = 1.5e6 / 8;
  burst_size = 32e3;
  double max_published_rate = 0;
  for (const TimePoint end_time = now + 50s; now < end_time;) {
    const double published_rate = kPublishedShare * model.get_source_rate(now);
    max_published_rate = std::max(max_published_rate, published_rate);
    const double frame_size = kEncoderShare * published_rate * to_seconds(kFrameInterval);
    send_trains(1, static_cast<int>(std::ceil(frame_size / packet_size)), kFrameInterval);
  }
  expect_known_issue("The published rate exceeds a shaper", max_published_rate <= rate,
                     "it reached " + std::to_string(8 * max_published_rate) + " bit/s");
}

TEST_F(PathModelTest, SourceThatKeepsBucketNearlyEmptyFindsShaper) {
  constexpr Duration kFrameInterval = 33ms;
  rate = 1.5e6 / 8;
  burst_size = 32e3;
  packet_size = 1280;
  const TimePoint start_time = now;
  for (double unsent_size = 0; now < start_time + 50s;) {
    const double published_rate = 0.8 * model.get_source_rate(now);
    ASSERT_TRUE(now < start_time + 10s || published_rate <= rate) << to_seconds(now - start_time);
    // An encoder at 90% of that rate, with headers and varying frames.
    const double share = std::uniform_real_distribution{0.87, 1.07}(random);
    unsent_size += share * published_rate * to_seconds(kFrameInterval);
    const int packet_count = static_cast<int>(unsent_size / packet_size);
    unsent_size -= packet_count * packet_size;
    send_trains(1, packet_count, kFrameInterval);
  }
}

TEST(ShaperMeterTest, RateLimitOutlastsTwoStrayMeasurementsButNotThree) {
  constexpr double kRate = 100e3;
  ShaperMeter meter;
  const TimePoint now{1h};
  const auto add_packets = [&](int count, Duration arrival_spacing, Duration queue_delay) {
    for (int index = 0; index < count; ++index) {
      std::ignore = meter.add_sample({.time = now,
                                      .arrival_spacing = arrival_spacing,
                                      .size = 1000,
                                      .is_consecutive = true,
                                      .queue_delay = queue_delay});
    }
  };
  for (int cycle = 0; cycle < 2; ++cycle) {
    std::ignore = meter.add_sample({.time = now, .arrival_spacing = 1s, .size = 1000});
    add_packets(16, 0ms, 0ms);
    add_packets(5, 10100us, 20ms);
  }
  ASSERT_NEAR(meter.limit_rate(now, 1e9), kRate, 0.05 * kRate);
  add_packets(1, 50ms, 20ms);
  add_packets(1, 90ms, 20ms);
  EXPECT_NEAR(meter.limit_rate(now, 1e9), kRate, 0.05 * kRate);
  add_packets(1, 60ms, 20ms);
  EXPECT_EQ(meter.limit_rate(now, 1e9), 1e9);
}

TEST(ShaperMeterTest, LinkThatSpeedsUpDuringMeasurementIsNoShaper) {
  ShaperMeter meter;
  const TimePoint now{1h};
  const auto add_packets = [&](int count, Duration arrival_spacing, Duration queue_delay,
                               Duration jitter) {
    for (int index = 0; index < count; ++index) {
      std::ignore = meter.add_sample({.time = now,
                                      .arrival_spacing = arrival_spacing,
                                      .size = 1000,
                                      .is_consecutive = true,
                                      .queue_delay = queue_delay,
                                      .jitter = jitter});
    }
  };
  add_packets(5, 10100us, 30ms, 0ms);
  add_packets(12, 10100us, 30ms, 3ms);  // The jitter prolongs the second measurement.
  std::ignore = meter.add_sample({.time = now, .arrival_spacing = 30ms, .size = 1000});
  add_packets(30, 400us, 0ms, 0ms);
  add_packets(2, 8ms, 10ms, 0ms);  // A brief stall.
  EXPECT_EQ(meter.limit_rate(now, 1e9), 1e9);
}

TEST_F(PathModelTest, ConstantOrVaryingLinkIsNoShaper) {
  for (const double slow_rate : {100e3, 100e3, 150e3, 80e3, 120e3, 60e3, 100e3}) {
    rate = slow_rate;
    send_trains(10, 8, 200ms);
    rate = 1e6;
    send_trains(10, 30, 100ms);
  }
  send_trains(50, 100, 200ms);
  EXPECT_FALSE(shaper);
}

TEST_F(PathModelTest, JitterIsNotMistakenForSlowLink) {
  jitter = 30ms;
  send_trains(300, 5, 33ms);
  EXPECT_GT(model.get_capacity(now), 0.8 * rate);
  send_trains(10, 100, 1s);
  EXPECT_NEAR(model.get_capacity(now), rate, 0.15 * rate);
}

TEST_F(PathModelTest, SparsePacketsAreNotMistakenForSlowLink) {
  send_trains(100, 1, 40ms);
  EXPECT_GT(model.get_capacity(now), rate);
  EXPECT_EQ(model.get_link().get_test_time(), kDistantPast);
}

TEST_F(PathModelTest, JitterOfSmallPairsIsNotMistakenForSlowLink) {
  packet_size = 100;
  rate = 1e9;
  send_trains(20, 1, 100ms);
  send_trains(1, 1, 0ms);
  delay += 3ms;
  send_trains(1, 1, 1s);
  EXPECT_GT(model.get_capacity(now), 1e6);
}

TEST_F(PathModelTest, RateFollowsDipAndReturnsToMeanWithoutSamples) {
  send_trains(50, 30, 100ms);
  rate /= 10;
  send_trains(1, 30, 300ms);
  EXPECT_LT(model.get_capacity(now - 300ms), 2 * rate);
  EXPECT_GT(model.get_capacity(now + 3s), 5 * rate);
}

TEST_F(PathModelTest, EvenTrafficDisprovesRateThatIsTooLow) {
  rate = 40e3;
  send_trains(10, 10, 300ms);
  rate = 100e6;
  send_trains(100, 1, 6ms);
  EXPECT_GT(model.get_capacity(now), 0.95 * packet_size / 0.006);
}

TEST_F(PathModelTest, LinkIsCertainlyFastOnlyAfterManyRecentPairs) {
  constexpr double kFastRate = 10e6;
  rate = 10 * kFastRate;
  send_trains(1, 2, 0ms);
  EXPECT_LT(model.get_link().get_min_rate(now), kFastRate);
  send_trains(1, 50, 1ms);
  EXPECT_GT(model.get_link().get_min_rate(now), kFastRate);
  EXPECT_LT(model.get_link().get_min_rate(now + 1s), kFastRate);

  rate = 500e3;  // A shaper has started to delay whole bursts.
  send_trains(1, 4, 0ms);
  EXPECT_LT(model.get_link().get_min_rate(now), kFastRate);
}

TEST_F(PathModelTest, BacklogCountsOutstandingPackets) {
  send_trains(5, 10, 40ms);
  SentPackets packets;
  for (int index = 0; index < 30; ++index) {
    packets.add_packet(make_packet());
  }
  model.predict_outstanding(now, packets, arrival);
  EXPECT_NEAR(to_milliseconds(model.get_backlog(now)), 30, 2);
  EXPECT_NEAR(to_milliseconds(model.predict_arrival(now) - to_peer_time(now, delay)), 31, 2);
  EXPECT_EQ(model.get_backlog(now + 35ms), 0ms);
}

TEST_F(PathModelTest, OwnQueueIsNoCrossDelayButRiseOfPathDelayIs) {
  send_trains(5, 50, 100ms);
  EXPECT_LT(model.get_queue_delay(), 2ms);
  delay += 40ms;
  send_trains(2, 1, 100ms);
  EXPECT_NEAR(to_milliseconds(model.get_queue_delay()), 40, 2);
  EXPECT_NEAR(to_milliseconds(model.predict_arrival(now) - to_peer_time(now, delay)), 0, 2);
  EXPECT_EQ(model.get_backlog(now), 0ms);
}

TEST_F(PathModelTest, ThroughputBoundsRateOfLinkThatReleasesPacketsTogether) {
  rate = 1e12;
  send_trains(100, 20, 40ms);  // 500,000 bytes per second.
  EXPECT_GT(model.get_source_rate(now), 500e3);
  EXPECT_LT(model.get_source_rate(now), 1000e3);
  EXPECT_LT(model.get_capacity(now), 6000e3);
}

}  // namespace
}  // namespace mpdgram::estimation
