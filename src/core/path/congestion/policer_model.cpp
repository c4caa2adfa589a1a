#include "core/path/congestion/policer_model.h"

#include <cassert>

#include "core/path/congestion/send_limit.h"

namespace mpdgram::congestion {
namespace {

/// The rate starts at this share of the measured one, and grows by the second per unit of age.
constexpr double kInitialShare = 0.98;
constexpr double kLinearGrowth = 0.03;
/// It doubles in the first time, or in the second until another measurement has confirmed it.
constexpr Duration kDoublingTime = 20s;
constexpr Duration kSearchTime = 1500ms;
/// The tokens that only `high` may use.
constexpr double kReservedBytes = 900;

}  // namespace

PolicerModel::PolicerModel(TimePoint now, const PolicerDetector::Bucket& bucket)
    : measured_rate_(std::max(bucket.rate, kMinRate)),
      rate_(kInitialShare * measured_rate_),
      depth_(std::max(bucket.depth - kSegmentSize, 3 * kSegmentSize)),
      token_time_(now),
      doubling_bytes_(rate_ * to_seconds(bucket.is_confirmed ? kDoublingTime : kSearchTime)) {}

void PolicerModel::handle_packet_sent(TimePoint now, double size) {
  // A packet that is sent without tokens is dropped, and so leaves no lasting debt.
  tokens_ = std::max(get_credit(now, Priority::high) - size, -kSegmentSize);
  token_time_ = now;
  if (tokens_ < depth_ / 2) {
    age_ += size / doubling_bytes_;
    rate_ = measured_rate_ * (kInitialShare + kLinearGrowth * age_ + age_ * age_ * age_ * age_);
  }
  assert(tokens_ <= depth_ && rate_ > 0);
}

double PolicerModel::get_credit(TimePoint now, Priority priority) const {
  return std::min(tokens_ + rate_ * to_seconds(now - token_time_), depth_) -
         (priority == Priority::high ? 0 : kReservedBytes);
}

}  // namespace mpdgram::congestion
