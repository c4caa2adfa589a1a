#pragma once

#include <vector>

#include "daemon/takeover/control_message.h"

namespace mpdgram::daemon {

/// Restores one robot's stream at an operator, from what any number of gateways relay: increasing
/// (epoch, sequence number) order, with the gaps and resets of both legs.
class RelayReceiver {
 public:
  /// Returns false if `datagram` is out of order.
  [[nodiscard]] bool handle_datagram(const RelayedDatagram& datagram, TimePoint capture_time);
  /// Accepts any epoch again, but no datagram from before `now`. A restarted robot that has lost
  /// its disk and its clock can have a lower epoch, and the stream then continues with a greater
  /// one.
  void handle_robot_restart(TimePoint now);
  void handle_reset(const RelayedReset& reset);
  /// For a reset of the operator's leg. If the robot's connection outlives it, the stream continues
  /// with a greater epoch.
  void end_connection(ResetReason reason);

  /// Returns the Connected, Gap and Reset events that precede the latest datagram.
  [[nodiscard]] std::vector<Event> take_events();
  /// Returns the epoch to deliver the latest datagram with. It never decreases.
  [[nodiscard]] Epoch get_stream_epoch() const { return stream_epoch_; }

 private:
  using Position = std::pair<Epoch, SequenceNumber>;

  void start_connection(Epoch epoch);

  Epoch epoch_ = 0;  ///< As the robot numbers it.
  Epoch stream_epoch_ = 0;
  bool is_connected_ = false;
  SequenceNumber last_sequence_ = 0;
  /// A datagram with an earlier capture time may be from the robot's previous process.
  TimePoint restart_time_ = TimePoint::min();
  std::vector<Event> events_;
};

}  // namespace mpdgram::daemon
