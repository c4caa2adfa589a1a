#pragma once

#include <array>
#include <functional>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::reconcile {

struct ReconcileOptions {
  /// Whether the logs are copies from running endpoints, which end at different times.
  bool is_snapshot = false;
  /// Bounds memory: a pass over the logs holds about this many intervals of 32 bytes.
  std::uint64_t max_interval_count = std::uint64_t{1} << 22U;
};

/// Numbers of datagrams, indexed by the value of a Resolution.
using ResolutionCounts = std::array<std::uint64_t, kResolutionCount>;

[[nodiscard]] std::uint64_t count_contradictions(const ResolutionCounts& counts);

using FindingVisitor = std::function<void(const Finding&)>;

/// Joins the logs of `log_index`. Calls `visitor` for every range that is not `confirmed`, within
/// each pass in order of connection, sender and sequence number. Adds each segment that it cannot
/// read to `log_index.input.skipped`.
[[nodiscard]] ResolutionCounts reconcile_logs(SegmentIndex& log_index,
                                              const ReconcileOptions& options,
                                              const FindingVisitor& visitor);

}  // namespace mpdgram::reconcile
