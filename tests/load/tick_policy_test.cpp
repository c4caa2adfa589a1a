#include "core/endpoint/tick_policy.h"

#include <gtest/gtest.h>

namespace mpdgram::load {
namespace {

using namespace std::chrono_literals;

class TickPolicyTest : public testing::Test {
 protected:
  void apply_load(std::size_t packets_per_millisecond) {
    for (const TimePoint end_time = now + 100ms; now < end_time;) {
      now += 1ms;
      policy.handle_read(now, packets_per_millisecond);
    }
  }

  TimePoint now;
  endpoint::TickPolicy policy{now};
};

TEST_F(TickPolicyTest, WakesPerPacketAtLowLoad) {
  apply_load(1);
  EXPECT_EQ(policy.get_next_tick(), kNever);
}

TEST_F(TickPolicyTest, TicksAtHighLoad) {
  policy.handle_urgent_traffic(now);
  apply_load(50);
  EXPECT_EQ(policy.get_next_tick(), now + endpoint::TickPolicy::kTickInterval);
}

TEST_F(TickPolicyTest, TickShortensAsLoadGrows) {
  for (const auto& [load, interval] : {std::pair{5, 2000us}, {128, 1000us}, {1000, 500us}}) {
    apply_load(load);
    EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(policy.get_interval()), interval);
  }
}

TEST_F(TickPolicyTest, UrgentTrafficShortensTheCurrentTickAndThoseOfTwoSeconds) {
  apply_load(50);
  ASSERT_EQ(policy.get_mode(), endpoint::TickMode::relaxed);
  policy.handle_urgent_traffic(now);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(policy.get_next_tick(), now + endpoint::TickPolicy::kTickInterval);
    apply_load(50);
  }
  EXPECT_EQ(policy.get_mode(), endpoint::TickMode::relaxed);
}

TEST_F(TickPolicyTest, StopsTickingWhenLoadEnds) {
  apply_load(50);
  apply_load(0);
  EXPECT_FALSE(policy.is_ticking());
}

}  // namespace
}  // namespace mpdgram::load
