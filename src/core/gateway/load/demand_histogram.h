#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/gateway/load/fair_share.h"

namespace mpdgram::load {

/// Merges the peers whose rates per weight differ by less than 9%, so that dividing a budget among
/// any number of peers takes a bounded time.
class DemandHistogram {
 public:
  /// `demand.rate` must be finite and at least 1.
  void add_demand(const RobotLoad& demand);
  /// Returns the merged demands, which are valid until the next call, and empties the histogram.
  [[nodiscard]] std::span<RobotLoad> take_demands();

 private:
  static constexpr int kBucketsPerOctave = 8;
  /// From 1 per second at the greatest weight to the greatest packet rate at weight 1.
  static constexpr int kMinExponent = -8;
  static constexpr int kMaxExponent = 16;
  static constexpr std::size_t kBucketCount = (kMaxExponent - kMinExponent) * kBucketsPerOctave;

  /// Indexed by `is_driven`.
  std::array<std::array<std::optional<RobotLoad>, kBucketCount>, 2> buckets_{};
  std::vector<RobotLoad> demands_;
};

}  // namespace mpdgram::load
