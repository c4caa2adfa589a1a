#include "base/batch_buffer.h"

#include <gmock/gmock.h>

namespace mpdgram {
namespace {

TEST(BatchBufferTest, PayloadsSurviveGrowth) {
  BatchBuffer batch;
  for (std::size_t size = 0; size < 200; ++size) {
    std::ranges::fill(batch.append_payload(size), static_cast<std::byte>(size));
  }
  ASSERT_EQ(batch.get_payloads().size(), 200);
  for (std::size_t size = 0; size < 200; ++size) {
    const Payload payload = batch.get_payloads()[size];
    EXPECT_EQ(payload.size(), size);
    EXPECT_EQ(std::ranges::count(payload, static_cast<std::byte>(size)), size);
  }
  EXPECT_EQ(batch.count_bytes(), 199 * 200 / 2);
}

TEST(BatchBufferTest, ClearKeepsTheStorage) {
  BatchBuffer batch;
  const std::byte* const storage = batch.append_payload(1200).data();
  batch.clear();
  EXPECT_TRUE(batch.get_payloads().empty());
  EXPECT_EQ(batch.append_payload(1200).data(), storage);
}

}  // namespace
}  // namespace mpdgram
