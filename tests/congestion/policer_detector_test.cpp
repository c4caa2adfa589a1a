#include "core/path/congestion/policer_detector.h"

#include <functional>
#include <random>

#include <gtest/gtest.h>

namespace mpdgram::congestion {
namespace {

using LossRule = std::function<bool()>;

constexpr std::uint16_t kPacketSize = 1000;

class PolicerDetectorTest : public testing::Test {
 protected:
  /// Sends a frame of `frame_length` packets per `interval`, until a bucket is found.
  std::optional<PolicerDetector::Bucket> send_frames(Duration duration, const LossRule& is_lost) {
    const double send_rate = frame_length * kPacketSize / to_seconds(interval);
    for (const TimePoint end = now + duration; now < end;) {
      now += interval;
      for (int index = 0; index < frame_length; ++index) {
        if (is_lost()) {
          detector.add_loss(now, kPacketSize);
        } else if (const auto bucket = detector.add_delivery(now, kPacketSize, send_rate, 0)) {
          return bucket;
        }
      }
    }
    return std::nullopt;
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

  int frame_length = 20;
  Duration interval = 50ms;
  TimePoint now{1h};
  std::minstd_rand random{1};
  PolicerDetector detector;
};

TEST_F(PolicerDetectorTest, MeasuresRateFromTwoTruncatedFrames) {
  const auto bucket = send_frames(800ms, make_policer(240e3, 100e3)).value();
  EXPECT_NEAR(bucket.rate, 240e3, 25e3);
  EXPECT_EQ(bucket.depth, frame_length * kPacketSize);
  EXPECT_FALSE(bucket.is_rate_lower_bound);
}

TEST_F(PolicerDetectorTest, MeasuresRateThatEvenTrafficBarelyExceeds) {
  frame_length = 1;
  interval = 4ms;
  EXPECT_NEAR(send_frames(5s, make_policer(243e3, 10e3)).value().rate, 243e3, 1e3);
}

TEST_F(PolicerDetectorTest, MeasuresDepthThatOnlyLargeFramesExceed) {
  interval = 2s;
  const auto bucket = send_frames(10s, make_policer(400e3, 12e3)).value();
  EXPECT_EQ(bucket.depth, 12e3);
  EXPECT_TRUE(bucket.is_rate_lower_bound);
}

TEST_F(PolicerDetectorTest, OutagesAreNoPolicer) {
  frame_length = 1;
  interval = 5ms;
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(send_frames(50ms, [] { return true; }));
    EXPECT_FALSE(send_frames(100ms, [] { return false; }));
  }
}

TEST_F(PolicerDetectorTest, RandomLossIsNoPolicer) {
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
