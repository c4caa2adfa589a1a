#include "daemon/takeover/relay_receiver.h"

#include <utility>

namespace mpdgram::daemon {

std::optional<Payload> RelayReceiver::handle_datagram(const RelayedDatagram& datagram,
                                                      TimePoint capture_time) {
  const bool is_in_order =
      Position{datagram.epoch, datagram.sequence} > Position{epoch_, last_sequence_};
  const auto payload =
      is_in_order && capture_time >= restart_time_ ? reassemble_payload(datagram) : std::nullopt;
  if (!payload) {
    return std::nullopt;
  }
  if (!is_connected_ || datagram.epoch != epoch_) {
    start_connection(datagram.epoch);
  } else if (const SequenceNumber expected = last_sequence_ + 1; datagram.sequence > expected) {
    events_.push_back(
        {.epoch = stream_epoch_, .detail = Gap{expected, datagram.sequence - expected}});
  }
  last_sequence_ = datagram.sequence;
  return payload;
}

void RelayReceiver::handle_robot_restart(TimePoint now) {
  if (std::exchange(epoch_, 0) != 0) {
    restart_time_ = now;
  }
}

void RelayReceiver::start_connection(Epoch epoch) {
  end_connection(ResetReason::superseded);
  epoch_ = epoch;
  stream_epoch_ = std::max(epoch, stream_epoch_ + 1);
  is_connected_ = true;
  events_.push_back({.epoch = stream_epoch_, .detail = Connected{}});
}

void RelayReceiver::handle_reset(const RelayedReset& reset) {
  if (reset.epoch == epoch_) {
    end_connection(reset.reason);
  }
}

void RelayReceiver::end_connection(ResetReason reason) {
  if (std::exchange(is_connected_, false)) {
    events_.push_back({.epoch = stream_epoch_, .detail = Reset{reason}});
  }
}

std::vector<Event> RelayReceiver::take_events() { return std::exchange(events_, {}); }

std::optional<Payload> RelayReceiver::reassemble_payload(const RelayedDatagram& datagram) {
  if (datagram.fragment == Fragment::whole) {
    return datagram.payload;
  }
  const Position position{datagram.epoch, datagram.sequence};
  if (datagram.fragment == Fragment::first) {
    fragment_position_ = position;
    fragment_bytes_.assign(datagram.payload.begin(), datagram.payload.end());
    return std::nullopt;
  }
  if (std::exchange(fragment_position_, std::nullopt) != position ||
      fragment_bytes_.size() + datagram.payload.size() > kMaxPayloadSize) {
    return std::nullopt;
  }
  fragment_bytes_.insert(fragment_bytes_.end(), datagram.payload.begin(), datagram.payload.end());
  return fragment_bytes_;
}

}  // namespace mpdgram::daemon
