#pragma once

#include <chrono>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "runtime/log/append_file.h"
#include "runtime/log/commit_codec.h"
#include "runtime/log/frame.h"
#include "runtime/log/free_space.h"
#include "runtime/log/log_config.h"
#include "runtime/log/retention.h"

namespace mpdgram::log {

/// Appends commits to the segments of one worker, and waits for the disk.
///
/// Each segment starts by repeating the ConnectionOpenedRecord of every open connection, so it can
/// be read by itself, whatever was lost or deleted before it. A segment gets no further frame after
/// a failure or a restart, so only its last frame can be torn.
class SegmentWriter {
 public:
  explicit SegmentWriter(LogConfig config);
  SegmentWriter(const SegmentWriter&) = delete;
  SegmentWriter& operator=(const SegmentWriter&) = delete;
  ~SegmentWriter();

  /// Calls Retention::observe_segments.
  void observe_segments();
  /// Succeeds once the records of `batch` are durable. An empty one is written only if
  /// needs_commit. The next commit repeats what retain_command_ranges and retain_sent_bounds keep
  /// of a failed one.
  [[nodiscard]] Result<void> commit_batch(WallTime time, const LogBatch& batch);
  /// Makes the start of the run durable. If an earlier one has crashed, one writer of this run
  /// starts a segment, which states that.
  void record_start(WallTime time);
  /// Repeats the failed writes of files other than the current segment. For an idle writer.
  void retry_writes();
  /// Returns true if the latest commit has failed, or the current segment has left its path.
  [[nodiscard]] bool needs_commit() const;
  /// Returns how long after the start of a commit the next one should start at the earliest.
  [[nodiscard]] Duration get_min_commit_interval() const;

 private:
  struct Segment {
    SegmentHeader header;
    AppendFile file;
    std::chrono::steady_clock::time_point rotation_time;
    CommitEncoder encoder;
    std::vector<ConnectionOpenedRecord> previous_openings;  ///< Those of the latest frame.
    SegmentEnd end = SegmentEnd::finished;
    bool needs_durable_trailer = false;
  };

  /// Bounds the descriptors. recover_segments gives the others a trailer at the next start.
  static constexpr std::size_t kMaxUnfinishedSegmentCount = 4;

  struct RetainedConnection {
    ConnectionOpenedRecord opened;
    std::optional<ConnectionClosedRecord> closed;
    WallTime close_time;  ///< Of the failed commit with `closed`.
  };

  [[nodiscard]] Result<void> check_free_space(std::uint64_t write_size = 0);
  /// Keeps what the next commit repeats of `batch` if its commit has failed.
  void update_retained_records(WallTime time, const LogBatch& batch);
  [[nodiscard]] bool needs_rotation() const;
  /// Moves the current segment to `unfinished_segments_`.
  void end_segment();
  void finish_segments();
  void protect_previous_file();
  [[nodiscard]] Result<void> lock_directory() const;
  void apply_retention();
  [[nodiscard]] Result<void> commit_to_open_segment(WallTime time, const LogBatch& batch);
  [[nodiscard]] Result<void> commit_to_new_segment(WallTime time, const LogBatch& batch);
  [[nodiscard]] Result<void> update_next_segment_index();
  [[nodiscard]] Result<void> create_segment(WallTime time,
                                            const std::filesystem::path& temporary_path);
  [[nodiscard]] Result<void> write_frame(WallTime time, const LogBatch& batch);

  LogConfig config_;
  std::filesystem::path log_directory_;
  /// Stores `next_segment_index_`, so that the series continues after the segments were archived.
  std::filesystem::path index_path_;
  std::uint64_t next_segment_index_ = 0;
  std::uint64_t latest_segment_id_ = 0;
  RunId default_run_id_{generate_identifier()};  ///< Without a LogConfig::run.
  bool has_failed_ = false;                      ///< The latest commit.
  bool has_takeover_ = false;  ///< Whether a batch has had an operator's PendingCommands.
  FreeSpaceMonitor free_space_;
  std::optional<Retention> retention_;
  std::map<ConnectionId, ConnectionOpenedRecord> open_connections_;
  /// The CommandRange records of the failed commits since the latest successful one.
  std::vector<EventRecord> retained_events_;
  std::vector<RangeRecord> retained_ranges_;  ///< Likewise, the result of retain_sent_bounds.
  /// The connections of `retained_ranges_`, and the latest one for `retained_events_`.
  std::map<ConnectionId, RetainedConnection> retained_connections_;
  ConnectionId latest_connection_id_{};  ///< Of the latest ConnectionOpenedRecord.
  std::optional<Segment> segment_;
  /// They lack their trailer or their name. Each start of a segment and the exit try again.
  std::list<Segment> unfinished_segments_;
  /// The latest finished segment. A move to another disk or a backup may have copied it before its
  /// last commit.
  std::optional<AppendFile> previous_file_;
  std::vector<std::byte> unwritten_bytes_;
};

}  // namespace mpdgram::log
