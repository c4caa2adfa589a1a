#pragma once

#include <set>
#include <span>

#include "runtime/reconcile/input_segments.h"

namespace mpdgram::timeline {

/// The segments, by SegmentHeader::segment_id, at which crashes are listed. Each crashed run is in
/// at most one of the first two sets.
struct CrashIndex {
  /// The one with the run's last commit. A segment without a WriterRecord counts as a run.
  std::set<std::uint64_t> last_segment_ids;
  /// The first that states the crash, if the inputs have no segment that was open at the crash.
  std::multiset<std::uint64_t> restart_segment_ids;
  /// Those of every worker that were open at a crash.
  std::set<std::uint64_t> open_segment_ids;
};

/// `segments` must be all inputs, after link_segments.
[[nodiscard]] CrashIndex index_crashes(std::span<const reconcile::InputSegment> segments);

}  // namespace mpdgram::timeline
