#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::reconcile {

/// Some of the sequence numbers of one direction of one connection.
struct Window {
  const ConnectionKey* key = nullptr;  ///< Points into SegmentIndex::connections.
  Role sender = Role::robot;
  SequenceInterval sequences;
};

struct PassPlan {
  std::vector<Window> windows;
  std::set<std::size_t> segment_indexes;  ///< The segments with records about `windows`.
};

/// Divides all records of `log_index` into passes of about `max_interval_count` intervals. A pass
/// takes all connections of one gateway over a stretch of its log, so the number of times that a
/// segment is read does not grow with the duration of the logs.
[[nodiscard]] std::vector<PassPlan> plan_passes(const SegmentIndex& log_index,
                                                std::uint64_t max_interval_count);

}  // namespace mpdgram::reconcile
