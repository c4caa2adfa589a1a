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
/// the datagrams that have passed it have one less. One that arrives in the next epoch raises the
/// numbers there, until a control message leaves a number unused.
class RelayReceiver {
 public:
  /// `raised_epoch` is the last get_raised_epoch of the previous takeover of this robot.
  explicit RelayReceiver(Epoch raised_epoch = 0) : current_{.stream_epoch = raised_epoch} {}

  /// Returns false if `datagram` is out of order, or is deferred and has no placeholder.
  [[nodiscard]] bool handle_datagram(const RelayedDatagram& datagram, TimePoint capture_time,
                                     TimePoint deadline);
  /// Makes gaps of the deferred messages whose deadline has passed, and ends a move that stalls.
  void expire_messages(TimePoint now);
  /// A restarted robot that has lost its disk and its clock can have an `epoch` that is not new.
  /// The stream then continues with a greater one, and with no datagram from before `now`.
  void handle_robot_restart(TimePoint now, Epoch epoch);
  /// After a planned move, the connection's deferred messages still arrive, in the next epoch.
  void handle_reset(const RelayedReset& reset);
  /// Notes that the robot's connection `epoch` began with a planned move from `previous_epoch`, or
  /// without one if that is 0. A move from another connection has then lost one in between.
  void check_predecessor(Epoch epoch, Epoch previous_epoch);
  /// Lets the next connection start a planned move before the RelayedReset of `epoch` has arrived.
  void stop_receiving(Epoch epoch);
  /// For a reset of the operator's leg. If the robot's connection outlives it, the stream continues
  /// with a greater epoch.
  void end_connection(const Reset& reset);

  /// While this is set, a datagram that the gateway has skipped as unread may have had a reader.
  void set_reports_skips(bool reports_skips) { reports_skips_ = reports_skips; }

  /// Returns the Connected, Gap and Reset events that precede the latest datagram. A gap with a
  /// loss also covers the datagrams of unread channels around it. A Reset is a planned move only
  /// after the next Connected, and if all losses of its connection are in gaps.
  [[nodiscard]] std::vector<Event> take_events();
  /// Returns how many datagrams were lost since the previous call.
  [[nodiscard]] std::uint64_t take_lost_count() { return std::exchange(lost_count_, 0); }
  /// Likewise for the datagrams that the gateway has skipped as unread.
  [[nodiscard]] std::uint64_t take_unread_count() { return std::exchange(unread_count_, 0); }
  /// Returns true if more datagrams of the robot's connection with `epoch` may follow in order.
  [[nodiscard]] bool is_receiving(Epoch epoch) const {
    return current_.state == State::receiving && epoch == current_.epoch;
  }
  /// Returns true between the end of a connection's stream in a planned move and the next one.
  [[nodiscard]] bool has_left() const { return current_.state == State::left; }
  /// Returns true if a deferred message of `channel` from before `epoch` has yet to arrive.
  [[nodiscard]] bool awaits_message(ChannelId channel, Epoch epoch) const;
  /// Returns true if `datagram` is deferred, and has overtaken its placeholder.
  [[nodiscard]] bool awaits_placeholder(const RelayedDatagram& datagram) const {
    return datagram.part == RelayedPart::deferred && is_receiving(datagram.epoch) &&
           datagram.sequence >= current_.next_sequence;
  }
  /// See OperatorState::robot_epoch.
  [[nodiscard]] Epoch get_unended_epoch() const;
  /// Return the numbers to deliver the latest datagram with. The epoch never decreases.
  [[nodiscard]] Epoch get_stream_epoch() const { return current_.stream_epoch; }
  [[nodiscard]] SequenceNumber get_stream_sequence() const {
    return current_.next_stream_sequence - 1;
  }
  /// Returns the stream's epoch if that or the stream's sequence numbers are above the robot's, so
  /// that the next takeover must not continue it. Otherwise returns 0.
  [[nodiscard]] Epoch get_raised_epoch() const {
    const bool is_raised = current_.stream_epoch != current_.epoch || current_.excess_count > 0;
    return is_raised ? current_.stream_epoch : Epoch{};
  }

 private:
  using Position = std::pair<Epoch, SequenceNumber>;
  /// The deadline of each deferred datagram that has yet to arrive.
  using Placeholders = std::map<std::pair<ChannelId, Position>, TimePoint>;
  /// In a planned move, `leaving` waits for the RelayedReset, and `left` for the next connection.
  enum class State : std::uint8_t { receiving, leaving, left, ended };
  struct Connection {
    State state = State::ended;
    Epoch epoch = 0;  ///< As the robot numbers it, like `next_sequence`.
    SequenceNumber next_sequence = 0;
    Epoch stream_epoch = 0;
    SequenceNumber next_stream_sequence = 0;
    std::uint32_t skipped_count = 0;  ///< Of the latest datagram.
    /// How many numbers the messages of earlier connections have added.
    std::uint64_t excess_count = 0;
    TimePoint move_deadline = kNever;  ///< Ends the states `leaving` and `left`.
  };

  /// Advances the robot's sequence to `datagram`. Returns false if that is out of order.
  [[nodiscard]] bool advance_sequence(const RelayedDatagram& datagram, TimePoint capture_time);
  void start_connection(const RelayedDatagram& datagram);
  void skip_to(Connection& connection, SequenceNumber sequence, std::uint32_t skipped_count);
  /// Makes a gap of the placeholders from `first` to `end` whose deadlines precede `time`, if set.
  void drop_placeholders(Placeholders::iterator first, Placeholders::iterator end,
                         std::optional<TimePoint> time = std::nullopt);
  void add_gap(Connection& connection, std::uint64_t count, std::uint64_t lost_count);
  void add_reset(Connection& connection, const Reset& reset);
  void add_event(const Connection& connection, const EventDetail& detail);

  Connection current_;
  Connection previous_;  ///< It is `leaving` or `ended`.
  bool reports_skips_ = false;
  std::uint64_t lost_count_ = 0;
  std::uint64_t unread_count_ = 0;
  Placeholders placeholders_;
  /// A datagram with an earlier capture time may be from the robot's previous process.
  TimePoint restart_time_ = TimePoint::min();
  std::vector<Event> events_;
};

}  // namespace mpdgram::takeover
