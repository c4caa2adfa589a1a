#include "core/path/congestion/loss_trend.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace mpdgram::congestion {
namespace {

constexpr int kRoundPackets = 40;
/// Loss above the first ratio counts towards overload, and with a limit or a queue, above the
/// second.
constexpr double kOnsetLossRatio = 0.1;
constexpr double kTargetLossRatio = 0.0125;

}  // namespace

std::optional<LossTrend::Round> LossTrend::add_resolution(bool is_lost) {
  losses_ = losses_ << 1U | (is_lost ? 1U : 0U);
  if ((losses_ == 0 && !experiment_ratio_) || ++packet_count_ < kRoundPackets) {
    return std::nullopt;
  }
  packet_count_ = 0;
  const std::uint64_t losses = std::exchange(losses_, 0);
  const int run_count = std::popcount(losses & ~(losses << 1U));
  return Round{.loss_ratio = static_cast<double>(std::popcount(losses)) / kRoundPackets,
               .is_ongoing = run_count > 2 && std::countr_zero(losses) < kRoundPackets / 4};
}

LossTrend::Classification LossTrend::classify_round(const Round& round, bool is_limited,
                                                    bool has_queue) {
  const double ratio = round.loss_ratio;
  const bool is_severe = ratio > kSevereLossRatio;
  if (const auto previous_ratio = std::exchange(experiment_ratio_, std::nullopt);
      previous_ratio && ratio > *previous_ratio / 2 && !has_queue && !is_severe) {
    tolerated_ratio_ = std::max(ratio, *previous_ratio);
    return Classification::unresponsive;
  }
  // The tolerance follows a link that has improved.
  tolerated_ratio_ -= std::max(tolerated_ratio_ - ratio, 0.0) / kRoundPackets;
  // One round never starts a limit: a loss-based flow that fills the queue needs as long to yield.
  const double threshold = is_limited || has_queue ? kTargetLossRatio : kOnsetLossRatio;
  excess_ =
      round.is_ongoing
          ? std::max(excess_ + std::min(ratio, kSevereLossRatio) - tolerated_ratio_ - threshold,
                     0.0)
          : 0;
  if (excess_ < (is_limited ? 4 * threshold : kSevereLossRatio)) {
    return Classification::none;
  }
  excess_ = 0;
  experiment_ratio_ = ratio;
  return Classification::overload;
}

}  // namespace mpdgram::congestion
