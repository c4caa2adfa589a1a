#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/packet_io.h"
#include "lab/emulation/packet.h"

namespace mpdgram::emulation {

/// Recycles the buffers of one thread's packets. Most packets are short feedback, so there are two
/// buffer sizes.
class BufferPool {
 public:
  using Buffer = std::vector<std::byte>;

  explicit BufferPool(std::uint16_t index = 0) : index_(index) {}

  /// Returns a packet with a copy of `bytes` that an endpoint sends at `now`.
  [[nodiscard]] Packet make_packet(TimePoint now, const Flow& flow,
                                   std::span<const std::byte> bytes) {
    Packet packet{.time = now, .send_time = now, .flow = flow, .pool_index = index_};
    auto& buffers = get_buffers(bytes.size());
    if (buffers.empty()) {
      packet.bytes.reserve(bytes.size() <= kSmallSize ? kSmallSize : kMaxPacketSize);
    } else {
      packet.bytes = std::move(buffers.back());
      buffers.pop_back();
    }
    packet.bytes.assign(bytes.begin(), bytes.end());
    return packet;
  }

  void release_buffer(Buffer buffer) {
    get_buffers(buffer.capacity()).push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t kSmallSize = 176;

  std::vector<Buffer>& get_buffers(std::size_t size) {
    return size <= kSmallSize ? small_buffers_ : large_buffers_;
  }

  std::uint16_t index_;
  std::vector<Buffer> small_buffers_;
  std::vector<Buffer> large_buffers_;
};

}  // namespace mpdgram::emulation
