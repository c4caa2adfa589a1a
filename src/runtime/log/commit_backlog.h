#pragma once

#include <deque>
#include <set>

#include "runtime/log/commit_codec.h"

namespace mpdgram::log {

inline constexpr std::size_t kMaxRetainedCommandRangeCount = 16384;

/// Removes all of `events` except the newest kMaxRetainedCommandRangeCount that are a CommandRange.
/// These must outlast a disk fault, because no other log can tell which commands were `unknown`.
void retain_command_ranges(std::vector<EventRecord>& events);

inline constexpr std::size_t kMaxRetainedSentRecordCount = 16384;

/// Removes all of `ranges` except the first and the last `sent` record of each connection and
/// client, and of those all but the newest kMaxRetainedSentRecordCount. They show which sequence
/// numbers and send identifiers were used during a disk fault. Returns their connections.
std::set<ConnectionId> retain_sent_bounds(std::vector<RangeRecord>& ranges);

/// The records that wait for the disk. They are one commit, unless a stall of the disk would give
/// them a wrong time.
class CommitBacklog {
 public:
  static constexpr std::chrono::milliseconds kTimeResolution{200};

  /// Takes the content of `batch` and leaves it empty, with its capacity. If `is_delayed`, a `time`
  /// that differs from the newest commit's by over kTimeResolution starts another commit.
  void add_batch(WallTime time, LogBatch& batch, bool is_delayed);
  /// Exchanges `commit`, which must have no records, for the oldest one.
  void take_commit(Commit& commit);
  void merge_commits();
  /// Merges a daemon's `sent` records that only the clients' send identifiers have kept apart.
  void discard_send_ids();
  /// Reduces the records to their net change of the set of open connections and to the results of
  /// retain_command_ranges and retain_sent_bounds, which have bounded sizes.
  void discard_records();

  [[nodiscard]] bool empty() const { return !has_newest_; }
  [[nodiscard]] bool has_delayed_commits() const { return !delayed_commits_.empty(); }
  [[nodiscard]] bool has_opened_record() const { return !newest_.batch.opened.empty(); }
  [[nodiscard]] std::size_t get_record_count() const { return record_count_; }

 private:
  std::deque<Commit> delayed_commits_;  ///< They precede `newest_`.
  Commit newest_;
  bool has_newest_ = false;
  std::size_t record_count_ = 0;
};

}  // namespace mpdgram::log
