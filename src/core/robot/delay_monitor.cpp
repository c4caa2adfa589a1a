#include "core/robot/delay_monitor.h"

#include <algorithm>
#include <utility>

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// The width of a tier, and as much again for the jitter of a connection's first samples.
constexpr Duration kMaxRttIncrease = 2 * GatewayTable::kNearMargin;
/// It exceeds kMaxRttIncrease, so that no move for balance reverses a move for delay.
constexpr Duration kMinRttGain = 32ms;
constexpr Duration kSampleInterval = 50ms;
/// A round trip counts once it has lasted this long.
constexpr Duration kWindowDuration = 750ms;
constexpr Duration kComparisonRoundInterval = 250ms;
constexpr unsigned kRequiredRoundCount = 4;
constexpr std::size_t kMaxCandidateCount = 4;
/// The interval between comparisons doubles from the first value to the second.
constexpr Duration kMinComparisonInterval = 500ms;
constexpr Duration kMaxComparisonInterval = 16s;
/// A lifetime is remembered for between one and two of these periods.
constexpr Duration kLifetimePeriod = 5s;

}  // namespace

std::optional<Duration> find_responsive_rtt(TimePoint now, const endpoint::Session& session) {
  std::optional<Duration> min_rtt;
  for (const auto& path : session.get_connection().get_transfer().get_paths()) {
    if (path->is_responsive(now)) {
      min_rtt =
          std::min(path->get_liveness().get_smoothed_rtt(), min_rtt.value_or(Duration::max()));
    }
  }
  return min_rtt;
}

bool is_clearly_slower(Duration rtt, Duration reference_rtt) {
  return rtt > reference_rtt + kMaxRttIncrease;
}

void DelayMonitor::record_lifetime(TimePoint now, Duration lifetime) {
  if (now >= lifetime_period_start_ + kLifetimePeriod) {
    const bool is_recent = now < lifetime_period_start_ + 2 * kLifetimePeriod;
    previous_lifetimes_ = is_recent ? lifetimes_ : LifetimeRange{};
    lifetimes_ = {};
    lifetime_period_start_ = now;
  }
  lifetimes_ = {std::min(lifetimes_.min, lifetime), std::max(lifetimes_.max, lifetime)};
}

DelayMonitor::LifetimeRange DelayMonitor::get_lifetime_range(TimePoint now) const {
  if (now >= lifetime_period_start_ + 2 * kLifetimePeriod) {
    return {kDefaultLifetime, kDefaultLifetime};
  }
  return {std::min(lifetimes_.min, previous_lifetimes_.min),
          std::max(lifetimes_.max, previous_lifetimes_.max)};
}

void DelayMonitor::observe_session(TimePoint now, const endpoint::Session* current) {
  const auto gateway = current != nullptr ? std::optional{current->get_peer()} : std::nullopt;
  if (std::exchange(current_gateway_, gateway) != gateway) {
    window_rtts_.reset();
    window_end_time_ = now + kWindowDuration;
    round_time_ = kNever;
    round_count_ = 0;
    pinger_.clear();
  }
  if (current == nullptr || now < sample_time_) {
    return;
  }
  sample_time_ = now + kSampleInterval;
  if (const auto rtt = find_responsive_rtt(now, *current)) {
    const auto [min, max] = window_rtts_.value_or(connection::RttRange{*rtt, *rtt});
    window_rtts_ = {std::min(min, *rtt), std::max(max, *rtt)};
    if (now >= window_end_time_) {
      finish_window(now);
    }
  }
}

void DelayMonitor::finish_window(TimePoint now) {
  const auto [min_rtt, max_rtt] = *std::exchange(window_rtts_, std::nullopt);
  window_end_time_ = now + kWindowDuration;
  const Duration distance = gateways_.get_distance(*current_gateway_).value_or(0s);
  base_rtt_ = std::min(max_rtt - distance, base_rtt_.value_or(Duration::max()));
  // Cellular links vary by less than their base delay for most of the time.
  const bool is_slow = min_rtt - distance > *base_rtt_ + std::max(*base_rtt_, kMinRttGain) ||
                       min_rtt + relay_delay_ > get_lifetime_range(now).min;
  if (is_slow && round_time_ == kNever) {
    round_time_ = now;
    comparison_interval_ = kMinComparisonInterval;
  } else if (is_slow && comparison_interval_ == kMaxComparisonInterval) {
    base_rtt_ = min_rtt - distance;  // The delay is that of the robot's own links.
  } else if (!is_slow && round_count_ == 0) {
    round_time_ = kNever;
  }
}

