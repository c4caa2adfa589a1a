#include "core/path/loss_monitor.h"

namespace mpdgram::path {
namespace {

using estimation::PacketStatus;
using estimation::SentPacket;

/// Replaces the grace period if no report covers the subflow. Feedback that omits it may have
/// overtaken the feedback that acknowledges the packet.
constexpr Duration kUnreportedGracePeriod = 35ms;

}  // namespace

template <typename Predicate>
void LossMonitor::suspect_packets(Predicate predicate) {
  if (std::exchange(earliest_timeout_, kNever) == kNever) {
    return;
  }
  packets_.visit_unacknowledged([&](SentPacket& packet) {
    if (!packet.is_data || packet.is_hint_decided) {
      return;
    }
    if (predicate(packet)) {
      handle_loss(packet);
      packet.is_hint_decided = true;
    } else {
      handle_packet_sent(packet);
    }
  });
}

void LossMonitor::handle_packet_sent(const SentPacket& packet) {
  if (packet.is_data && earliest_timeout_ == kNever) {
    earliest_timeout_ = liveness_.compute_timeout(packet, kUnreportedGracePeriod);
  }
}

void LossMonitor::handle_arrival(const SentPacket& packet, estimation::PeerTime arrival_time) {
  if (arrival_time > packet.deadline) {
    handle_loss(packet);
  }
}

void LossMonitor::handle_loss(const SentPacket& packet) {
  if (packet.is_data && !packet.is_hint_decided) {
    suspects_.push_back(packet.send_id);
  }
}

void LossMonitor::handle_report(const estimation::PathReport& report) {
  const bool reorders = packets_.is_reordering(report.time);
  const Duration grace_period =
      report.ack_vector.length > 0 ? PathLiveness::kGracePeriod : kUnreportedGracePeriod;
  suspect_packets([&](const SentPacket& packet) {
    const bool is_overdue = packet.expected_arrival != estimation::kDistantPeerPast &&
                            report.time > liveness_.compute_arrival_timeout(packet) + grace_period;
    return is_overdue || report.time > packet.deadline ||
           (packet.status == PacketStatus::missing && !reorders);
  });
}

void LossMonitor::handle_overtaken_report(const estimation::PathReport& report) {
  packets_.visit_unacknowledged([&](SentPacket& packet) {
    const PacketNumber distance = report.greatest_received - packet.number;
    if (distance < report.ack_vector.length && report.ack_vector.bitmap << distance >> 63U != 0) {
      packet.is_hint_decided = true;
    }
  });
}

void LossMonitor::handle_timeout(TimePoint now, TimePoint silence_time) {
  if (get_next_timeout(silence_time) <= now) {
    suspect_packets([&](const SentPacket& packet) {
      return liveness_.compute_timeout(packet, kUnreportedGracePeriod) <= now;
    });
  }
}

void LossMonitor::handle_path_closed() {
  suspect_packets([](const SentPacket& /*packet*/) { return true; });
}

}  // namespace mpdgram::path
