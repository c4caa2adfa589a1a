#pragma once

#include <array>

#include "base/duration_math.h"

namespace mpdgram::estimation {

/// Measures a subflow's slowest link from the packets that queue behind each other there.
///
/// A fluid queue decides which packets did, and their arrival spacing is the link's time per byte.
/// Long trains give a precise mean. The latest packets give an interval, whose width is the jitter
/// and grows with their age. The rate is the mean, clamped to that interval: it is precise on a
/// steady link, follows a radio link within a few packets, and returns to the mean after a dip.
class LinkMeter {
 public:
  /// A packet that has arrived, and its distances from the previous one that did.
  struct Sample {
    TimePoint time;
    Duration send_spacing{};
    Duration arrival_spacing{};
    double size = 0;  ///< The IP size.
    /// No packet between the two is missing.
    bool is_consecutive = false;
    /// The packet's delay above the path's least one, and the mean deviation of the path's delay.
    Duration queue_delay{};
    Duration jitter{};
    /// Other senders keep the link busy, so their packets fall between any two that are spaced.
    bool is_shared = false;
    double proven_rate = 0;  ///< See RateProof.
  };

  /// Returns true if the packet waited for its predecessor.
  bool add_sample(const Sample& sample);
  /// Replaces the samples by `seconds` of busy time at `rate`.
  void set_rate(TimePoint now, double rate, double seconds);

  /// Return the rate in bytes per second, now and over the long trains.
  [[nodiscard]] double get_rate(TimePoint now) const;
  [[nodiscard]] double get_mean_rate() const { return 1 / mean_.get_time_per_byte(); }
  [[nodiscard]] double get_measured_seconds() const { return mean_.seconds; }
  /// Returns the lower end of the interval.
  [[nodiscard]] double get_min_rate(TimePoint now) const {
    return 1 / recent_.get_time_per_byte(get_error_seconds(now));
  }
  /// Returns the part of the latest packet's delay that the subflow's own packets caused.
  [[nodiscard]] Duration get_own_delay() const { return own_delay_; }
  /// Returns the size of the latest packet over the rate after it.
  [[nodiscard]] Duration get_link_time() const { return link_time_; }
  /// Returns when a large packet last waited for its predecessor, or kDistantPast.
  [[nodiscard]] TimePoint get_test_time() const { return test_time_; }
  /// Returns when a train or a measured delay last showed that the link is no faster than its
  /// rate. The spacing of packets that admission has paced at that rate does not.
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }

 private:
  /// The link needed `seconds` for `bytes`.
  struct Work {
    double seconds = 0;
    double bytes = 0;
    /// Older work is forgotten over `memory` of busy time, and is multiplied by `retention`.
    void add_sample(double sample_seconds, double sample_bytes, Duration memory, double retention);
    [[nodiscard]] double get_time_per_byte(double error_seconds = 0) const;
  };

  /// Returns the longest arrival spacing of `sample` that is no stall.
  [[nodiscard]] Duration compute_max_spacing(const Sample& sample) const;
  /// Returns the longest time on the link that `sample` can prove despite its jitter.
  [[nodiscard]] double compute_max_link_seconds(const Sample& sample) const;
  void measure_rate(const Sample& sample, Duration wait);
  /// Returns the uncertainty of `recent_.seconds`.
  [[nodiscard]] double get_error_seconds(TimePoint now) const;

  Work recent_{.bytes = 1};
  Work mean_{.bytes = 1};
  TimePoint sample_time_ = kDistantPast;
  TimePoint test_time_ = kDistantPast;
  TimePoint confirmation_time_ = kDistantPast;
  Duration jitter_range_{};
  Duration own_delay_{};
  Duration link_time_{};
  double train_position_ = 0;
  std::array<double, 2> latest_times_per_byte_{};  ///< Of large packets, in seconds.
};

}  // namespace mpdgram::estimation
