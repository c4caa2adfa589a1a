#include "runtime/ipc/transmission_table.h"

#include <gtest/gtest.h>

#include "runtime/ipc/attach_response.h"

namespace mpdgram::ipc {
namespace {

TEST(TransmissionTableTest, WithdrawnEntriesEvictNoTransmittedOne) {
  auto [client_end, daemon_end] = create_link().value();
  auto table = TransmissionTable::map_memory(daemon_end.claim_memory).value();
  table.add_entry(0, {1, 77});
  constexpr std::uint64_t kBatchSize = 1024;
  for (std::uint64_t first_id = 1; first_id < 100 * kBatchSize; first_id += kBatchSize) {
    for (std::uint64_t index = 0; index < kBatchSize; ++index) {
      table.add_entry(first_id + index, {1, 78 + index});
    }
    for (std::uint64_t index = kBatchSize; index-- > 0;) {
      table.add_entry(first_id + index, {});
    }
  }

  auto entries = TransmissionTable::map_memory(client_end.claim_memory).value().read_entries();
  EXPECT_EQ(entries[0].sequence, 77);
  EXPECT_EQ(entries[100 * kBatchSize].sequence, kNoSequence);
}

}  // namespace
}  // namespace mpdgram::ipc
