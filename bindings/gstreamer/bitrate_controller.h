#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "mpdgram/statistics.h"

namespace mpdgram::gstreamer {

/// Derives the encoder's bit rate, in bits per second, from a share of the published rate. Changes
/// are few, because some encoders restart at each one. journal/video-plugin.md has each rule's
/// gain.
class BitrateController {
 public:
  BitrateController(std::uint64_t min_bitrate, std::uint64_t max_bitrate, bool restarts_at_change)
      : min_bitrate_(std::min(min_bitrate, max_bitrate)),
        max_bitrate_(max_bitrate),
        restarts_at_change_(restarts_at_change) {}

  /// Returns the share at which the encoder has its maximum even on full paths.
  [[nodiscard]] std::uint64_t get_demand() const {
    return (max_bitrate_ * 100 + kUtilizationPercent - 1) / kUtilizationPercent;
  }

  /// Returns the new bit rate if it changes.
  [[nodiscard]] std::optional<std::uint64_t> handle_share(TimePoint now, const SendRate& share,
                                                          bool is_keyframe_due) {
    const std::uint64_t percent = share.is_application_limited ? 100 : kUtilizationPercent;
    const std::uint64_t target =
        std::clamp(share.bits_per_second * percent / 100, min_bitrate_, max_bitrate_);
    if (!bitrate_) {
      return change_bitrate(now, target);
    }
    if (restarts_at_change_ && !is_keyframe_due && now < change_time_ + kRestartInterval) {
      return std::nullopt;
    }
    if (target * 100 < *bitrate_ * (100 - kHysteresisPercent)) {
      const bool is_due = !share.is_application_limited || now >= sufficient_time_ + kDipDuration;
      return is_due ? change_bitrate(now, target) : std::nullopt;
    }
    sufficient_time_ = now;
    if (target > *bitrate_ && now >= change_time_ + kIncreaseInterval) {
      return change_bitrate(now, std::min(target, *bitrate_ * kMaxIncreaseFactor));
    }
    return std::nullopt;
  }

 private:
  /// On full paths, the rest is for keyframes and for the encoder's overshoot.
  static constexpr std::uint64_t kUtilizationPercent = 90;
  static constexpr std::uint64_t kHysteresisPercent = 5;
  /// One late acknowledgement takes a path out of the published rate for less than this.
  static constexpr Duration kDipDuration = std::chrono::milliseconds{100};
  static constexpr std::uint64_t kMaxIncreaseFactor = 2;
  static constexpr Duration kIncreaseInterval = std::chrono::milliseconds{250};
  static constexpr Duration kRestartInterval = std::chrono::seconds{1};

  std::optional<std::uint64_t> change_bitrate(TimePoint now, std::uint64_t bitrate) {
    change_time_ = sufficient_time_ = now;
    return bitrate_ = bitrate;
  }

  std::uint64_t min_bitrate_;
  std::uint64_t max_bitrate_;
  bool restarts_at_change_;
  std::optional<std::uint64_t> bitrate_;
  TimePoint change_time_;
  TimePoint sufficient_time_;  ///< When the share last sufficed for the bit rate.
};

}  // namespace mpdgram::gstreamer
