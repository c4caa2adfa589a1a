#pragma once

#include <map>
#include <set>
#include <tuple>

#include "runtime/timeline/crash_index.h"
#include "runtime/timeline/name_table.h"
#include "runtime/timeline/timeline.h"

namespace mpdgram::timeline {

/// Turns the records about the selected robots into timeline entries.
class EntryCollector {
 public:
  /// The arguments must outlive the object.
  EntryCollector(const NameTable& names, const CrashIndex& crashes,
                 const std::set<PublicKey>& robot_keys, const Query& query, EntrySorter& entries)
      : names_(names),
        crashes_(crashes),
        robot_keys_(robot_keys),
        query_(query),
        entries_(entries) {}

  /// The segments of one writer must be read in order.
  [[nodiscard]] Result<void> read_segment(const reconcile::InputSegment& segment);
  /// Adds the entries that further segments could still have changed.
  void finish_entries();

 private:
  /// An interrupted segment of a gateway whose log does not state its runs.
  struct WorkerCrash {
    std::size_t worker_index = 0;
    WallTime start_time;
    WallTime end_time;
  };

  void add_crash(const reconcile::InputSegment& segment, WallTime time);
  void add_commit(const log::Commit& commit);
  void add_opened(WallTime time, const ConnectionOpenedRecord& record);
  /// Returns true if the query selects by a name, and `name` is another.
  [[nodiscard]] bool is_other_name(const std::string& name) const;
  /// Completes `entry`, and adds it if it is about a selected robot and within the time range.
  void add_entry(ConnectionId connection_id, Entry entry);

  const NameTable& names_;
  const CrashIndex& crashes_;
  const std::set<PublicKey>& robot_keys_;
  const Query& query_;
  EntrySorter& entries_;
  std::uint64_t next_rank_ = 0;
  std::map<std::string, std::vector<WorkerCrash>> worker_crashes_;  ///< By gateway.
  /// The latest counted entry of each source, robot, connection, kind and subject. It may still
  /// grow.
  std::map<std::tuple<log::Role, std::string, ConnectionId, std::string, std::string>,
           EntrySorter::RankedEntry>
      runs_;
  /// The directories and names of the segments of version 1 that were read.
  std::set<std::pair<std::string, log::SegmentName>> version_1_segments_;
  std::map<PublicKey, Epoch> latest_epochs_;  ///< In each robot's own log.
  std::set<std::pair<log::Role, ConnectionId>> listed_connections_;
  std::set<std::pair<log::Role, ConnectionId>> listed_resets_;

  // Of the current segment.
  log::Role role_ = log::Role::robot;
  std::vector<ConnectionId> open_connection_ids_;
  /// Version 1 does not tell new connections from repeated ones, but the previous segment does.
  bool has_unmarked_openings_ = false;
  std::string writer_name_;
  std::map<ConnectionId, ConnectionOpenedRecord> connections_;  ///< Of the selected robots.
};

}  // namespace mpdgram::timeline
