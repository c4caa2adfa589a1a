#include <gtest/gtest.h>

#include "core/send/sparse_channel_detector.h"

namespace mpdgram::send {
namespace {

TEST(SparseChannelTest, StopStaysSparseBesideFloodOnAnotherSubchannel) {
  constexpr double kLinkRate = 250'000;
  SparseChannelDetector detector;
  TimePoint now;
  bool is_flood_sparse = true;
  for (int index = 0; index < 500; ++index) {
    is_flood_sparse = detector.classify_offer(now += 2ms, {.subchannel = 2}, 1200, kLinkRate);
  }
  EXPECT_FALSE(is_flood_sparse);
  EXPECT_TRUE(detector.classify_offer(now, {.subchannel = 3}, 100, kLinkRate));
}

}  // namespace
}  // namespace mpdgram::send
