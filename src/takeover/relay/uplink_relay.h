#pragma once

#include <map>

#include "takeover/relay/priority_assembler.h"
#include "takeover/relay/robot_connection.h"

namespace mpdgram::takeover {

/// Turns one robot's datagrams into batches for its operator, and decides which are deferred.
/// That decision is taken once per batch, at its first datagram.
class UplinkRelay {
 public:
  /// `connection` must outlive this object.
  UplinkRelay(const RobotConnection& connection, Forwarder& forwarder,
              const BatchAssembler::BatchSink& post_batch);
  UplinkRelay(const UplinkRelay&) = delete;
  UplinkRelay& operator=(const UplinkRelay&) = delete;

  /// `operator_rate` is that of the operator's leg.
  void add_datagram(TimePoint now, const Delivery& delivery, SendRate operator_rate);
  void handle_event(const Event& event);
  /// Forwards the stream's incomplete batch or placeholder, so that nothing overtakes it.
  void flush_stream();
  /// Forwards the deferred batches that can wait no longer for their ends.
  void flush_deferred_batches(TimePoint now) { deferred_.flush_overdue_batches(now); }

  [[nodiscard]] EncodedMessage wrap_datagram(const Delivery& delivery, Payload payload,
                                             RelayedPart part = RelayedPart::datagram) const;

 private:
  /// The placeholder of the latest datagrams, until their batch ends or another datagram follows.
  struct PendingPlaceholder {
    RelayedDatagram datagram;
    SendOptions options;
  };

  struct Channel {
    TimePoint deferral_end_time = TimePoint::min();  ///< Until then, a deferred batch may arrive.
    Duration transmission_time{};  ///< Of the latest batch, on the operator's leg.
  };

  [[nodiscard]] RelayedDatagram make_datagram(const Delivery& delivery, Payload payload,
                                              RelayedPart part) const;
  /// Returns true if the batch that starts with `delivery` is deferred.
  [[nodiscard]] bool decide_deferral(TimePoint now, const Delivery& delivery,
                                     Channel& channel) const;
  void add_placeholder(const Delivery& delivery);
  void flush_placeholder();
  void post_deferred_batch(Epoch epoch, RelayBatch batch);

  const RobotConnection& connection_;
  BatchAssembler::BatchSink post_batch_;
  BatchAssembler stream_;
  PriorityAssembler deferred_;
  std::optional<PendingPlaceholder> placeholder_;
  std::map<ChannelId, Channel> channels_;
  /// When the operator's leg would have transmitted all datagrams so far.
  TimePoint backlog_end_time_ = TimePoint::min();
};

}  // namespace mpdgram::takeover
