#include "core/subflow/mtu_prober.h"

#include <map>
#include <random>

#include <gtest/gtest.h>

#include "base/packet_io.h"

namespace mpdgram::subflow {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRtt = 50ms;

/// A prober on a path that drops probes above `max_size`, and others at random.
struct ProbedPath {
  void advance_time(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 5ms) {
      for (auto reply = replies.begin(); reply != replies.end() && reply->first <= now;
           reply = replies.erase(reply)) {
        prober.handle_sync_ack(now, kRtt, reply->second);
      }
      while (const auto size = prober.poll_probe(now, kRtt, ++number)) {
        sent_byte_count += *size;
        const double loss_ratio =
            *size > MtuProber::kReferenceSize ? large_loss_ratio : small_loss_ratio;
        if (*size <= max_size && !std::bernoulli_distribution{loss_ratio}(engine)) {
          replies.emplace(now + kRtt, number);
        }
      }
      lowest_limit = std::min(lowest_limit, prober.get_limit());
    }
  }

  std::size_t max_size = kMaxPacketSize;
  double small_loss_ratio = 0;  ///< Of a round trip.
  double large_loss_ratio = 0;
  std::mt19937 engine;
  TimePoint now;
  MtuProber prober{now, kMaxPacketSize};
  PacketNumber number = 0;
  std::multimap<TimePoint, PacketNumber> replies;
  std::size_t sent_byte_count = 0;
  std::size_t lowest_limit = kMaxPacketSize;
};

TEST(MtuProberTest, OneRoundValidatesOrdinaryPath) {
  ProbedPath path;
  EXPECT_EQ(path.prober.get_limit(), kMaxPacketSize);
  EXPECT_EQ(path.prober.get_validated_size(), 0U);
  path.advance_time(1s);
  EXPECT_EQ(path.prober.get_validated_size(), kMaxPacketSize);
  EXPECT_EQ(path.sent_byte_count, kMaxPacketSize + MtuProber::kReferenceSize);
  EXPECT_EQ(path.prober.get_next_timeout(), kNever);
}

TEST(MtuProberTest, DataExceedsBaseSizeOnlyOnceItIsValidatedForTheRoute) {
  ProbedPath path;
  EXPECT_EQ(path.prober.get_data_size(), MtuProber::kUnvalidatedLimit);
  path.advance_time(kRtt + 5ms);
  EXPECT_EQ(path.prober.get_data_size(), kMaxPacketSize);
  path.max_size = 1392;
  path.prober.handle_route_change(path.now);
  EXPECT_EQ(path.prober.get_tentative_size(), 0U);
  for (int step = 0; step < 600; ++step, path.advance_time(5ms)) {
    ASSERT_LE(path.prober.get_data_size(), path.max_size) << step;
    ASSERT_GE(path.prober.get_data_size(), MtuProber::kUnvalidatedLimit) << step;
  }
  EXPECT_EQ(path.prober.get_data_size(), path.max_size);
}

TEST(MtuProberTest, TentativeSizeEndsAfterTwoFailuresUnlessDataHasPassed) {
  for (const bool has_data_passed : {false, true}) {
    ProbedPath path{.max_size = 1252};
    EXPECT_EQ(path.prober.get_tentative_size(), MtuProber::kTentativeLimit);
    if (has_data_passed) {
      path.prober.confirm_tentative_size();
    }
    path.advance_time(3 * kRtt);
    EXPECT_EQ(path.prober.get_tentative_size(), has_data_passed ? MtuProber::kTentativeLimit : 0);
  }
}

TEST(MtuProberTest, FindsEveryLimitExactly) {
  for (std::size_t size = 548; size < kMaxPacketSize; ++size) {
    ProbedPath path{.max_size = size};
    path.advance_time(2500ms);
    ASSERT_EQ(path.prober.get_limit(), size);
    ASSERT_EQ(path.prober.get_validated_size(), size);
  }
}

