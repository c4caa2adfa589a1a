#include "base/deadline_queue.h"

#include <gmock/gmock.h>

namespace mpdgram {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(DeadlineQueueTest, EarlierBatchesOfChannelInheritPriority) {
  DeadlineQueue<char> queue;
  queue.push_back({'a', 1, Priority::low});
  queue.push_back({'b', 2, Priority::low});
  queue.push_back({'c', 1, Priority::normal});
  queue.push_back({'d', 1, Priority::high});
  queue.push_back({'e', 1, Priority::low});
  std::vector<char> order;
  for (const Priority priority : {Priority::high, Priority::normal, Priority::low}) {
    while (const auto index =
               queue.find_first([&](const auto& entry) { return entry.priority == priority; })) {
      order.push_back(queue.extract(*index));
    }
  }
  EXPECT_THAT(order, ElementsAre('a', 'c', 'd', 'b', 'e'));
}

TEST(DeadlineQueueTest, EarlierBatchesOfChannelInheritDeadline) {
  DeadlineQueue<char> queue;
  queue.push_back({.value = 'a', .channel = 2, .deadline = TimePoint{90ms}});
  queue.push_back({.value = 'b', .channel = 1, .deadline = TimePoint{80ms}});
  queue.push_back({.value = 'c', .channel = 1, .deadline = TimePoint{50ms}});
  EXPECT_EQ(queue.get_earliest_deadline(), TimePoint{50ms});
  EXPECT_EQ(queue.pop_due(TimePoint{49ms}), std::nullopt);
  EXPECT_EQ(queue.pop_due(TimePoint{50ms}), 'b');
  EXPECT_EQ(queue.pop_due(TimePoint{50ms}), 'c');
  EXPECT_EQ(queue.pop_due(TimePoint{50ms}), std::nullopt);
}

TEST(DeadlineQueueTest, OldestBatchIsDueBeyondCapacity) {
  DeadlineQueue<char> queue;
  queue.push_back({.value = 'a', .size = 6});
  queue.push_back({.value = 'b', .size = 5});
  EXPECT_EQ(queue.pop_due({}, 10), 'a');
  EXPECT_EQ(queue.pop_due({}, 10), std::nullopt);
  EXPECT_EQ(queue.get_total_size(), 5U);
}

}  // namespace
}  // namespace mpdgram
