#include "core/path/loss_monitor.h"

namespace mpdgram::path {
namespace {

using estimation::PacketStatus;
using estimation::SentPacket;

/// A packet is clearly overdue this long after the latest arrival that the jitter explains. With a
/// report every 30 ms, its hint then comes within a round trip and 50 ms.
constexpr Duration kOverdueMargin = 12ms;
/// Applies instead if the feedback omits the subflow, because it may have overtaken the feedback
/// that acknowledges the packet.
constexpr Duration kOmissionMargin = 35ms;
/// Without feedback, a packet is suspected this long after its round trip.
constexpr Duration kTimeoutMargin = 45ms;
/// Allows for a report or its request to be queued behind a burst.
constexpr Duration kReportMargin = 10ms;
/// A subflow counts as one that reorders for this long after it did.
constexpr Duration kReorderMemory = 30s;

}  // namespace

template <typename Predicate>
void LossMonitor::suspect_packets(Predicate predicate) {
  if (std::exchange(oldest_send_time_, kNever) == kNever) {
    return;
  }
  packets_.visit_unacknowledged([&](SentPacket& packet) {
    if (!packet.is_data() || packet.is_hint_decided) {
      return;
    }
    if (predicate(packet)) {
      handle_loss(packet);
      packet.is_hint_decided = true;
    } else {
      oldest_send_time_ = std::min(oldest_send_time_, packet.send_time);
    }
  });
}

void LossMonitor::handle_packet_sent(const SentPacket& packet) {
  if (packet.is_data()) {
    oldest_send_time_ = std::min(oldest_send_time_, packet.send_time);
  }
  await_report(packet);
}

void LossMonitor::await_report(const SentPacket& packet) {
  if (!packet.acknowledgement_delay) {
    return;
  }
  const Duration margin = liveness_.get_rtt_margin();
  const Duration delay = liveness_.get_smoothed_rtt() / 2;
  const TimePoint earliest_arrival = packet.send_time + delay - margin / 2;
  const TimePoint departure_time = packet.send_time + delay + *packet.acknowledgement_delay;
  const TimePoint overdue_time = departure_time + delay + margin + kReportMargin;
  auto* const report = std::ranges::find_if(awaited_reports_, [&](const AwaitedReport& awaited) {
    return earliest_arrival <= awaited.departure_time;
  });
  if (report != awaited_reports_.end()) {
    *report = {packet.is_data() ? std::max(report->request_time, earliest_arrival) : kNever,
               std::min(report->departure_time, departure_time),
               std::min(report->overdue_time, overdue_time)};
  }
}

void LossMonitor::handle_arrival(const SentPacket& packet, estimation::PeerTime arrival_time) {
  if (arrival_time > packet.deadline) {
    handle_loss(packet);
  }
}

void LossMonitor::handle_loss(const SentPacket& packet) {
  if (packet.is_data() && !packet.is_hint_decided) {
    suspects_.push_back(packet.send_id);
  }
}

void LossMonitor::handle_report(const estimation::PathReport& report) {
  awaited_reports_ = {};
  for (std::size_t index = 0; index < packets_.get_outstanding_count(); ++index) {
    await_report(packets_.get_outstanding(index));
  }
  const bool reorders = report.time < packets_.get_reorder_time() + kReorderMemory;
  const Duration margin = (report.ack_vector.length > 0 ? kOverdueMargin : kOmissionMargin) +
                          std::max<Duration>(predictor_.get_error().get_upper_quantile(), 0s);
  suspect_packets([&](const SentPacket& packet) {
    const bool is_overdue = packet.expected_arrival != estimation::kDistantPeerPast &&
                            report.time > packet.expected_arrival + margin;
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
    suspect_packets([end = now - get_packet_timeout()](const SentPacket& packet) {
      return packet.send_time <= end;
    });
  }
}

void LossMonitor::handle_path_closed() {
  suspect_packets([](const SentPacket& /*packet*/) { return true; });
}

TimePoint LossMonitor::get_next_timeout(TimePoint silence_time) const {
  if (oldest_send_time_ == kNever) {
    return kNever;
  }
  return std::max(oldest_send_time_ + get_packet_timeout(), silence_time);
}

Duration LossMonitor::get_packet_timeout() const {
  return liveness_.get_smoothed_rtt() + kTimeoutMargin;
}

}  // namespace mpdgram::path
