// The packet thread appends each batch to a backlog. The commit thread takes the whole backlog and
// commits it with one write and one sync, so a slower disk gets fewer, larger commits. The mutex
// is taken a few times per second, and never held during disk I/O.

#include "runtime/log/log_writer.h"

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/event_sources.h"
#include "runtime/log/commit_backlog.h"
#include "runtime/log/diagnostics.h"
#include "runtime/log/segment_recovery.h"
#include "runtime/log/segment_writer.h"

namespace mpdgram::log {
namespace {

using SteadyClock = std::chrono::steady_clock;

/// For this long after a connection opens, commits do not wait for the minimum interval, because
/// the peer of the previous connection waits only briefly for its last outcomes.
constexpr std::chrono::seconds kMoveDuration{1};
/// Records that wait behind a commit of this duration keep their own times.
constexpr std::chrono::seconds kStallDuration{1};
/// After this time, the rest of them are one commit, because new outcomes wait behind them.
constexpr std::chrono::milliseconds kMaxCatchUpDuration{500};
constexpr std::chrono::seconds kIdleRetryInterval{1};
/// The records of a deleted segment are lost if the process crashes within this time.
constexpr std::chrono::milliseconds kMaintenanceInterval{250};

class ThreadedLogWriter final : public LogWriter {
 public:
  ThreadedLogWriter(const LogConfig& config, CommitFunction commit,
                    IntervalFunction get_min_interval, std::function<void()> prepare_log,
                    std::function<bool()> maintain_log, io::Notifier notifier)
      : commit_timeout_(config.commit_timeout),
        max_backlog_records_(config.max_backlog_records),
        commit_(std::move(commit)),
        get_min_interval_(std::move(get_min_interval)),
        maintain_log_(std::move(maintain_log)),
        notifier_(std::move(notifier)),
        thread_(io::start_background_thread(
            [this, prepare = std::move(prepare_log)](const std::stop_token& stop_token) {
              prepare();
              run_commits(stop_token);
            })) {}

  void submit_batch(LogBatch& batch) override {
    const auto now = SteadyClock::now();
    std::unique_lock lock{mutex_};
    if (batch.batch_id != 0) {
      pending_batches_.push_back({batch.batch_id, now});
    }
    backlog_.add_batch(read_wall_time(), batch,
                       now - commit_start_time_.value_or(now) > kStallDuration);
    if (backlog_.get_record_count() > max_backlog_records_ && !shrink_backlog()) {
      backlog_.discard_records();
      complete_batches(kAllBatches,
                       make_error("the disk is too slow: over {} log records were discarded",
                                  max_backlog_records_));
    }
    apply_commit_timeout(now);
    lock.unlock();
    backlog_changed_.notify_one();
  }

  std::optional<CommitResult> poll_commit() override {
    if (!has_results_) {
      return std::nullopt;
    }
    const std::lock_guard lock{mutex_};
    const CommitResult result = results_.front();
    results_.pop_front();
    if (results_.empty()) {
      has_results_ = false;
      notifier_.clear();
    }
    return result;
  }

  int get_descriptor() const override { return notifier_.get_descriptor(); }

  void fill_statistics(Statistics& statistics) override {
    const std::lock_guard lock{mutex_};
    const auto now = SteadyClock::now();
    apply_commit_timeout(now);
    const auto submit_time = pending_batches_.empty() ? now : pending_batches_.front().submit_time;
    statistics.log_delay = now - std::min(submit_time, commit_start_time_.value_or(now));
    statistics.log_failed_commits = failed_count_;
    statistics.log_error = error_message_;
  }

 private:
  struct PendingBatch {
    std::uint64_t batch_id = 0;
    SteadyClock::time_point submit_time;
  };

  static constexpr auto kAllBatches = ~std::uint64_t{0};

  /// Returns true if that has made room for more than a few batches. Requires `mutex_`.
  bool shrink_backlog() {
    backlog_.discard_send_ids();
    return backlog_.get_record_count() <= max_backlog_records_ - max_backlog_records_ / 8;
  }

  /// Requires `mutex_`.
  void apply_commit_timeout(SteadyClock::time_point now) {
    if (!pending_batches_.empty() && now - pending_batches_.front().submit_time > commit_timeout_) {
      complete_batches(kAllBatches, make_error("the disk is too slow: a log commit took over {} ms",
                                               commit_timeout_.count()));
    }
  }

  /// Returns false at the end. After a failure, an idle writer gets an empty batch, whose commit
  /// shows whether the disk works again.
  bool wait_for_backlog(std::unique_lock<std::mutex>& lock, const std::stop_token& stop_token) {
    while (!backlog_changed_.wait_for(
        lock, stop_token, error_message_.empty() ? kMaintenanceInterval : kIdleRetryInterval,
        [this] { return !backlog_.empty(); })) {
      if (stop_token.stop_requested()) {
        return false;
      }
      commit_start_time_ = SteadyClock::now();
      lock.unlock();
      const bool needs_commit = maintain_log_();
      lock.lock();
      commit_start_time_.reset();
      if (backlog_.empty() && (needs_commit || !error_message_.empty())) {
        LogBatch batch;
        backlog_.add_batch(read_wall_time(), batch, false);
      }
    }
    return true;
  }

