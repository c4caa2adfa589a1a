#pragma once

#include <cassert>
#include <cstddef>

namespace mpdgram {

inline constexpr std::size_t kCacheLineSize = 64;

/// Starts to load a part of one object into the cache, so that the misses overlap.
/// With hundreds of connections, the state of each is evicted between two of its packets
/// (journal/gateway-cpu.md).
[[gnu::always_inline]] inline void prefetch_bytes(const void* begin, std::size_t size) {
  const auto* const bytes = static_cast<const char*>(begin);
#pragma GCC unroll 128  // `size` is a constant, so a line costs one instruction.
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
    asm volatile("");  // GCC removes a loop whose only effect is a prefetch.
  }
  if (size > sizeof(void*)) {
    __builtin_prefetch(bytes + size - 1);  // An unaligned range can extend into one more line.
  }
}

/// Prefetches the members of `object` from `First` to `Last`. With references instead of pointers
/// to members, GCC finds their distance too late to unroll the loop.
template <auto First, auto Last, typename Object>
[[gnu::always_inline]] inline void prefetch_members(const Object& object) {
  const auto* const begin = reinterpret_cast<const char*>(&(object.*First));
  const auto* const last = reinterpret_cast<const char*>(&(object.*Last));
  assert(begin <= last);
  prefetch_bytes(begin, static_cast<std::size_t>(last - begin) + sizeof(object.*Last));
}

template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object& object) {
  prefetch_bytes(&object, sizeof(object));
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
