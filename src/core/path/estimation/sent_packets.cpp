#include "core/path/estimation/sent_packets.h"

namespace mpdgram::estimation {
namespace {

/// A subflow counts as one that reorders for this long after it did.
constexpr Duration kReorderMemory = std::chrono::seconds{30};

std::optional<PeerTime> get_arrival_time(const PathReport& report, std::size_t index) {
  if (index >= report.arrival_ages.size() ||
      report.arrival_ages[index] == wire::kUnknownArrivalAge) {
    return std::nullopt;
  }
  return report.time - report.arrival_ages[index];
}

}  // namespace

void SentPackets::add_packet(const SentPacket& packet) {
  bytes_in_flight_ += packet.is_data ? packet.size : 0;
  count_in_flight_ += packet.is_data ? 1 : 0;
  packets_.push_back(packet);
}

void SentPackets::handle_report(const PathReport& report, ArrivalHandler handle_arrival) {
  std::size_t index = 0;
  for (; index < packets_.size() && packets_[index].number <= report.greatest_received; ++index) {
    SentPacket& packet = packets_[index];
    const PacketNumber distance = report.greatest_received - packet.number;
    if (packet.status == PacketStatus::acknowledged || distance >= report.ack_vector.length) {
      continue;
    }
    if (report.ack_vector.bitmap << distance >> 63U == 0) {
      packet.status = PacketStatus::missing;
      continue;
    }
    if (packet.status == PacketStatus::missing) {
      reorder_time_ = report.time;
    }
    remove_from_flight(packet);
    packet.status = PacketStatus::acknowledged;
    if (index >= overtaken_count_) {
      handle_arrival(packet, get_arrival_time(report, distance));
    }
  }
  overtaken_count_ = std::max(overtaken_count_, index);
}

void SentPackets::resolve_packets(TimePoint send_time, ResolutionHandler handle_resolution) {
  while (overtaken_count_ > 0 && (packets_.front().status == PacketStatus::acknowledged ||
                                  packets_.front().send_time < send_time)) {
    // A packet is still unreported if all feedback that covered it was lost.
    if (packets_.front().status != PacketStatus::unreported) {
      handle_resolution(packets_.front());
    }
    remove_oldest();
  }
}

bool SentPackets::is_reordering(PeerTime time) const {
  return time < reorder_time_ + kReorderMemory;
}

void SentPackets::discard_before(TimePoint send_time) {
  while (!packets_.empty() && packets_.front().send_time < send_time) {
    remove_oldest();
  }
}

void SentPackets::visit_unacknowledged(absl::FunctionRef<void(SentPacket&)> visit) {
  for (std::size_t index = 0; index < packets_.size(); ++index) {
    if (index >= overtaken_count_ || packets_[index].status == PacketStatus::missing) {
      visit(packets_[index]);
    }
  }
}

void SentPackets::remove_from_flight(const SentPacket& packet) {
  if (packet.status != PacketStatus::acknowledged && packet.is_data) {
    bytes_in_flight_ -= packet.size;
    --count_in_flight_;
  }
}

void SentPackets::remove_oldest() {
  remove_from_flight(packets_.pop_front());
  overtaken_count_ -= overtaken_count_ > 0 ? 1 : 0;
}

}  // namespace mpdgram::estimation
