#pragma once

#include <optional>
#include <vector>

#include "daemon/takeover/control_message.h"

namespace mpdgram::daemon {

struct RelayTimes {
  TimePoint capture_time;  ///< At or before the true capture time.
  TimePoint arrival_time;  ///< At or after the true arrival at the operator.
};

/// Restores one robot's stream at an operator, from what any number of gateways relay: increasing
/// (epoch, sequence number) order, with the gaps and resets of both legs.
///
/// A robot that has lost its disk and its clock can return with a lower epoch through a gateway
/// that does not know it. Capture times tell its datagrams from delayed ones, and the stream
/// continues with a greater epoch than the robot's own.
class RelayReceiver {
 public:
  /// Returns the payload to deliver, which is valid until the next call. Returns nothing if
  /// `datagram` is out of order or only a part of one.
  [[nodiscard]] std::optional<Payload> handle_datagram(const RelayedDatagram& datagram,
                                                       const RelayTimes& times);
  void handle_reset(const RelayedReset& reset);
  /// For a reset of the operator's leg. If the robot's connection outlives it, the stream continues
  /// with a greater epoch.
  void end_connection(ResetReason reason);

  /// Returns the Connected, Gap and Reset events that precede the latest payload.
  [[nodiscard]] std::vector<Event> take_events();
  /// Returns the epoch to deliver the latest payload with. It never decreases.
  [[nodiscard]] Epoch get_stream_epoch() const { return stream_epoch_; }

 private:
  using Position = std::pair<Epoch, SequenceNumber>;

  void start_connection(Epoch epoch);
  [[nodiscard]] std::optional<Payload> reassemble_payload(const RelayedDatagram& datagram);

  Epoch epoch_ = 0;  ///< As the robot numbers it.
  Epoch stream_epoch_ = 0;
  bool is_connected_ = false;
  SequenceNumber last_sequence_ = 0;
  TimePoint last_arrival_time_{};
  /// A datagram with an earlier capture time may be from before the robot lost its epoch.
  TimePoint restart_time_ = TimePoint::min();
  std::optional<Position> fragment_position_;
  std::vector<std::byte> fragment_bytes_;
  std::vector<Event> events_;
};

}  // namespace mpdgram::daemon
