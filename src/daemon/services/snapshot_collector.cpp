#include "daemon/services/snapshot_collector.h"

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kSnapshotTimeout = std::chrono::seconds{1};

}  // namespace

SnapshotCollector::SnapshotCollector(std::span<const std::unique_ptr<Worker>> workers) {
  for (const auto& worker : workers) {
    sources_.push_back({worker.get(), SnapshotHistory{worker->take_first_snapshot()}});
  }
}

std::vector<SnapshotWindow> SnapshotCollector::collect_windows(Duration max_age) {
  const TimePoint min_time = io::read_host_time() - max_age;
  const auto deadline = std::chrono::steady_clock::now() + kSnapshotTimeout;
  const std::scoped_lock lock{mutex_};
  const auto receive_snapshot = [](Source& source, std::chrono::steady_clock::time_point timeout) {
    if (source.pending.valid() && source.pending.wait_until(timeout) == std::future_status::ready) {
      source.history.add_snapshot(source.pending.get());
    }
  };
  for (Source& source : sources_) {
    receive_snapshot(source, {});  // The answer to a request that has timed out.
    if (!source.pending.valid() && source.history.get_window().latest->time < min_time) {
      source.pending = source.worker->request_snapshot();
    }
  }
  std::vector<SnapshotWindow> windows;
  for (Source& source : sources_) {
    receive_snapshot(source, deadline);
    windows.push_back(source.history.get_window());
  }
  return windows;
}

}  // namespace mpdgram::daemon
