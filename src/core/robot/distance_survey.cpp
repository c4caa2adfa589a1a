#include "core/robot/distance_survey.h"

#include <algorithm>
#include <array>

namespace mpdgram::robot {
namespace {

/// One round can mislead: a stall of the downlink makes all answers arrive together.
constexpr unsigned kMinSurveyRoundCount = 2;
constexpr unsigned kMaxSurveyRoundCount = 5;
/// Not a multiple of a usual frame interval, so that the rounds meet different queues.
constexpr Duration kSurveyRoundInterval = std::chrono::milliseconds{145};
/// How long the answers to the last round may take.
constexpr Duration kSurveyTimeout = std::chrono::milliseconds{400};
constexpr std::size_t kTargetsPerZone = 2;

}  // namespace

void DistanceSurvey::start(TimePoint now, PathId path_id) {
  stop();
  round_time_ = now;
  path_id_ = path_id;
}

void DistanceSurvey::stop() {
  round_time_ = kNever;
  round_count_ = 0;
  answers_ = std::vector<GatewayPinger::Answer>{};
  pinger_.clear();
}

void DistanceSurvey::handle_packet(const ReceivedPacket& packet, const wire::PacketView& view) {
  const auto answer = pinger_.handle_packet(packet, view);
  // A gateway with several addresses counts with the one that answers first.
  if (answer && std::ranges::none_of(answers_, [&](const GatewayPinger::Answer& other) {
        return other.gateway == answer->gateway && other.round == answer->round;
      })) {
    answers_.push_back(*answer);
  }
}

std::optional<std::vector<DistanceSample>> DistanceSurvey::handle_timeout(TimePoint now) {
  if (now < round_time_) {
    return std::nullopt;
  }
  if (std::vector<DistanceSample> samples = list_samples();
      round_count_ == kMaxSurveyRoundCount ||
      (round_count_ >= kMinSurveyRoundCount && is_single_tier(samples))) {
    const Duration link_rtt = get_link_rtt();
    for (DistanceSample& sample : samples) {
      sample.distance += link_rtt;
    }
    stop();
    return samples;
  }
  pinger_.queue_pings(list_targets(), round_count_, path_id_);
  round_time_ =
      now + (++round_count_ == kMaxSurveyRoundCount ? kSurveyTimeout : kSurveyRoundInterval);
  return std::nullopt;
}

std::vector<PeerId> DistanceSurvey::list_targets() const {
  std::vector<PeerId> targets;
  for (const std::vector<PeerId>& zone : gateways_.list_surveyed_zones()) {
    for (std::size_t index = 0; index < std::min(zone.size(), kTargetsPerZone); ++index) {
      targets.push_back(zone[(kTargetsPerZone * round_count_ + index) % zone.size()]);
    }
  }
  // A slow link delays the last pings of a round, so the order alternates.
  if (round_count_ % 2 == 1) {
    std::ranges::reverse(targets);
  }
  return targets;
}

std::vector<DistanceSample> DistanceSurvey::list_samples() const {
  std::array<Duration, kMaxSurveyRoundCount> min_rtts{};
  min_rtts.fill(Duration::max());
  for (const GatewayPinger::Answer& answer : answers_) {
    min_rtts.at(answer.round) = std::min(min_rtts.at(answer.round), answer.rtt);
  }
  std::vector<DistanceSample> samples;
  samples.reserve(answers_.size());
  for (const GatewayPinger::Answer& answer : answers_) {
    samples.push_back({answer.gateway, answer.rtt - min_rtts.at(answer.round)});
  }
  return samples;
}

Duration DistanceSurvey::get_link_rtt() const {
  return answers_.empty() ? Duration{}
                          : std::ranges::min(answers_, {}, &GatewayPinger::Answer::rtt).rtt;
}

bool DistanceSurvey::is_single_tier(std::span<const DistanceSample> samples) const {
  return std::ranges::all_of(gateways_.list_surveyed_zones(), [&](const std::vector<PeerId>& zone) {
    const auto count_samples = [&](bool is_near) {
      return std::ranges::count_if(samples, [&](const DistanceSample& sample) {
        return gateways_.is_same_zone(sample.gateway, zone.front()) &&
               (sample.distance <= GatewayTable::kNearMargin) == is_near;
      });
    };
    return count_samples(true) >= count_samples(false) + kMinSurveyRoundCount;
  });
}

}  // namespace mpdgram::robot
