#pragma once

// An acknowledged datagram without a delivery record is a contradiction only if the inputs include
// the part of the receiver's log that must hold the record. This file decides that.

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::reconcile {

class Coverage {
 public:
  /// `is_snapshot` is as in ReconcileOptions. `log_index` must outlive the object.
  Coverage(const SegmentIndex& log_index, bool is_snapshot);

  /// Returns the sequence numbers for which the inputs hold every delivery that `receiver` logged
  /// on the connection `key`, unless its disk has lost synced writes.
  [[nodiscard]] std::vector<SequenceInterval> get_covered_sequences(const ConnectionKey& key,
                                                                    Role receiver) const;
  /// Returns the sequence numbers that `sender` may have sent without a record, as before a crash
  /// or with a full disk. Any other missing record may be in a segment that is not among the
  /// inputs.
  [[nodiscard]] SequenceInterval get_unlogged_sends(const ConnectionKey& key, Role sender) const;
  /// Returns the sequence numbers that `sender` transmitted while it wrote consecutive segments
  /// among the inputs. If one has no record there, a failed commit has lost that.
  [[nodiscard]] std::vector<SequenceInterval> get_transmitted_sequences(const ConnectionKey& key,
                                                                        Role sender) const;
  /// Returns true if `writer` may have logged more of the connection `key` after its last input.
  [[nodiscard]] bool outlasts_log(const ConnectionKey& key, Role writer) const;
  /// Returns true if `writer` crashed in its last segment with the connection `key`, or before it
  /// had logged that. Ignores old logs, whose clients got no sequence numbers after a crash.
  [[nodiscard]] bool ends_in_crash(const ConnectionKey& key, Role writer) const;
  /// Returns true if the log of `sender` has lost the end of the connection `key`, as in a crash.
  /// False for an operator, whose commands have the numbers of its takeover.
  [[nodiscard]] bool has_open_end(const ConnectionKey& key, Role sender) const;
  /// Returns false if a segment that is not among the inputs may have later sends than those that
  /// are.
  [[nodiscard]] bool has_last_logged_send(const ConnectionKey& key, Role sender) const;

 private:
  enum class Tail : std::uint8_t {
    finished,  ///< Nothing is missing, and open connections continue in the next segment.
    crashed,   ///< Nothing that was confirmed may be missing, and open connections end here.
    partial,   ///< The original has, or will have, further commits.
  };
  struct SegmentState {
    Tail tail = Tail::finished;
    /// The earliest segment from which the inputs are uninterrupted up to this one.
    std::size_t chain_start = 0;
    std::size_t earlier_crash_count = 0;  ///< Since `chain_start`.
    bool has_open_connection = false;  ///< At its end. A finished segment then ended by rotation.
    bool has_successor = false;        ///< Whether it is the InputSegment::predecessor of another.
  };
  /// A role, and the key of the endpoint in that role.
  using EndpointKey = std::pair<Role, PublicKey>;
  /// The writer of a log, the robot and the epoch. An operator has a log for each gateway, which
  /// then takes the position of the robot.
  using EpochKey = std::tuple<EndpointKey, PublicKey, Epoch>;

  [[nodiscard]] EpochKey make_epoch_key(const ConnectionKey& key, Role writer) const;
  [[nodiscard]] Tail classify_tail(std::size_t segment_index, bool is_snapshot) const;
  void add_segments(bool is_snapshot);
  void add_segment(std::size_t index, bool is_snapshot);
  void find_corrupt_copies(bool is_snapshot);
  void find_holes();
  /// Sets `logs_with_holes_`, `last_segment_indexes_` and `unfinished_times_`.
  void classify_logs();
  void add_segment_names(const EndpointKey& endpoint, const std::set<log::SegmentName>& names);
  /// Returns true if the last segment of `writer` with the open connection `key` is a copy, whose
  /// original may have further commits.
  [[nodiscard]] bool ends_in_copy(const ConnectionKey& key, Role writer) const;
  void add_connection(const EpochKey& key, const std::vector<Appearance>& appearances);
  [[nodiscard]] bool has_corrupt_copy(const std::vector<Appearance>& appearances) const;
  [[nodiscard]] bool is_empty(std::size_t segment_index) const;
  [[nodiscard]] bool is_opening(const Appearance& appearance) const;
  [[nodiscard]] bool is_successor(std::size_t earlier_index, std::size_t later_index) const;
  /// For a connection that the receiver's segments do not mention at all.
  [[nodiscard]] bool is_lost_in_crash(const EpochKey& key) const;
  /// Returns true if a run of the writer between two segments of one chain may be missing from the
  /// inputs: a backup may have been restored after an orderly exit, or the series of another worker
  /// or link has a hole.
  [[nodiscard]] bool may_lack_run(std::size_t earlier_index, std::size_t later_index) const;
  /// For two segments of one chain. Ignores empty segments.
  [[nodiscard]] bool has_intact_segment_between(std::size_t earlier_index,
                                                std::size_t later_index) const;

  const SegmentIndex& log_index_;
  std::vector<SegmentState> states_;             ///< Parallel to SegmentIndex::segments.
  std::set<std::size_t> chains_with_empty_end_;  ///< Their `chain_start`.
  std::map<EpochKey, const std::vector<Appearance>*> appearances_;
  /// By get_series_root, the start times of the segments before and after each hole in the series
  /// of a worker or a link. A hole at its end lasts until SeriesEnd::time.
  std::multimap<std::filesystem::path, std::pair<WallTime, WallTime>> holes_;
  /// The paths of corrupt copies of live segments. A slow copy has zeros where later commits went.
  std::set<std::string> corrupt_copies_;
  std::set<PublicKey> operator_keys_;
  std::set<EndpointKey> logs_with_holes_;
  /// The greatest SegmentName::segment_index of each log and worker.
  std::map<std::pair<EndpointKey, std::size_t>, std::uint64_t> last_segment_indexes_;
  /// When each log's latest segment began whose writer has crashed or still runs.
  std::map<EndpointKey, WallTime> unfinished_times_;
  std::set<EndpointKey> logs_with_empty_start_;
  std::set<EndpointKey> logs_with_empty_end_;
};

}  // namespace mpdgram::reconcile
