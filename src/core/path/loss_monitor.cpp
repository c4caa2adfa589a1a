#include "core/path/loss_monitor.h"

namespace mpdgram::transfer {
namespace {

using estimation::PacketStatus;
using estimation::SentPacket;

/// A packet is clearly overdue this long after the latest arrival that the jitter explains. With a
/// report every 30 ms, its hint then comes within a round trip and 50 ms.
constexpr Duration kOverdueMargin = 15ms;
/// Without feedback, a packet is suspected this long after its round trip.
constexpr Duration kTimeoutMargin = 45ms;
/// A shorter silence may be the loss of a single feedback packet.
constexpr Duration kMinSilence = 85ms;
/// A subflow counts as one that reorders for this long after it did.
constexpr Duration kReorderMemory = 30s;

}  // namespace

template <typename Predicate>
void LossMonitor::suspect_packets(Predicate predicate) {
  if (std::exchange(oldest_send_time_, kNever) == kNever) {
    return;
  }
  packets_.visit_unacknowledged([&](SentPacket& packet) {
    if (!packet.is_data() || packet.is_suspected) {
      return;
    }
    if (predicate(packet)) {
      handle_loss(packet);
      packet.is_suspected = true;
    } else {
      oldest_send_time_ = std::min(oldest_send_time_, packet.send_time);
    }
  });
}

void LossMonitor::handle_arrival(const SentPacket& packet, estimation::PeerTime arrival_time) {
  if (arrival_time > packet.deadline) {
    handle_loss(packet);
  }
}

void LossMonitor::handle_loss(const SentPacket& packet) {
  if (packet.is_data() && !packet.is_suspected) {
    suspects_.push_back(packet.datagram_sequence);
  }
}

void LossMonitor::handle_report(TimePoint now, estimation::PeerTime report_time) {
  feedback_time_ = now;
  const bool reorders = report_time < packets_.get_reorder_time() + kReorderMemory;
  const Duration margin =
      kOverdueMargin + std::max<Duration>(predictor_.get_error().get_upper_quantile(), 0s);
  suspect_packets([&](const SentPacket& packet) {
    const bool is_overdue = packet.expected_arrival != estimation::kDistantPeerPast &&
                            report_time > packet.expected_arrival + margin;
    return is_overdue || report_time > packet.deadline ||
           (packet.status == PacketStatus::missing && !reorders);
  });
}

void LossMonitor::handle_timeout(TimePoint now) {
  if (get_next_timeout() <= now) {
    suspect_packets([end = now - get_packet_timeout()](const SentPacket& packet) {
      return packet.send_time <= end;
    });
  }
}

void LossMonitor::handle_path_closed() {
  suspect_packets([](const SentPacket& /*packet*/) { return true; });
}

TimePoint LossMonitor::get_next_timeout() const {
  if (oldest_send_time_ == kNever) {
    return kNever;
  }
  return std::max({oldest_send_time_ + get_packet_timeout(), feedback_time_ + kMinSilence,
                   liveness_.get_acknowledgement_deadline()});
}

Duration LossMonitor::get_packet_timeout() const {
  return liveness_.get_smoothed_rtt() + kTimeoutMargin;
}

}  // namespace mpdgram::transfer
