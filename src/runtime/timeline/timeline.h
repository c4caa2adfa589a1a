#pragma once

// What happened to one robot or to all, from the logs of robots and of their gateways.

#include <filesystem>
#include <span>
#include <string>

#include "runtime/reconcile/segment_index.h"
#include "runtime/timeline/entry_sorter.h"

namespace mpdgram::timeline {

struct Query {
  /// A name or a public key. If empty, the only robot that has a log, or that the logs mention.
  std::string robot;
  bool has_all_robots = false;  ///< If true, `robot` must be empty.
  WallTime since = WallTime::min();
  WallTime until = WallTime::max();          ///< Inclusive.
  std::size_t max_buffered_count = 1 << 16;  ///< See EntrySorter.
};

struct Timeline {
  bool has_all_robots = false;
  std::string robot;  ///< As in Entry. Empty if `has_all_robots`.
  EntrySorter entries;
  reconcile::InputSummary input;
};

/// Reads the segments that are, or are below, `paths`, except those outside the query's time range.
[[nodiscard]] Result<Timeline> read_timeline(std::span<const std::filesystem::path> paths,
                                             const Query& query);

}  // namespace mpdgram::timeline
