#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "base/prefetch.h"
#include "mpdgram/datagram.h"

namespace mpdgram {

/// Recycles payload buffers, so that the packet path does not allocate. Must outlive its handles.
/// Only a payload above kMaxPayloadSize has an allocation of its own, which is not retained.
class PayloadPool {
 public:
  class Buffer {
   public:
    [[nodiscard]] Payload get_payload() const { return bytes_; }
    [[nodiscard]] std::span<std::byte> get_bytes() { return bytes_; }

   private:
    friend PayloadPool;
    PayloadPool* pool_ = nullptr;
    std::span<std::byte> bytes_;
    std::vector<std::byte> message_storage_;
    std::array<std::byte, kMaxPayloadSize> packet_storage_{};
  };

  struct Recycler {
    void operator()(Buffer* buffer) const {
      buffer->message_storage_ = std::vector<std::byte>{};
      buffer->pool_->free_buffers_.emplace_back(buffer);
    }
  };
  using Handle = std::unique_ptr<Buffer, Recycler>;

  /// Returns a buffer of `size` bytes with unspecified values.
  [[nodiscard]] Handle allocate_buffer(std::size_t size) {
    if (free_buffers_.empty()) {
      free_buffers_.push_back(std::make_unique<Buffer>());
    }
    Handle handle{free_buffers_.back().release()};
    free_buffers_.pop_back();
    handle->pool_ = this;
    if (size <= kMaxPayloadSize) [[likely]] {
      handle->bytes_ = std::span{handle->packet_storage_}.first(size);
    } else {
      handle->message_storage_.resize(size);
      handle->bytes_ = handle->message_storage_;
    }
    return handle;
  }

  [[nodiscard]] Handle copy_payload(Payload payload) {
    Handle handle = allocate_buffer(payload.size());
    std::copy(payload.begin(), payload.end(), handle->bytes_.begin());
    return handle;
  }

  void prefetch_next_buffer() const {
    if (!free_buffers_.empty()) {
      prefetch_object(*free_buffers_.back());
    }
  }

 private:
  std::vector<std::unique_ptr<Buffer>> free_buffers_;
};

}  // namespace mpdgram
