#include "daemon/clients/rate_allocator.h"

#include <gtest/gtest.h>

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

TEST(RateAllocatorTest, GivesWhatASmallDemandLeavesToTheOthers) {
  RateAllocator allocator;
  allocator.set_demand({}, 1, 9000);
  allocator.set_demand({}, 2, 1000);
  allocator.set_demand({}, 3, 5000);
  EXPECT_EQ(allocator.get_share(1, 7000), 3000);
  EXPECT_EQ(allocator.get_share(2, 7000), 1000);
  EXPECT_EQ(allocator.get_share(3, 7000), 3000);
}

TEST(RateAllocatorTest, ForgetsDemandThatIsNotRenewed) {
  RateAllocator allocator;
  allocator.set_demand({}, 1, 9000);
  allocator.set_demand(TimePoint{1001ms}, 2, 9000);
  EXPECT_EQ(allocator.get_share(2, 7000), 7000);
}

TEST(RateAllocatorTest, SubtractsOnlyTheTrafficOfApplicationsWithoutDemand) {
  RateAllocator allocator;
  std::uint64_t total_byte_count = 1'000'000;
  for (TimePoint now; now < TimePoint{3s}; now += 10ms) {
    allocator.measure_other_traffic(now, total_byte_count);
    allocator.set_demand(now, 1, 5'000'000);
    allocator.count_sent_bytes(1, 2000);
    allocator.count_sent_bytes(2, 1250);  // 1 Mbit/s.
    total_byte_count += 3250;
  }
  EXPECT_NEAR(allocator.get_share(1, 3'000'000), 2'000'000, 20'000);
  EXPECT_EQ(allocator.get_share(1, 500'000), 0);
}

TEST(RateAllocatorTest, ShareIsIndependentOfTheRequestInterval) {
  for (const auto interval : {20ms, 300ms, 900ms, 1010ms, 3000ms}) {
    RateAllocator allocator;
    for (auto time = 0ms; time < 10s; time += interval) {
      allocator.measure_other_traffic(TimePoint{time}, 125 * time.count());  // 1 Mbit/s.
      allocator.set_demand(TimePoint{time}, 1, 5'000'000);
    }
    EXPECT_NEAR(allocator.get_share(1, 3'000'000), 2'000'000, 1000) << interval.count();
  }
}

}  // namespace
}  // namespace mpdgram::daemon
