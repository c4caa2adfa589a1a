#include "core/send/confirmation_planner.h"

#include <cmath>

namespace mpdgram::send {
namespace {

/// A path's share is inversely proportional to its RTT plus this. A slower path gets less, because
/// it has more datagrams under way when it dies.
constexpr Duration kShareOffset = 200ms;
/// A path whose delay is on average this far above its minimum has half the share.
constexpr Duration kExcessScale = 10ms;
/// A path's share falls by a factor of e with each step of its loss ratio above the least one, down
/// to a few percent, which still measure it. Noise moves the shares, but not their mean.
constexpr double kLossRatioStep = 0.0003;
/// An awaited confirmation is planned this many RTT margins after its frame.
constexpr double kAwaitedLag = 0.15;
/// A confirmation is planned so that a hold can outlast its expected time by the first share of the
/// RTT margin. With less than the second share, most timeouts of the hold would be spurious.
constexpr double kPlannedMarginShare = 0.5;
constexpr double kMinMarginShare = 0.2;
/// The report of a marker is planned this many RTT margins before the confirmation.
constexpr double kReportLead = 0.5;
/// A marker must reach the peer this many RTT margins before the probe that requests its report.
constexpr double kMarkerLead = 0.7;
/// A marker costs three packets, so it must make the evidence this much more recent.
constexpr Duration kMinMarkerGain = 7ms;
/// A shorter acknowledgement delay might end before the rest of the burst has arrived.
constexpr Duration kMinAcknowledgementDelay = 7ms;
/// The Datagram option is exact up to this delay. A later frame gets a probe, in place of a
/// keepalive.
constexpr Duration kMaxAwaitedDelay = 250ms;

}  // namespace

bool ConfirmationPlanner::handle_feedback(const path::Path& path) {
  return std::erase_if(pending_, [&](const Confirmation& confirmation) {
           return confirmation.slot == path.slot &&
                  confirmation.request_time <= path.sender.get_acknowledged_send_time();
         }) > 0;
}

void ConfirmationPlanner::plan_probe(TimePoint now, const PathEstimates& estimates,
                                     const Timing& timing) {
  const auto& next = *std::ranges::min_element(
      estimates, {}, [this](const auto& estimate) { return passes_[estimate.slot]; });
  const Duration least_pass = passes_[next.slot];
  for (Duration& pass : passes_) {
    pass = std::max(pass - least_pass, Duration::zero());
  }
  const double excess_loss =
      next.min_loss_ratio -
      std::ranges::min(estimates, {}, &path::PathEstimate::loss_ratio).loss_ratio;
  passes_[next.slot] =
      scale_duration(next.smoothed_rtt + kShareOffset,
                     (1 + std::pow(divide_durations(next.mean_excess_delay, kExcessScale), 2)) *
                         std::exp(std::clamp(excess_loss / kLossRatioStep, 0.0, 3.0)));

  const path::Path& path = *next.owner;
  const Duration rtt = path.get_liveness().predict_rtt();
  // A path that takes all traffic continues its own schedule after a detour over a slower one.
  if (estimates.size() == 1) {
    latest_time_ = std::max(latest_times_[path.slot], std::min(latest_time_, now));
  }
  // A frame that is predicted far ahead must not interrupt the regular probes.
  const TimePoint regular_time = std::max(now + rtt, latest_time_ + timing.interval);
  const TimePoint time = select_time(now + rtt, path, timing);
  latest_time_ = latest_times_[path.slot] =
      time > regular_time + timing.interval ? regular_time : time;
  add_confirmation(now, path, latest_time_, true);
  const auto [fastest, slowest] =
      std::ranges::minmax_element(estimates, {}, &path::PathEstimate::smoothed_rtt);
  if (timing.uses_markers) {
    plan_marker(path, *fastest->owner);
  }
  for (const auto& other : paths_) {
    if (std::ranges::count(estimates, other->slot, &path::PathEstimate::slot) == 0 &&
        other->is_responsive(now)) {
      plan_unused_path_probe(now, *other, timing);
    }
  }
  plan_time_ =
      latest_time_ + timing.interval / 2 - std::min(slowest->smoothed_rtt, kDefaultLifetime);
}

void ConfirmationPlanner::plan_unused_path_probe(TimePoint now, const path::Path& path,
                                                 const Timing& timing) {
  if (timing.probes_fallbacks && !path.properties.is_metered) {
    request_probe(now, path.slot);
  } else if (timing.probes_alternatives) {
    const Duration lead =
        path.get_liveness().predict_rtt() + path.get_liveness().get_rtt_margin() / 2;
    if (const auto frame_time = frames_.predict_frame(now + lead)) {
      request_probe(*frame_time - lead, path.slot);
    }
  }
}

void ConfirmationPlanner::plan_marker(const path::Path& path, const path::Path& fastest) {
  if (!path.arrivals.has_arrivals() || !fastest.arrivals.has_arrivals()) {
    return;
  }
  const Duration lead = scale_duration(fastest.get_liveness().get_rtt_margin(), kReportLead);
  const Duration gain = path.arrivals.get_delay().get_mean() -
                        fastest.arrivals.get_delay().get_mean() - lead -
                        scale_duration(path.get_liveness().get_rtt_margin(), kMarkerLead);
  if (gain > kMinMarkerGain) {
    probes_.push_back({path.slot, true, latest_time_ + gain - path.get_liveness().predict_rtt()});
    probes_.push_back(
        {fastest.slot, false, latest_time_ - lead - fastest.get_liveness().predict_rtt()});
  }
}

void ConfirmationPlanner::request_probe(TimePoint time, PathSlot slot) {
  if (std::ranges::count(probes_, slot, &Probe::slot) == 0) {
    probes_.push_back({.slot = slot, .send_time = time});
  }
}

path::Path* ConfirmationPlanner::poll_probe(TimePoint now) {
  while (get_probe_time() <= now) {
    const auto due = std::ranges::min_element(probes_, {}, &Probe::send_time);
    const Probe probe = *due;
    probes_.erase(due);
    path::Path* const path = path::find_path(paths_, probe.slot);
    if (path != nullptr && probe.is_marker) {
      path->is_feedback_due = true;
    } else if (path != nullptr) {
      // Only a backlog changes the plan. One late sample, as after a retransmission, must not move
      // the confirmation beyond the hold.
      for (Confirmation& confirmation : pending_) {
        if (confirmation.slot == probe.slot && confirmation.request_time == probe.send_time &&
            path->sender.get_model().get_backlog(now) > 0s) {
          const TimePoint timeout = path->get_liveness().predict_timeout(now, 0s);
          confirmation.expected_time += timeout - std::exchange(confirmation.timeout, timeout);
        }
      }
      return path;
    }
  }
  return nullptr;
}

Duration ConfirmationPlanner::plan_acknowledgement(TimePoint now, const path::Path& path,
                                                   const Timing& timing, Duration max_delay) {
  const TimePoint immediate_time = now + path.get_liveness().predict_rtt();
  const bool is_awaited = timing.max_hold_time > 0s && is_periodic(now);
  max_delay = is_awaited ? kMaxAwaitedDelay : max_delay;
  if (const TimePoint earliest = immediate_time + kMinAcknowledgementDelay;
      latest_time_ < earliest) {
    const TimePoint time = select_time(earliest, path, timing);
    latest_time_ = std::min(time, immediate_time + max_delay);
    const bool needs_probe = is_awaited && time > latest_time_;
    add_confirmation(now, path, needs_probe ? time : latest_time_, needs_probe);
  }
  return std::chrono::round<std::chrono::milliseconds>(
      std::min(latest_time_ - immediate_time, max_delay));
}

TimePoint ConfirmationPlanner::select_time(TimePoint earliest, const path::Path& path,
                                           const Timing& timing) const {
  // Evidence ages if it arrives before its frame, and is of no use after a frame that cannot wait.
  const Duration margin = path.get_liveness().get_rtt_margin() + 1ms;
  const Duration offset =
      timing.max_hold_time > 0s
          ? std::min(scale_duration(margin, kAwaitedLag),
                     timing.max_hold_time - scale_duration(margin, kPlannedMarginShare))
          : -margin;
  const TimePoint regular_time = latest_time_ + timing.interval;
  const auto frame_time = frames_.predict_frame(std::max(earliest, regular_time - 1ms) - offset);
  if (!frame_time) {
    return std::max(earliest, regular_time);
  }
  // A long time until the frame is divided into equal intervals.
  const Duration distance = *frame_time + offset - latest_time_;
  const TimePoint time =
      latest_time_ + distance / std::max<Duration::rep>(distance / (timing.interval * 4 / 5), 1);
  return regular_time >= earliest && time >= earliest ? time : *frame_time + offset;
}

ConfirmationPlanner::Confirmation ConfirmationPlanner::add_confirmation(TimePoint now,
                                                                        const path::Path& path,
                                                                        TimePoint time,
                                                                        bool needs_probe) {
  std::erase_if(pending_,
                [now](const Confirmation& old) { return old.timeout + kDefaultLifetime < now; });
  const TimePoint probe_time = time - path.get_liveness().predict_rtt();
  const TimePoint request_time = needs_probe ? probe_time : now;
  if (needs_probe) {
    probes_.push_back({.slot = path.slot, .send_time = probe_time});
  }
  return pending_.emplace_back(
      Confirmation{path.slot, request_time, time,
                   path.get_liveness().predict_timeout(request_time, probe_time - request_time)});
}

std::optional<ConfirmationPlanner::Confirmation> ConfirmationPlanner::find_confirmation(
    TimePoint now, TimePoint hold_end, Slots slots) const {
  for (const Confirmation& confirmation : pending_) {
    const Duration margin = confirmation.timeout - confirmation.expected_time;
    if (slots[confirmation.slot] && confirmation.timeout > now &&
        confirmation.expected_time + scale_duration(margin, kMinMarginShare) <= hold_end) {
      return confirmation;
    }
  }
  return std::nullopt;
}

}  // namespace mpdgram::send
