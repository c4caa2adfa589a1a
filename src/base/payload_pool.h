#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "mpdgram/datagram.h"

namespace mpdgram {

/// Recycles payload buffers, so that the packet path does not allocate. Must outlive its handles.
class PayloadPool {
 public:
  class Buffer {
   public:
    [[nodiscard]] Payload get_payload() const { return {bytes_.data(), size_}; }

   private:
    friend PayloadPool;
    PayloadPool* pool_ = nullptr;
    std::size_t size_ = 0;
    std::array<std::byte, kMaxPayloadSize> bytes_{};
  };

  struct Recycler {
    void operator()(Buffer* buffer) const { buffer->pool_->free_buffers_.emplace_back(buffer); }
  };
  using Handle = std::unique_ptr<Buffer, Recycler>;

  /// Returns a copy of `payload`, which has at most kMaxPayloadSize bytes.
  [[nodiscard]] Handle copy_payload(Payload payload) {
    if (free_buffers_.empty()) {
      free_buffers_.push_back(std::make_unique<Buffer>());
    }
    Handle handle{free_buffers_.back().release()};
    free_buffers_.pop_back();
    handle->pool_ = this;
    handle->size_ = payload.size();
    std::copy(payload.begin(), payload.end(), handle->bytes_.begin());
    return handle;
  }

 private:
  std::vector<std::unique_ptr<Buffer>> free_buffers_;
};

}  // namespace mpdgram
