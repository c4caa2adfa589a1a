// The functions of Transfer that end one direction in a planned move.

#include "core/connection/transfer.h"

namespace mpdgram::connection {
namespace {

/// Returns the age bound that a small packet gains on `path`, while `send_rate` bytes per second
/// are sent.
Duration predict_age(TimePoint now, path::Path& path, const path::PathEstimate& estimate,
                     double send_rate) {
  const estimation::PathModel& model = path.sender.get_model();
  if (model.is_measured(now) || !model.has_sample()) {
    return estimate.predicted_delay;
  }
  // That prediction takes all bytes in flight for a backlog, also those of a steady stream.
  const Duration steady_backlog =
      scale_duration(path.get_liveness().get_min_rtt(), send_rate / model.get_source_rate(now));
  return std::min(estimate.predicted_delay,
                  std::max(estimate.base_delay + estimate.max_backlog - steady_backlog,
                           estimate.earliest_delay + model.get_queue_delay()));
}

}  // namespace

Duration Transfer::estimate_flush_time(TimePoint now, std::size_t additional_bytes) const {
  Duration min_delay = kMaxLifetime;
  Duration delay_in_flight{};
  for (const auto& path : paths_) {
    if (path->is_disabled() || path->get_liveness().has_failed(now)) {
      continue;
    }
    const path::PathEstimate estimate = send::make_estimate(now, *path, {});
    // With synchronized clocks, the age bound lacks the reverse delay.
    const Duration reverse_delay =
        std::max<Duration>(path->get_liveness().get_min_rtt() - estimate.base_delay, {});
    const Duration delay =
        predict_age(now, *path, estimate, context_.send_rate.get_rate()) + reverse_delay;
    min_delay = std::min(min_delay, delay);
    if (path->sender.get_packets().get_count_in_flight() > 0) {
      delay_in_flight = std::max(delay_in_flight, delay);
    }
  }
  return std::max(min_delay + estimate_queue_time(now, additional_bytes), delay_in_flight);
}

Duration Transfer::estimate_transit_time(TimePoint now) const {
  Duration time = kMaxLifetime;
  for (const auto& path : paths_) {
    if (!path->is_disabled() && !path->get_liveness().has_failed(now)) {
      time = std::min(time, predict_age(now, *path, send::make_estimate(now, *path, {}), 0));
    }
  }
  return time;
}

Duration Transfer::estimate_rtt_jitter(TimePoint now) const {
  Duration jitter{};
  for (const auto& path : paths_) {
    if (!path->is_disabled() && !path->get_liveness().has_failed(now)) {
      jitter = std::max(jitter, path->sender.get_model().get_jitter() +
                                    path->arrivals.get_delay().get_deviation());
    }
  }
  return jitter;
}

std::uint8_t Transfer::get_slots_in_flight() const {
  unsigned mask = 0;
  for (const auto& path : paths_) {
    mask |= path->sender.get_packets().get_count_in_flight() > 0 ? 1U << path->slot : 0;
  }
  return mask;
}

void Transfer::limit_wait(TimePoint now, const wire::PhaseNotice& notice) {
  Duration tolerance{};
  for (const auto& path : paths_) {
    if ((notice.slot_mask & 1U << path->slot) != 0 &&
        path->peer_next_sequence != static_cast<std::uint32_t>(notice.sent_count)) {
      return;
    }
    tolerance = std::max(tolerance, path->arrivals.get_reorder_tolerance(now));
  }
  receiver_.limit_wait(now, notice.sent_count, now + tolerance);
}

}  // namespace mpdgram::connection
