#pragma once

#include <map>
#include <utility>
#include <vector>

#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Restores one robot's stream at an operator, from what any number of gateways relay: increasing
/// (epoch, sequence number) order, with the gaps and resets of both legs.
///
/// The numbers are the robot's, except that a deferred message gets its number when it arrives, and
/// the datagrams that have passed it have one less.
class RelayReceiver {
 public:
  /// `raised_epoch` is the last get_raised_epoch of the previous takeover of this robot.
  explicit RelayReceiver(Epoch raised_epoch = 0) : stream_epoch_(raised_epoch) {}

  /// Returns false if `datagram` is out of order, or is deferred and has no placeholder.
  [[nodiscard]] bool handle_datagram(const RelayedDatagram& datagram, TimePoint capture_time,
                                     TimePoint deadline);
  /// Makes gaps of the deferred messages whose deadline has passed.
  void expire_messages(TimePoint now);
  /// A restarted robot that has lost its disk and its clock can have an `epoch` that is not new.
  /// The stream then continues with a greater one, and with no datagram from before `now`.
  void handle_robot_restart(TimePoint now, Epoch epoch);
  /// After a planned move, the connection's deferred messages still arrive, in the next epoch.
  void handle_reset(const RelayedReset& reset);
  /// For a reset of the operator's leg. If the robot's connection outlives it, the stream continues
  /// with a greater epoch.
  void end_connection(const Reset& reset);

  /// Returns the Connected, Gap and Reset events that precede the latest datagram. A gap with a
  /// loss also covers the datagrams of unread channels around it.
  [[nodiscard]] std::vector<Event> take_events();
  /// Returns how many datagrams were lost since the previous call.
  [[nodiscard]] std::uint64_t take_lost_count() { return std::exchange(lost_count_, 0); }
  /// Returns true if more datagrams of the robot's connection with `epoch` may follow in order.
  [[nodiscard]] bool is_receiving(Epoch epoch) const {
    return is_connected_ && !has_left_ && epoch == epoch_;
  }
  /// Returns true if a deferred message of `channel` from before `epoch` has yet to arrive.
  [[nodiscard]] bool awaits_message(ChannelId channel, Epoch epoch) const;
  /// Return the numbers to deliver the latest datagram with. The epoch never decreases.
  [[nodiscard]] Epoch get_stream_epoch() const { return stream_epoch_; }
  [[nodiscard]] SequenceNumber get_stream_sequence() const { return next_stream_sequence_ - 1; }
  /// Returns the stream's epoch if that is not the robot's, and otherwise 0.
  [[nodiscard]] Epoch get_raised_epoch() const {
    return stream_epoch_ != epoch_ ? stream_epoch_ : Epoch{};
  }

 private:
  using Position = std::pair<Epoch, SequenceNumber>;
  struct Placeholder {
    ChannelId channel = 0;
    TimePoint deadline;
  };

  /// Advances the robot's sequence to `datagram`. Returns false if that is out of order.
  [[nodiscard]] bool advance_sequence(const RelayedDatagram& datagram, TimePoint capture_time);
  void start_connection(const RelayedDatagram& datagram);
  void add_gap(std::uint64_t count, std::uint64_t lost_count);
  void add_event(const EventDetail& detail);

  Epoch epoch_ = 0;  ///< As the robot numbers it, like `next_sequence_`.
  SequenceNumber next_sequence_ = 0;
  Epoch stream_epoch_ = 0;
  SequenceNumber next_stream_sequence_ = 0;
  bool is_connected_ = false;
  bool has_left_ = false;            ///< The Reset of a planned move waits for deferred messages.
  std::uint32_t skipped_count_ = 0;  ///< Of the latest datagram.
  std::uint64_t lost_count_ = 0;
  std::map<Position, Placeholder> placeholders_;
  /// A datagram with an earlier capture time may be from the robot's previous process.
  TimePoint restart_time_ = TimePoint::min();
  std::vector<Event> events_;
};

}  // namespace mpdgram::takeover
