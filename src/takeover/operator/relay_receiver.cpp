#include "takeover/operator/relay_receiver.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

constexpr Reset kPlannedReset{.reason = ResetReason::drained, .is_planned_move = true};
constexpr Reset kInterruptedMoveReset{.reason = ResetReason::drained};
/// A connection has 48-bit sequence numbers. A larger one could make the stream's numbers wrap.
constexpr SequenceNumber kMaxSequence = std::uint64_t{1} << 62U;

}  // namespace

void RelayReceiver::drop_placeholders(Placeholders::iterator first, Placeholders::iterator end,
                                      std::optional<TimePoint> time) {
  std::uint64_t count = 0;
  while (first != end) {
    if (const auto entry = first++; !time || entry->second < *time) {
      const auto& [channel, position] = entry->first;
      current_.excess_count += position.first != current_.epoch ? 1 : 0;
      placeholders_.erase(entry);
      ++count;
    }
  }
  add_gap(current_, count, count);
}

bool RelayReceiver::handle_datagram(const RelayedDatagram& datagram, TimePoint capture_time,
                                    TimePoint deadline) {
  const Position position{datagram.epoch, datagram.sequence};
  const std::size_t max_count = datagram.part == RelayedPart::placeholder ? kMaxBatchSize : 1;
  if (datagram.count == 0 || datagram.count > max_count) {
    return false;
  }
  if (datagram.part == RelayedPart::deferred
          ? placeholders_.erase({datagram.channel, position}) == 0
          : !advance_sequence(datagram, capture_time)) {
    return false;
  }
  if (datagram.part == RelayedPart::placeholder) {
    for (std::size_t index = 0; index < datagram.count; ++index) {
      placeholders_[{datagram.channel, {datagram.epoch, datagram.sequence + index}}] = deadline;
    }
    return true;
  }
  drop_placeholders(placeholders_.lower_bound({datagram.channel, {}}),
                    placeholders_.lower_bound({datagram.channel, position}));
  current_.excess_count += datagram.epoch != current_.epoch ? 1 : 0;
  if (datagram.channel == kControlChannel && current_.excess_count > 0) {
    --current_.excess_count;
  } else {
    ++current_.next_stream_sequence;
  }
  return true;
}

bool RelayReceiver::advance_sequence(const RelayedDatagram& datagram, TimePoint capture_time) {
  if (Position{datagram.epoch, datagram.sequence} <
          Position{current_.epoch, current_.next_sequence} ||
      datagram.sequence > kMaxSequence || capture_time < restart_time_) {
    return false;
  }
  if (current_.state == State::ended || datagram.epoch != current_.epoch) {
    start_connection(datagram);
  }
  skip_to(current_, datagram.sequence, datagram.skipped_count);
  current_.next_sequence += datagram.count;
  return true;
}

void RelayReceiver::skip_to(Connection& connection, SequenceNumber sequence,
                            std::uint32_t skipped_count) {
  if (sequence < connection.next_sequence || sequence > kMaxSequence) {
    return;
  }
  const std::uint64_t missing_count = sequence - std::exchange(connection.next_sequence, sequence);
  const std::uint32_t unread_count =
      skipped_count - std::exchange(connection.skipped_count, skipped_count);
  add_gap(connection, missing_count,
          missing_count - std::min<std::uint64_t>(missing_count, unread_count));
}

bool RelayReceiver::awaits_message(ChannelId channel, Epoch epoch) const {
  return placeholders_.lower_bound({channel, {}}) !=
         placeholders_.lower_bound({channel, {epoch, 0}});
}

Epoch RelayReceiver::get_unended_epoch() const {
  if (previous_.state == State::leaving) {
    return previous_.epoch;
  }
  return current_.state <= State::leaving ? current_.epoch : Epoch{};
}

void RelayReceiver::expire_messages(TimePoint now) {
  drop_placeholders(placeholders_.begin(), placeholders_.end(), now);
  const auto is_stalled = [now](Connection& connection) {
    if (connection.state == State::leaving || connection.state == State::left) {
      connection.move_deadline = std::min(connection.move_deadline, now + kMaxLifetime);
    }
    return now >= connection.move_deadline;
  };
  if (is_stalled(previous_)) {
    add_reset(previous_, kInterruptedMoveReset);
  }
  if (is_stalled(current_)) {
    end_connection(kInterruptedMoveReset);
  }
}

void RelayReceiver::handle_robot_restart(TimePoint now, Epoch epoch) {
  end_connection({ResetReason::superseded});
  if (epoch <= current_.epoch) {
    current_.epoch = 0;
    restart_time_ = now;
  }
}

void RelayReceiver::start_connection(const RelayedDatagram& datagram) {
  if (current_.state == State::receiving) {
    end_connection({ResetReason::superseded});
  }
  add_reset(previous_, kInterruptedMoveReset);
  previous_ = current_;
  current_ = {.state = State::receiving,
              .epoch = datagram.epoch,
              .stream_epoch = std::max(datagram.epoch, previous_.stream_epoch + 1)};
  // The stream joins the first connection, or one that has had a Reset, at its current number.
  if (previous_.next_sequence == 0 || datagram.epoch == previous_.epoch) {
    current_.next_sequence = current_.next_stream_sequence = datagram.sequence;
    current_.skipped_count = datagram.skipped_count;
  }
  add_event(current_, Connected{});
  if (previous_.state == State::left) {
    add_reset(previous_, kPlannedReset);
  }
}

void RelayReceiver::handle_reset(const RelayedReset& reset) {
  if (previous_.state == State::leaving && reset.epoch == previous_.epoch) {
    skip_to(previous_, reset.end_sequence, reset.skipped_count);
    add_reset(previous_, reset.reset);
  } else if (current_.state <= State::leaving && reset.epoch == current_.epoch) {
    skip_to(current_, reset.end_sequence, reset.skipped_count);
    if (reset.reset.is_planned_move) {
      current_.state = State::left;
    } else {
      end_connection(reset.reset);
    }
  }
}

void RelayReceiver::check_predecessor(Epoch epoch, Epoch previous_epoch) {
  if (current_.state != State::receiving && epoch > current_.epoch &&
      previous_epoch != current_.epoch) {
    end_connection(kInterruptedMoveReset);
  }
}

void RelayReceiver::stop_receiving(Epoch epoch) {
  if (is_receiving(epoch)) {
    current_.state = State::leaving;
  }
}

void RelayReceiver::end_connection(const Reset& reset) {
  placeholders_.clear();
  add_reset(previous_, kInterruptedMoveReset);
  add_reset(current_, reset);
}

void RelayReceiver::add_gap(Connection& connection, std::uint64_t count, std::uint64_t lost_count) {
  if ((reports_skips_ ? count : lost_count) > 0) {
    add_event(connection, Gap{connection.next_stream_sequence, count});
  }
  connection.next_stream_sequence += count;
  lost_count_ += lost_count;
  unread_count_ += count - lost_count;
}

void RelayReceiver::add_reset(Connection& connection, const Reset& reset) {
  if (std::exchange(connection.state, State::ended) != State::ended) {
    add_event(connection, reset);
  }
}

void RelayReceiver::add_event(const Connection& connection, const EventDetail& detail) {
  Event& event = events_.emplace_back();
  event.epoch = connection.stream_epoch;
  event.detail = detail;
}

std::vector<Event> RelayReceiver::take_events() { return std::exchange(events_, {}); }

}  // namespace mpdgram::takeover
