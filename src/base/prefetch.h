#pragma once

#include <algorithm>
#include <cstddef>

namespace mpdgram {

inline constexpr std::size_t kCacheLineSize = 64;

/// Starts to load `object` into the cache, so that the misses overlap.
/// With hundreds of connections, the state of each is evicted between two of its packets
/// (journal/gateway-cpu.md).
template <typename Object>
void prefetch_object(const Object& object) {
  const auto* const bytes = reinterpret_cast<const char*>(&object);
  // An object that is not aligned to a cache line can extend into one more.
  constexpr std::size_t kExtent = sizeof(Object) + kCacheLineSize - alignof(Object);
  for (std::size_t offset = 0; offset < kExtent; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + std::min(offset, sizeof(Object) - 1));
    asm volatile("");  // GCC removes a loop whose only effect is a prefetch.
  }
}

}  // namespace mpdgram
