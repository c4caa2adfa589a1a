#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "base/duration_math.h"
#include "base/ring_queue.h"
#include "daemon/channels/stall_timeout.h"

namespace mpdgram::daemon {

/// The unread datagrams of all workers in one application socket. Offsets count the bytes of
/// kernel memory that have passed through its receive queue.
struct ConsumerBacklog {
  /// What was queued at `time` has been read once `read_offset` reaches `end_offset`.
  struct Entry {
    TimePoint time;
    std::uint64_t end_offset = 0;
  };

  std::atomic<std::uint64_t> sample_count = 0;  ///< Of all workers. Increases under `mutex`.
  std::mutex mutex;                             ///< Guards the following members.
  std::uint64_t read_offset = 0;
  std::uint64_t write_offset = 0;
  RingQueue<Entry> entries;
  TimePoint sample_time = kDistantPast;
  TimePoint read_time = kDistantPast;  ///< When `read_offset` last grew.
  bool has_caught_up = true;           ///< Whether that read left only fresh datagrams.
  StallTimeoutEstimator stall_timeout;
};

/// Gives all workers the same ConsumerBacklog for a socket. Thread-safe.
class BacklogRegistry {
 public:
  [[nodiscard]] std::shared_ptr<ConsumerBacklog> find_or_create_backlog(std::uint64_t cookie);

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::uint64_t, std::weak_ptr<ConsumerBacklog>> backlogs_;
};

}  // namespace mpdgram::daemon
