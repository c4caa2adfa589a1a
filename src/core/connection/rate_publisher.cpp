#include "core/connection/rate_publisher.h"

#include <cmath>

namespace mpdgram::connection {
namespace {

using namespace std::chrono_literals;

/// Leaves capacity for headers and for the variation of frame sizes.
constexpr double kPublishedShare = 0.8;
constexpr double kTypicalPayloadSize = 1200;
/// A link whose rate varies meets deadlines only far below its mean rate, and shows that in delay
/// spikes. A spike in 4% of the time halves its rate.
constexpr double kSpikePenalty = 25;
/// A link's rate is measured with short trains, so each path vouches only for this much, in bytes
/// per second, plus this multiple of its throughput.
constexpr double kUnprovenRate = 1e6 / 8;
constexpr double kThroughputFactor = 2;
/// The robot's own rate already bounds what reaches a relay, so the operator's leg needs only
/// enough traffic to measure its link.
constexpr double kRelayThroughputFactor = 4;

constexpr Duration kSaturationDelay = 15ms;
constexpr double kSaturationSpikeRatio = 0.03;
/// The throughput falls with the published rate, so only the start of a saturation measures it.
/// It needs as long to settle after traffic has started, which often is with a burst of keyframes.
constexpr Duration kSaturationInterval = 1s;
/// After a saturation, the rate stays near the capacity for about this long, and then rises
/// cubically.
constexpr Duration kPlateauDuration = 6s;
/// The throughput is a mean over the rise before the saturation, and so is below the capacity.
constexpr double kPlateauFactor = 1.1;
/// The spikes of a saturation lower the rate only to this share of it, which empties the queue.
constexpr double kMinSaturationShare = 0.7;

/// A link counts as the path's bottleneck for this long after its local queue was long. That queue
/// shows a dip at once, so the link needs a smaller penalty, and may exceed its mean rate.
constexpr Duration kLocalBottleneckDuration = 10s;
constexpr double kLocalSpikePenalty = 7;
constexpr double kMaxRatioToMeanRate = 1.5;
/// Between these backlogs, the rate of such a link falls linearly to the share below.
constexpr Duration kMinLimitingBacklog = 16ms;
constexpr Duration kMaxLimitingBacklog = 32ms;
constexpr double kMinBacklogShare = 0.2;
/// For this long, a local queue explains a queue that feedback reports.
constexpr Duration kLocalQueueFeedbackDelay = 300ms;

/// Returns the part of `link_rate` that meets deadlines on the path of `estimate`.
double compute_usable_rate(TimePoint now, const path::PathEstimate& estimate, double link_rate) {
  const estimation::PathModel& model = estimate.owner->sender.get_model();
  if (now >= estimate.local_congestion_time + kLocalBottleneckDuration) {
    return link_rate / (1 + kSpikePenalty * model.get_spike_ratio());
  }
  if (const double mean_rate = model.get_link().get_mean_rate(); link_rate >= mean_rate) {
    link_rate = std::min(model.get_link().get_rate(now), kMaxRatioToMeanRate * mean_rate);
  }
  const double excess = divide_durations(estimate.backlog - kMinLimitingBacklog,
                                         kMaxLimitingBacklog - kMinLimitingBacklog);
  return link_rate * std::lerp(1.0, kMinBacklogShare, std::clamp(excess, 0.0, 1.0)) /
         (1 + kLocalSpikePenalty * model.get_spike_ratio());
}

bool has_queue(const estimation::PathModel& model) {
  return model.get_spike_ratio() > kSaturationSpikeRatio &&
         model.get_queue_delay() > kSaturationDelay;
}

}  // namespace

void RatePublisher::handle_acknowledgement(TimePoint now, const path::Path& path) {
  idle_time_ = context_.send_rate.get_rate() < kUnprovenRate ? now : idle_time_;
  if (!has_queue(path.sender.get_model()) ||
      now < std::max(saturation_time_, idle_time_) + kSaturationInterval) {
    return;
  }
  // A queue on the only path is more often a handover, and its link's rate bounds it anyway.
  send::PathEstimates estimates;
  if (sender_.find_usable_paths(now, {}, estimates) || estimates.size() < 2) {
    return;
  }
  double throughput = 0;
  for (const path::PathEstimate& estimate : estimates) {
    const estimation::PathModel& model = estimate.owner->sender.get_model();
    if (!has_queue(model) || now < estimate.local_congestion_time + kLocalQueueFeedbackDelay) {
      return;
    }
    throughput += model.get_throughput(now);
  }
  // An idle connection's throughput says nothing about the capacity.
  if (throughput > kUnprovenRate) {
    saturation_rate_ = throughput;
    saturation_time_ = now;
  }
}

SendRate RatePublisher::compute_rate(TimePoint now) const {
  send::PathEstimates estimates;
  if (sender_.find_usable_paths(now, {}, estimates)) {
    estimates.clear();
  }
  const double throughput_factor =
      context_.config.is_relay_leg ? kRelayThroughputFactor : kThroughputFactor;
  double proven_rate = 0;
  for (const path::PathEstimate& estimate : estimates) {
    const estimation::PathModel& model = estimate.owner->sender.get_model();
    proven_rate += kUnprovenRate + throughput_factor * model.get_throughput(now);
  }
  double rate = 0;
  double max_path_rate = 0;
  for (const path::PathEstimate& estimate : estimates) {
    const path::PathSender& path = estimate.owner->sender;
    // A stall of an operator's fast link must not lower the rate that was proven on it.
    const double link_rate =
        std::min(path.get_model().get_link_rate(now),
                 context_.config.is_relay_leg ? congestion::kUnlimited : proven_rate);
    max_path_rate = std::max(max_path_rate, std::min(link_rate, path.get_rate_limit(now)));
    rate += std::min(compute_usable_rate(now, estimate, link_rate), path.get_rate_limit(now));
  }
  if (now < saturation_time_ + kSaturationInterval) {
    rate = std::max(rate, kMinSaturationShare * std::min(saturation_rate_, max_path_rate));
  }
  rate = std::min(rate, proven_rate);
  if (saturation_rate_ > 0) {
    const double growth =
        std::pow(to_seconds(now - saturation_time_) / to_seconds(kPlateauDuration), 3);
    rate = std::min(rate, saturation_rate_ * (kPlateauFactor + growth));
  }
  if (const auto limit = sender_.get_peer_limit()) {
    rate = std::min(rate, *limit * kTypicalPayloadSize);
  }
  return {.bits_per_second = static_cast<std::uint64_t>(8 * kPublishedShare * rate),
          .is_application_limited = !sender_.is_network_limited(now)};
}

}  // namespace mpdgram::connection
