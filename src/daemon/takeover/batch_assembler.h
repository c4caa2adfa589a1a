#pragma once

#include <functional>

#include <absl/container/flat_hash_map.h>

#include "daemon/takeover/relay_exchange.h"

namespace mpdgram::daemon {

/// Collects what arrives of each batch, such as a video frame, so that the next leg admits all of
/// it or nothing.
class BatchAssembler {
 public:
  /// Receives a batch from the connection with `epoch` to `source`, and must settle its receipts.
  using BatchSink = std::function<void(PeerId source, Epoch epoch, const RelayBatch&)>;

  BatchAssembler(RelayExchange& exchange, BatchSink forward_batch)
      : exchange_(exchange), forward_batch_(std::move(forward_batch)) {}

  /// `message` is what the next leg sends for `delivery`.
  void add_datagram(const Delivery& delivery, EncodedMessage message);
  /// Forwards a batch that `event` shows to have lost its end.
  void handle_event(const Event& event);
  /// Forwards the incomplete batch of `source`, if any, so that nothing overtakes it.
  void flush_batch(PeerId source);

 private:
  struct PartialBatch {
    std::vector<Delivery> deliveries;  ///< Without their payloads.
    std::vector<EncodedMessage> messages;
  };

  RelayExchange& exchange_;
  BatchSink forward_batch_;
  absl::flat_hash_map<PeerId, PartialBatch> batches_;
};

}  // namespace mpdgram::daemon
