#pragma once

#include <map>
#include <tuple>

#include "runtime/timeline/timeline.h"

namespace mpdgram::timeline {

/// Turns the records about one robot into timeline entries.
class EntryCollector {
 public:
  /// `robot_names` has the robot's keys. The arguments must outlive the object.
  EntryCollector(const reconcile::SegmentIndex& log_index,
                 const std::map<PublicKey, std::string>& robot_names, const Query& query)
      : log_index_(log_index), robot_names_(robot_names), query_(query) {}

  /// The segments of one writer must be read in order.
  [[nodiscard]] Result<void> read_segment(const log::SegmentFile& file);
  /// Returns the entries in order of time.
  [[nodiscard]] std::vector<Entry> take_entries();

 private:
  void add_commit(const log::Commit& commit);
  void add_opened(WallTime time, const ConnectionOpenedRecord& record);
  /// Completes `entry`, and adds it if it is about the robot and within the time range.
  void add_entry(ConnectionId connection_id, Entry entry);

  const reconcile::SegmentIndex& log_index_;
  const std::map<PublicKey, std::string>& robot_names_;
  const Query& query_;
  std::vector<Entry> entries_;
  /// The index of the latest entry of each source, connection, kind and subject.
  std::map<std::tuple<log::Role, ConnectionId, std::string_view, std::string>, std::size_t> runs_;

  // Of the current segment.
  log::Role role_ = log::Role::robot;
  ConnectionId open_connection_id_{};
  /// The gateway's name and the epoch of each connection of the robot.
  std::map<ConnectionId, std::pair<std::string, Epoch>> connections_;
};

}  // namespace mpdgram::timeline
