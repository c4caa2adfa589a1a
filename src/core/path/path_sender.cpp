#include "core/path/path_sender.h"

namespace mpdgram::transfer {
namespace {

using estimation::PacketFate;
using estimation::SentPacket;

/// An overtaken packet is lost once it has been under way this much longer than later ones.
constexpr Duration kReorderWindow = 25ms;
/// A path has failed when an acknowledgement is overdue by this much.
constexpr Duration kFailureTimeout = 500ms;
/// An acknowledgement is overdue this long after its estimated latest arrival.
constexpr Duration kAcknowledgementMargin = 10ms;
/// Unresolved packets older than this are discarded.
constexpr Duration kMaxTrackingTime = 3s;
/// Allows for the granularity of the peer's timers.
constexpr Duration kTimerSlack = 1ms;
/// Links deliver bursts faster than they can sustain.
constexpr double kSustainableShareOfBurstRate = 0.8;

}  // namespace

PathSender::PathSender(const estimation::ArrivalMeter& reverse, CongestionKind congestion,
                       Duration handshake_rtt)
    : reverse_(reverse),
      controller_(congestion::make_controller(congestion)),
      smoothed_rtt_(handshake_rtt),
      min_rtt_(handshake_rtt),
      base_feedback_delay_(handshake_rtt + kTimerSlack) {}

void PathSender::handle_packet_sent(SentPacket packet, Duration feedback_interval) {
  const TimePoint now = packet.send_time;
  flight_.discard_before(now - kMaxTrackingTime);
  if (packet.size > 0 || flight_.get_outstanding_count() == 0) {
    feedback_interval_ = feedback_interval;
  }
  packet.expected_arrival = predictor_.predict_arrival(now, packet.size, flight_);
  link_idle_time_ = std::clamp(link_idle_time_, now, now + kDefaultLifetime) +
                    predictor_.get_time_per_byte() * packet.size;
  packet.own_queue_delay = link_idle_time_ - now;
  flight_.add_packet(packet);
  latest_send_time_ = now;
  unacknowledged_since_ = std::min(unacknowledged_since_, now);
  if (packet.size > 0) {
    ++datagram_count_;
    send_rate_.add_amount(now, packet.size);
    controller_->handle_data_sent(now, packet.size, flight_);
  }
}

void PathSender::handle_report(TimePoint now, const PathReport& report, double weight,
                               double traffic_share) {
  if (report.time < latest_report_time_) {
    return;  // A faster subflow has already delivered a newer report.
  }
  latest_report_time_ = report.time;
  const std::uint64_t previous_acknowledged_count = acknowledged_count_;
  const std::uint64_t previous_lost_count = lost_count_;
  congestion::Feedback feedback{.now = now, .weight = weight, .traffic_share = traffic_share};
  const auto handle_fate = [&](const SentPacket& packet, PacketFate fate) {
    count_fate(packet, fate, feedback);
  };

  if (const auto latest =
          flight_.handle_ack_vector(report.greatest_received, report.ack_vector, handle_fate)) {
    feedback.latest_packet = *latest;
    latest_acknowledged_send_time_ = latest->send_time;
    unacknowledged_since_ =
        flight_.get_outstanding_count() > 0 ? flight_.get_outstanding(0).send_time : kNever;
    predictor_.handle_arrival(*latest, report.time, report.arrival, flight_);
    update_round_trip_times(now, latest->send_time);
    queue_signature_.add_sample(
        latest->send_time, predictor_.get_queue_delay(),
        predictor_.get_time_per_byte() * static_cast<Duration::rep>(feedback.acknowledged_bytes));
  }
  flight_.resolve_overtaken(report.time - predictor_.get_current_delay() - kReorderWindow,
                            handle_fate);
  if (acknowledged_count_ == previous_acknowledged_count && lost_count_ == previous_lost_count) {
    return;
  }
  loss_detector_.handle_feedback(now, acknowledged_count_ - previous_acknowledged_count,
                                 lost_count_ - previous_lost_count);
  if (report.time - report.arrival.elapsed_time > feedback.latest_packet.deadline) {
    loss_detector_.handle_outage(now, feedback.acknowledged_count);
  }
  feedback.delay = predictor_.get_current_delay();
  feedback.queue_delay = predictor_.get_queue_delay();
  feedback.jitter = predictor_.get_error().get_deviation();
  feedback.reverse_jitter = reverse_.get_delay().get_deviation();
  feedback.has_foreign_queue = queue_signature_.has_foreign_queue(now);
  feedback.base_rtt = base_feedback_delay_;
  controller_->handle_feedback(feedback);
}

void PathSender::count_fate(const SentPacket& packet, PacketFate fate,
                            congestion::Feedback& feedback) {
  const bool is_data = packet.size > 0;
  if (fate == PacketFate::acknowledged) {
    ++acknowledged_count_;
    black_hole_detector_.handle_acknowledged(packet.size);
    feedback.acknowledged_bytes += packet.size;
    feedback.acknowledged_count += is_data ? 1 : 0;
  } else if (fate == PacketFate::lost) {
    ++lost_count_;
    black_hole_detector_.handle_lost(packet.size);
    if (is_data) {
      ++feedback.lost_count;
      feedback.latest_loss_send_time = packet.send_time;
    }
  }
}

void PathSender::update_round_trip_times(TimePoint now, TimePoint send_time) {
  const Duration feedback_delay =
      std::max(now - send_time - predictor_.get_queue_delay(), kTimerSlack);
  base_feedback_delay_ += (feedback_delay - base_feedback_delay_) / 8;
  if (predictor_.has_sample() && reverse_.has_arrivals()) {
    // The clock offset cancels in the sum of the two relative delays.
    const Duration rtt =
        std::clamp(predictor_.get_current_delay() + reverse_.get_delay().get_mean(),
                   Duration::zero(), kMaxTrackingTime);
    smoothed_rtt_ += (rtt - smoothed_rtt_) / std::min<std::int64_t>(acknowledged_count_, 8);
    min_rtt_ = std::min(min_rtt_, rtt);
  }
}

Duration PathSender::get_packet_overdue_time(TimePoint now) const {
  if (flight_.get_outstanding_count() == 0) {
    return Duration::zero();
  }
  // An arrival before `known_until` would have been reported by now.
  PeerTime known_until = latest_report_time_;
  if (reverse_.has_arrivals()) {
    known_until = std::max(known_until, now - reverse_.get_delay().get_upper_quantile() -
                                            feedback_interval_ - kTimerSlack);
  }
  return known_until - flight_.get_outstanding(0).expected_arrival -
         predictor_.get_error().get_upper_quantile();
}

Duration PathSender::get_heartbeat_overdue_time(TimePoint now) const {
  const TimePoint deadline = reverse_.get_heartbeat_deadline();
  // If a packet sent since the deadline has arrived, only the reverse direction is broken.
  return now <= deadline || latest_acknowledged_send_time_ > deadline ? Duration::zero()
                                                                      : now - deadline;
}

void PathSender::fill_candidate(TimePoint now, PeerTime peer_now, std::size_t size,
                                Priority priority, scheduler::Candidate& candidate) const {
  candidate.may_transmit = controller_->may_transmit(now, flight_);
  candidate.admissible_bytes = controller_->get_admissible_bytes(now, flight_, priority);
  candidate.smoothed_rtt = smoothed_rtt_;
  candidate.jitter = predictor_.get_error().get_deviation();
  if (!predictor_.has_sample()) {
    // The handshake's RTT may include retransmissions, so it is no reason to refuse a datagram.
    candidate.base_delay = candidate.predicted_delay =
        std::min(smoothed_rtt_, kDefaultLifetime / 2);
    candidate.overdue_time = now - std::min(now, get_acknowledgement_deadline());
    return;
  }
  candidate.base_delay = now + predictor_.get_base_delay() - peer_now;
  candidate.predicted_delay = predictor_.predict_arrival(now, size, flight_) - peer_now;
  candidate.time_per_byte = predictor_.get_time_per_byte();
  candidate.overdue_time = std::max(get_packet_overdue_time(now), get_heartbeat_overdue_time(now));
  candidate.outage_risk = loss_detector_.get_outage_risk(now);
  candidate.loss_ratio = loss_detector_.is_lossy() ? loss_detector_.get_loss_ratio() : 0;
}

TimePoint PathSender::get_acknowledgement_deadline() const {
  if (unacknowledged_since_ == kNever) {
    return kNever;
  }
  return unacknowledged_since_ + smoothed_rtt_ * 5 / 4 + feedback_interval_ +
         4 * predictor_.get_error().get_deviation() + kAcknowledgementMargin;
}

bool PathSender::has_failed(TimePoint now) const {
  return now - kFailureTimeout > get_acknowledgement_deadline();
}

double PathSender::get_sustainable_rate() const {
  const double window_rate =
      controller_->get_allowed_rate(base_feedback_delay_ + predictor_.get_queue_delay());
  const Duration time_per_byte = std::max<Duration>(predictor_.get_time_per_byte(), 1ns);
  return std::min(window_rate, kSustainableShareOfBurstRate / to_seconds(time_per_byte));
}

void PathSender::fill_statistics(PathStatistics& statistics) const {
  statistics.smoothed_rtt = smoothed_rtt_;
  statistics.min_rtt = min_rtt_;
  statistics.queue_delay = predictor_.get_queue_delay();
  statistics.loss_ratio = loss_detector_.get_loss_ratio();
  statistics.congestion_window_bytes = static_cast<std::uint64_t>(controller_->get_window_bytes());
  statistics.bytes_in_flight = flight_.get_bytes();
  statistics.datagrams_sent = datagram_count_;
  statistics.packets_lost = lost_count_;
}

}  // namespace mpdgram::transfer
