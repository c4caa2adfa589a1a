#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "daemon/services/worker.h"

namespace mpdgram::daemon {

/// Gets snapshots from the workers and keeps their history, so that comparing and freeing them
/// takes no time from a worker. Thread-safe.
class SnapshotCollector {
 public:
  /// The workers must not be running yet.
  explicit SnapshotCollector(std::span<const std::unique_ptr<Worker>> workers);

  /// Asks each worker whose snapshot is older than `max_age` for a new one. A worker that does not
  /// answer within a second is represented by its previous snapshot.
  std::vector<SnapshotWindow> collect_windows(Duration max_age);

 private:
  struct Source {
    Worker* worker = nullptr;
    SnapshotHistory history;
    std::future<Snapshot> pending;  ///< At most one, however long the worker is stalled.
  };

  std::mutex mutex_;
  std::vector<Source> sources_;
};

}  // namespace mpdgram::daemon