  void run_commits(const std::stop_token& stop_token) {
    Commit commit;
    LogBatch& batch = commit.batch;
    SteadyClock::time_point stall_end_time;
    SteadyClock::time_point move_end_time;
    std::unique_lock lock{mutex_};
    while (wait_for_backlog(lock, stop_token)) {
      if (backlog_.has_delayed_commits() &&
          SteadyClock::now() - stall_end_time > kMaxCatchUpDuration) {
        backlog_.merge_commits();
      }
      const bool is_delayed = backlog_.has_delayed_commits();
      backlog_.take_commit(commit);
      commit_start_time_ = SteadyClock::now();
      move_end_time = batch.opened.empty() ? move_end_time : *commit_start_time_ + kMoveDuration;
      lock.unlock();
      const Result<void> result = commit_(commit.time, batch);
      clear_records(batch);
      lock.lock();
      stall_end_time = is_delayed ? stall_end_time : SteadyClock::now();
      const auto next_commit_time = *commit_start_time_ + (*commit_start_time_ < move_end_time ||
                                                                   backlog_.has_delayed_commits()
                                                               ? Duration{}
                                                               : get_min_interval_());
      commit_start_time_.reset();
      complete_batches(batch.batch_id, result);
      backlog_changed_.wait_until(lock, stop_token, next_commit_time,
                                  [this] { return backlog_.has_opened_record(); });
    }
  }

  /// Reports `result` for the pending batches up to `last_batch_id`. Requires `mutex_`.
  void complete_batches(std::uint64_t last_batch_id, const Result<void>& result) {
    failure_reporter_.handle_result(result);
    error_message_ = result ? "" : result.error().message;
    while (!pending_batches_.empty() && pending_batches_.front().batch_id <= last_batch_id) {
      results_.push_back({pending_batches_.front().batch_id, result.has_value()});
      pending_batches_.pop_front();
      failed_count_ += result ? 0 : 1;
    }
    if (!results_.empty() && !has_results_.exchange(true)) {
      notifier_.notify();
    }
  }

  const std::chrono::milliseconds commit_timeout_;
  const std::size_t max_backlog_records_;
  CommitFunction commit_;
  IntervalFunction get_min_interval_;
  std::function<bool()> maintain_log_;
  io::Notifier notifier_;
  std::atomic<bool> has_results_ = false;
  std::condition_variable_any backlog_changed_;

  std::mutex mutex_;  // Guards the members of this group.
  CommitBacklog backlog_;
  std::deque<PendingBatch> pending_batches_;
  std::deque<CommitResult> results_;
  std::optional<SteadyClock::time_point> commit_start_time_;
  std::uint64_t failed_count_ = 0;
  std::string error_message_;
  FailureReporter failure_reporter_{"the delivery log"};

  std::jthread thread_;  // Last, so that it is joined before the other members are destroyed.
};

}  // namespace

WallTime read_wall_time() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

Result<std::unique_ptr<LogWriter>> open_log_writer(const LogConfig& config) {
  const auto log_directory = config.state_directory / kLogDirectoryName;
  const bool is_deferred = config.disk_access == DiskAccess::deferred;
  const auto recover_log = [log_directory, run = config.run] {
    recover_segments(log_directory, run ? run->get_previous_run() : std::nullopt);
  };
  if (config.worker_index == 0 && !is_deferred) {
    recover_log();
  }
  const auto writer = std::make_shared<SegmentWriter>(config);
  return start_log_writer(
      config,
      [writer](WallTime time, const LogBatch& batch) { return writer->commit_batch(time, batch); },
      [writer] { return writer->get_min_commit_interval(); },
      [=] {
        if (is_deferred) {
          recover_log();
        }
        writer->observe_segments();
        writer->record_start(read_wall_time());
      },
      [writer] {
        writer->retry_writes();
        return writer->needs_commit();
      });
}

Result<std::unique_ptr<LogWriter>> start_log_writer(const LogConfig& config, CommitFunction commit,
                                                    IntervalFunction get_min_interval,
                                                    std::function<void()> prepare_log,
                                                    std::function<bool()> maintain_log) {
  return io::Notifier::open().map([&](io::Notifier notifier) -> std::unique_ptr<LogWriter> {
    return std::make_unique<ThreadedLogWriter>(config, std::move(commit),
                                               std::move(get_min_interval), std::move(prepare_log),
                                               std::move(maintain_log), std::move(notifier));
  });
}

}  // namespace mpdgram::log
