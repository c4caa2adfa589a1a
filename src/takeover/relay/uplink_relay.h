#pragma once

#include <map>

#include "takeover/relay/priority_assembler.h"
#include "takeover/relay/robot_connection.h"

namespace mpdgram::takeover {

/// Turns one robot's datagrams into batches for its operator, and decides which are deferred.
/// That decision is taken once per batch, at its first datagram.
///
/// While the operator's link is congested, a batch of the stream stays whole if another datagram
/// interrupts it: its earlier datagrams leave placeholders, and follow together with its last.
class UplinkRelay {
 public:
  /// `connection` must outlive this object.
  UplinkRelay(const RobotConnection& connection, Forwarder& forwarder,
              const BatchAssembler::BatchSink& post_batch);
  UplinkRelay(const UplinkRelay&) = delete;
  UplinkRelay& operator=(const UplinkRelay&) = delete;

  /// `operator_rate` is that of the operator's leg.
  void add_datagram(TimePoint now, const Delivery& delivery, SendRate operator_rate);
  /// See OperatorRequest::is_congested.
  void set_congested(bool is_congested) { is_congested_ = is_congested; }
  void handle_event(const Event& event);
  /// Forwards the stream's latest datagrams or their placeholders, so that nothing overtakes them.
  void flush_stream(TimePoint now);
  /// Forwards the batches that can wait no longer for their ends, and with kNever all batches.
  void flush_overdue_batches(TimePoint now);

  [[nodiscard]] EncodedMessage wrap_datagram(const Delivery& delivery, Payload payload,
                                             RelayedPart part = RelayedPart::datagram) const;

 private:
  /// The placeholder of the latest datagrams, until their batch ends or another datagram follows.
  struct PendingPlaceholder {
    /// Returns false unless `delivery` directly follows the datagrams.
    [[nodiscard]] bool append_datagram(const Delivery& delivery);

    RelayedDatagram datagram;
    SendOptions options;
  };

  struct Channel {
    TimePoint deferral_end_time = TimePoint::min();  ///< Until then, a deferred batch may arrive.
    TimePoint deferral_time = TimePoint::min();      ///< Of the latest deferred datagram.
    Duration transmission_time{};  ///< Of the latest batch, on the operator's leg.
  };

  [[nodiscard]] RelayedDatagram make_datagram(const Delivery& delivery, Payload payload,
                                              RelayedPart part) const;
  /// Returns true if the batch that starts with `delivery` is deferred.
  [[nodiscard]] bool decide_deferral(TimePoint now, const Delivery& delivery,
                                     Channel& channel) const;
  [[nodiscard]] PendingPlaceholder make_placeholder(const Delivery& delivery) const;
  void post_placeholder(const PendingPlaceholder& placeholder);
  void add_stream_datagram(TimePoint now, const Delivery& delivery);
  /// Lets another datagram follow the stream's incomplete batch.
  void interrupt_stream_batch(TimePoint now);
  void post_stream_batch(Epoch epoch, const RelayBatch& batch);
  void add_placeholder(const Delivery& delivery);
  void flush_placeholder();
  void post_deferred_batch(Epoch epoch, RelayBatch batch);

  const RobotConnection& connection_;
  BatchAssembler::BatchSink post_batch_;
  PriorityAssembler stream_;
  /// For the datagrams in `stream_` that no other datagram has followed. They are of one batch.
  std::vector<PendingPlaceholder> stream_placeholders_;
  /// By Priority: how many first datagrams of the batch in `stream_` have had placeholders.
  std::array<std::size_t, kPriorityCount> passed_counts_{};
  PriorityAssembler deferred_;
  std::optional<PendingPlaceholder> placeholder_;
  std::map<ChannelId, Channel> channels_;
  /// When the operator's leg would have transmitted all datagrams so far.
  TimePoint backlog_end_time_ = TimePoint::min();
  TimePoint idle_time_ = TimePoint::min();  ///< Of the latest datagram that found no backlog.
  bool is_congested_ = false;
};

}  // namespace mpdgram::takeover
