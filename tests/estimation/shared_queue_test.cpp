#include <array>
#include <memory>
#include <random>

#include <gtest/gtest.h>

#include "core/path/estimation/queue_correlator.h"

namespace mpdgram::estimation {
namespace {

Duration draw_jitter(std::mt19937& random, Duration maximum) {
  return scale_duration(maximum, std::uniform_real_distribution{}(random));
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
    return is_shared(now, first);
  }

  bool is_shared(TimePoint time, const QueueSignature& signature) const {
    return correlator.count_partners(time, signature, 1).count > 0;
  }

  std::mt19937 random{1};
  TimePoint now{1h};
  QueueCorrelator correlator;
  QueueSignature first;
  std::unique_ptr<QueueSignature> second = std::make_unique<QueueSignature>();
};

TEST_F(QueueCorrelatorTest, DetectsSharedQueueWithinTwoSecondsUntilSamplesAreStale) {
  EXPECT_TRUE(detect_sharing(true));
  EXPECT_TRUE(is_shared(now, *second));
  EXPECT_FALSE(is_shared(now + 5s, first));
}

TEST_F(QueueCorrelatorTest, FindsOverloadedPartnerBehindEnoughOthers) {
  std::array<QueueSignature, 6> others;
  others.back().set_overloaded(true);
  for (QueueSignature& other : others) {
    correlator.add_signature(other);
  }
  for (int interval = 0; interval < 30; ++interval, now += 100ms) {
    const Duration delay = 10ms + draw_jitter(random, 30ms);
    first.add_sample(now, delay, {});
    for (QueueSignature& other : others) {
      other.add_sample(now, delay, {});
    }
  }
  EXPECT_EQ(correlator.count_partners(now, first, 3).overloaded_count, 1);
  others[4].set_overloaded(true);
  EXPECT_EQ(correlator.count_partners(now, first, 3).overloaded_count, 2);
  others.back().set_overloaded(false);
  EXPECT_EQ(correlator.count_partners(now, first, 3).overloaded_count, 1);
}

TEST_F(QueueCorrelatorTest, SharingHoldsWhileQueueStandsAndEndsWithIt) {
  ASSERT_TRUE(detect_sharing(true));
  ASSERT_TRUE(correlator.check_sharing(now, first));
  const auto run_with_delay = [this](Duration queue_delay) {
    for (const TimePoint end_time = now + 20s; now < end_time; now += 10ms) {
      first.add_sample(now, queue_delay, {});
      second->add_sample(now, queue_delay, {});
    }
  };
  run_with_delay(30ms);
  ASSERT_FALSE(is_shared(now, first));
  EXPECT_TRUE(correlator.check_sharing(now, first));
  run_with_delay(0ms);
  EXPECT_FALSE(correlator.check_sharing(now, first));
}

TEST_F(QueueCorrelatorTest, SharingEndsIfJitterExplainsRemainingDelay) {
  ASSERT_TRUE(detect_sharing(true));
  ASSERT_TRUE(correlator.check_sharing(now, first));
  for (const TimePoint end_time = now + 20s; now < end_time; now += 10ms) {
    first.add_sample(now, 8ms, {});
    second->add_sample(now, 8ms, {});
  }
  EXPECT_FALSE(correlator.check_sharing(now, first));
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
  EXPECT_FALSE(is_shared(now, first));
}

}  // namespace
}  // namespace mpdgram::estimation
