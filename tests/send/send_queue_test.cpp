#include "core/send/send_queue.h"

#include <ctime>

#include <gmock/gmock.h>

namespace mpdgram::send {
namespace {

using testing::ElementsAre;

constexpr SendOptions kControl{.channel = 1, .priority = Priority::high};
constexpr SendOptions kSensor{.channel = 2};
constexpr SendOptions kVideo{.channel = 3, .priority = Priority::low};

class SendQueueTest : public testing::Test {
 protected:
  /// Each payload byte is its offset, modulo 256.
  void push_batch(SendId send_id, const SendOptions& options,
                  const std::vector<std::size_t>& sizes = {100}) {
    std::vector<std::byte> bytes(std::ranges::max(sizes));
    std::ranges::generate(bytes,
                          [offset = 0U]() mutable { return static_cast<std::byte>(offset++); });
    std::vector<Payload> payloads(sizes.size());
    std::ranges::transform(sizes, payloads.begin(),
                           [&](std::size_t size) { return Payload{bytes}.first(size); });
    queue.push_batch({}, {{}, send_id, payloads, options}, payloads, options, endpoint);
  }

  ChannelQueue& get_next_channel() { return *queue.list_next_channels().at(0); }
  QueuedBatch& get_next_batch() { return get_next_channel().get_oldest_batch(); }

  std::vector<SendId> pop_all() {
    std::vector<SendId> ids;
    while (!queue.empty()) {
      ids.push_back(get_next_batch().next_send_id);
      queue.pop_payload(get_next_channel());
    }
    return ids;
  }

