#include "core/path/congestion/policer_model.h"

#include <functional>
#include <random>

#include <gtest/gtest.h>

namespace mpdgram::congestion {
namespace {

using LossRule = std::function<bool()>;

constexpr std::uint16_t kPacketSize = 1300;

class PolicerModelTest : public testing::Test {
 protected:
  /// Sends a frame of `frame_length` packets per `interval` for `duration`, or until a measurement
  /// if `stops_early`. Returns the latest measured bucket.
  std::optional<PolicerModel::Bucket> send_frames(Duration duration, const LossRule& is_lost,
                                                  bool stops_early = true) {
    using enum estimation::PacketStatus;
    const double send_rate = frame_length * kPacketSize / to_seconds(interval);
    std::optional<PolicerModel::Bucket> bucket;
    for (const TimePoint end = now + duration; now < end && !(bucket && stops_early);) {
      now += interval;
      for (int index = 0; index < frame_length; ++index) {
        const estimation::SentPacket packet{
            .send_time = now, .size = kPacketSize, .status = is_lost() ? missing : acknowledged};
        if (model.add_resolution(now, packet, send_rate, has_queue)) {
          bucket = model.get_bucket();
        }
      }
    }
    return bucket;
  }

  LossRule make_random_loss(double ratio) {
    return [this, ratio] { return std::bernoulli_distribution{ratio}(random); };
  }
  LossRule make_policer(double rate, double depth) {
    return [=, this, tokens = depth, time = now]() mutable {
      tokens = std::min(depth, tokens + rate * to_seconds(now - std::exchange(time, now)));
      const bool is_lost = tokens < kPacketSize;
      tokens -= is_lost ? 0 : kPacketSize;
      return is_lost;
    };
  }

  bool has_queue = false;
  int frame_length = 20;
  Duration interval = 50ms;
  TimePoint now{1h};
  std::minstd_rand random{1};
  PolicerModel model;
};

TEST_F(PolicerModelTest, MeasuresRateAndDepthFromTruncatedFrames) {
  const auto bucket = send_frames(1s, make_policer(240e3, 100e3), false).value();
  EXPECT_NEAR(bucket.rate, 240e3, 5e3);
  EXPECT_NEAR(bucket.depth, 100e3, 3e3);
}

TEST_F(PolicerModelTest, MeasuresRateThatEvenTrafficBarelyExceeds) {
  frame_length = 1;
  interval = 5ms;
  EXPECT_NEAR(send_frames(5s, make_policer(252e3, 10e3)).value().rate, 252e3, 1e3);
}

TEST_F(PolicerModelTest, MeasuresDepthThatOnlyLargeFramesExceed) {
  interval = 2s;
  const auto bucket = send_frames(10s, make_policer(400e3, 12e3)).value();
  EXPECT_NEAR(bucket.depth, 11e3, 1e3);
  EXPECT_GT(bucket.rate_error, 0.1);
}

TEST_F(PolicerModelTest, ImpreciseRateGrowsSlowlyUntilBatchIsRefused) {
  interval = 2s;
  const auto bucket = send_frames(10s, make_policer(400e3, 12e3)).value();
  const auto measure_growth = [&](PolicerModel copy) {
    const auto packets_per_second = static_cast<int>(bucket.rate / kPacketSize);
    for (int index = 0; index < packets_per_second; ++index) {
      copy.handle_packet_sent(now, kPacketSize);
    }
    return copy.get_rate() - model.get_rate();
  };
  const double growth_without_refusal = measure_growth(model);
  model.handle_refusal();
  EXPECT_GT(growth_without_refusal, 0);
  EXPECT_LT(growth_without_refusal, measure_growth(model) / 3);
}

TEST_F(PolicerModelTest, LaterLossDoesNotHideTruncatedKeyframe) {
  bool is_measured = false;
  const auto send_packets = [&](int count, estimation::PacketStatus status) {
    for (; count > 0; --count) {
      is_measured |= model.add_resolution(
          now, {.send_time = now, .size = kPacketSize, .status = status}, 100e3, false);
    }
  };
  send_packets(11, estimation::PacketStatus::acknowledged);
  send_packets(14, estimation::PacketStatus::missing);
  now += 5ms;
  send_packets(1, estimation::PacketStatus::acknowledged);
  send_packets(1, estimation::PacketStatus::missing);
  now += 50ms;
  send_packets(5, estimation::PacketStatus::acknowledged);
  EXPECT_TRUE(is_measured);
}

TEST_F(PolicerModelTest, PauseThatFillsBucketDoesNotLowerMeasuredRate) {
  const LossRule policer = make_policer(240e3, 100e3);
  for (const Duration pause : {3000ms, 1700ms, 0ms}) {
    send_frames(450ms, policer, false);
    now += pause;
  }
  EXPECT_NEAR(model.get_bucket().rate, 240e3, 12e3);  // The mean rate is 60e3.
}

TEST_F(PolicerModelTest, RandomLossDoesNotLowerKnownRate) {
  model.set_bucket(now, {.rate = 530e3, .depth = 100e3});
  send_frames(60s, make_random_loss(0.003), false);
  EXPECT_GT(model.get_bucket().rate, 520e3);
}

TEST_F(PolicerModelTest, RateStaysBoundedAfterPolicerHasEnded) {
  model.set_bucket(now, {.rate = kMinRate});
  for (const TimePoint end = now + 30s; now < end; now += 2ms) {
    model.handle_packet_sent(now, 2 * kPacketSize);
  }
  EXPECT_GT(model.get_rate(), 100e6 / 8);
  EXPECT_LT(model.get_rate(), 10e9 / 8);
}

TEST_F(PolicerModelTest, LossesAtFullBufferAreNoPolicer) {
  const LossRule buffer = make_policer(240e3, 100e3);
  has_queue = true;
  EXPECT_FALSE(send_frames(2s, buffer));
  has_queue = false;
  EXPECT_FALSE(send_frames(50ms, [count = 0]() mutable { return count++ == 0; }));
}

TEST_F(PolicerModelTest, OutagesAreNoPolicer) {
  frame_length = 1;
  interval = 5ms;
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(send_frames(50ms, [] { return true; }));
    EXPECT_FALSE(send_frames(100ms, [] { return false; }));
  }
}

TEST_F(PolicerModelTest, RandomLossIsNoPolicer) {
  for (const double ratio : {0.003, 0.05}) {
    EXPECT_FALSE(send_frames(10s, make_random_loss(ratio)));
  }
  frame_length = 1;
  interval = 4ms;
  for (const double ratio : {0.003, 0.05}) {
    EXPECT_FALSE(send_frames(10s, make_random_loss(ratio)));
  }
}

}  // namespace
}  // namespace mpdgram::congestion
