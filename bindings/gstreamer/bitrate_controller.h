#pragma once

#include <cstdint>
#include <optional>

#include "mpdgram/statistics.h"

namespace mpdgram::gstreamer {

/// Derives the encoder's bit rate, in bits per second, from a share of the published rate.
/// journal/video-rate-control.md has the gain of each rule, and the controllers that lost.
class BitrateController {
 public:
  /// If `restarts_at_change`, each change costs a keyframe.
  BitrateController(std::uint64_t min_bitrate, std::uint64_t max_bitrate, bool restarts_at_change);

  /// Returns the share at which the encoder has its maximum even on full paths.
  [[nodiscard]] std::uint64_t get_demand() const;
  /// Lowers the bit rate for a while, which makes the next keyframe smaller.
  void handle_failed_keyframe();
  /// Returns the new bit rate if it changes.
  [[nodiscard]] std::optional<std::uint64_t> handle_share(TimePoint now, const SendRate& share,
                                                          bool is_keyframe_due);

 private:
  [[nodiscard]] bool is_change_due(TimePoint now, double target, bool is_keyframe_due) const;

  double min_bitrate_;
  double max_bitrate_;
  bool restarts_at_change_;
  double smoothed_share_ = 0;
  double ceiling_;  ///< From failed keyframes.
  std::optional<double> bitrate_;
  TimePoint update_time_;
  TimePoint change_time_;
};

}  // namespace mpdgram::gstreamer
