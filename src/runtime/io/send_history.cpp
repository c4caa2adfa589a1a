#include "runtime/io/send_history.h"

#include <bit>

namespace mpdgram::io {
namespace {

/// Returns the `truesize` of a packet on 64-bit Linux (journal/local-queue.md).
std::size_t estimate_buffer_size(std::size_t ip_size) {
  constexpr std::size_t kMetadataSize = 256;       // struct sk_buff
  constexpr std::size_t kOverheadSize = 31 + 320;  // Headroom, and struct skb_shared_info.
  constexpr std::size_t kSmallestHeadSize = 576;
  const std::size_t head_size = ip_size + kOverheadSize;
  return kMetadataSize +
         (head_size <= kSmallestHeadSize ? kSmallestHeadSize : std::bit_ceil(head_size));
}

}  // namespace

std::size_t SendHistory::estimate_unsent_bytes(std::size_t memory_size) const {
  std::size_t byte_count = 0;
  for (const std::size_t ip_size : ip_sizes_) {
    const std::size_t buffer_size = estimate_buffer_size(ip_size);
    if (memory_size <= buffer_size) {
      return byte_count + ip_size * memory_size / buffer_size;
    }
    memory_size -= buffer_size;
    byte_count += ip_size;
  }
  return byte_count;
}

}  // namespace mpdgram::io
