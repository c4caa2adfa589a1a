#include "lab/checker/latency_histogram.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "mpdgram/datagram.h"

namespace mpdgram::checker {
namespace {

constexpr Duration kBucketWidth = std::chrono::microseconds{10};

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  const std::size_t index =
      (std::clamp(latency, Duration{}, kMaxLifetime) + kBucketWidth - Duration{1}) / kBucketWidth;
  if (index >= counts_.size()) {
    counts_.resize(index + 1);
  }
  ++counts_[index];
  ++sample_count_;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::merge_with(const LatencyHistogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  std::ranges::transform(other.counts_, counts_, counts_.begin(), std::plus{});
  sample_count_ += other.sample_count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

std::optional<Duration> LatencyHistogram::get_quantile(double quantile) const {
  if (sample_count_ == 0) {
    return std::nullopt;
  }
  const std::uint64_t sample_index = get_quantile_index(quantile, sample_count_);
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index + 1 < counts_.size(); ++index) {
    cumulative_count += counts_[index];
    if (cumulative_count > sample_index) {
      return kBucketWidth * static_cast<Duration::rep>(index);
    }
  }
  return maximum_;
}

std::uint64_t get_quantile_index(double quantile, std::uint64_t count) {
  constexpr double kRoundingTolerance = 1e-6;
  const double rank = std::ceil((quantile * static_cast<double>(count)) - kRoundingTolerance);
  return std::min(static_cast<std::uint64_t>(std::max(rank, 1.0)), count) - 1;
}

}  // namespace mpdgram::checker
