#include "core/feedback/feedback_exchange.h"

#include "core/wire/truncated_number.h"

namespace mpdgram::transfer {
namespace {

/// Feedback also covers the other subflows on which a Data packet or probe arrived this recently.
constexpr Duration kOtherPathReportTime = 200ms;
/// Keeps the window of a little-used subflow growing.
constexpr double kMinCouplingShare = 0.1;
/// A subflow takes part in a surge only if its own delay has risen this much. A busy host or
/// switch delays all of a gateway's packets by 20 ms now and then, without any overload.
constexpr Duration kMinSurgeRise = 30ms;

wire::AckVector make_ack_vector(const Path& path) {
  return {.bitmap = path.history.get_latest_bitmap(), .length = 64};
}

}  // namespace

void FeedbackExchange::handle_feedback(TimePoint now, Path& path,
                                       PacketNumber acknowledgement_number, PeerTime send_time,
                                       const wire::TransferOptions& options) {
  sample_peer_clock(now, path, send_time, options.latest_wall_time);
  handle_path_reports(now, path, acknowledgement_number, send_time, options);
  handle_connection_reports(now, path, options);
}

// Only feedback is sampled: its valid acknowledgement number proves that its timestamp is not so
// old as to have wrapped.
void FeedbackExchange::sample_peer_clock(TimePoint now, const Path& path, PeerTime send_time,
                                         std::optional<Duration> latest_wall_time) {
  context_.peer_clock.add_sample(now, send_time);
  const auto& clock_error = context_.config.policy.stated_clock_error;
  const auto& wall_clock_offset = context_.endpoint.wall_clock_offset;
  if (latest_wall_time && clock_error && wall_clock_offset) {
    const Duration earliest_wall_time = now.time_since_epoch() + *wall_clock_offset - *clock_error;
    // Clamping keeps the subtraction from overflowing, whatever the peer sends.
    const Duration transit_time =
        earliest_wall_time -
        std::clamp(*latest_wall_time, earliest_wall_time - 1h, earliest_wall_time + 1h);
    context_.peer_clock.add_wall_clock_sample(now, send_time, transit_time, *clock_error,
                                              path.sender.get_smoothed_rtt());
  }
}

void FeedbackExchange::handle_path_reports(TimePoint now, Path& arrival_path,
                                           PacketNumber acknowledgement_number, PeerTime send_time,
                                           const wire::TransferOptions& options) {
  double total_rate = 1;
  for (const auto& path : paths_) {
    total_rate += path->sender.get_send_rate(now);
  }
  // The subflows divide the connection's weight, so two of them on one bottleneck earn one share.
  const auto handle_report = [&](PathSender& sender, const PathReport& report) {
    const double share = std::max(sender.get_send_rate(now) / total_rate, kMinCouplingShare);
    sender.handle_report(now, report, context_.config.policy.weight, share);
  };
  handle_report(arrival_path.sender,
                {send_time, acknowledgement_number, options.ack_vector, *options.arrival});
  for (const wire::OtherPathReport& report : options.other_paths) {
    if (Path* const path = find_path(paths_, report.slot)) {
      const PacketNumber greatest =
          wire::expand_number<16>(report.acknowledgement_number, path->greatest_sent);
      // A greater number is a control packet, or belongs to an earlier subflow in this slot.
      if (greatest <= path->greatest_sent) {
        handle_report(path->sender, {send_time, greatest, report.ack_vector, report.arrival});
      }
    }
  }
  sender_.update_writability(now);
}

void FeedbackExchange::handle_connection_reports(TimePoint now, Path& path,
                                                 const wire::TransferOptions& options) {
  if (options.fitting_percent) {
    path.sender.get_controller().handle_surge(now, *options.fitting_percent / 100.0);
  }
  if (options.progress) {
    receiver_.handle_progress(now, *options.progress);
  }
  const std::size_t run_count = options.delivery_report.run_lengths.size();
  if (run_count > 0) {
    outcomes_.handle_report(options.delivery_report);
    has_unacknowledged_report_ = true;
  }
  // A long delivery report must be acknowledged before it fills up and delays outcomes.
  if (options.timing.is_probe || run_count > wire::kMaxDeliveryRuns / 4) {
    path.feedback_timer.request_acknowledgement(now);
  }
}

void FeedbackExchange::fill_feedback(TimePoint now, const Path& path,
                                     wire::TransferOptions& options) {
  options.ack_vector = make_ack_vector(path);
  options.arrival = path.arrivals.make_report(now);
  for (const auto& other : paths_) {
    if (other.get() != &path && options.other_paths.size() < wire::kMaxOtherPathReports &&
        now - other->arrivals.get_latest_ack_eliciting_time() < kOtherPathReportTime) {
      options.other_paths.push_back({other->slot,
                                     static_cast<std::uint16_t>(other->history.get_greatest()),
                                     make_ack_vector(*other), other->arrivals.make_report(now)});
    }
  }
  if (const auto share = context_.endpoint.surge_detector.get_fitting_share(now);
      share && path.arrivals.get_rise() > kMinSurgeRise) {
    options.fitting_percent = static_cast<std::uint8_t>(100 * *share);
  }
  ledger_.fill_report(now, options.delivery_report);
  // Progress on a probe reveals the loss of the last datagrams to the receiver.
  if (std::exchange(has_unacknowledged_report_, false) ||
      (!outcomes_.is_fully_reported() && (options.timing.is_probe || !sender_.is_active(now)))) {
    options.progress = {static_cast<std::uint32_t>(outcomes_.get_next_sequence()),
                        make_timestamp(sender_.get_latest_deadline()),
                        static_cast<std::uint32_t>(outcomes_.get_first_unresolved())};
  }
  const auto& clock_error = context_.config.policy.stated_clock_error;
  if (const auto& offset = context_.endpoint.wall_clock_offset; clock_error && offset) {
    options.latest_wall_time = now.time_since_epoch() + *offset + *clock_error;
  }
}

}  // namespace mpdgram::transfer
