#pragma once

#include <map>

#include "takeover/relay/priority_assembler.h"
#include "takeover/relay/robot_connection.h"

namespace mpdgram::takeover {

/// Turns one robot's datagrams into batches for its operator, and decides which are deferred.
class UplinkRelay {
 public:
  /// `connection` must outlive this object.
  UplinkRelay(const RobotConnection& connection, Forwarder& forwarder,
              const BatchAssembler::BatchSink& post_batch);

  /// `operator_rate` is that of the operator's leg.
  void add_datagram(TimePoint now, const Delivery& delivery, SendRate operator_rate);
  void handle_event(const Event& event);
  /// Forwards the stream's incomplete batch, so that no control message overtakes it.
  void flush_stream() { stream_.flush_batch(); }
  /// Forwards the deferred batches that can wait no longer for their ends.
  void flush_deferred_batches(TimePoint now) { deferred_.flush_overdue_batches(now); }

  [[nodiscard]] EncodedMessage wrap_datagram(const Delivery& delivery, Payload payload,
                                             RelayedPart part = RelayedPart::datagram) const;

 private:
  const RobotConnection& connection_;
  BatchAssembler::BatchSink post_batch_;
  BatchAssembler stream_;
  PriorityAssembler deferred_;
  /// Until when a deferred message of each channel may be on its way.
  std::map<ChannelId, TimePoint> deferral_end_times_;
  /// When the operator's leg would have transmitted all datagrams so far.
  TimePoint backlog_end_time_ = TimePoint::min();
};

}  // namespace mpdgram::takeover
