#pragma once

#include <functional>

#include "takeover/relay/forwarder.h"

namespace mpdgram::takeover {

/// Collects what arrives of each batch of one peer, such as a video frame, so that the next leg
/// admits all of it or nothing.
class BatchAssembler {
 public:
  /// Receives a batch from the connection with `epoch`, and must settle its receipts.
  using BatchSink = std::function<void(Epoch epoch, const RelayBatch&)>;

  BatchAssembler(Forwarder& forwarder, BatchSink forward_batch)
      : forwarder_(forwarder), forward_batch_(std::move(forward_batch)) {}

  /// `message` is what the next leg sends for `delivery`, whose channel is the application's.
  void add_datagram(const Delivery& delivery, EncodedMessage message);
  /// Forwards a batch that `event` shows to have lost its end.
  void handle_event(const Event& event);
  /// Forwards the incomplete batch, if any, so that nothing overtakes it.
  void flush_batch();

 private:
  Forwarder& forwarder_;
  BatchSink forward_batch_;
  std::vector<Delivery> deliveries_;  ///< Without their payloads.
  std::vector<EncodedMessage> messages_;
};

}  // namespace mpdgram::takeover
