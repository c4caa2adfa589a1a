#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "mpdgram/clock.h"

namespace mpdgram::daemon {

/// Decides which thread runs which workers: as few threads as the load needs, because each one
/// pays for its own wake-ups and cold caches (journal/shared-threads.md).
///
/// There are as many threads as workers. A decision only ever takes workers from the thread that
/// asks for it, so that no worker moves while it runs. Not thread-safe.
class WorkerPlacement {
 public:
  /// The threads of a split do not merge for this long. So, even if each merge fails, under 1% of
  /// the ticks are late.
  static constexpr Duration kMinSplitDuration = std::chrono::milliseconds{200};

  /// Thread 0 starts with all workers.
  explicit WorkerPlacement(std::size_t worker_count);

  /// Returns the indices of the workers of `thread`, in ascending order.
  [[nodiscard]] std::span<const std::size_t> get_workers(std::size_t thread) const {
    return threads_[thread].workers;
  }
  /// Records the share of a core that `worker` has recently used.
  void set_worker_load(std::size_t worker, double load) { worker_loads_[worker] = load; }

  // These return the threads that get workers from `thread`.

  /// Leaves `thread` one worker, and moves each of the others to a thread without workers.
  [[nodiscard]] std::vector<std::size_t> spread_thread(TimePoint now, std::size_t thread);
  /// Moves about half of the load to a thread without workers, unless `thread` has only one.
  [[nodiscard]] std::vector<std::size_t> split_thread(TimePoint now, std::size_t thread);
  /// Records that `thread` did not wait for the share `load` of the latest `duration`.
  [[nodiscard]] std::vector<std::size_t> report_load(TimePoint now, std::size_t thread,
                                                     Duration duration, double load);

 private:
  struct Thread {
    std::vector<std::size_t> workers;
    double load = 0;                           ///< Smoothed.
    TimePoint split_time = TimePoint::min();   ///< Of the latest split that it took part in.
    TimePoint merge_time = TimePoint::min();   ///< Likewise.
    Duration trial_delay = kMinSplitDuration;  ///< From `split_time` until a merge that may fail.
    TimePoint report_time = TimePoint::min();

    /// Returns true if it may take part in a merge of threads whose loads add up to `total_load`.
    [[nodiscard]] bool may_merge(TimePoint now, double total_load) const;
  };

  [[nodiscard]] std::vector<std::size_t> merge_thread(TimePoint now, std::size_t thread);
  [[nodiscard]] std::size_t find_idle_thread() const;

  std::vector<Thread> threads_;
  std::vector<double> worker_loads_;
};

}  // namespace mpdgram::daemon
