#include <deque>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/payload_pool.h"
#include "base/ring_queue.h"

namespace mpdgram {
namespace {

RC_GTEST_PROP(RingQueueProperty, BehavesLikeDeque, (const std::vector<int>& values)) {
  RingQueue<std::unique_ptr<int>> queue;
  std::deque<int> expected;
  for (const int value : values) {
    if (value % 3 == 0 && !expected.empty()) {
      const int popped = *queue.pop_front();
      RC_ASSERT(popped == expected.front());
      expected.pop_front();
    } else {
      queue.push_back(std::make_unique<int>(value));
      expected.push_back(value);
      RC_ASSERT(*queue.back() == value);
    }
    RC_ASSERT(queue.size() == expected.size());
    for (std::size_t index = 0; index < expected.size(); ++index) {
      RC_ASSERT(*queue[index] == expected[index]);
    }
  }
}

TEST(PayloadPoolTest, LiveHandlesHoldIndependentCopies) {
  PayloadPool pool;
  std::vector bytes(kMaxPayloadSize, std::byte{1});
  const auto first = pool.copy_payload(bytes);
  bytes.back() = std::byte{2};
  const auto second = pool.copy_payload(bytes);
  EXPECT_EQ(first->get_payload().back(), std::byte{1});
  EXPECT_TRUE(std::ranges::equal(second->get_payload(), bytes));
}

TEST(PayloadPoolTest, ReleasedBufferIsReusedWithoutItsOldContent) {
  PayloadPool pool;
  const std::byte* const address =
      pool.copy_payload(std::vector<std::byte>(10))->get_payload().data();
  const auto handle = pool.copy_payload({});
  EXPECT_EQ(handle->get_payload().data(), address);
  EXPECT_TRUE(handle->get_payload().empty());
}

}  // namespace
}  // namespace mpdgram
