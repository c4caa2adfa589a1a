#include "lab/emulation/packet_queue.h"

#include <set>

#include <gtest/gtest.h>

#include "lab/emulation/random_stream.h"

namespace mpdgram::emulation {
namespace {

TEST(PacketQueueTest, MatchesAnOrderedSetUnderRandomOperations) {
  RandomStream random{1, RandomPurpose::propagation, {}};
  PacketQueue queue;
  std::set<std::pair<TimePoint, std::uint32_t>> expected;
  for (std::uint32_t serial = 0; serial < 50'000; ++serial) {
    if (expected.empty() || random.draw_bernoulli(0.5)) {
      const TimePoint time{std::chrono::microseconds{10} * (random.draw_integer() % 100)};
      queue.push_packet({.time = time, .serial = serial});
      expected.emplace(time, serial);
    } else {
      ASSERT_EQ(queue.pop_packet().serial, expected.begin()->second);
      expected.erase(expected.begin());
    }
    ASSERT_EQ(queue.get_next_time(), expected.empty() ? kNever : expected.begin()->first);
  }
}

}  // namespace
}  // namespace mpdgram::emulation
