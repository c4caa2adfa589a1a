#include "core/path/estimation/flight.h"

namespace mpdgram::estimation {

using State = SentPacket::State;

void Flight::add_packet(SentPacket packet) {
  for (auto level = static_cast<std::size_t>(packet.priority); level < kPriorityCount; ++level) {
    bytes_[level] += packet.size;
  }
  data_packet_count_ += packet.size > 0 ? 1 : 0;
  packet.bytes_in_flight = get_bytes();
  packets_.push_back(packet);
}

std::optional<SentPacket> Flight::handle_ack_vector(PacketNumber greatest, wire::AckVector vector,
                                                    FateHandler handle_fate) {
  std::optional<SentPacket> latest;
  std::size_t index = 0;
  for (; index < packets_.size() && packets_[index].number <= greatest; ++index) {
    SentPacket& packet = packets_[index];
    const PacketNumber distance = greatest - packet.number;
    if (packet.state == State::resolved || distance >= vector.length) {
      continue;
    }
    if (vector.bitmap << distance >> 63U == 0) {
      packet.state = State::missing;
      continue;
    }
    mark_resolved(packet);
    handle_fate(packet, PacketFate::acknowledged);
    if (index >= overtaken_count_) {
      latest = packet;
    }
  }
  overtaken_count_ = std::max(overtaken_count_, index);
  return latest;
}

void Flight::resolve_overtaken(TimePoint send_time, FateHandler handle_fate) {
  while (overtaken_count_ > 0) {
    const SentPacket& packet = packets_.front();
    if (packet.state != State::resolved) {
      if (packet.send_time >= send_time) {
        return;
      }
      handle_fate(packet, packet.state == State::missing ? PacketFate::lost : PacketFate::unknown);
    }
    remove_oldest();
  }
}

void Flight::discard_before(TimePoint send_time) {
  while (!packets_.empty() && packets_.front().send_time < send_time) {
    remove_oldest();
  }
}

void Flight::mark_resolved(SentPacket& packet) {
  if (std::exchange(packet.state, State::resolved) == State::resolved) {
    return;
  }
  for (auto level = static_cast<std::size_t>(packet.priority); level < kPriorityCount; ++level) {
    bytes_[level] -= packet.size;
  }
  data_packet_count_ -= packet.size > 0 ? 1 : 0;
}

void Flight::remove_oldest() {
  mark_resolved(packets_.front());
  packets_.pop_front();
  overtaken_count_ -= overtaken_count_ > 0 ? 1 : 0;
}

}  // namespace mpdgram::estimation
