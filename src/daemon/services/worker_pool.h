#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <thread>

#include "daemon/services/worker_group.h"
#include "daemon/services/worker_placement.h"

namespace mpdgram::daemon {

/// The packet threads of a daemon, one for each worker. They pass the workers to each other as the
/// WorkerPlacement decides, and sleep while they have none.
class WorkerPool {
 public:
  /// Starts the workers. Each calls `handle_closed` once, when its service has closed.
  /// Throws io::ThreadStartError.
  WorkerPool(std::span<const std::unique_ptr<Worker>> workers, const Worker::Task& handle_closed);
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  /// Ends the threads after their current rounds.
  ~WorkerPool();

 private:
  struct Slot {
    WorkerGroup group;  ///< Another thread accesses it only while it has no workers.
    std::atomic<bool> is_outdated = true;  ///< Whether `group` differs from the placement.
    std::condition_variable wakeup;
  };

  explicit WorkerPool(std::span<const std::unique_ptr<Worker>> workers);

  void run_thread(std::size_t thread);
  /// Waits until `thread` has workers. Returns false if the pool ends.
  bool update_group(std::size_t thread);
  void update_placement(std::size_t thread, const WorkerGroup::Load& load);

  std::span<const std::unique_ptr<Worker>> workers_;
  std::deque<Slot> slots_;  ///< By thread.
  std::mutex mutex_;        ///< Guards the next two members, and orders the hand-off of a worker.
  WorkerPlacement placement_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace mpdgram::daemon
