#include "daemon/takeover/relay_receiver.h"

#include <utility>

namespace mpdgram::daemon {

bool RelayReceiver::handle_datagram(const RelayedDatagram& datagram, TimePoint capture_time) {
  const bool is_in_order =
      Position{datagram.epoch, datagram.sequence} > Position{epoch_, last_sequence_};
  if (!is_in_order || capture_time < restart_time_) {
    return false;
  }
  if (!is_connected_ || datagram.epoch != epoch_) {
    start_connection(datagram.epoch);
  } else if (const SequenceNumber expected = last_sequence_ + 1; datagram.sequence > expected) {
    events_.push_back(
        {.epoch = stream_epoch_, .detail = Gap{expected, datagram.sequence - expected}});
  }
  last_sequence_ = datagram.sequence;
  return true;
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

}  // namespace mpdgram::daemon
