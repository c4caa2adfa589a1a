#pragma once

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>

namespace mpdgram::preload {

/// Zeroed entries that forked processes share. Its first use must precede any fork.
template <typename Entry>
class SharedTable {
 public:
  /// Keys that collide have the same entry.
  [[nodiscard]] Entry& get_entry(std::uint64_t key) {
    Entry* entries = entries_.load();
    if (entries == nullptr) [[unlikely]] {
      void* const mapping = mmap(nullptr, sizeof(private_entries_), PROT_READ | PROT_WRITE,
                                 MAP_SHARED | MAP_ANONYMOUS, -1, 0);
      Entry* const new_entries =
          mapping == MAP_FAILED ? private_entries_.data() : static_cast<Entry*>(mapping);
      entries = entries_.compare_exchange_strong(entries, new_entries) ? new_entries : entries;
    }
    return entries[key % private_entries_.size()];
  }

 private:
  std::atomic<Entry*> entries_ = nullptr;
  std::array<Entry, 65536> private_entries_{};  ///< Used if the shared mapping fails.
};

}  // namespace mpdgram::preload
