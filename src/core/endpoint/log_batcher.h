#pragma once

#include "base/log_record.h"

namespace mpdgram::endpoint {

/// Accumulates the records of the next group commit, and schedules it.
class LogBatcher {
 public:
  static constexpr Duration kCommitInterval = std::chrono::milliseconds{250};

  /// Locates a sender's latest refusal record, which its next refusal may extend.
  struct RefusalCursor {
    std::uint64_t batch_id = 0;
    std::size_t range_index = 0;
  };

  /// Returns the batch to append records to, and schedules its commit.
  LogBatch& get_pending_batch(TimePoint now);
  void add_refusal(TimePoint now, const RangeRecord& record, RefusalCursor& cursor);
  void add_event(TimePoint now, EventRecord record);

  /// Makes the next commit due at `time` or earlier.
  void schedule_commit(TimePoint time) { commit_time_ = std::min(commit_time_, time); }
  [[nodiscard]] TimePoint get_commit_time() const { return commit_time_; }
  [[nodiscard]] bool has_records() const;

  /// Cancels the scheduled commit. Moves the records to `batch`, or returns false if there are
  /// none.
  [[nodiscard]] bool take_batch(LogBatch& batch);

 private:
  LogBatch pending_batch_{.batch_id = 1};
  TimePoint commit_time_ = kNever;
};

}  // namespace mpdgram::endpoint
