#pragma once

// What happened to one robot or to all, from the logs of robots and of their gateways.

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::timeline {

struct Query {
  /// A name or a public key. If empty, the only robot that has a log, or that the logs mention.
  std::string robot;
  bool has_all_robots = false;  ///< If true, `robot` must be empty.
  WallTime since = WallTime::min();
  WallTime until = WallTime::max();  ///< Inclusive.
};

/// One event, or a run of equal ones. Text that does not apply is empty.
struct Entry {
  WallTime time;
  WallTime end_time;                    ///< Of the last event of a run.
  log::Role source = log::Role::robot;  ///< The end that logged the event, by its own clock.
  std::string robot;  ///< Its name if a gateway's log has it, or else its public key, if known.
  std::string gateway;
  std::optional<Epoch> epoch;
  std::string_view kind;
  std::string subject;
  std::string detail;
  std::uint64_t count = 1;
  std::optional<SequenceNumber> first_sequence;  ///< Of a gap.
};

struct Timeline {
  bool has_all_robots = false;
  std::string robot;           ///< As in Entry. Empty if `has_all_robots`.
  std::vector<Entry> entries;  ///< In order of `time`.
  reconcile::InputSummary input;
};

/// Reads the segments that are, or are below, `paths`, except those outside the query's time range.
[[nodiscard]] Result<Timeline> read_timeline(std::span<const std::filesystem::path> paths,
                                             const Query& query);

}  // namespace mpdgram::timeline
