#pragma once

#include <malloc.h>

namespace mpdgram::io {

/// Makes the process return each freed block of 2 MiB or more to the kernel. By default, glibc
/// raises that threshold to the largest freed block, and the heap of each thread then keeps such
/// blocks.
inline void limit_heap_block_size() {
  constexpr int kMinMappedBlockSize = 2 << 20;
  ::mallopt(M_MMAP_THRESHOLD, kMinMappedBlockSize);
}

}  // namespace mpdgram::io
