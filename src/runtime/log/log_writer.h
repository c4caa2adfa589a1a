#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/log_record.h"
#include "mpdgram/statistics.h"
#include "runtime/log/log_config.h"

namespace mpdgram::log {

/// The arguments of EndpointCore::handle_log_commit.
struct CommitResult {
  std::uint64_t batch_id = 0;
  bool is_durable = false;
  friend bool operator==(const CommitResult&, const CommitResult&) = default;
};

/// Makes the batches of one endpoint durable on a thread of its own. No member function waits for
/// the disk, and one thread at a time may call them.
class LogWriter {
 public:
  /// Waits until the submitted batches are committed or have failed.
  virtual ~LogWriter() = default;

  /// Takes the content of `batch` and leaves it empty, with its capacity.
  virtual void submit_batch(LogBatch& batch) = 0;
  /// Returns the next result: one per batch that has an identifier, in the order of submission.
  /// Cheap if there is none.
  [[nodiscard]] virtual std::optional<CommitResult> poll_commit() = 0;
  /// Returns a descriptor that becomes readable when poll_commit has a result, and stays so until
  /// poll_commit returns nothing.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  /// Sets `log_delay`, `log_failed_commits` and `log_error` of `statistics`. Also applies the
  /// commit timeout, for an endpoint that submits nothing more.
  virtual void fill_statistics(Statistics& statistics) = 0;
};

[[nodiscard]] WallTime read_wall_time();

/// The caller must hold the StateLock. For worker 0, first recovers the segments of all workers. A
/// full disk is not an error here; it fails commits.
[[nodiscard]] Result<std::unique_ptr<LogWriter>> open_log_writer(const LogConfig& config);

/// Makes the records of a batch durable, however long that takes.
using CommitFunction = std::function<Result<void>(WallTime, const LogBatch&)>;
/// Returns the least time from the start of the latest commit to the start of the next.
using IntervalFunction = std::function<Duration()>;

/// Returns a writer with the limits of `config` that calls `commit` instead of writing segments.
/// Its thread first calls `prepare_log`. While it is idle, it calls `maintain_log` four times per
/// second, and commits an empty batch if that returns true.
[[nodiscard]] Result<std::unique_ptr<LogWriter>> start_log_writer(
    const LogConfig& config, CommitFunction commit,
    IntervalFunction get_min_interval = Duration::zero, std::function<void()> prepare_log = [] {},
    std::function<bool()> maintain_log = [] { return false; });

}  // namespace mpdgram::log
