#pragma once

#include <malloc.h>
#include <sys/mman.h>

#include <array>
#include <cstdlib>

namespace mpdgram::io {

/// Makes the process return each freed block of 2 MiB or more to the kernel. By default, glibc
/// raises that threshold to the largest freed block, and the heap of each thread then keeps such
/// blocks.
inline void limit_heap_block_size() {
  constexpr int kMinMappedBlockSize = 2 << 20;
  ::mallopt(M_MMAP_THRESHOLD, kMinMappedBlockSize);
}

/// Lets the calling thread's heap grow to 16 MiB without a system call, and uses no memory for
/// that. glibc otherwise calls mprotect for each new page, which locks the address space of all
/// threads. Requires limit_heap_block_size.
inline void reserve_thread_heap() {
  constexpr std::size_t kBlockSize = 1 << 20;
  std::array<void* volatile, 16> blocks{};  // The compiler would omit unused allocations.
  for (void* volatile& block : blocks) {
    block = std::malloc(kBlockSize);
  }
  for (void* volatile& block : blocks) {
    std::free(block);
  }
}

/// Returns false if `size` more bytes would exceed the limit on the address space or on data.
[[nodiscard]] inline bool can_map_memory(std::size_t size) {
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return address != MAP_FAILED && ::munmap(address, size) == 0;
}

}  // namespace mpdgram::io
