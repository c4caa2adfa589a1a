#pragma once

#include <cstddef>
#include <utility>

namespace mpdgram::estimation {

/// Notices when a path loses large packets while it delivers smaller ones: an MTU black hole.
class BlackHoleDetector {
 public:
  void handle_acknowledged(std::size_t size);
  void handle_lost(std::size_t size);
  /// Returns true once for each run of such losses.
  [[nodiscard]] bool poll_detection() { return std::exchange(has_detection_, false); }
  [[nodiscard]] std::size_t get_largest_passed_size() const { return largest_passed_size_; }

 private:
  std::size_t largest_passed_size_ = 0;
  std::size_t smallest_lost_size_ = 0;
  std::size_t loss_count_ = 0;
  std::size_t small_packet_count_ = 0;  ///< Acknowledged since the latest loss.
  bool has_detection_ = false;
};

}  // namespace mpdgram::estimation
