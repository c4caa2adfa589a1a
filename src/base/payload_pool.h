#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "base/prefetch.h"
#include "mpdgram/datagram.h"

namespace mpdgram {

/// Recycles payload buffers, so that the packet path does not allocate. Must outlive its handles.
/// It retains a bounded number of buffers of each size class, and none above kMaxPayloadSize.
class PayloadPool {
 public:
  class Buffer {
   public:
    [[nodiscard]] Payload get_payload() const { return bytes_; }
    [[nodiscard]] std::span<std::byte> get_bytes() { return bytes_; }
    /// Only for a buffer of kMaxPayloadSize.
    void prefetch_storage() const { prefetch_bytes(storage_.data(), kMaxPayloadSize); }

   private:
    friend PayloadPool;
    std::vector<std::unique_ptr<Buffer>>* free_list_ = nullptr;  ///< Null for a message.
    std::span<std::byte> bytes_;
    std::vector<std::byte> storage_;
  };

  struct Recycler {
    [[gnu::noinline]] void operator()(Buffer* released) const {
      std::unique_ptr<Buffer> buffer{released};
      if (auto* const list = buffer->free_list_; list != nullptr && list->size() < kMaxFreeCount) {
        list->push_back(std::move(buffer));
      }
    }
  };
  using Handle = std::unique_ptr<Buffer, Recycler>;

  /// Returns a buffer of `size` bytes with unspecified values.
  [[nodiscard]] Handle allocate_buffer(std::size_t size) {
    const bool is_small = size <= kMaxSmallSize;
    auto* const list = size > kMaxPayloadSize ? nullptr : &free_lists_[is_small ? 0 : 1];
    if (list == nullptr || list->empty()) [[unlikely]] {
      return make_buffer(size, list);
    }
    Handle handle{list->back().release()};
    list->pop_back();
    handle->bytes_ = std::span{handle->storage_}.first(size);
    return handle;
  }

  [[nodiscard]] Handle copy_payload(Payload payload) {
    Handle handle = allocate_buffer(payload.size());
    std::copy(payload.begin(), payload.end(), handle->bytes_.begin());
    return handle;
  }

  void prefetch_next_buffer() const {
    if (const auto& list = free_lists_.back(); !list.empty()) {
      list.back()->prefetch_storage();
    }
  }

 private:
  static constexpr std::size_t kMaxSmallSize = 256;
  static constexpr std::size_t kMaxFreeCount = 8192;

  [[gnu::noinline]] static Handle make_buffer(std::size_t size,
                                              std::vector<std::unique_ptr<Buffer>>* free_list) {
    Handle handle{std::make_unique<Buffer>().release()};
    handle->storage_.resize(size <= kMaxSmallSize ? kMaxSmallSize
                                                  : std::max(size, kMaxPayloadSize));
    handle->free_list_ = free_list;
    handle->bytes_ = std::span{handle->storage_}.first(size);
    return handle;
  }

  /// The buffers of kMaxSmallSize, and those of kMaxPayloadSize.
  std::array<std::vector<std::unique_ptr<Buffer>>, 2> free_lists_;
};

}  // namespace mpdgram
