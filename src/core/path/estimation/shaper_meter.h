#pragma once

#include <cmath>
#include <optional>
#include <utility>

#include "core/path/estimation/link_meter.h"

namespace mpdgram::estimation {

struct TokenBucket {
  double rate = 0;  ///< In bytes per second.
  double depth = 0;
  /// The share by which the true rate may be higher.
  double rate_error = 0;
};

/// Measures a token bucket that delays its excess, such as Linux's tbf.
///
/// Whenever the bucket is empty, packets arrive at its rate. A radio link does not return to the
/// same rate each time, and a link of constant rate passes no faster bursts in between.
class ShaperMeter {
 public:
  /// Returns the bucket if it has become empty again.
  [[nodiscard]] std::optional<TokenBucket> add_sample(const LinkMeter::Sample& sample) {
    const double spacing = std::max(to_seconds(sample.arrival_spacing), 0.0);
    const Duration noise = 4 * sample.jitter;
    max_packet_size_ = std::max(max_packet_size_, sample.size);
    level_ = std::max(level_ - rate_ * spacing, 0.0) + sample.size;
    burst_size_ = std::max(burst_size_, level_ - rate_ * to_seconds(noise));
    is_likely_ &= level_ < depth_ + rate_;  // A second's tokens beyond its depth disprove it.
    if (!is_burst(burst_size_)) {
      seconds_before_burst_ = seconds_;
    }
    // Two packets that were sent together show the rate if the first one had to wait.
    if (std::exchange(queue_delay_, sample.queue_delay) < 5ms + noise || !sample.is_consecutive ||
        sample.send_spacing > 1ms) {
      return std::nullopt;
    }
    bytes_ += sample.size;
    seconds_ += spacing;
    is_evenly_spaced_ &= 2 * rate_ * spacing > sample.size;
    if (seconds_ < to_seconds(40ms + 10 * noise)) {
      return std::nullopt;
    }
    // A burst that follows most of a measurement may show that the link has sped up since, so it
    // counts for the next one.
    const bool is_burst_late =
        std::exchange(seconds_before_burst_, 0) > seconds_ / 2 && is_burst(burst_size_);
    const double rate = std::exchange(bytes_, 0) / std::exchange(seconds_, 0);
    const double burst_size = is_burst_late ? 0 : std::exchange(burst_size_, 0);
    level_ = 0;
    const bool disagrees = std::abs(rate - rate_) > 0.1 * rate_;
    disagreement_ratio_ = std::lerp(disagreement_ratio_, disagrees ? 1.0 : 0.0, 0.1);
    stray_count_ = disagrees ? stray_count_ + 1 : 0;
    count_small_bursts(burst_size, disagrees);
    if (disagrees) {
      // A stall of either host also makes a measurement disagree, but not several in a row.
      is_likely_ &= stray_count_ <= kMaxStrayCount && disagreement_ratio_ <= kMaxDisagreementRatio;
      burst_count_ = burst_count_ * 2 / 3;
      burst_size_ = 0;
      if (burst_count_ == 0) {
        rate_ = rate;
        depth_ = 0;
      }
      return std::nullopt;
    }
    rate_ = std::lerp(rate_, rate, 0.25);
    depth_ = std::max(depth_, burst_size);
    if (burst_count_ > 0 || small_burst_count_ >= kMinSmallBurstCount) {
      confirm_rate(sample.time);
    }
    if (disagreement_ratio_ > kMaxDisagreementRatio || !is_burst(burst_size)) {
      return std::nullopt;
    }
    confirm_rate(sample.time);
    if (++burst_count_ < 2) {
      return std::nullopt;
    }
    burst_count_ = std::min(burst_count_, 6);
    return TokenBucket{rate_, depth_, 0.32 / (1 << burst_count_)};
  }

  /// Returns the lesser of `rate` and that of a likely shaper. The latter doubles in a minute
  /// without a measurement, so that a source finds the shaper's removal.
  [[nodiscard]] double limit_rate(TimePoint now, double rate) const {
    const double age = divide_durations(now - measurement_time_, 1min);
    return is_likely_ ? std::min(rate, likely_rate_ * (1 + std::pow(age, 8))) : rate;
  }

 private:
  static constexpr int kMaxStrayCount = 2;
  static constexpr int kMinSmallBurstCount = 3;
  static constexpr double kMaxDisagreementRatio = 0.4;

  [[nodiscard]] bool is_burst(double size) const {
    return size >= 3 * max_packet_size_ + rate_ * to_seconds(20ms);
  }

  /// A source at about the rate keeps the bucket nearly empty, so that only small bursts pass. A
  /// radio link's grants look like them, but also release queued packets together.
  void count_small_bursts(double burst_size, bool is_stray) {
    if (std::exchange(is_evenly_spaced_, true) && burst_size >= 2 * max_packet_size_) {
      ++small_burst_count_;
    }
    small_burst_count_ = is_stray ? 0 : small_burst_count_;
  }

  void confirm_rate(TimePoint now) {
    is_likely_ = true;
    likely_rate_ = rate_;
    measurement_time_ = now;
  }

  /// The shaper of `limit_rate`, which outlasts stray measurements.
  bool is_likely_ = false;
  double likely_rate_ = 0;
  int stray_count_ = 0;
  int small_burst_count_ = 0;  ///< Since the latest stray measurement.
  TimePoint measurement_time_ = kDistantPast;
  double rate_ = 0;
  double depth_ = 0;
  /// The measurements that followed a burst and agreed with `rate_`. Each other one lowers it.
  int burst_count_ = 0;
  /// High on a radio link, where a few measurements in a row can agree by chance.
  double disagreement_ratio_ = 0;
  /// The next measurement so far.
  double bytes_ = 0;
  double seconds_ = 0;
  double seconds_before_burst_ = 0;
  bool is_evenly_spaced_ = true;
  Duration queue_delay_{};  ///< Of the previous packet.
  /// The bytes that have arrived ahead of `rate_`, and their maximum less what jitter explains.
  double level_ = 0;
  double burst_size_ = 0;
  double max_packet_size_ = 0;
};

}  // namespace mpdgram::estimation
