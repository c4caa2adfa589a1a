#include "core/gateway/load/demand_histogram.h"

#include <cmath>
#include <utility>

namespace mpdgram::load {

void DemandHistogram::add_demand(const RobotLoad& demand) {
  const double position =
      (std::log2(demand.rate / demand.weight) - kMinExponent) * kBucketsPerOctave;
  const auto index = static_cast<std::size_t>(std::clamp(position, 0.0, kBucketCount - 1.0));
  std::optional<RobotLoad>& bucket = buckets_[demand.is_driven ? 1 : 0][index];
  bucket = !bucket ? demand
                   : RobotLoad{bucket->rate + demand.rate, bucket->weight + demand.weight,
                               demand.is_driven, bucket->peer_count + demand.peer_count};
}

std::span<RobotLoad> DemandHistogram::take_demands() {
  demands_.clear();
  for (auto& buckets : buckets_) {
    for (std::optional<RobotLoad>& bucket : buckets) {
      if (bucket) {
        demands_.push_back(*std::exchange(bucket, std::nullopt));
      }
    }
  }
  return demands_;
}

}  // namespace mpdgram::load
