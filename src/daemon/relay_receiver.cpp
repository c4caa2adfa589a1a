#include "daemon/relay_receiver.h"

#include <utility>

namespace mpdgram::daemon {

std::optional<Payload> RelayReceiver::handle_datagram(const RelayedDatagram& datagram) {
  const bool is_in_order = datagram.epoch > epoch_ || (datagram.epoch == epoch_ && is_connected_ &&
                                                       datagram.sequence > last_sequence_);
  const auto payload = is_in_order ? reassemble_payload(datagram) : std::nullopt;
  if (!payload) {
    return std::nullopt;
  }
  if (datagram.epoch > epoch_) {
    handle_reset({epoch_, ResetReason::superseded});
    epoch_ = datagram.epoch;
    is_connected_ = true;
    events_.push_back({.epoch = epoch_, .detail = Connected{}});
  } else if (const SequenceNumber expected = last_sequence_ + 1; datagram.sequence > expected) {
    events_.push_back({.epoch = epoch_, .detail = Gap{expected, datagram.sequence - expected}});
  }
  last_sequence_ = datagram.sequence;
  return payload;
}

void RelayReceiver::handle_reset(const RelayedReset& reset) {
  if (reset.epoch == epoch_ && std::exchange(is_connected_, false)) {
    events_.push_back({.epoch = epoch_, .detail = Reset{reset.reason}});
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
