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
  apply_load(50);
  EXPECT_EQ(policy.get_next_tick(), now + endpoint::TickPolicy::kTickInterval);
}

TEST_F(TickPolicyTest, StopsTickingWhenLoadEnds) {
  apply_load(50);
  apply_load(0);
  EXPECT_FALSE(policy.is_ticking());
}

}  // namespace
}  // namespace mpdgram::load
