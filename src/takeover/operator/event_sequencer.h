#pragma once

#include <deque>

#include "takeover/operator/command_tracker.h"

namespace mpdgram::takeover {

/// Passes all events to an operator's applications, in the order that an endpoint has: an epoch's
/// Connected is first, and its Reset is last. An event without a connection has epoch 0.
///
/// A command belongs to the connection whose gateway has carried it. The Reset of a planned move
/// waits for those outcomes, and for the deadlines of the datagrams that applications may not have
/// read. Any other Reset may have to stop a robot, so it makes the outcomes `unknown` at once.
class EventSequencer {
 public:
  EventSequencer(Host& host, std::string robot_name, CommandTracker& commands)
      : host_(host), robot_name_(std::move(robot_name)), commands_(commands) {}

  /// Takes a Connected, Gap or Reset event of the RelayReceiver. `link` has the newest connection.
  void write_stream_event(const Event& event, const Link* link);
  /// No Gap is written before this call. After record_wait_for_holder, it writes one for all of
  /// those since the latest Connected.
  void start_stream();
  void record_wait_for_holder() { has_waited_for_holder_ = true; }
  /// Notes that the applications got a datagram of the newest connection.
  void record_delivery(TimePoint deadline);
  /// Writes an event of the connection through `link`, or else of the newest one.
  void write_event(const EventDetail& detail, const Link* link = nullptr);
  void set_reachability(bool is_reachable);
  /// Writes each planned Reset that need not wait any longer.
  void release_resets(TimePoint now);
  /// Writes the PendingCommands to the log of `link` if they have changed.
  void record_pending_commands(const Link& link);
  /// Returns that of the newest connection, or 0.
  [[nodiscard]] Epoch get_epoch() const {
    return connections_.empty() ? Epoch{} : connections_.back().epoch;
  }

 private:
  struct Connection {
    Epoch epoch = 0;
    const Link* link = nullptr;
    bool is_reachable = true;
    TimePoint read_deadline = TimePoint::min();
    std::optional<Reset> reset;      ///< It has not been written yet.
    std::optional<Gap> initial_gap;  ///< Spans the gaps before start_stream.
  };

  /// Ends the connections that have a `reset` and satisfy `predicate`.
  template <typename Predicate>
  void write_resets(Predicate predicate);
  /// Also logs which commands on `link` an unknown outcome refers to.
  void write_link_event(Epoch epoch, const EventDetail& detail, const Link* link);

  Host& host_;
  std::string robot_name_;
  CommandTracker& commands_;
  std::deque<Connection> connections_;  ///< The oldest first.
  bool has_stream_started_ = false;
  bool has_waited_for_holder_ = false;
  std::optional<PendingCommands> recorded_commands_;
};

}  // namespace mpdgram::takeover
