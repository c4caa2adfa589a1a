#include "takeover/operator/relay_receiver.h"

#include <utility>

namespace mpdgram::takeover {

std::optional<std::uint64_t> RelayReceiver::handle_datagram(const RelayedDatagram& datagram,
                                                            TimePoint capture_time) {
  const bool is_in_order =
      std::pair{datagram.epoch, datagram.sequence} >= std::pair{epoch_, gaps_.get_next_sequence()};
  if (!is_in_order || datagram.sequence + 1 == 0 || capture_time < restart_time_) {
    return std::nullopt;
  }
  if (!is_connected_ || datagram.epoch != epoch_) {
    start_connection(datagram);
  }
  const std::uint32_t skipped_count =
      datagram.skipped_count - std::exchange(skipped_count_, datagram.skipped_count);
  gaps_.add_delivery(datagram.sequence);
  const std::optional<Gap> gap = gaps_.pop_gap();
  if (!gap || gap->count <= skipped_count) {
    return 0;
  }
  add_event(*gap);
  return gap->count - skipped_count;
}

void RelayReceiver::handle_robot_restart(TimePoint now, Epoch epoch) {
  if (epoch <= epoch_) {
    epoch_ = 0;
    restart_time_ = now;
  }
}

void RelayReceiver::start_connection(const RelayedDatagram& datagram) {
  end_connection({ResetReason::superseded});
  epoch_ = datagram.epoch;
  stream_epoch_ = std::max(epoch_, stream_epoch_ + 1);
  is_connected_ = true;
  gaps_ = GapAccumulator{datagram.sequence};
  add_event(Connected{});
}

void RelayReceiver::handle_reset(const RelayedReset& reset) {
  if (reset.epoch == epoch_) {
    end_connection(reset.reset);
  }
}

void RelayReceiver::end_connection(const Reset& reset) {
  if (std::exchange(is_connected_, false)) {
    add_event(reset);
  }
}

void RelayReceiver::add_event(const EventDetail& detail) {
  Event& event = events_.emplace_back();
  event.epoch = stream_epoch_;
  event.detail = detail;
}

std::vector<Event> RelayReceiver::take_events() { return std::exchange(events_, {}); }

}  // namespace mpdgram::takeover
