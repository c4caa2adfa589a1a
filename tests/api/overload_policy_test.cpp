#include "runtime/driver/overload_policy.h"

#include <gtest/gtest.h>

namespace mpdgram::api {
namespace {

using namespace std::chrono_literals;

TEST(OverloadPolicyTest, KeepsEveryPacketAfterShortStall) {
  runtime::OverloadPolicy policy;
  policy.handle_read(TimePoint{0ms}, false);
  policy.handle_read(TimePoint{1000ms}, true);
  EXPECT_EQ(policy.get_drop_threshold(TimePoint{1100ms}), TimePoint::min());
}

TEST(OverloadPolicyTest, OnlyLongWaitInSocketCountsAsPathDelay) {
  constexpr TimePoint kNow{100ms};
  EXPECT_EQ(runtime::OverloadPolicy::get_reported_arrival_time(kNow, kNow - 1ms), kNow - 1ms);
  EXPECT_EQ(runtime::OverloadPolicy::get_reported_arrival_time(kNow, kNow - 40ms), kNow - 15ms);
}

TEST(OverloadPolicyTest, DropsOldPacketsUntilLastingBacklogEnds) {
  runtime::OverloadPolicy policy;
  policy.handle_read(TimePoint{0ms}, true);
  policy.handle_read(TimePoint{300ms}, true);
  EXPECT_EQ(policy.get_drop_threshold(TimePoint{300ms}), TimePoint{260ms});
  policy.handle_read(TimePoint{301ms}, false);
  EXPECT_EQ(policy.get_drop_threshold(TimePoint{301ms}), TimePoint::min());
}

}  // namespace
}  // namespace mpdgram::api
