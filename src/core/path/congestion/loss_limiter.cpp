#include "core/path/congestion/loss_limiter.h"

#include <algorithm>
#include <limits>

namespace mpdgram::congestion {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// The loss ratio is measured over rounds of at least this many packets and this duration.
constexpr std::size_t kRoundPackets = 64;
constexpr Duration kMinRoundDuration = 200ms;
/// Fewer separate losses in a round are an outage or a burst, and no sign of a policer.
constexpr std::size_t kMinLossEvents = 5;
/// The loss ratios that start a limit, and that lower an existing one.
constexpr double kStartingLoss = 0.14;
constexpr double kContinuingLoss = 0.04;
/// Loss that a reduction leaves above this share of its previous ratio does not depend on the rate.
constexpr double kUnresponsiveShare = 0.6;
/// This multiple of such loss then starts no limit. The tolerance decays with each round.
constexpr double kToleranceFactor = 1.6;
constexpr double kToleranceDecay = 0.995;
/// A reduction sets the limit to this share of the round's delivery rate.
constexpr double kReductionFactor = 0.95;
/// The limit's least growth, in bytes per second per second and unit of weight.
constexpr double kAdditiveIncrease = 2 * kSegmentSize;
/// This long after a reduction, the limit grows by the whole rate per second. Each further
/// reduction is evidence of a real limit, and adds a step to the time.
constexpr Duration kMinRecoveryTime = 2500ms;
constexpr Duration kRecoveryTimeStep = 500ms;
constexpr Duration kMaxRecoveryTime = 6000ms;
/// The token bucket holds this many bytes, or this duration at the limit if that is more.
constexpr double kBucketBytes = 8 * kSegmentSize;
constexpr Duration kBucketDuration = 50ms;

}  // namespace

void LossLimiter::handle_data_sent(TimePoint now, std::size_t size) {
  round_.start = std::min(round_.start, now);
  if (rate_limit_) {
    tokens_ = get_tokens(now) - static_cast<double>(size);
    token_time_ = now;
  }
}

void LossLimiter::handle_feedback(const Feedback& feedback, bool has_queue) {
  if (feedback.latest_loss_send_time >= round_.start) {
    round_.packet_count += feedback.lost_count;
    round_.lost_count += feedback.lost_count;
    ++round_.loss_event_count;
    round_.overflow_event_count += has_queue ? 1 : 0;
  }
  const TimePoint send_time = feedback.latest_packet.send_time;
  if (feedback.acknowledged_count > 0 && send_time >= round_.start) {
    round_.packet_count += feedback.acknowledged_count;
    round_.acknowledged_bytes += feedback.acknowledged_bytes;
    raise_limit(feedback);
    if (round_.packet_count >= kRoundPackets && send_time - round_.start >= kMinRoundDuration) {
      finish_round(feedback.now, send_time - round_.start);
    }
  }
}

void LossLimiter::raise_limit(const Feedback& feedback) {
  if (rate_limit_) {
    // As in CUBIC, growth is slow near the rate that caused loss, and fast once that is long past.
    const double age = divide_durations(feedback.now - reduction_time_, recovery_time_);
    *rate_limit_ += static_cast<double>(feedback.acknowledged_bytes) *
                    (age * age * age * age +
                     kAdditiveIncrease * feedback.weight * feedback.traffic_share / *rate_limit_);
  }
}

void LossLimiter::finish_round(TimePoint now, Duration duration) {
  const Round round = std::exchange(round_, {});
  const auto previous_loss = std::exchange(loss_before_reduction_, std::nullopt);
  const double loss =
      static_cast<double>(round.lost_count) / static_cast<double>(round.packet_count);
  const double delivery_rate = static_cast<double>(round.acknowledged_bytes) / to_seconds(duration);
  const bool is_overflow = 2 * round.overflow_event_count > round.loss_event_count;
  const bool is_lossy = rate_limit_ || (is_overflow && round.loss_event_count > 2)
                            ? loss > kContinuingLoss
                            : loss > std::max(kStartingLoss, tolerated_loss_) &&
                                  round.loss_event_count >= kMinLossEvents;
  if (!is_lossy) {
    tolerated_loss_ *= kToleranceDecay;
    if (rate_limit_ > 2 * delivery_rate) {
      rate_limit_.reset();
    }
  } else if (!is_overflow && previous_loss && loss > kUnresponsiveShare * *previous_loss) {
    tolerated_loss_ = kToleranceFactor * std::max(loss, *previous_loss);
    rate_limit_.reset();
  } else {
    loss_before_reduction_ = loss;
    recovery_time_ = rate_limit_ ? std::min(recovery_time_ + kRecoveryTimeStep, kMaxRecoveryTime)
                                 : kMinRecoveryTime;
    rate_limit_ = kReductionFactor * delivery_rate;
    // The debt lets the policer's own bucket refill, so that the next round is a fair test.
    tokens_ = -kBucketBytes;
    token_time_ = reduction_time_ = now;
  }
}

double LossLimiter::get_tokens(TimePoint now) const {
  return std::min(tokens_ + *rate_limit_ * to_seconds(now - token_time_),
                  std::max(kBucketBytes, *rate_limit_ * to_seconds(kBucketDuration)));
}

double LossLimiter::get_admissible_bytes(TimePoint now, Priority priority) const {
  if (!rate_limit_) {
    return kInfinity;
  }
  // A higher priority may go deeper into debt, which then holds the lower ones back.
  const int level = static_cast<int>(Priority::low) - static_cast<int>(priority);
  return get_tokens(now) + level * 2 * kBucketBytes;
}

double LossLimiter::get_rate_limit() const { return rate_limit_.value_or(kInfinity); }

}  // namespace mpdgram::congestion
