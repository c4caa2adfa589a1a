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
/// A buffer that drops none of so many large packets is not full. A full one still has room for
/// most small packets, whereas a radio link loses all sizes.
constexpr int kMinLosslessCount = 60;
constexpr std::size_t kMaxSmallPacketSize = 600;
constexpr double kMaxSmallLossRatio = 0.1;
constexpr int kLossMeanMemory = 100;
constexpr int kMaxRepetitionCount = 2;

}  // namespace

void LossTrend::LossMean::add_packet(bool is_lost) {
  packet_count = std::min(packet_count + 1, kLossMeanMemory);
  ratio += ((is_lost ? 1 : 0) - ratio) / packet_count;
}

std::optional<LossTrend::Round> LossTrend::add_resolution(const estimation::SentPacket& packet) {
  const bool is_lost = packet.status == estimation::PacketStatus::missing;
  const bool is_large = packet.size > kMaxSmallPacketSize;
  (is_large ? large_packets_ : small_packets_).add_packet(is_lost);
  if (is_large && lossless_count_ < kMinLosslessCount) {
    lossless_count_ = is_lost ? 0 : lossless_count_ + 1;
  }
  if (!packet.is_data) {
    return std::nullopt;
  }
  losses_ = losses_ << 1U | (is_lost ? 1U : 0U);
  if (losses_ == 0 && !experiment_ratio_) {
    excess_ = std::max(excess_ - kTargetLossRatio / kRoundPackets, 0.0);
    return std::nullopt;
  }
  if (++packet_count_ < kRoundPackets) {
    return std::nullopt;
  }
  packet_count_ = 0;
  const std::uint64_t losses = std::exchange(losses_, 0);
  const int run_count = std::popcount(losses & ~(losses << 1U));
  return Round{.loss_ratio = static_cast<double>(std::popcount(losses)) / kRoundPackets,
               .is_ongoing = run_count > 2 && std::countr_zero(losses) < kRoundPackets / 4};
}

void LossTrend::forget_losses() {
  const int lossless_count = lossless_count_;
  *this = {};
  lossless_count_ = lossless_count == kMinLosslessCount ? lossless_count : 0;
}

bool LossTrend::may_have_started_on_full_buffer() const {
  return lossless_count_ < kMinLosslessCount && is_loss_size_dependent();
}

LossTrend::Classification LossTrend::classify_round(const Round& round,
                                                    const Conditions& conditions) {
  const double ratio = round.loss_ratio;
  const bool may_hide_queue =
      !conditions.has_queue &&
      ((conditions.follows_overflow && small_packets_.ratio < kMaxSmallLossRatio) ||
       may_have_started_on_full_buffer());
  const auto previous_ratio = std::exchange(experiment_ratio_, std::nullopt);
  if (previous_ratio && ratio > *previous_ratio / 2 && !conditions.has_queue) {
    if (may_hide_queue && repetition_count_ < kMaxRepetitionCount) {
      ++repetition_count_;
      experiment_ratio_ = previous_ratio;
      return Classification::hidden_queue;
    }
    if (ratio <= kSevereLossRatio) {
      repetition_count_ = 0;
      tolerated_ratio_ = std::max(ratio, *previous_ratio);
      return Classification::unresponsive;
    }
  } else if (previous_ratio) {
    repetition_count_ = 0;
  }
  // The tolerance follows a link that has improved.
  tolerated_ratio_ -= std::max(tolerated_ratio_ - ratio, 0.0) / kRoundPackets;
  // One round never starts a limit: a loss-based flow that fills the queue needs as long to yield.
  const double threshold =
      conditions.is_limited || conditions.has_queue ? kTargetLossRatio : kOnsetLossRatio;
  excess_ =
      round.is_ongoing
          ? std::max(excess_ + std::min(ratio, kSevereLossRatio) - tolerated_ratio_ - threshold,
                     0.0)
          : 0;
  const bool is_expected =
      conditions.is_limited || (conditions.has_queue && conditions.follows_overflow);
  if (excess_ < (is_expected ? 4 * threshold : kSevereLossRatio)) {
    return Classification::none;
  }
  excess_ = 0;
  experiment_ratio_ = ratio;
  return may_hide_queue && conditions.is_limited ? Classification::hidden_queue
                                                 : Classification::overload;
}

}  // namespace mpdgram::congestion
