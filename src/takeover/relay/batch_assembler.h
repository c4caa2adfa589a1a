#pragma once

#include <functional>

#include "base/duration_math.h"
#include "takeover/relay/forwarder.h"

namespace mpdgram::takeover {

/// Returns true if the batch of `delivery` has the time to wait for a delayed end.
[[nodiscard]] inline bool has_long_lifetime(const Delivery& delivery) {
  return delivery.deadline - delivery.capture_time > 2 * kDefaultLifetime;
}

/// Collects what arrives of each batch of one peer, such as a video frame, so that the next leg
/// admits all of it or nothing.
class BatchAssembler {
 public:
  /// Receives a batch without a token, and its deliveries without their payloads.
  using BatchSink = std::function<void(RelayBatch, std::span<const Delivery>)>;

  BatchAssembler(Forwarder& forwarder, BatchSink forward_batch)
      : forwarder_(forwarder), forward_batch_(std::move(forward_batch)) {}

  /// `message` is what the next leg sends for `delivery`, whose channel is the application's, like
  /// `subchannel`.
  void add_datagram(const Delivery& delivery, EncodedMessage message, std::uint16_t subchannel = 0);
  /// Forwards the incomplete batch unless `delivery` continues it. Must precede add_datagram.
  void flush_finished_batch(const Delivery& delivery, std::uint16_t subchannel);
  /// Forwards a batch that has probably lost its end, judging by `event`.
  void handle_event(const Event& event);
  /// Forwards the incomplete batch, if any, so that nothing overtakes it.
  void flush_batch();
  /// Forwards an incomplete batch that has spent half of its lifetime, because its end may never be
  /// sent, or come too late for the next leg. See must_stay_whole for an exception.
  void flush_overdue_batch(TimePoint now);

  /// Returns true if the datagrams of the incomplete batch have stopped arriving.
  [[nodiscard]] bool is_stalled(TimePoint now) const;
  /// Returns true if the incomplete batch is on `channel`.
  [[nodiscard]] bool has_channel(ChannelId channel) const {
    return !deliveries_.empty() && deliveries_.front().channel == channel;
  }

 private:
  /// Returns true if the incomplete batch has the time to wait for its end, and another channel of
  /// its priority could come between its parts.
  [[nodiscard]] bool must_stay_whole() const;

  Forwarder& forwarder_;
  BatchSink forward_batch_;
  std::vector<Delivery> deliveries_;  ///< Without their payloads.
  std::vector<EncodedMessage> messages_;
  std::uint16_t subchannel_ = 0;
  TimePoint arrival_time_ = kDistantPast;        ///< Of the latest datagram.
  std::uint16_t channel_key_ = 0;                ///< Of that datagram, by get_substream_id.
  TimePoint other_channel_time_ = kDistantPast;  ///< Of the latest datagram with another key.
  /// The first datagram of the latest batch, if that was forwarded without its end.
  std::optional<Delivery> interrupted_batch_;
};

}  // namespace mpdgram::takeover
