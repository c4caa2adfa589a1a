#include "core/send/confirmation_planner.h"

#include <cmath>

namespace mpdgram::send {
namespace {

/// A path's share is inversely proportional to its RTT plus this. A slower path gets less, because
/// it has more datagrams under way when it dies.
constexpr Duration kShareOffset = 200ms;
/// A path whose delay is on average this far above its minimum has half the share.
constexpr Duration kExcessScale = 10ms;
/// An awaited confirmation is planned this many RTT margins after its frame.
constexpr double kAwaitedLag = 0.15;
/// The report of a marker is planned this many RTT margins before the confirmation.
constexpr double kReportLead = 0.5;
/// A marker must reach the peer this many RTT margins before the probe that requests its report.
constexpr double kMarkerLead = 0.7;
/// Feedback that is due this much later than planned belongs to a later request.
constexpr Duration kMaxPlanError = 20ms;
/// A marker costs three packets, so it must make the evidence this much more recent.
constexpr Duration kMinMarkerGain = 7ms;
/// A shorter acknowledgement delay might end before the rest of the burst has arrived.
constexpr Duration kMinAcknowledgementDelay = 7ms;

}  // namespace

bool ConfirmationPlanner::handle_feedback(TimePoint now, const path::Path& path) {
  const TimePoint acknowledged_time = path.sender.get_acknowledged_send_time();
  bool is_confirmation = false;
  std::erase_if(pending_, [&](const Confirmation& confirmation) {
    // Other feedback may acknowledge a Data packet long before the time that it asks for.
    const Duration tolerance =
        confirmation.overdue_time - confirmation.time + kMinAcknowledgementDelay;
    const bool is_answered =
        confirmation.slot == path.slot && confirmation.is_requested &&
        confirmation.request_time <= acknowledged_time &&
        (confirmation.request == Request::probe || confirmation.time - now < tolerance);
    is_confirmation = is_confirmation || is_answered;
    return is_answered;
  });
  return is_confirmation;
}

void ConfirmationPlanner::plan_probe(TimePoint now, const scheduler::PathEstimates& estimates,
                                     const Timing& timing) {
  const auto& next = *std::ranges::min_element(
      estimates, {}, [this](const auto& estimate) { return passes_[estimate.slot]; });
  const Duration least_pass = passes_[next.slot];
  for (Duration& pass : passes_) {
    pass = std::max(pass - least_pass, Duration::zero());
  }
  passes_[next.slot] =
      scale_duration(next.smoothed_rtt + kShareOffset,
                     1 + std::pow(divide_durations(next.mean_excess_delay, kExcessScale), 2));

  const path::Path& path = *path::find_path(paths_, next.slot);
  latest_time_ = select_time(now + path.get_liveness().predict_rtt(), path, timing);
  add_confirmation(now, path, latest_time_, Request::probe);
  if (timing.uses_markers) {
    const auto fastest = std::ranges::min_element(estimates, {}, &path::PathEstimate::smoothed_rtt);
    plan_marker(now, path, *path::find_path(paths_, fastest->slot), latest_time_);
  }
  const Duration max_rtt =
      std::ranges::max(estimates, {}, &path::PathEstimate::smoothed_rtt).smoothed_rtt;
  plan_time_ = latest_time_ + timing.interval / 2 - std::min(max_rtt, kDefaultLifetime);
}

void ConfirmationPlanner::plan_marker(TimePoint now, const path::Path& path,
                                      const path::Path& fastest, TimePoint time) {
  if (!path.arrivals.has_arrivals() || !fastest.arrivals.has_arrivals()) {
    return;
  }
  const TimePoint report_time =
      time - scale_duration(fastest.get_liveness().get_rtt_margin(), kReportLead);
  const Duration gain = path.arrivals.get_delay().get_mean() -
                        fastest.arrivals.get_delay().get_mean() - (time - report_time) -
                        scale_duration(path.get_liveness().get_rtt_margin(), kMarkerLead);
  if (gain > kMinMarkerGain) {
    add_confirmation(now, path, time + gain, Request::marker);
    add_confirmation(now, fastest, report_time, Request::marker_probe);
  }
}

path::Path* ConfirmationPlanner::poll_probe(TimePoint now) {
  const auto is_due = [now](const Confirmation& confirmation) {
    return !confirmation.is_requested && confirmation.request_time <= now;
  };
  for (auto due = std::ranges::find_if(pending_, is_due); due != pending_.end();
       due = std::ranges::find_if(pending_, is_due)) {
    path::Path* const path = path::find_path(paths_, due->slot);
    const Request request = due->request;
    if (request == Request::probe) {
      due->is_requested = true;
    } else {
      pending_.erase(due);  // No batch waits for it.
    }
    if (path != nullptr && request == Request::marker) {
      path->is_feedback_due = true;
    } else if (path != nullptr) {
      return path;
    }
  }
  return nullptr;
}

Duration ConfirmationPlanner::plan_acknowledgement(TimePoint now, const path::Path& path,
                                                   const Timing& timing, Duration max_delay) {
  const TimePoint immediate_time = now + path.get_liveness().predict_rtt();
  if (const TimePoint earliest = immediate_time + kMinAcknowledgementDelay;
      latest_time_ < earliest) {
    latest_time_ = std::min(select_time(earliest, path, timing), immediate_time + max_delay);
    add_confirmation(now, path, latest_time_, Request::data);
  }
  return std::chrono::round<std::chrono::milliseconds>(
      std::min(latest_time_ - immediate_time, max_delay));
}

TimePoint ConfirmationPlanner::select_time(TimePoint earliest, const path::Path& path,
                                           const Timing& timing) const {
  // Evidence ages if it arrives before its frame, and is of no use after a frame that cannot wait.
  const Duration offset = scale_duration(path.get_liveness().get_rtt_margin() + 1ms,
                                         timing.is_awaited ? kAwaitedLag : -1);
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

void ConfirmationPlanner::add_confirmation(TimePoint now, const path::Path& path, TimePoint time,
                                           Request request) {
  std::erase_if(pending_, [now](const Confirmation& old) {
    return old.overdue_time + kDefaultLifetime < now;
  });
  const path::PathLiveness& liveness = path.get_liveness();
  pending_.push_back(
      {.slot = path.slot,
       .request = request,
       .is_requested = request == Request::data,
       .request_time = request == Request::data ? now : time - liveness.predict_rtt(),
       .time = time,
       .overdue_time = time + liveness.get_rtt_margin() + 1ms});
}

std::optional<TimePoint> ConfirmationPlanner::find_wait_end(TimePoint now,
                                                            TimePoint latest_time) const {
  for (const Confirmation& confirmation : pending_) {
    const path::Path* const path = path::find_path(paths_, confirmation.slot);
    if (confirmation.overdue_time > now && confirmation.time <= latest_time && path != nullptr &&
        path->get_liveness().is_responsive(now)) {
      // The delay may have risen since the plan was made.
      const TimePoint due_time = path->get_liveness().get_due_time();
      return due_time - confirmation.overdue_time < kMaxPlanError
                 ? std::max(confirmation.overdue_time, due_time + 1ms)
                 : confirmation.overdue_time;
    }
  }
  return std::nullopt;
}

TimePoint ConfirmationPlanner::get_probe_time() const {
  TimePoint time = kNever;
  for (const Confirmation& confirmation : pending_) {
    time = confirmation.is_requested ? time : std::min(time, confirmation.request_time);
  }
  return time;
}

}  // namespace mpdgram::send
