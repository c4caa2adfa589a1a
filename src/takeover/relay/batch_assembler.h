#pragma once

#include <array>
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

  /// `message` is what the next leg sends for `delivery`, whose channel is the application's, like
  /// `subchannel`.
  void add_datagram(const Delivery& delivery, EncodedMessage message, std::uint16_t subchannel = 0);
  /// Forwards a batch that `event` shows to have lost its end.
  void handle_event(const Event& event);
  /// Forwards the incomplete batch, if any, so that nothing overtakes it.
  void flush_batch();
  /// Forwards an incomplete batch that has spent half of its lifetime. Its end may never be sent.
  void flush_overdue_batch(TimePoint now);

  /// Returns true if the incomplete batch is on `channel`.
  [[nodiscard]] bool has_channel(ChannelId channel) const {
    return !deliveries_.empty() && deliveries_.front().channel == channel;
  }

 private:
  Forwarder& forwarder_;
  BatchSink forward_batch_;
  std::vector<Delivery> deliveries_;  ///< Without their payloads.
  std::vector<EncodedMessage> messages_;
  std::uint16_t subchannel_ = 0;
  /// By Priority: the first datagram of the latest batch, if that was forwarded without its end.
  std::array<std::optional<Delivery>, kPriorityCount> interrupted_batches_;
};

}  // namespace mpdgram::takeover
