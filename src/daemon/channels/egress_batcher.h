#pragma once

#include "base/prefetch.h"
#include "daemon/channels/delivery_batch.h"
#include "daemon/channels/udp_egress.h"

namespace mpdgram::daemon {

/// Collects consecutive deliveries for one UdpEgress, so that they take one system call.
class EgressBatcher {
 public:
  /// `egress` must exist until flush.
  void append_delivery(UdpEgress& egress, const Delivery& delivery) {
    if (delivery.payload.size() > kMaxPacketSize) {
      flush();
      egress.write_deliveries({&delivery, 1});
      return;
    }
    if (!batch_.can_append(delivery)) {
      prefetch_object(egress);  // It loads during the system call.
      flush();
    }
    egress_ = &egress;
    batch_.append_delivery(delivery);
  }

  void flush() {
    if (!batch_.is_empty()) {
      egress_->write_deliveries(batch_.get_deliveries());
      batch_.clear();
    }
  }

 private:
  UdpEgress* egress_ = nullptr;
  DeliveryBatch batch_;
};

}  // namespace mpdgram::daemon
