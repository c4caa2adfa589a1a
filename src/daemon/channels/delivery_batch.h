#pragma once

#include <algorithm>
#include <array>
#include <cassert>
#include <span>

#include "daemon/ports/delivery.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

/// Copies of consecutive deliveries of one peer and channel, with sizes that one call of
/// io::UdpSocket::send_segments accepts.
class DeliveryBatch {
 public:
  DeliveryBatch() = default;
  DeliveryBatch(const DeliveryBatch&) = delete;
  DeliveryBatch& operator=(const DeliveryBatch&) = delete;

  /// Always true for an empty batch.
  [[nodiscard]] bool can_append(const Delivery& delivery) const {
    if (is_empty()) {
      return true;
    }
    const Delivery& last = deliveries_[delivery_count_ - 1];
    const std::size_t segment_size = deliveries_.front().payload.size();
    return delivery_count_ < deliveries_.size() && delivery.peer == last.peer &&
           delivery.channel == last.channel && last.payload.size() == segment_size &&
           !delivery.payload.empty() && delivery.payload.size() <= segment_size;
  }

  /// Copies `delivery` with its payload, which the endpoint's next receive call invalidates.
  void append_delivery(const Delivery& delivery) {
    assert(can_append(delivery) && delivery.payload.size() <= kMaxPacketSize);
    const auto buffer = std::span{buffers_[delivery_count_]}.first(delivery.payload.size());
    std::copy_n(delivery.payload.begin(), buffer.size(), buffer.begin());
    deliveries_[delivery_count_] = delivery;
    deliveries_[delivery_count_++].payload = buffer;
  }

  void clear() {
    while (delivery_count_ > 0) {
      deliveries_[--delivery_count_].receipt = {};
    }
  }

  [[nodiscard]] bool is_empty() const { return delivery_count_ == 0; }
  [[nodiscard]] std::span<const Delivery> get_deliveries() const {
    return std::span{deliveries_}.first(delivery_count_);
  }

 private:
  std::size_t delivery_count_ = 0;
  std::array<Delivery, io::kMaxSegmentCount> deliveries_;
  std::array<std::array<std::byte, kMaxPacketSize>, io::kMaxSegmentCount> buffers_{};
};

}  // namespace mpdgram::daemon
