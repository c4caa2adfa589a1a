#include "takeover/operator/event_sequencer.h"

#include <algorithm>

#include "base/command_range.h"

namespace mpdgram::takeover {

template <typename Predicate>
void EventSequencer::write_resets(Predicate predicate) {
  for (auto connection = connections_.begin(); connection != connections_.end();) {
    if (!connection->reset || !predicate(*connection)) {
      ++connection;
      continue;
    }
    for (const OutcomeReport& report : commands_.abandon_commands(connection->link)) {
      write_link_event(connection->epoch, report, connection->link);
    }
    host_.write_event({PeerId{}, connection->epoch, *connection->reset}, robot_name_);
    connection = connections_.erase(connection);
  }
}

void EventSequencer::write_stream_event(const Event& event, const Link* link) {
  if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    Connection& ended = *std::ranges::find(connections_, event.epoch, &Connection::epoch);
    // A robot that is back at the same gateway has lost the connection to which it had moved.
    const bool is_planned_move = reset->is_planned_move && (&ended == &connections_.back() ||
                                                            ended.link != connections_.back().link);
    ended.reset = Reset{reset->reason, is_planned_move};
    write_resets([&](const Connection& connection) {
      return !is_planned_move && connection.epoch <= event.epoch;
    });
    return;
  }
  if (const auto* gap = std::get_if<Gap>(&event.detail); gap != nullptr && !has_stream_started_) {
    if (!connections_.empty() && event.epoch == get_epoch()) {
      std::optional<Gap>& initial_gap = connections_.back().initial_gap;
      const SequenceNumber first_sequence = initial_gap.value_or(*gap).first_sequence;
      initial_gap = Gap{first_sequence, gap->first_sequence + gap->count - first_sequence};
    }
    return;
  }
  host_.write_event(event, robot_name_);
  if (std::holds_alternative<Connected>(event.detail)) {
    write_resets([link](const Connection& connection) { return connection.link == link; });
    connections_.push_back({event.epoch, link});
  }
}

void EventSequencer::start_stream() {
  if (std::exchange(has_stream_started_, true) || !has_waited_for_holder_ || connections_.empty()) {
    return;
  }
  if (const std::optional<Gap>& gap = connections_.back().initial_gap) {
    write_event(*gap);
  }
}

void EventSequencer::record_delivery(TimePoint deadline) {
  TimePoint& read_deadline = connections_.back().read_deadline;
  read_deadline = std::max(read_deadline, deadline);
}

void EventSequencer::write_event(const EventDetail& detail, const Link* link) {
  Epoch epoch = get_epoch();
  if (const auto connection = std::ranges::find(connections_, link, &Connection::link);
      connection != connections_.end()) {
    epoch = connection->epoch;
  }
  write_link_event(epoch, detail, link);
}

void EventSequencer::write_link_event(Epoch epoch, const EventDetail& detail, const Link* link) {
  if (const auto* report = std::get_if<OutcomeReport>(&detail);
      report != nullptr && report->outcome == Outcome::unknown && link != nullptr) {
    link->endpoint.record_event(encode_command_range(
        {epoch, report->first_sequence, report->first_send_id, report->count,
         host_.get_logged_send_id(report->first_token, report->first_send_id)}));
  }
  host_.write_event({PeerId{}, epoch, detail}, robot_name_);
}

void EventSequencer::set_reachability(bool is_reachable) {
  if (!connections_.empty() &&
      std::exchange(connections_.back().is_reachable, is_reachable) != is_reachable) {
    write_event(Reachability{is_reachable});
  }
}

void EventSequencer::release_resets(TimePoint now) {
  write_resets([&](const Connection& connection) {
    return connection.read_deadline < now && !commands_.has_pending_outcomes(connection.link);
  });
}

void EventSequencer::record_pending_commands(const Link& link) {
  const PendingCommands commands = commands_.get_pending_commands(get_epoch());
  // The first record needs a connection, which names the operator.
  if ((link.is_connected || recorded_commands_) &&
      std::exchange(recorded_commands_, commands) != commands) {
    link.endpoint.record_event(encode_pending_commands(commands));
  }
}

}  // namespace mpdgram::takeover
