#include "core/send/placement.h"

#include <gtest/gtest.h>

namespace mpdgram::send {
namespace {

TEST(PlacementTest, BacklogAndPacketFitBufferOf50Milliseconds) {
  const TimePoint now{1h};
  QueuedBatch batch;
  batch.lifetime = kDefaultLifetime;
  batch.deadline = now + batch.lifetime;
  const auto compute_wait = [&](Duration link_time) {
    PathEstimates estimates{{.backlog = 35ms, .link_time = link_time}};
    return keep_ready_paths(now, batch, SendQueue{}, estimates).value();
  };
  EXPECT_EQ(compute_wait(1ms), 0ms);
  EXPECT_LT(35ms + 20ms - compute_wait(20ms), 50ms);
}

}  // namespace
}  // namespace mpdgram::send
