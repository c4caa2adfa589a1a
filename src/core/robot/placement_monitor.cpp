#include "core/robot/placement_monitor.h"

#include <algorithm>
#include <utility>

#include "core/robot/delay_monitor.h"

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// Each of these two is jittered up to twice its value.
constexpr Duration kSurveyDelay = 150ms;
constexpr Duration kSurveyInterval = 10min;
/// A change of the paths starts no survey sooner than this after the previous one.
constexpr Duration kMinSurveyInterval = 60s;
/// A survey without any answer is repeated after this time.
constexpr Duration kSurveyRetryDelay = 5s;
/// A zone may seem far because of a queue, above all when a whole fleet has just connected. So the
/// survey is repeated after this jittered time, which triples. No robot moves before the second.
constexpr Duration kFirstRefinementDelay = 2s;
/// A survey refines the previous ones if it ends within this time of them.
constexpr Duration kMaxRefinementDelay = 50s;
/// The interval of the checks doubles from the first value to the second.
constexpr Duration kMinCheckInterval = 400ms;
constexpr Duration kMaxCheckInterval = 4s;
constexpr std::size_t kCheckSize = 4;
/// The hold time after one setback. It doubles with each further one, up to kMaxHoldTime.
constexpr Duration kMinHoldTime = 4s;
constexpr Duration kMaxHoldTime = 2min;
/// Setbacks are forgotten after this time without one.
constexpr Duration kSetbackMemory = 10min;
/// The interval of replacements doubles between these, as a better gateway may reject the standby.
constexpr Duration kMinReplacementInterval = 1s;
constexpr Duration kMaxReplacementInterval = 2min;

}  // namespace

PlacementMonitor::PlacementMonitor(const PublicKey& robot_key, GatewayTable& gateways,
                                   const LocalPaths& paths, RandomSource& random)
    : gateways_(gateways),
      random_(random),
      survey_(robot_key, gateways, paths, random),
      pinger_(robot_key, paths, random) {}

void PlacementMonitor::observe_sessions(TimePoint now, const endpoint::Session* current,
                                        const endpoint::Session* standby) {
  const auto find_gateway = [](const endpoint::Session* session) {
    return session != nullptr ? std::optional{session->get_peer()} : std::nullopt;
  };
  if (find_gateway(current) == current_gateway_ && find_gateway(standby) == standby_gateway_) {
    return;
  }
  standby_gateway_ = find_gateway(standby);
  if (std::exchange(current_gateway_, find_gateway(current)) != current_gateway_) {
    survey_time_ = survey_.is_active() ? now : survey_time_;
    survey_.stop();
    return_time_ = kNever;
    replacement_time_ = kDistantPast;
    replacement_interval_ = {};
  }
  if (current_gateway_) {
    const auto previous = std::exchange(previous_gateway_, current_gateway_);
    if (previous && gateways_.is_nearer(*previous, *current_gateway_)) {
      setback_count_ = now < setback_time_ + kSetbackMemory ? setback_count_ + 1 : 1;
      setback_time_ = now;
    }
  }
  restart_checks(now);
}

void PlacementMonitor::handle_path_change(TimePoint now) {
  if (survey_time_ != kNever) {
    survey_time_ = std::min(
        survey_time_, std::max(now + kSurveyRetryDelay, survey_end_time_ + kMinSurveyInterval));
  }
}

void PlacementMonitor::restart_checks(TimePoint now) {
  if (!current_gateway_ || gateways_.list_members(current_gateway_).empty()) {
    return;
  }
  if (survey_time_ == kNever && !survey_.is_active()) {
    survey_time_ = now + kSurveyDelay + random_.draw_duration(kSurveyDelay);
  }
  check_interval_ = kMinCheckInterval;
  check_time_ = std::min(check_time_, now + kMinCheckInterval);
}

void PlacementMonitor::handle_packet(TimePoint now, const ReceivedPacket& packet,
                                     const wire::PacketView& view) {
  survey_.handle_packet(packet, view);
  if (const auto answer = pinger_.handle_packet(packet, view)) {
    answers_.push_back(*answer);
    check_time_ = std::min(check_time_, now + kMinCheckInterval);
  }
}

PlacementMonitor::Advice PlacementMonitor::handle_timeout(TimePoint now,
                                                          const endpoint::Session& current) {
  update_survey(now, current);
  if (now < check_time_) {
    return Advice::none;
  }
  const Advice advice = finish_check(now, current);
  start_check(now, current);
  return advice;
}

std::optional<Transmit> PlacementMonitor::poll_transmit(TimePoint now,
                                                        std::span<std::byte> buffer) {
  const auto transmit = survey_.poll_transmit(now, buffer);
  return transmit ? transmit : pinger_.poll_transmit(now, buffer);
}

