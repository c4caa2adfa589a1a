#include "core/path/estimation/black_hole_detector.h"

#include <algorithm>

namespace mpdgram::estimation {
namespace {

/// Every IP path carries packets of this size.
constexpr std::size_t kSafePacketSize = 576;
constexpr std::size_t kBlackHoleLossCount = 4;
/// The scheduler may leave a path after fewer losses, and then only probes are acknowledged.
constexpr std::size_t kBlackHoleSmallPacketCount = 8;

}  // namespace

void BlackHoleDetector::handle_acknowledged(std::size_t size) {
  if (size >= smallest_lost_size_) {
    loss_count_ = 0;
  } else if (loss_count_ >= kBlackHoleLossCount ||
             (loss_count_ > 0 && ++small_packet_count_ >= kBlackHoleSmallPacketCount)) {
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
