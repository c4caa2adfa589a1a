#include "core/feedback/prober.h"

#include <tuple>

namespace mpdgram::feedback {
namespace {

/// The longest probe intervals of a working path: while either end sends, and otherwise.
constexpr Duration kSparseInterval = 1s;
constexpr Duration kIdleInterval = 5s;
/// An idle robot probes one of its paths this often, to notice a gateway's failure in time.
constexpr Duration kKeepaliveInterval = 300ms;
/// An operator has an idle connection to every gateway, and adds this to the interval there.
constexpr Duration kOperatorKeepaliveDelay = 1200ms;

/// An unanswered probe is repeated after a quarter of the silence so far, within these limits.
constexpr Duration kMinRetryInterval = 40ms;
constexpr Duration kMaxRetryInterval = 2s;
constexpr int kMaxBackoffFactor = 5;
/// All paths are probed while the peer is silent after a timeout. Those probes back off once the
/// silence outlasts a gateway failover, because they would keep an overloaded peer overloaded. The
/// limit bounds how late the end of a coverage gap is noticed.
constexpr Duration kFullAlarmDuration = 400ms;
constexpr Duration kMaxAlarmInterval = 250ms;
/// A peer that stays silent for 250 ms is reported as unreachable. If an answer takes longer than
/// this, a probe on a faster path could not make up for its loss in time.
constexpr Duration kMaxReferenceRtt = 160ms;
/// Prompt retries would multiply the packets of a sparse sender, so that a short queue at a gateway
/// grows by itself. Its retries are apart by this fraction of its idle probe interval, up to this
/// limit (journal/gateway-tail-latency.md).
constexpr int kSparseRetryDivisor = 25;
constexpr Duration kMaxSparseRetryInterval = 100ms;

Duration compute_min_interval(std::optional<std::uint32_t> limit) {
  constexpr double kDatagramsPerProbe = 40;
  return limit ? std::min(from_seconds(kDatagramsPerProbe / (*limit + 1.0)), 2 * kKeepaliveInterval)
               : Duration::zero();
}

/// Returns true if some of `paths` are responsive, and the RTT of each exceeds kMaxReferenceRtt.
bool has_only_slow_responsive_paths(TimePoint now, const auto& paths) {
  Duration min_rtt = Duration::max();
  for (const auto& path : paths) {
    if (path->get_liveness().is_responsive(now)) {
      min_rtt = std::min(min_rtt, path->get_liveness().get_smoothed_rtt());
    }
  }
  return min_rtt > kMaxReferenceRtt && min_rtt != Duration::max();
}

}  // namespace

void Prober::handle_ack_eliciting_sent(TimePoint now, const path::Path& path, Duration delay) {
  if (path.get_liveness().has_failed(now)) {
    backoff_jitter_ = 1 - 0.25 * context_.draw_fraction();
    // Silence on a failed path says nothing about the peer while another path works.
    if (!select_keepalive_path(now).get_liveness().has_failed(now)) {
      return;
    }
  }
  // A packet on a slow path counts like one on the reference path that is answered with it.
  const path::Path& reference = select_reference_path(now, path);
  const path::PathLiveness& liveness = reference.get_liveness();
  const TimePoint send_time =
      now + (path.get_liveness().get_smoothed_rtt() - liveness.get_smoothed_rtt());
  if (&reference == &path) {
    keepalive_time_ = now + delay + kKeepaliveInterval;  // A timed acknowledgement is one too.
  }
  if (send_time + delay < unanswered_since_) {
    unanswered_since_ = send_time + delay;
    alarm_time_ = liveness.add_grace_period(liveness.predict_timeout(send_time, delay));
    // After this packet's timeout, the answer on a slow path would be too late.
    if (&reference == &path && !liveness.is_responsive(now) &&
        has_only_slow_responsive_paths(now, paths_)) {
      alarm_time_ = now;
    }
  }
}

void Prober::handle_path_closed(TimePoint now) {
  if (paths_.empty()) {
    alarm_time_ = unanswered_since_ = std::min(unanswered_since_, now);
  }
}

[[gnu::flatten]] TimePoint Prober::get_probe_time(TimePoint now, const path::Path& path,
                                                  std::optional<Duration> idle_interval) const {
  const TimePoint send_time = path.sender.get_latest_request_time();
  if (send_time < request_time_) {
    return now;
  }
  const Duration regular_interval = get_regular_interval(now, path, idle_interval);
  TimePoint probe_time = send_time + regular_interval;
  // An end that only receives sends its regular probe as the next timed acknowledgement.
  if (const TimePoint report_time = path.arrival_log.get_due_time();
      report_time != kNever && !idle_interval) {
    probe_time = std::max(probe_time, report_time);
  }
  // The answer to an idle operator's last keepalive before that time is the probe.
  if (context_.config.is_relay_leg && !idle_interval && path.is_feedback_due) {
    probe_time -= kKeepaliveInterval + kOperatorKeepaliveDelay;
  }
  const Duration min_interval = std::clamp(idle_interval.value_or(0s) / kSparseRetryDivisor,
                                           kMinRetryInterval, kMaxSparseRetryInterval);
  if (const TimePoint deadline = path.get_liveness().get_unresponsive_time(); deadline != kNever) {
    // A path on which the peer is heard may work again in this direction too.
    const Duration max_interval =
        path.arrivals.get_latest_time() > send_time ? kMaxAlarmInterval : kMaxRetryInterval;
    const Duration retry_interval =
        std::clamp((send_time - deadline) / 4, min_interval,
                   std::min(kMaxBackoffFactor * regular_interval, max_interval));
    const TimePoint retry_time = send_time + scale_duration(retry_interval, backoff_jitter_);
    probe_time =
        send_time >= deadline ? retry_time : std::min(probe_time, std::max(deadline, retry_time));
  }
  if (unanswered_since_ != kNever) {
    const Duration interval =
        context_.config.is_robot || idle_interval
            ? std::clamp((send_time - unanswered_since_ - kFullAlarmDuration) / 3, min_interval,
                         kMaxAlarmInterval)
            : kMaxAlarmInterval;
    probe_time = std::min(probe_time, std::max(alarm_time_, send_time + interval));
  }
  const TimePoint keepalive_time =
      keepalive_time_ +
      (context_.config.is_operator && !idle_interval ? kOperatorKeepaliveDelay : 0s);
  if (context_.config.is_robot && keepalive_time < probe_time &&
      &select_keepalive_path(now) == &path) {
    return keepalive_time;
  }
  return probe_time;
}

void Prober::update_overload(TimePoint now, bool is_sending,
                             std::optional<std::uint32_t> peer_limit,
                             std::optional<std::uint32_t> own_limit) {
  min_interval_ = std::max(compute_min_interval(peer_limit), compute_min_interval(own_limit));
  if (is_sending || context_.config.is_robot) {
    deferral_end_ = kDistantPast;
  } else if (own_limit || context_.endpoint.has_backlog) {
    deferral_end_ = now + scale_duration(kSparseInterval, 2 * sparse_jitter_ - 1.25);
  }
}

TimePoint Prober::get_earliest_probe_time(TimePoint now, const path::Path& path) const {
  const TimePoint send_time = path.sender.get_latest_request_time();
  if (deferral_end_ <= now) {
    return send_time + min_interval_;
  }
  const Duration max_interval =
      path.get_liveness().is_responsive(now) || context_.endpoint.has_backlog ? kIdleInterval
                                                                              : kSparseInterval;
  return std::max(
      send_time + min_interval_,
      std::min(deferral_end_, send_time + scale_duration(max_interval, sparse_jitter_)));
}

bool Prober::depends_on_data_arrivals(TimePoint now) const {
  return now - latest_data_arrival_ >= kSparseInterval ||
         std::ranges::any_of(paths_, [](const auto& path) {
           return path->get_liveness().get_unresponsive_time() != kNever;
         });
}

Duration Prober::get_regular_interval(TimePoint now, const path::Path& path,
                                      std::optional<Duration> idle_interval) const {
  // A gateway that sends an operator nothing gets only that operator's parked requests.
  if (path.is_disabled() ||
      ((path.properties.is_metered || context_.config.is_relay_leg) && !idle_interval)) {
    return kIdleInterval;
  }
  if (!idle_interval) {
    const Duration interval = context_.endpoint.scale_period(kSparseInterval, kIdleInterval);
    return now - latest_data_arrival_ < kIdleInterval ? scale_duration(interval, sparse_jitter_)
                                                      : kIdleInterval;
  }
  const bool is_sparse =
      path.properties.is_metered || path.properties.priority == send::kStandbyPriority;
  return std::clamp(*idle_interval, is_sparse ? kSparseInterval : kMinRetryInterval,
                    kSparseInterval);
}

const path::Path& Prober::select_reference_path(TimePoint now, const path::Path& path) const {
  const path::Path* reference = &path;
  if (Duration max_rtt = path.get_liveness().get_smoothed_rtt(); max_rtt > kMaxReferenceRtt) {
    max_rtt = max_rtt * 3 / 4;  // Paths with similar delays keep taking turns.
    for (const auto& other : paths_) {
      const path::PathLiveness& liveness = other->get_liveness();
      if (liveness.get_smoothed_rtt() < max_rtt && !liveness.has_failed(now)) {
        max_rtt = liveness.get_smoothed_rtt();
        reference = other.get();
      }
    }
  }
  return *reference;
}

[[gnu::noinline]] const path::Path& Prober::select_keepalive_path(TimePoint now) const {
  return **std::ranges::min_element(paths_, {}, [this, now](const auto& path) {
    return std::tuple{
        path->get_liveness().has_failed(now), &select_reference_path(now, *path) != path.get(),
        path->properties.is_metered || path->is_disabled(), path->sender.get_latest_request_time()};
  });
}

}  // namespace mpdgram::feedback
