#include <functional>
#include <memory>
#include <random>

#include <gtest/gtest.h>

#include "core/path/estimation/queue_correlator.h"
#include "core/path/estimation/surge_detector.h"

namespace mpdgram::estimation {
namespace {

/// Maps the time since the start of a test to a queue delay.
using DelayCurve = std::function<Duration(Duration)>;

Duration draw_jitter(std::mt19937& random, Duration maximum) {
  return scale_duration(maximum, std::uniform_real_distribution{}(random));
}

/// Feeds 20,000 samples per second for `duration`, and returns the first estimate of a surge.
std::optional<double> find_surge(Duration duration, Duration jitter, const DelayCurve& get_delay) {
  SurgeDetector detector;
  std::mt19937 random{1};
  for (Duration time{}; time < duration; time += 50us) {
    detector.add_sample(TimePoint{time}, get_delay(time) + draw_jitter(random, jitter));
    if (const auto share = detector.get_rate_factor(TimePoint{time})) {
      EXPECT_EQ(detector.get_rate_factor(TimePoint{time + 1s}), std::nullopt);
      return share;
    }
  }
  return std::nullopt;
}

TEST(SurgeDetectorTest, EstimatesFittingShareBeforeQueueReachesDeadline) {
  for (const double share : {0.3, 0.7}) {
    const auto get_delay = [=](Duration time) {
      return scale_duration(std::max<Duration>(time - 1s, 0s), 1 - share);
    };
    EXPECT_NEAR(find_surge(1080ms, 5ms, get_delay).value(), share, 0.1);
  }
}

TEST(SurgeDetectorTest, IgnoresHeavyJitter) {
  EXPECT_EQ(find_surge(20s, 30ms, [](Duration /*time*/) { return 0ms; }), std::nullopt);
}

TEST(SurgeDetectorTest, IgnoresStepInBaseDelay) {
  EXPECT_EQ(find_surge(2s, 5ms, [](Duration time) { return time < 1005ms ? 0ms : 15ms; }),
            std::nullopt);
}

class QueueCorrelatorTest : public testing::Test {
 protected:
  QueueCorrelatorTest() {
    correlator.add_signature(first);
    correlator.add_signature(*second);
  }

  /// Samples both subflows for 2 s, behind queues whose delays change randomly every 100 ms.
  bool detect_sharing(bool is_same_queue, Duration own_busy_time = {}) {
    for (int interval = 0; interval < 20; ++interval) {
      const Duration first_delay = 10ms + draw_jitter(random, 30ms);
      const Duration second_delay = is_same_queue ? first_delay : 10ms + draw_jitter(random, 30ms);
      for (int index = 0; index < 10; ++index, now += 10ms) {
        first.add_sample(now, first_delay + draw_jitter(random, 5ms), own_busy_time);
        second->add_sample(now, second_delay + draw_jitter(random, 5ms), own_busy_time);
      }
    }
    return correlator.is_shared(now, first);
  }

  std::mt19937 random{1};
  TimePoint now{1h};
  QueueCorrelator correlator;
  QueueSignature first;
  std::unique_ptr<QueueSignature> second = std::make_unique<QueueSignature>();
};

TEST_F(QueueCorrelatorTest, DetectsSharedQueueWithinTwoSecondsUntilSamplesAreStale) {
  EXPECT_TRUE(detect_sharing(true));
  EXPECT_TRUE(correlator.is_shared(now, *second));
  EXPECT_FALSE(correlator.is_shared(now + 5s, first));
}

TEST_F(QueueCorrelatorTest, IndependentQueuesAreRarelyFlagged) {
  int flagged_count = 0;
  for (int trial = 0; trial < 500; ++trial) {
    flagged_count += detect_sharing(false) ? 1 : 0;
  }
  EXPECT_LE(flagged_count, 5);
}

TEST_F(QueueCorrelatorTest, QueuesThatOwnTrafficExplainsAreNotShared) {
  EXPECT_FALSE(detect_sharing(true, 10ms));
}

TEST_F(QueueCorrelatorTest, DestroyedSignatureIsRemoved) {
  ASSERT_TRUE(detect_sharing(true));
  second.reset();
  EXPECT_FALSE(correlator.is_shared(now, first));
}

}  // namespace
}  // namespace mpdgram::estimation
