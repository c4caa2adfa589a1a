#pragma once

#include <cassert>
#include <cstddef>

namespace mpdgram {

inline constexpr std::size_t kCacheLineSize = 64;

/// Starts to load a part of one object into the cache, so that the misses overlap.
/// With hundreds of connections, the state of each is evicted between two of its packets
/// (journal/gateway-cpu.md).
inline void prefetch_range(const void* begin, const void* end) {
  assert(begin < end);
  const auto* const bytes = static_cast<const char*>(begin);
  const auto size = static_cast<std::size_t>(static_cast<const char*>(end) - bytes);
#pragma GCC unroll 4
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
    asm volatile("");  // GCC removes a loop whose only effect is a prefetch.
  }
  __builtin_prefetch(bytes + size - 1);  // An unaligned range can extend into one more line.
}

/// `first` must be declared before `last`, in one object.
template <typename First, typename Last>
void prefetch_members(const First& first, const Last& last) {
  prefetch_range(&first, &last + 1);
}

template <typename Object>
void prefetch_object(const Object& object) {
  prefetch_members(object, object);
}

/// Prefetches the values of `keys` in `map`. The lookups are independent, so their misses overlap.
template <typename Map, typename Keys>
void prefetch_values(const Map& map, const Keys& keys) {
  for (const auto& key : keys) {
    if (const auto entry = map.find(key); entry != map.end()) {
      prefetch_object(entry->second);
    }
  }
}

}  // namespace mpdgram