TEST(MtuProberTest, FindsLimitsBelowAssumedOne) {
  for (std::size_t size = MtuProber::kMinLimit; size < MtuProber::kAssumedLimit; ++size) {
    ProbedPath path{.max_size = size};
    path.advance_time(6s);
    ASSERT_EQ(path.prober.get_limit(), size);
  }
}

TEST(MtuProberTest, LocalLimitAppliesAtOnce) {
  ProbedPath path{.max_size = 1252};
  path.prober.lower_limit(path.now, 1252);
  EXPECT_EQ(path.prober.get_limit(), 1252U);
  path.advance_time(1s);
  EXPECT_EQ(path.prober.get_validated_size(), 1252U);
  EXPECT_EQ(path.sent_byte_count, 1252 + MtuProber::kReferenceSize);
}

TEST(MtuProberTest, TrueIcmpReportShortensSearch) {
  ProbedPath path{.max_size = 1252};
  path.prober.handle_reported_limit(path.now, 1252);
  path.advance_time(8 * kRtt);
  EXPECT_EQ(path.prober.get_limit(), 1252U);
}

TEST(MtuProberTest, FalseIcmpReportDoesNotLowerLimit) {
  ProbedPath path;
  for (int count = 0; count < 100; ++count) {
    path.prober.handle_reported_limit(path.now, 600);
    path.advance_time(100ms);
  }
  EXPECT_EQ(path.lowest_limit, kMaxPacketSize);
}

TEST(MtuProberTest, FindsIncreaseWithinFiveSecondsWhileDatagramsNeedIt) {
  ProbedPath path{.max_size = 1000};
  const auto offer_datagrams = [&](int second_count) {
    for (int count = 0; count < second_count; ++count) {
      path.prober.record_demand(path.now, 1300);
      path.advance_time(1s);
    }
  };
  offer_datagrams(600);
  EXPECT_EQ(path.prober.get_limit(), 1000U);
  path.max_size = kMaxPacketSize;
  offer_datagrams(5);
  EXPECT_EQ(path.prober.get_limit(), kMaxPacketSize);
}

TEST(MtuProberTest, RandomLossDoesNotLowerLimit) {
  for (const std::size_t size : {std::size_t{1252}, kMaxPacketSize}) {
    for (unsigned seed = 0; seed < 500; ++seed) {
      // 30% loss in each direction.
      ProbedPath path{size, 0.51, 0.51, std::mt19937{seed}};
      path.advance_time(60s);
      ASSERT_EQ(path.lowest_limit, size) << "seed " << seed;
    }
  }
}

TEST(MtuProberTest, SizeDependentLossDoesNotLowerLimit) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    ProbedPath path{.large_loss_ratio = 0.9, .engine = std::mt19937{seed}};
    path.advance_time(30s);
    ASSERT_EQ(path.lowest_limit, kMaxPacketSize) << "seed " << seed;
  }
}

TEST(MtuProberTest, OutageDoesNotLowerLimit) {
  ProbedPath path{.max_size = 0};
  path.advance_time(60s);
  EXPECT_EQ(path.lowest_limit, kMaxPacketSize);
}

TEST(MtuProberTest, DetectsDecreaseAfterRestart) {
  ProbedPath path;
  for (const std::size_t size : {1472, 1330, 1000}) {
    path.max_size = size;
    path.prober.restart_search(path.now);
    path.advance_time(3s);
    EXPECT_EQ(path.prober.get_limit(), size);
  }
}

TEST(MtuProberTest, DetectsDecreaseDuringSearch) {
  ProbedPath path{.max_size = 1330};
  path.advance_time(1200ms);
  path.max_size = 1000;
  path.advance_time(10s);
  EXPECT_EQ(path.prober.get_limit(), 1000U);
}

TEST(MtuProberTest, RaisesLimitAfterIncrease) {
  ProbedPath path{.max_size = 1000};
  path.advance_time(3s);
  path.max_size = kMaxPacketSize;
  path.advance_time(31s);
  EXPECT_EQ(path.prober.get_limit(), kMaxPacketSize);
}

}  // namespace
}  // namespace mpdgram::subflow