void DelayMonitor::handle_packet(const ReceivedPacket& packet, const wire::PacketView& view) {
  if (const auto answer = pinger_.handle_packet(packet, view)) {
    round_rtts_.try_emplace(answer->gateway, answer->rtt);
  }
}

std::optional<PeerId> DelayMonitor::handle_timeout(TimePoint now,
                                                   const endpoint::Session& current) {
  if (now < round_time_) {
    return std::nullopt;
  }
  if (round_count_ == 0) {
    select_candidates();
  } else {
    finish_round(find_responsive_rtt(now, current).value_or(0s));
  }
  pinger_.clear();
  round_rtts_.clear();
  if (candidates_.empty() || round_count_ == kRequiredRoundCount) {
    round_count_ = 0;
    round_time_ = now + comparison_interval_;
    comparison_interval_ = std::min(2 * comparison_interval_, kMaxComparisonInterval);
    return candidates_.empty() ? std::nullopt : std::optional{candidates_.front()};
  }
  // A slow link delays the last pings of a round, which must not be those of the current gateway.
  pinger_.queue_pings(std::array{*current_gateway_}, 0);
  pinger_.queue_pings(candidates_, 0);
  ++round_count_;
  round_time_ = now + kComparisonRoundInterval;
  return std::nullopt;
}

void DelayMonitor::select_candidates() {
  candidates_ = gateways_.list_candidates(current_gateway_);
  // Only PlacementMonitor moves a robot to a nearer zone, so that its hold time applies.
  std::erase_if(candidates_,
                [&](PeerId gateway) { return gateways_.is_nearer(gateway, *current_gateway_); });
  if (comparison_interval_ == kMinComparisonInterval) {
    next_candidate_index_ = 0;
  }
  if (candidates_.size() > kMaxCandidateCount) {
    const auto offset = static_cast<std::ptrdiff_t>(next_candidate_index_ % candidates_.size());
    std::ranges::rotate(candidates_, candidates_.begin() + offset);
    candidates_.resize(kMaxCandidateCount);
    next_candidate_index_ += kMaxCandidateCount;
  }
}

void DelayMonitor::finish_round(Duration connection_rtt) {
  const auto get_rtt = [&](PeerId gateway, Duration default_rtt) {
    const auto entry = round_rtts_.find(gateway);
    return entry != round_rtts_.end() ? entry->second : default_rtt;
  };
  Duration max_rtt =
      std::min(get_rtt(*current_gateway_, connection_rtt), connection_rtt) - kMinRttGain;
  for (const PeerId gateway : candidates_) {
    max_rtt = std::min(max_rtt, get_rtt(gateway, max_rtt) + kMaxRttIncrease);
  }
  std::erase_if(candidates_,
                [&](PeerId gateway) { return get_rtt(gateway, Duration::max()) > max_rtt; });
}

bool DelayMonitor::is_too_slow(TimePoint now, const endpoint::Session& current,
                               const endpoint::Session& standby, wire::MoveCause cause) const {
  const auto rtt = find_responsive_rtt(now, standby);
  const auto current_rtt = find_responsive_rtt(now, current);
  if (!rtt || !current_rtt) {
    return false;
  }
  const bool is_gateway_healthy =
      cause == wire::MoveCause::imbalance || cause == wire::MoveCause::distance;
  if (is_gateway_healthy && is_clearly_slower(*rtt, *current_rtt)) {
    return true;
  }
  const auto [min_lifetime, max_lifetime] = get_lifetime_range(now);
  const Duration total_rtt = *rtt + standby.get_connection().get_operator_notice().rtt;
  // A gateway with a fault may deliver nothing at all, so any channel that works is a gain.
  return is_clearly_slower(total_rtt, *current_rtt + relay_delay_) &&
         total_rtt > (cause == wire::MoveCause::fault ? max_lifetime : min_lifetime);
}

}  // namespace mpdgram::robot
