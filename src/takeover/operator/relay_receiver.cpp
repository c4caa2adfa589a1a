#include "takeover/operator/relay_receiver.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

constexpr Reset kPlannedReset{.reason = ResetReason::drained, .is_planned_move = true};
/// A connection has 48-bit sequence numbers. A larger one could make the stream's numbers wrap.
constexpr SequenceNumber kMaxSequence = std::uint64_t{1} << 62U;

}  // namespace

bool RelayReceiver::handle_datagram(const RelayedDatagram& datagram, TimePoint capture_time,
                                    TimePoint deadline) {
  const Position position{datagram.epoch, datagram.sequence};
  if (datagram.part == RelayedPart::deferred ? placeholders_.erase(position) == 0
                                             : !advance_sequence(datagram, capture_time)) {
    return false;
  }
  if (datagram.part == RelayedPart::placeholder) {
    placeholders_[position] = {datagram.channel, deadline};
    return true;
  }
  const std::size_t overtaken_count = std::erase_if(placeholders_, [&](const auto& entry) {
    return entry.first < position && entry.second.channel == datagram.channel;
  });
  add_gap(overtaken_count, overtaken_count);
  ++next_stream_sequence_;
  return true;
}

bool RelayReceiver::advance_sequence(const RelayedDatagram& datagram, TimePoint capture_time) {
  if (Position{datagram.epoch, datagram.sequence} < Position{epoch_, next_sequence_} ||
      datagram.sequence > kMaxSequence || capture_time < restart_time_) {
    return false;
  }
  if (!is_connected_ || datagram.epoch != epoch_) {
    start_connection(datagram);
  }
  const std::uint64_t missing_count =
      datagram.sequence - std::exchange(next_sequence_, datagram.sequence + 1);
  const std::uint32_t skipped_count =
      datagram.skipped_count - std::exchange(skipped_count_, datagram.skipped_count);
  add_gap(missing_count, missing_count - std::min<std::uint64_t>(missing_count, skipped_count));
  return true;
}

bool RelayReceiver::awaits_message(ChannelId channel, Epoch epoch) const {
  return std::any_of(placeholders_.begin(), placeholders_.lower_bound({epoch, 0}),
                     [channel](const auto& entry) { return entry.second.channel == channel; });
}

void RelayReceiver::expire_messages(TimePoint now) {
  const std::size_t expired_count = std::erase_if(
      placeholders_, [now](const auto& entry) { return entry.second.deadline < now; });
  add_gap(expired_count, expired_count);
  if (has_left_ && placeholders_.empty()) {
    end_connection(kPlannedReset);
  }
}

void RelayReceiver::handle_robot_restart(TimePoint now, Epoch epoch) {
  if (epoch <= epoch_) {
    epoch_ = 0;
    restart_time_ = now;
    placeholders_.clear();
  }
}

void RelayReceiver::start_connection(const RelayedDatagram& datagram) {
  if (std::exchange(has_left_, false)) {
    add_event(kPlannedReset);
  } else {
    end_connection({ResetReason::superseded});
  }
  epoch_ = datagram.epoch;
  stream_epoch_ = std::max(epoch_, stream_epoch_ + 1);
  is_connected_ = true;
  next_sequence_ = next_stream_sequence_ = datagram.sequence;
  add_event(Connected{});
}

void RelayReceiver::handle_reset(const RelayedReset& reset) {
  if (reset.epoch != epoch_) {
    return;
  }
  if (reset.reset.is_planned_move && !placeholders_.empty()) {
    has_left_ = true;
  } else {
    end_connection(reset.reset);
  }
}

void RelayReceiver::end_connection(const Reset& reset) {
  has_left_ = false;
  placeholders_.clear();
  if (std::exchange(is_connected_, false)) {
    add_event(reset);
  }
}

void RelayReceiver::add_gap(std::uint64_t count, std::uint64_t lost_count) {
  if (lost_count > 0) {
    add_event(Gap{next_stream_sequence_, count});
  }
  next_stream_sequence_ += count;
  lost_count_ += lost_count;
}

void RelayReceiver::add_event(const EventDetail& detail) {
  Event& event = events_.emplace_back();
  event.epoch = stream_epoch_;
  event.detail = detail;
}

std::vector<Event> RelayReceiver::take_events() { return std::exchange(events_, {}); }

}  // namespace mpdgram::takeover
