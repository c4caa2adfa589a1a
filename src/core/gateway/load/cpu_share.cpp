#include "core/gateway/load/cpu_share.h"

namespace mpdgram::load {
namespace {

/// A worker that reads its packets this soon on average does not wait for its core.
constexpr Duration kPromptDelay = std::chrono::milliseconds{2};
constexpr Duration kMinPromptTime = std::chrono::seconds{2};
/// A worker that uses this multiple of the estimate has disproved it.
constexpr double kDisproofRatio = 1.3;
/// An overload this soon after a reset shows that the reset was wrong.
constexpr Duration kRelapseTime = std::chrono::seconds{30};
constexpr Duration kMaxEstimateAge = std::chrono::minutes{5};

}  // namespace

void CpuShare::handle_overload(TimePoint now, double utilization) {
  if (value_ == 1) {
    trusts_delays_ = now > reset_time_ + kRelapseTime;
  }
  value_ = std::min(utilization, 1.0);
  overload_time_ = now;
  prompt_time_ = {};
}

void CpuShare::handle_sample(TimePoint now, const endpoint::LoadSample& sample,
                             double utilization) {
  // A delay takes back a multiple of its interval, so that a rare one does not prevent the reset.
  prompt_time_ = sample.mean_queue_delay < kPromptDelay
                     ? prompt_time_ + sample.length
                     : std::max(prompt_time_ - 4 * sample.length, Duration::zero());
  if (value_ < 1 &&
      ((trusts_delays_ && prompt_time_ >= kMinPromptTime) ||
       utilization > kDisproofRatio * value_ || now > overload_time_ + kMaxEstimateAge)) {
    value_ = 1;
    reset_time_ = now;
  }
}

}  // namespace mpdgram::load
