#include "core/endpoint/timer_heap.h"

#include <map>
#include <random>

#include <gtest/gtest.h>

namespace mpdgram::endpoint {
namespace {

TEST(TimerHeapTest, YieldsTheEarliestTimerAfterEachChange) {
  struct Timer {
    TimerHeap<int>::Handle handle = 0;
    TimePoint time = kNever;
  };
  TimerHeap<int> heap;
  std::map<int, Timer> timers;
  std::mt19937 random{1};
  for (int step = 0; step < 20'000; ++step) {
    const auto value = static_cast<int>(random() % 100);
    if (!timers.contains(value)) {
      timers[value] = {heap.add_timer(value)};
    } else if (random() % 4 == 0) {
      heap.remove_timer(timers[value].handle);
      timers.erase(value);
    } else {
      // Few distinct times make ties frequent, also with the time that a removal uses.
      const auto draw = random() % 50;
      timers[value].time = draw == 0 ? TimePoint::min() : TimePoint{Duration{draw}};
      heap.set_expiry_time(timers[value].handle, timers[value].time);
    }
    TimePoint expected_time = kNever;
    for (const auto& [other_value, timer] : timers) {
      expected_time = std::min(expected_time, timer.time);
    }
    ASSERT_EQ(heap.get_first_time(), expected_time) << "step " << step;
    if (!timers.empty()) {
      ASSERT_EQ(timers.at(heap.get_first_value()).time, expected_time) << "step " << step;
    }
  }
}

}  // namespace
}  // namespace mpdgram::endpoint
