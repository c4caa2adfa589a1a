#include "core/path/congestion/policer_model.h"

#include <cassert>
#include <cmath>

#include <absl/container/inlined_vector.h>

namespace mpdgram::congestion {
namespace {

constexpr std::size_t kHistoryLength = 1024;
/// The latest entries, which hold a truncated keyframe and the losses that follow it.
constexpr std::size_t kRecentEntryCount = 40;
constexpr int kMinRunLength = 3;
/// The evidence for a bucket. Less suffices for one that is known, or that limits only bursts.
constexpr double kMinEvidence = 10;
/// The least error of a measured rate. The allowed rate starts lower by as much.
constexpr double kMinRateError = 0.005;
/// The bucket is overloaded if it has not been full for this long.
constexpr Duration kOverloadTime = 1500ms;
/// The longest that padding may make a datagram wait for tokens.
constexpr Duration kMaxDebtTime = 20ms;

/// Returns `evidence` after a loss that has `weight` if the bucket explains it.
double update_evidence(double evidence, bool is_explained, double weight) {
  return is_explained ? evidence + weight : std::max(0.7 * evidence - 2, 0.0);
}

}  // namespace

bool PolicerModel::add_resolution(TimePoint now, const estimation::SentPacket& packet,
                                  double send_rate, bool has_queue) {
  const bool is_lost = packet.status == estimation::PacketStatus::missing;
  if (has_queue) {
    // A full buffer explains the losses so far, and those of the packets in flight.
    reset_time_ = now;
    new_loss_count_ = countdown_ = 0;
  }
  if (is_lost || packet.send_time - entry_time_ > 300us || history_.back().is_lost) {
    if (history_.size() == kHistoryLength) {
      history_.pop_front();
    }
    const Duration interval = packet.send_time - std::exchange(entry_time_, packet.send_time);
    history_.push_back({.seconds = static_cast<float>(to_seconds(interval)), .is_lost = is_lost});
  }
  history_.back().size += packet.size;
  recent_losses_ -= recent_losses_ / kHistoryLength;
  min_recent_losses_ -= min_recent_losses_ / (8 * kHistoryLength);
  if (is_lost && packet.send_time > reset_time_) {
    ++new_loss_count_;
    ++recent_losses_;
    // The next few deliveries exceed the level of a loss that was random.
    countdown_ = countdown_ == 0 && recent_losses_ > min_recent_losses_ ? 3 : countdown_;
  }
  if (is_lost || countdown_ == 0) {
    return false;
  }
  if (--countdown_ > 0) {
    return false;
  }
  min_recent_losses_ = now - token_time_ < kOverloadTime ? 0 : 1.2 * recent_losses_ + 1;
  const bool is_measured = measure_bucket(now, send_rate);
  drops_excess_ |= is_measured;
  return is_measured;
}

bool PolicerModel::measure_bucket(TimePoint now, double send_rate) {
  const double max_rate = 8 * std::max(send_rate, rate_);
  const double weak_evidence = 0.45 * kMinEvidence;
  Fit fit = find_fit(kMinRate, max_rate, {.evidence = kMinEvidence});
  if (fit.new_evidence < weak_evidence) {
    // One loss confirms a bucket whose rate was exceeded.
    const double min_evidence = rate_ > 1.01 * bucket_.rate ? 2 : weak_evidence;
    if (rate_ < 1.5 * bucket_.rate && bucket_.rate_error < 0.03 &&
        find_fit(0.98 * bucket_.rate, 1.02 * bucket_.rate, {.evidence = min_evidence})
                .new_evidence > min_evidence) {
      // A loss below the measured rate shows that it was too high.
      set_bucket(now,
                 {std::min(bucket_.rate, 0.99 * rate_), bucket_.depth, bucket_.rate_error / 2});
      return true;
    }
    // A keyframe was truncated. To wait for the next one would cost more than an error does.
    const double min_rate = 1.5 * std::max(send_rate, kMinRate);
    fit = has_recent_loss_run() ? find_fit(min_rate, max_rate, replay_history(min_rate, min_rate))
                                : Fit{};
    if (fit.new_evidence < weak_evidence) {
      return false;
    }
  }
  Bucket& bucket = fit.bucket;
  // Many losses can push deliveries out of the Ack Vector, and the history then lacks those.
  bucket.rate_error = new_loss_count_ > 60 ? 8 * kMinRateError : kMinRateError;
  for (; bucket.rate_error < 0.1; bucket.rate_error *= 2) {
    const double higher_rate = bucket.rate * (1 + 2 * bucket.rate_error);
    if (find_fit(higher_rate, 2 * max_rate, {.evidence = 0.7 * fit.evidence}).bucket.rate == 0) {
      break;
    }
  }
  bucket.depth -= kSegmentSize;
  set_bucket(now, bucket);
  return true;
}

bool PolicerModel::has_recent_loss_run() const {
  int run_length = 0;
  for (std::size_t index = history_.size() - std::min(history_.size(), kRecentEntryCount);
       index < history_.size() && run_length < kMinRunLength; ++index) {
    run_length = history_[index].is_lost ? run_length + 1 : 0;
  }
  return run_length == kMinRunLength;
}

/// Branch and bound. The evidence has narrow peaks, so no grid of rates would find them.
PolicerModel::Fit PolicerModel::find_fit(double min_rate, double max_rate, Fit best) const {
  if (max_rate < 1.002 * min_rate ||
      replay_history(min_rate, max_rate).evidence <= 1.05 * best.evidence) {
    return best;
  }
  const double rate = std::sqrt(min_rate * max_rate);
  best = std::ranges::max(best, replay_history(rate, rate), {}, &Fit::evidence);
  return find_fit(min_rate, rate, find_fit(rate, max_rate, best));
}

PolicerModel::Fit PolicerModel::replay_history(double min_rate, double max_rate) const {
  /// The levels that a lost packet would have reached at `max_rate` and at `min_rate`.
  struct Loss {
    double level, slow_level, weight;
  };
  absl::InlinedVector<Loss, 64> losses;
  double level = 0, slow_level = 0, min_level = 0, min_slow_level = 0, busy_seconds = 0;
  // The depth is convex in the rate, so its tangent at `max_rate` bounds it from below.
  double depth = 0, slow_depth = 0;
  int run_length = 0;
  Fit fit;
  for (std::size_t index = 0; index < history_.size(); ++index) {
    const auto [seconds, size, is_lost] = history_[index];
    level = std::max(level - max_rate * seconds, 0.0);
    slow_level = std::max(slow_level - min_rate * seconds, 0.0);
    busy_seconds = level > 0 ? busy_seconds + seconds : 0;
    min_level = std::min(min_level, level);
    min_slow_level = std::min(min_slow_level, slow_level);
    run_length = is_lost ? run_length + 1 : 0;
    if (is_lost) {
      // A random loss is the less likely to meet the depth, the more the level varies. A long run
      // alone may be an outage, and a nearly full bucket drops nothing.
      const double range = std::max(level - min_level, slow_level - min_slow_level) / kSegmentSize;
      const double weight = (run_length <= 6 ? 0.5 : 0) + 0.8 * std::log1p(std::min(range, 20.0));
      losses.push_back({level + size, slow_level + size, slow_level > kSegmentSize ? weight : -1});
      min_level = level;
      min_slow_level = slow_level;
      continue;
    }
    level += size;
    slow_level += size;
    if (level > depth) {
      depth = level;
      slow_depth = level + (max_rate - min_rate) * busy_seconds;
    }
  }
  fit.bucket = {.rate = max_rate, .depth = depth};
  if (depth > 10 * max_rate) {
    return fit;  // So deep a bucket would explain the latest losses of any traffic.
  }
  auto remaining_count = std::ssize(losses);
  for (const Loss& loss : losses) {
    const double excess = std::max(loss.level - depth, loss.slow_level - slow_depth);
    const bool is_explained = loss.weight >= 0 && excess > -0.3 * kSegmentSize;
    fit.evidence = update_evidence(fit.evidence, is_explained, loss.weight);
    if (remaining_count-- <= new_loss_count_) {
      fit.new_evidence = update_evidence(fit.new_evidence, is_explained, loss.weight);
    }
  }
  return fit;
}

void PolicerModel::set_bucket(TimePoint now, Bucket bucket) {
  bucket_ = {std::max(bucket.rate, kMinRate), std::max(bucket.depth, 3 * kSegmentSize),
             std::max(bucket.rate_error, kMinRateError)};
  drops_excess_ = has_refused_ = false;
  reset_time_ = token_time_ = now;
  new_loss_count_ = 0;
  tokens_ = age_ = recent_losses_ = min_recent_losses_ = 0;
  rate_ = (1 - kMinRateError) * bucket_.rate;
}

void PolicerModel::handle_packet_sent(TimePoint now, double size) {
  full_time_ = get_tokens(now) < bucket_.depth ? full_time_ : now;
  // A packet that is sent without tokens is dropped, and so leaves no lasting debt.
  tokens_ = std::max(get_tokens(now) - size, -kSegmentSize);
  token_time_ = now;
  if (is_in_use(now)) {
    // Each test of the rate breaks a few frames, which are the larger the higher the rate is.
    const double doubling_seconds = std::clamp(bucket_.rate / 16e3, 5.0, 20.0);
    // Large frames use up the tokens at any rate, so the growth needs a bound.
    age_ = std::min(age_ + size / bucket_.rate, 3 * doubling_seconds);
    // A rate that may be 16% too low grows by half each second, and a precise one hardly at all.
    // While nothing is refused, a higher rate gains too little for the frames that its test breaks.
    const double growth =
        (drops_excess_ && !has_refused_ ? 5 : 20) * bucket_.rate_error * bucket_.rate_error * age_;
    rate_ = bucket_.rate * (1 - kMinRateError + growth + std::pow(age_ / doubling_seconds, 8));
  }
  assert(tokens_ <= bucket_.depth && rate_ > 0);
}

bool PolicerModel::tolerates_excess() const {
  return drops_excess_ && rate_ * to_seconds(kMaxDebtTime) > kSegmentSize;
}

SendLimit PolicerModel::get_limit(TimePoint now, Priority priority) const {
  // Each lower priority leaves the tokens of a control packet.
  SendLimit limit{.policed_rate = rate_,
                  .tokens = get_tokens(now) - (priority == Priority::high ? 0 : 900)};
  // Unused tokens are kept, so under overload a queue for them would only add latency.
  if (priority != Priority::high && now - full_time_ > kOverloadTime) {
    const double reserve = std::min(bucket_.depth / 2, rate_ * to_seconds(50ms));
    if (now >= reserve_time_) {
      limit.credit = limit.tokens - (priority == Priority::low ? reserve : reserve / 2);
    } else if (priority == Priority::low) {
      limit.credit = limit.tokens;
    }
  }
  return limit;
}

}  // namespace mpdgram::congestion
