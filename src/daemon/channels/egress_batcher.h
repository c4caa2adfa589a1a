#pragma once

#include <deque>
#include <vector>

#include "daemon/channels/delivery_batch.h"
#include "daemon/channels/udp_egress.h"

namespace mpdgram::daemon {

/// Collects the deliveries of one pass of the event loop by peer, so that a frame takes one
/// system call although a gateway interleaves the frames of its robots.
class EgressBatcher {
 public:
  /// `egress` must exist until flush.
  void append_delivery(UdpEgress& egress, const Delivery& delivery) {
    if (delivery.payload.size() > kMaxPacketSize) {
      flush();
      egress.write_deliveries({&delivery, 1});
      return;
    }
    if (owners_.size() == kMaxBatchCount) {
      flush();
    }
    const auto index = static_cast<std::size_t>(
        std::ranges::find(owners_, delivery.peer, &Owner::peer) - owners_.begin());
    if (index == owners_.size()) {
      owners_.push_back({delivery.peer});
    }
    if (index == batches_.size()) {
      batches_.emplace_back();
    }
    if (!batches_[index].can_append(delivery)) {
      write_batch(index);
    }
    owners_[index].egress = &egress;
    batches_[index].append_delivery(delivery);
  }

  void flush() {
    for (std::size_t index = 0; index < owners_.size(); ++index) {
      write_batch(index);
    }
    owners_.clear();
  }

 private:
  struct Owner {
    PeerId peer{};
    UdpEgress* egress = nullptr;
  };

  static constexpr std::size_t kMaxBatchCount = 128;

  void write_batch(std::size_t index) {
    owners_[index].egress->write_deliveries(batches_[index].get_deliveries());
    batches_[index].clear();
  }

  std::deque<DeliveryBatch> batches_;
  std::vector<Owner> owners_;  ///< Of the first `batches_`, which are not empty.
};

}  // namespace mpdgram::daemon