  path::EndpointContext endpoint;
  SendQueue queue;
};

TEST(ShortestLifetimeTest, LongerLifetimeNeverReplacesThatOfSteadyFlow) {
  ShortestLifetime shortest;
  for (TimePoint now{1h}; now < TimePoint{1h + 5s}; now += 10ms) {
    // The short one varies, so it rarely renews its own minimum.
    const auto step = (now - TimePoint{1h}) / 10ms;
    shortest.add_batch(now, step % 7 == 0 ? 80ms + step * 1us : 250ms);
    ASSERT_LT(shortest.remaining_time, 81ms) << "step " << step;
  }
}

TEST(ShortestLifetimeTest, InheritedLifetimeOutlastsOverlapOfMove) {
  ShortestLifetime shortest;
  shortest.add_batch(TimePoint{1h}, 80ms, 0s, 1s);
  shortest.add_batch(TimePoint{1h + 1500ms}, 250ms);
  EXPECT_EQ(shortest.remaining_time, 80ms);
  shortest.add_batch(TimePoint{1h + 2s}, 250ms);
  EXPECT_EQ(shortest.remaining_time, 250ms);
}

TEST_F(SendQueueTest, BatchesOfOnePriorityLeaveInOrder) {
  push_batch(10, kVideo, {100, 200});
  push_batch(20, {.channel = 4, .priority = Priority::low}, {300});
  for (const auto& [send_id, size] : {std::pair{10U, 100U}, {11U, 200U}, {20U, 300U}}) {
    ASSERT_EQ(queue.list_next_channels().size(), 1U);
    EXPECT_EQ(get_next_batch().next_send_id, send_id);
    EXPECT_EQ(get_next_batch().is_first_datagram, send_id != 11);
    EXPECT_EQ(queue.pop_payload(get_next_channel())->get_payload().size(), size);
  }
  EXPECT_TRUE(queue.empty());
}

TEST_F(SendQueueTest, ChannelsLeaveByPriorityAndThenByDeadline) {
  push_batch(0, kVideo);
  push_batch(1, {.channel = 4, .lifetime = kMaxLifetime});
  push_batch(2, kSensor);
  push_batch(3, kControl);
  EXPECT_THAT(pop_all(), ElementsAre(3U, 2U, 1U, 0U));
}

TEST_F(SendQueueTest, BatchPassesNoEarlierOneOfItsSubchannel) {
  push_batch(0, kSensor);
  push_batch(1, {.channel = 1, .priority = Priority::low, .subchannel = 1});
  push_batch(2, {.channel = 1, .priority = Priority::low, .lifetime = kMaxLifetime});
  push_batch(3, kControl);
  EXPECT_EQ(queue.find_channel(kSensor)->get_preemption_time(), TimePoint{kDefaultLifetime});
  EXPECT_EQ(queue.find_channel(kControl)->get_oldest_batch().next_send_id, 2U);
  EXPECT_EQ(queue.find_channel(kControl)->get_preemption_time(), TimePoint{kDefaultLifetime / 3});
  EXPECT_THAT(pop_all(), ElementsAre(2U, 3U, 0U, 1U));
}

TEST_F(SendQueueTest, LowerPriorityIsNotOfferedWhileItsChannelWaits) {
  push_batch(0, kControl);
  push_batch(1, {.channel = 1});
  EXPECT_EQ(queue.list_next_channels().size(), 1U);
  EXPECT_EQ(get_next_channel().get_preemption_time(), TimePoint{kDefaultLifetime});
}

TEST_F(SendQueueTest, OnlyAnotherPriorityComesBetweenDatagramsOfBatch) {
  push_batch(0, {.channel = 4, .lifetime = kMaxLifetime}, {100, 100});
  queue.pop_payload(get_next_channel());
  push_batch(2, kSensor);
  push_batch(3, kControl);
  EXPECT_THAT(pop_all(), ElementsAre(3U, 1U, 2U));
}

TEST_F(SendQueueTest, ByteCountIncludesHigherPriorities) {
  push_batch(0, kVideo, {1000});
  push_batch(1, kSensor);
  EXPECT_EQ(queue.get_bytes(Priority::high), 0);
  EXPECT_EQ(queue.get_bytes(Priority::normal), 100 + wire::kDataPacketOverhead);
  EXPECT_EQ(queue.get_bytes(Priority::low), 1100 + 2 * wire::kDataPacketOverhead);
  queue.pop_payload(get_next_channel());
  EXPECT_EQ(queue.get_bytes(Priority::normal), 0);
  EXPECT_EQ(queue.get_bytes(Priority::low), 1000 + wire::kDataPacketOverhead);
}

TEST_F(SendQueueTest, LaterDeadlineIsAheadOnlyOnTheSameChannel) {
  push_batch(0, {.channel = 4, .lifetime = kMaxLifetime});
  EXPECT_EQ(queue.get_bytes_ahead(kSensor, TimePoint{kDefaultLifetime}), 0U);
  EXPECT_EQ(queue.get_bytes_ahead(kSensor, TimePoint{kMaxLifetime}), count_packet_bytes(100));
  EXPECT_EQ(queue.get_bytes_ahead({.channel = 4}, {}), count_packet_bytes(100));
}

TEST_F(SendQueueTest, OnlyEarlierDeadlinesOfAnotherChannelAreAhead) {
  push_batch(0, {.channel = 4, .lifetime = kDefaultLifetime / 2});
  push_batch(1, {.channel = 4, .lifetime = kMaxLifetime}, {50'000});
  EXPECT_EQ(queue.get_bytes_ahead(kSensor, TimePoint{kDefaultLifetime}), count_packet_bytes(100));
}

TEST_F(SendQueueTest, OwnWaitOfBatchDoesNotAdvanceItsPreemption) {
  push_batch(0, {.channel = 1, .priority = Priority::low});
  push_batch(1, {.channel = 1, .lifetime = kDefaultLifetime / 2});
  queue.pop_payload(get_next_channel());
  push_batch(2, kControl);
  EXPECT_EQ(get_next_channel().get_preemption_time(), TimePoint{kDefaultLifetime / 3});
}

TEST_F(SendQueueTest, ManySubchannelsCostLittleMoreThanOne) {
  const auto measure_processor_time = [this](int subchannel_count) {
    constexpr std::size_t kBatchCount = 8000;
    const std::clock_t start_time = std::clock();
    for (std::size_t index = 0; index < kBatchCount; ++index) {
      push_batch(index, {.subchannel = static_cast<std::uint16_t>(index % subchannel_count)});
    }
    const std::vector<SendId> ids = pop_all();
    EXPECT_EQ(ids.size(), kBatchCount);
    EXPECT_TRUE(std::ranges::is_sorted(ids));
    return std::clock() - start_time;
  };
  // A time per packet that is linear in the subchannels gives a ratio of over 1,000.
  EXPECT_LT(measure_processor_time(8000), 50 * measure_processor_time(1) + CLOCKS_PER_SEC / 20);
}

TEST_F(SendQueueTest, LongLifetimeExpectsRecentTrafficToContinue) {
  push_batch(0, kSensor, {1000});
  pop_all();
  EXPECT_EQ(queue.get_bytes_ahead({.lifetime = kMaxLifetime}, TimePoint{kMaxLifetime}), 0U);
  EXPECT_GT(queue.estimate_passing_bytes({}, {.lifetime = kMaxLifetime}, 9000), 1000U);
  EXPECT_LT(queue.estimate_passing_bytes({}, {.lifetime = kMaxLifetime}, 100), 1000U);
  EXPECT_EQ(queue.estimate_passing_bytes({}, {.priority = Priority::high, .lifetime = kMaxLifetime},
                                         9000),
            0U);
  EXPECT_EQ(queue.estimate_passing_bytes({}, {}, 9000), 0U);
}

TEST_F(SendQueueTest, EmptyPayloadKeepsQueueNonEmpty) {
  push_batch(0, kControl, {0});
  EXPECT_FALSE(queue.empty());
}

TEST_F(SendQueueTest, FragmentsConsumeMessageFromItsStart) {
  push_batch(0, kSensor, {2500, 50});
  ChannelQueue& channel = get_next_channel();
  queue.advance_offset(channel, 1000);
  queue.advance_offset(channel, 1000);
  EXPECT_EQ(channel.get_remaining_payload().size(), 500);
  EXPECT_EQ(channel.get_remaining_payload().front(), std::byte{2000 % 256});
  EXPECT_EQ(queue.get_bytes(Priority::low), 550 + 2 * wire::kDataPacketOverhead);
  queue.pop_payload(channel);
  EXPECT_EQ(channel.get_remaining_payload().size(), 50);
  EXPECT_EQ(queue.get_bytes(Priority::low), 50 + wire::kDataPacketOverhead);
}

TEST(CountPacketsTest, OnlyPayloadAboveLimitIsFragmented) {
  constexpr std::size_t kFragmentSize = kMaxPayloadSize - wire::kFragmentOverhead;
  EXPECT_EQ(count_packets(0), 1);
  EXPECT_EQ(count_packets(kMaxPayloadSize), 1);
  EXPECT_EQ(count_packets(kMaxPayloadSize + 1), 2);
  EXPECT_EQ(count_packets(3 * kFragmentSize), 3);
  EXPECT_EQ(count_packets(3 * kFragmentSize + 1), 4);
}

}  // namespace
}  // namespace mpdgram::send