void PlacementMonitor::update_survey(TimePoint now, const endpoint::Session& current) {
  if (now >= survey_time_) {
    const auto path_id = current.get_connection().find_fastest_path(now);
    survey_time_ = path_id ? kNever : now + kSurveyRetryDelay;
    if (path_id) {
      survey_.start(now, *path_id);
    }
  }
  auto samples = survey_.handle_timeout(now);
  if (!samples) {
    return;
  }
  Duration interval = kSurveyRetryDelay;
  if (!samples->empty()) {
    if (std::exchange(surveyed_path_id_, survey_.get_path_id()) == survey_.get_path_id() &&
        now < survey_end_time_ + kMaxRefinementDelay) {
      gateways_.refine_distances(std::move(*samples));
    } else {
      gateways_.set_distances(std::move(*samples));
      refinement_delay_ = kFirstRefinementDelay;
    }
    interval = gateways_.has_far_zones() && 2 * refinement_delay_ < kMaxRefinementDelay
                   ? std::exchange(refinement_delay_, 3 * refinement_delay_)
                   : kSurveyInterval;
    check_interval_ = kMinCheckInterval;
    check_time_ = now;
  }
  survey_end_time_ = now;
  survey_time_ = now + interval + random_.draw_duration(interval);
}

PlacementMonitor::Advice PlacementMonitor::finish_check(TimePoint now,
                                                        const endpoint::Session& current) {
  const std::vector<GatewayPinger::Answer> answers = std::exchange(answers_, {});
  pinger_.clear();
  const auto has_responder = [&](auto predicate) {
    return std::ranges::any_of(answers, predicate, &GatewayPinger::Answer::gateway);
  };
  if (has_responder([&](PeerId gateway) { return !gateways_.get_distance(gateway); }) &&
      !survey_.is_active()) {
    survey_time_ = std::min(survey_time_, std::max(now, survey_end_time_ + kMaxCheckInterval));
  }
  const auto current_rtt = find_responsive_rtt(now, current);
  // The route to a gateway may have become slow since the survey.
  const auto is_from_nearer_gateway = [&](const GatewayPinger::Answer& answer) {
    return gateways_.is_nearer(answer.gateway, *current_gateway_) &&
           !is_clearly_slower(answer.rtt, current_rtt.value_or(answer.rtt));
  };
  if (std::ranges::none_of(answers, is_from_nearer_gateway)) {
    return_time_ = kNever;
  } else if (return_time_ == kNever) {
    return_time_ = now + draw_hold_time();
  }
  if (now >= return_time_ && !is_confirming_return()) {
    // A move ends this wait, so it matters only if the robot stays.
    return_time_ = now + std::max(draw_hold_time(), kMinHoldTime);
    return Advice::move_nearer;
  }
  if (now >= replacement_time_ &&
      has_responder([&](PeerId gateway) { return is_better_standby(gateway); })) {
    replacement_interval_ =
        std::clamp(2 * replacement_interval_, kMinReplacementInterval, kMaxReplacementInterval);
    replacement_time_ = now + replacement_interval_;
    return Advice::replace_standby;
  }
  return Advice::none;
}

void PlacementMonitor::start_check(TimePoint now, const endpoint::Session& current) {
  std::vector<PeerId> targets = gateways_.list_candidates(current_gateway_);
  std::erase_if(targets, [&](PeerId gateway) {
    return !gateways_.is_nearer(gateway, *current_gateway_) && !is_better_standby(gateway);
  });
  for (const std::vector<PeerId>& zone : gateways_.list_surveyed_zones()) {
    if (gateways_.has_distances() && !gateways_.get_distance(zone.front())) {
      targets.insert(targets.end(), zone.begin(), zone.end());
    }
  }
  if (targets.empty()) {
    check_time_ = kNever;
    return;
  }
  // While a return is pending, the checks stay with the gateways that have answered.
  check_count_ += return_time_ == kNever ? 1 : 0;
  if (targets.size() > kCheckSize) {
    std::ranges::rotate(targets, targets.begin() + static_cast<std::ptrdiff_t>(
                                                       check_count_ * kCheckSize % targets.size()));
    targets.resize(kCheckSize);
  }
  pinger_.queue_pings(targets, 0, current.get_connection().find_fastest_path(now));
  check_time_ = now + check_interval_;
  check_interval_ = std::min(2 * check_interval_, kMaxCheckInterval);
}

bool PlacementMonitor::is_better_standby(PeerId gateway) const {
  if (!standby_gateway_ || !gateways_.get_distance(gateway)) {
    return false;
  }
  const bool shares_zone = gateways_.is_same_zone(gateway, *current_gateway_);
  return shares_zone == gateways_.is_same_zone(*standby_gateway_, *current_gateway_)
             ? gateways_.is_nearer(gateway, *standby_gateway_)
             : !shares_zone;
}

Duration PlacementMonitor::draw_hold_time() {
  if (setback_count_ == 0) {
    return {};
  }
  const Duration hold_time =
      std::min(kMinHoldTime * (1 << std::min(setback_count_ - 1, 8U)), kMaxHoldTime);
  return hold_time + random_.draw_duration(hold_time);
}

}  // namespace mpdgram::robot
