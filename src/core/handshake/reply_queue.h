#pragma once

#include <algorithm>

#include "base/packet_io.h"
#include "base/ring_queue.h"
#include "core/handshake/handshake_packets.h"

namespace mpdgram::handshake {

/// The packets that a gateway sends outside any connection, and so to unvalidated addresses. It
/// drops a reply that is larger than the packet that it answers, or that exceeds its capacity.
class ReplyQueue {
 public:
  static constexpr std::size_t kCapacity = 1024;

  void push_reply(const ReceivedPacket& received, const HandshakePacket& reply) {
    if (reply.size() <= received.bytes.size() && replies_.size() < kCapacity) {
      replies_.push_back({received.route, reply});
    }
  }

  [[nodiscard]] std::optional<Transmit> poll_transmit(std::span<std::byte> buffer) {
    if (replies_.empty()) {
      return std::nullopt;
    }
    const Reply reply = replies_.pop_front();
    std::ranges::copy(reply.packet, buffer.begin());
    return Transmit{reply.route, reply.packet.size()};
  }

 private:
  struct Reply {
    Route route;
    HandshakePacket packet;
  };

  RingQueue<Reply> replies_;
};

}  // namespace mpdgram::handshake
