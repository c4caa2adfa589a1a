#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/duration_math.h"
#include "base/rate_meter.h"

namespace mpdgram::estimation {

/// The least delay of the latest `BucketCount` intervals of `bucket_width`.
template <std::size_t BucketCount>
class WindowedMinimum {
 public:
  explicit WindowedMinimum(Duration bucket_width) : bucket_width_(bucket_width) {}

  void add_sample(TimePoint now, Duration sample) {
    if (now - bucket_start_ >= bucket_width_) [[unlikely]] {
      const auto expired_count =
          std::min<std::int64_t>((now - bucket_start_) / bucket_width_, BucketCount);
      std::shift_right(buckets_.begin(), buckets_.end(), expired_count);
      std::fill_n(buckets_.begin(), expired_count, sample);
      minimum_ = std::ranges::min(buckets_);
      bucket_start_ = now;
    }
    buckets_[0] = std::min(buckets_[0], sample);
    minimum_ = std::min(minimum_, sample);
  }

  /// Returns the minimum as of the latest sample.
  [[nodiscard]] Duration get_value() const { return minimum_; }

 private:
  Duration bucket_width_;
  TimePoint bucket_start_ = kDistantPast;
  Duration minimum_{};
  std::array<Duration, BucketCount> buckets_{};
};

/// The greatest delay of the same intervals.
template <std::size_t BucketCount>
class WindowedMaximum {
 public:
  explicit WindowedMaximum(Duration bucket_width) : negated_(bucket_width) {}

  void add_sample(TimePoint now, Duration sample) { negated_.add_sample(now, -sample); }
  [[nodiscard]] Duration get_value() const { return -negated_.get_value(); }

 private:
  WindowedMinimum<BucketCount> negated_;
};

/// The delay with empty queues. It spans too little time for clock drift to matter.
struct BaseDelayFilter : WindowedMinimum<6> {
  BaseDelayFilter() : WindowedMinimum<6>(2s) {}
};

/// The moving mean and mean deviation of a delay, as in RFC 6298, with a gain of 1/16.
class DelayStatistics {
 public:
  static constexpr Duration kMaxError = 30ms;

  void add_sample(Duration sample) {
    if (sample_count_ == 0) {
      mean_ = sample;
    }
    sample_count_ = std::min(sample_count_ + 1, kInverseGain);
    const Duration error = sample - mean_;
    // A step in the delay moves the mean at once, and must not leave a large deviation behind.
    const Duration bounded_error = std::clamp(error, -kMaxError, kMaxError);
    mean_ += error - bounded_error + bounded_error / sample_count_;
    deviation_ += (std::chrono::abs(bounded_error) - deviation_) / std::max(sample_count_, 4);
  }
  /// Replaces the samples by many with the mean 0 and `deviation`.
  void set_deviation(Duration deviation) {
    mean_ = {};
    deviation_ = deviation;
    sample_count_ = kInverseGain;
  }

  [[nodiscard]] Duration get_mean() const { return mean_; }
  [[nodiscard]] Duration get_deviation() const { return deviation_; }
  /// Returns the 95th percentile of normal jitter, which is also the maximum of uniform jitter.
  [[nodiscard]] Duration get_upper_quantile() const { return mean_ + 2 * deviation_; }

 private:
  static constexpr int kInverseGain = 16;

  Duration mean_{};
  Duration deviation_ = 2ms;
  int sample_count_ = 0;
};

/// Like RateMeter, but leaves pauses out, so that the rate is right soon after a start.
class ActiveRateMeter {
 public:
  explicit ActiveRateMeter(Duration time_constant) : time_constant_(time_constant) {}

  void add_amount(TimePoint now, double amount) {
    const double age = divide_durations(now - std::exchange(update_time_, now), time_constant_);
    amount_ = amount_ / (1 + age) + amount;
    active_time_ = active_time_ / (1 + age) + std::min(age, kMaxPause);
  }

  [[nodiscard]] double get_rate() const {
    return amount_ / active_time_ / to_seconds(time_constant_);
  }

 private:
  /// This and `active_time_` are in units of the time constant.
  static constexpr double kMaxPause = 0.1;

  Duration time_constant_;
  TimePoint update_time_ = kDistantPast;
  double amount_ = 0;
  double active_time_ = 1;
};

}  // namespace mpdgram::estimation
