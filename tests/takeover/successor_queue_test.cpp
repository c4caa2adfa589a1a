#include "takeover/operator/successor_queue.h"

#include <ctime>

#include "takeover/offline_robot.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

/// Passes 2 * kMaxBatchSize datagrams through a queue, in pairs of batches of `batch_size` on two
/// channels. The second batch arrives before the end of the first. Returns the processor time.
std::clock_t measure_queue_time(std::size_t batch_size) {
  OfflineStation station{kStart};
  Link link{{station.get_endpoint(), LinkId{}}, "g"};
  const RelayReceiver receiver;
  const BatchGuard batches;
  SuccessorQueue queue{receiver, batches};
  std::array<SequenceNumber, 2> held_counts{};
  std::array<SequenceNumber, 2> released_counts{};
  const auto add_datagrams = [&](ChannelId channel, std::size_t count) {
    for (; count > 0; --count) {
      const std::uint64_t sequence{held_counts.at(channel)++};
      queue.hold_datagram(link, {.deadline = kStart + 1s},
                          {.sequence = sequence,
                           .channel = channel,
                           .starts_batch = sequence % batch_size == 0,
                           .ends_batch = (sequence + 1) % batch_size == 0});
      while (const auto held = queue.release_datagram(kStart)) {
        EXPECT_EQ(held->datagram.sequence, released_counts.at(held->datagram.channel)++);
      }
      EXPECT_EQ(released_counts.at(channel), (sequence + 1) / batch_size * batch_size);
    }
  };
  const std::clock_t start_time = std::clock();
  while (held_counts[0] < kMaxBatchSize) {
    add_datagrams(0, batch_size - 1);
    add_datagrams(1, batch_size);
    add_datagrams(0, 1);
  }
  return std::clock() - start_time;
}

TEST(SuccessorQueueTest, TimePerDatagramDoesNotGrowWithBatchSize) {
  EXPECT_LT(measure_queue_time(kMaxBatchSize), 20 * measure_queue_time(2) + CLOCKS_PER_SEC / 20);
}

}  // namespace
}  // namespace mpdgram::takeover
