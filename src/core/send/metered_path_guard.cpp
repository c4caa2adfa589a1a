#include "core/send/metered_path_guard.h"

#include "core/send/admission.h"

namespace mpdgram::send {
namespace {

/// After a stall of this host, the overdue feedback may be in a socket that it has yet to read.
constexpr Duration kMinMeteredHold = 1ms;
/// The longest wait of `high` priority.
constexpr Duration kMaxUrgentMeteredHold = 10ms;
/// The peer sends its answers on several paths within this time.
constexpr Duration kAnswerSpacing = 2ms;
/// A batch that has waited still arrives this early, apart from jitter.
constexpr Duration kSlackAfterMeteredHold = 35ms;

}  // namespace

void MeteredPathGuard::update_state(TimePoint now) {
  bool has_backup = false;
  bool are_others_silent = true;
  TimePoint arrival_time = kDistantPast;
  if (std::ranges::any_of(paths_, [](const auto& path) { return path->properties.is_metered; })) {
    max_priority_ = 0;
    for (const auto& path : paths_) {
      if (path->is_in_service(now)) {
        max_priority_ = std::max(max_priority_, path->properties.priority);
      }
    }
    for (const auto& path : paths_) {
      if (!path->is_in_service(now)) {
        continue;
      }
      if (is_backup(*path)) {
        has_backup = true;
      } else {
        are_others_silent &= is_silent(now, *path);
        arrival_time = std::max(arrival_time, path->arrivals.get_latest_time());
      }
    }
  }
  arrival_time_ = arrival_time;
  if (!has_backup || !are_others_silent) {
    notice_time_ = kNever;
    failure_time_ = kDistantPast;
  } else if (notice_time_ == kNever || failure_time_ == kNever) {
    notice_time_ = std::min(notice_time_, now);
    failure_time_ = compute_failure_time(now);
  }
}

bool MeteredPathGuard::is_silent(TimePoint now, const path::Path& path) const {
  // The timeout of a PathGate's hold lasts for less than the wait that it starts here.
  return path.get_liveness().get_overdue_time(now) > 0s ||
         gate_.has_hold_timed_out(now, path.slot) ||
         (now <= failure_time_ && path.arrivals.get_latest_time() <= arrival_time_);
}

TimePoint MeteredPathGuard::compute_failure_time(TimePoint now) const {
  estimation::PeerTime send_time = estimation::kDistantPeerPast;
  for (const auto& path : paths_) {
    if (path->arrivals.has_arrivals()) {
      send_time = std::max(send_time, path->arrivals.get_latest_send_time());
    }
  }
  TimePoint failure_time = now;
  for (const auto& path : paths_) {
    if (path->is_in_service(now) && !is_backup(*path) && path->arrivals.has_arrivals()) {
      const TimePoint arrival_time =
          estimation::to_local_time(send_time, path->arrivals.get_delay().get_upper_quantile());
      if (arrival_time <= now - path->get_liveness().get_overdue_time(now)) {
        return kNever;
      }
      failure_time = std::max(failure_time, arrival_time + kAnswerSpacing);
    }
  }
  return failure_time;
}

void MeteredPathGuard::apply_state(TimePoint now, PathEstimates& estimates) const {
  if (now > failure_time_) {
    return;
  }
  remove_unless_all(estimates, [&](const path::PathEstimate& estimate) {
    return is_backup(*estimate.owner) && !estimate.owner->is_responsive(now);
  });
  for (path::PathEstimate& estimate : estimates) {
    if (!is_backup(*estimate.owner)) {
      estimate.overdue_time = std::max(estimate.overdue_time, Duration{1});
    }
  }
}

TimePoint MeteredPathGuard::compute_hold_end(TimePoint now, ChannelQueue& channel,
                                             const SendQueue& queue,
                                             const PathEstimates& estimates) const {
  const QueuedBatch& batch = channel.get_oldest_batch();
  if (now >= failure_time_ || context_.config.policy.profile == Profile::low_latency) {
    return now;
  }
  // A batch with a shorter lifetime may be queued behind this one.
  const ShortestLifetime& shortest = queue.get_shortest_lifetime();
  const TimePoint deadline = std::min(
      batch.deadline, now < shortest.expiry ? notice_time_ + shortest.remaining_time : kNever);
  TimePoint hold_end = kDistantPast;
  for (const path::PathEstimate& estimate : estimates) {
    if (is_backup(*estimate.owner)) {
      const std::size_t bytes = queue.get_bytes(Priority::low);
      Duration transmission_time = compute_transmission_time({estimate}, bytes);
      // An unused link is not measured, and may be just fast enough for the traffic.
      if (const double send_rate = context_.send_rate.get_rate();
          !estimate.is_measured && send_rate > 0) {
        transmission_time =
            std::max(transmission_time, from_seconds(static_cast<double>(bytes) / send_rate));
      }
      const TimePoint send_time = deadline - estimate.predicted_delay - 4 * estimate.jitter -
                                  transmission_time - context_.endpoint.relay_delay -
                                  kSlackAfterMeteredHold;
      hold_end = std::max({hold_end, send_time, notice_time_ + kMinMeteredHold});
    }
  }
  if (channel.get_priority() == Priority::high) {
    hold_end = std::min(hold_end, notice_time_ + kMaxUrgentMeteredHold);
  }
  return std::min(hold_end, failure_time_);
}

}  // namespace mpdgram::send
