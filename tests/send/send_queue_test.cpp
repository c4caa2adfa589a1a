#include "core/send/send_queue.h"

#include <gmock/gmock.h>

namespace mpdgram::send {
namespace {

class SendQueueTest : public testing::Test {
 protected:
  /// Each payload byte is its offset, modulo 256.
  void push_batch(SendId send_id, Priority priority, const std::vector<std::size_t>& sizes) {
    std::vector<std::byte> bytes(std::ranges::max(sizes));
    std::ranges::generate(bytes,
                          [offset = 0U]() mutable { return static_cast<std::byte>(offset++); });
    std::vector<Payload> payloads(sizes.size());
    std::ranges::transform(sizes, payloads.begin(),
                           [&](std::size_t size) { return Payload{bytes}.first(size); });
    queue.push_batch(
        {.next_send_id = send_id, .remaining_count = sizes.size(), .priority = priority}, payloads,
        pool);
  }

  PayloadPool pool;
  SendQueue queue;
};

TEST_F(SendQueueTest, BatchesOfOnePriorityLeaveInOrder) {
  push_batch(10, Priority::low, {100, 200});
  push_batch(20, Priority::low, {300});
  EXPECT_EQ(queue.find_batch(Priority::normal), nullptr);
  for (const auto& [send_id, size] : {std::pair{10U, 100U}, {11U, 200U}, {20U, 300U}}) {
    const QueuedBatch* const batch = queue.find_batch(Priority::low);
    ASSERT_NE(batch, nullptr);
    EXPECT_EQ(batch->next_send_id, send_id);
    EXPECT_EQ(batch->is_first_datagram, send_id != 11);
    EXPECT_EQ(queue.pop_payload(Priority::low)->get_payload().size(), size);
  }
  EXPECT_EQ(queue.find_batch(Priority::low), nullptr);
  EXPECT_TRUE(queue.empty());
}

TEST_F(SendQueueTest, ByteCountIncludesHigherPriorities) {
  push_batch(0, Priority::low, {1000});
  push_batch(1, Priority::normal, {100});
  EXPECT_EQ(queue.get_bytes(Priority::high), 0);
  EXPECT_EQ(queue.get_bytes(Priority::normal), 100 + wire::kDataPacketOverhead);
  EXPECT_EQ(queue.get_bytes(Priority::low), 1100 + 2 * wire::kDataPacketOverhead);
  queue.pop_payload(Priority::normal);
  EXPECT_EQ(queue.get_bytes(Priority::normal), 0);
  EXPECT_EQ(queue.get_bytes(Priority::low), 1000 + wire::kDataPacketOverhead);
}

TEST_F(SendQueueTest, EmptyPayloadKeepsQueueNonEmpty) {
  push_batch(0, Priority::high, {0});
  EXPECT_FALSE(queue.empty());
}

TEST_F(SendQueueTest, FragmentsConsumeMessageFromItsStart) {
  push_batch(0, Priority::normal, {2500, 50});
  queue.advance_offset(Priority::normal, 1000);
  queue.advance_offset(Priority::normal, 1000);
  EXPECT_EQ(queue.get_remaining_payload(Priority::normal).size(), 500);
  EXPECT_EQ(queue.get_remaining_payload(Priority::normal).front(), std::byte{2000 % 256});
  EXPECT_EQ(queue.get_bytes(Priority::low), 550 + 2 * wire::kDataPacketOverhead);
  queue.pop_payload(Priority::normal);
  EXPECT_EQ(queue.get_remaining_payload(Priority::normal).size(), 50);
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
