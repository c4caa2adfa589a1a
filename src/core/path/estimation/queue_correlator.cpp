#include "core/path/estimation/queue_correlator.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>

namespace mpdgram::estimation {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kChangeUnit = 100us;
/// Limits the weight of a single event, such as a route change that hits many subflows at once.
constexpr Duration kMaxChange = 10ms;
constexpr Duration kMinQueueDelay = 5ms;
constexpr double kMaxUtilization = 0.5;
constexpr int kInverseGain = 16;
/// A signature is stale after this many intervals without a sample.
constexpr std::int64_t kMaxAge = 5;
constexpr double kMinCorrelation = 0.75;
/// The sum of products that three full changes in common give.
constexpr int kMinProductSum = 3 * (kMaxChange / kChangeUnit) * (kMaxChange / kChangeUnit);
/// Several periods of the sawtooth of a bulk flow.
constexpr Duration kSharingMemory = 60s;
/// Heavy jitter explains a shorter mean queue, and now and then correlates by chance.
constexpr Duration kMinStandingQueueDelay = 15ms;
/// Bounds the time that statistics take from the packet thread.
constexpr int kMaxComparisons = 512;

}  // namespace

void QueueSignature::add_sample(TimePoint time, Duration queue_delay, Duration own_busy_time) {
  const std::int64_t number = time.time_since_epoch() / kInterval;
  if (sample_count_ == 0 || number - interval_number_ > std::int64_t{kIntervalCount}) {
    interval_number_ = number - std::int64_t{kIntervalCount};
  }
  for (; interval_number_ < number; ++interval_number_) {
    finish_interval();
  }
  min_delay_ = sample_count_ > 0 ? std::min(min_delay_, queue_delay) : queue_delay;
  busy_time_ += own_busy_time;
  ++sample_count_;
}

[[gnu::noinline]] void QueueSignature::finish_interval() {
  const Duration delay = sample_count_ > 0 ? min_delay_ : previous_delay_;
  const Duration change = delay - std::exchange(previous_delay_, delay);
  std::copy_n(std::array{changes_}.begin(), kIntervalCount - 1, changes_.begin() + 1);
  changes_.front() =
      static_cast<std::int8_t>(std::clamp(change, -kMaxChange, kMaxChange) / kChangeUnit);
  mean_delay_ += (delay - mean_delay_) / kInverseGain;
  utilization_ += (divide_durations(busy_time_, kInterval) - utilization_) / kInverseGain;
  busy_time_ = Duration::zero();
  sample_count_ = 0;
}

std::optional<Duration> QueueSignature::find_queue_delay(TimePoint now) const {
  const bool is_stale = now.time_since_epoch() / kInterval - interval_number_ > kMaxAge;
  return is_stale ? std::nullopt : std::optional{previous_delay_};
}

bool QueueSignature::has_cross_traffic(TimePoint now) const {
  return mean_delay_ > kMinQueueDelay && utilization_ < kMaxUtilization && find_queue_delay(now);
}

bool QueueSignature::is_correlated(const QueueSignature& other) const {
  const std::int64_t lead =
      std::clamp(interval_number_ - other.interval_number_, -kMaxAge, kMaxAge);
  const auto ours = std::span{changes_}.subspan(std::max<std::int64_t>(lead, 0));
  const auto theirs = std::span{other.changes_}.subspan(std::max<std::int64_t>(-lead, 0));
  int product_sum = 0;
  int our_square_sum = 0;
  int their_square_sum = 0;
  for (std::size_t index = 0; index < std::min(ours.size(), theirs.size()); ++index) {
    product_sum += ours[index] * theirs[index];
    our_square_sum += ours[index] * ours[index];
    their_square_sum += theirs[index] * theirs[index];
  }
  return product_sum >= kMinProductSum &&
         product_sum >= kMinCorrelation * std::sqrt(1.0 * our_square_sum * their_square_sum);
}

QueueCorrelator::Partners QueueCorrelator::count_partners(TimePoint now,
                                                          const QueueSignature& signature,
                                                          int max_count) const {
  Partners partners;
  // A signature with small changes cannot reach kMinProductSum with any other.
  if (!signature.has_cross_traffic(now) ||
      std::transform_reduce(signature.changes_.begin(), signature.changes_.end(), 0, std::plus{},
                            [](int change) { return std::abs(change); }) *
              (kMaxChange / kChangeUnit) <
          kMinProductSum) {
    return partners;
  }
  auto other = signatures_.iterator_to(signature);
  for (int count = 0; count < kMaxComparisons && partners.overloaded_count < max_count; ++count) {
    if (++other == signatures_.end()) {
      other = signatures_.begin();
    }
    // Beyond `max_count` partners, only overloaded ones count, and there may be no more of those.
    if (&*other == &signature ||
        (partners.count >= max_count && partners.overloaded_count == overloaded_count_)) {
      break;
    }
    if ((partners.count < max_count || other->is_overloaded()) && other->has_cross_traffic(now) &&
        other->is_correlated(signature)) {
      ++partners.count;
      partners.overloaded_count += other->is_overloaded() ? 1 : 0;
    }
  }
  return partners;
}

bool QueueCorrelator::check_sharing(TimePoint now, QueueSignature& signature) const {
  if (count_partners(now, signature, 1).count > 0) {
    signature.sharing_expiry_ = now + kSharingMemory;
    return true;
  }
  return now < signature.sharing_expiry_ && signature.mean_delay_ > kMinStandingQueueDelay &&
         signature.has_cross_traffic(now);
}

}  // namespace mpdgram::estimation
