#pragma once

#include <vector>

#include "base/gap_accumulator.h"
#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Restores one robot's stream at an operator, from what any number of gateways relay: increasing
/// (epoch, sequence number) order, with the gaps and resets of both legs.
class RelayReceiver {
 public:
  /// Returns how many datagrams were lost just before `datagram`, or nothing if it is out of order.
  [[nodiscard]] std::optional<std::uint64_t> handle_datagram(const RelayedDatagram& datagram,
                                                             TimePoint capture_time);
  /// A restarted robot that has lost its disk and its clock can have an `epoch` that is not new.
  /// The stream then continues with a greater one, and with no datagram from before `now`.
  void handle_robot_restart(TimePoint now, Epoch epoch);
  void handle_reset(const RelayedReset& reset);
  /// For a reset of the operator's leg. If the robot's connection outlives it, the stream continues
  /// with a greater epoch.
  void end_connection(const Reset& reset);

  /// Returns the Connected, Gap and Reset events that precede the latest datagram. A gap with a
  /// loss also covers the datagrams of unread channels around it.
  [[nodiscard]] std::vector<Event> take_events();
  /// Returns true if more datagrams of the robot's connection with `epoch` may follow.
  [[nodiscard]] bool is_receiving(Epoch epoch) const { return is_connected_ && epoch == epoch_; }
  /// Returns the epoch to deliver the latest datagram with. It never decreases.
  [[nodiscard]] Epoch get_stream_epoch() const { return stream_epoch_; }

 private:
  void start_connection(const RelayedDatagram& datagram);
  void add_event(const EventDetail& detail);

  Epoch epoch_ = 0;  ///< As the robot numbers it.
  Epoch stream_epoch_ = 0;
  bool is_connected_ = false;
  GapAccumulator gaps_;
  std::uint32_t skipped_count_ = 0;  ///< Of the latest datagram.
  /// A datagram with an earlier capture time may be from the robot's previous process.
  TimePoint restart_time_ = TimePoint::min();
  std::vector<Event> events_;
};

}  // namespace mpdgram::takeover
