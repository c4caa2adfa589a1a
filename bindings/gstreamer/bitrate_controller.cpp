#include "bindings/gstreamer/bitrate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mpdgram::gstreamer {
namespace {

/// On full paths, the rest is for keyframes and for the encoder's overshoot.
constexpr double kUtilization = 0.75;
/// The time constants with which the bit rate follows a rising share, and leaves a ceiling.
constexpr double kRiseSeconds = 0.1;
constexpr double kCeilingSeconds = 0.6;
constexpr double kKeyframeFailureFactor = 0.5;
constexpr double kMinChangeRatio = 1.03;
/// For an encoder that restarts: the least ratio of a change, and the least times since the last.
constexpr double kMinRestartRatio = 1.2;
constexpr double kRestartDecreaseSeconds = 0.5;
constexpr double kRestartIncreaseSeconds = 2;

double to_seconds(Duration duration) { return std::chrono::duration<double>{duration}.count(); }

}  // namespace

BitrateController::BitrateController(std::uint64_t min_bitrate, std::uint64_t max_bitrate,
                                     bool restarts_at_change)
    : min_bitrate_(static_cast<double>(std::min(min_bitrate, max_bitrate))),
      max_bitrate_(static_cast<double>(max_bitrate)),
      restarts_at_change_(restarts_at_change),
      ceiling_(max_bitrate_) {}

std::uint64_t BitrateController::get_demand() const {
  return static_cast<std::uint64_t>(max_bitrate_ / kUtilization) + 1;
}

void BitrateController::handle_failed_keyframe() {
  ceiling_ =
      std::clamp(kKeyframeFailureFactor * bitrate_.value_or(ceiling_), min_bitrate_, ceiling_);
}

std::optional<std::uint64_t> BitrateController::handle_share(TimePoint now, const SendRate& share,
                                                             bool is_keyframe_due) {
  const double elapsed_seconds = to_seconds(now - std::exchange(update_time_, now));
  const double usable_share = static_cast<double>(share.bits_per_second) *
                              (share.is_application_limited ? 1 : kUtilization);
  if (bitrate_) {
    const double shortfall = std::max(usable_share - smoothed_share_, 0.0);
    smoothed_share_ = usable_share - shortfall * std::exp(-elapsed_seconds / kRiseSeconds);
    ceiling_ = std::min(ceiling_ * std::exp(elapsed_seconds / kCeilingSeconds), max_bitrate_);
  } else {
    smoothed_share_ = usable_share;
  }
  double target = std::clamp(smoothed_share_, min_bitrate_, ceiling_);
  target = target * kMinChangeRatio >= max_bitrate_ ? max_bitrate_ : target;
  if (bitrate_ && !is_change_due(now, target, is_keyframe_due)) {
    return std::nullopt;
  }
  change_time_ = now;
  return std::llround(bitrate_.emplace(target));
}

bool BitrateController::is_change_due(TimePoint now, double target, bool is_keyframe_due) const {
  const double ratio = std::max(target / *bitrate_, *bitrate_ / target);
  const bool reaches_maximum = target == max_bitrate_ && ratio > 1;
  if (!restarts_at_change_ || is_keyframe_due) {
    return ratio > kMinChangeRatio || reaches_maximum;
  }
  return (ratio > kMinRestartRatio || reaches_maximum) &&
         to_seconds(now - change_time_) >=
             (target < *bitrate_ ? kRestartDecreaseSeconds : kRestartIncreaseSeconds);
}

}  // namespace mpdgram::gstreamer
