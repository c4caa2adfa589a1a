#include "core/path/estimation/black_hole_detector.h"

#include <algorithm>

namespace mpdgram::estimation {
namespace {

/// Every IP path carries packets of this size.
constexpr std::size_t kSafePacketSize = 576;
/// This many small packets must arrive after one loss. Further losses need far fewer, because the
/// scheduler then leaves the path, and only its rare probes are acknowledged.
constexpr std::size_t kBlackHoleSmallPacketCount = 8;

}  // namespace

void BlackHoleDetector::handle_acknowledged(std::size_t size) {
  largest_passed_size_ = std::max(largest_passed_size_, size);
  if (size >= smallest_lost_size_) {
    loss_count_ = 0;
  } else if (++small_packet_count_ * loss_count_ * loss_count_ >= kBlackHoleSmallPacketCount) {
    has_detection_ = true;
    loss_count_ = 0;
  }
}

void BlackHoleDetector::handle_lost(std::size_t size) {
  if (size > kSafePacketSize) {
    smallest_lost_size_ = loss_count_ == 0 ? size : std::min(size, smallest_lost_size_);
    small_packet_count_ = 0;
    ++loss_count_;
  }
}

}  // namespace mpdgram::estimation
