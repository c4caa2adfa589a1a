#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <string>

namespace mpdgram::daemon {

/// What all workers know about one local client. Thread-safe.
struct ClientRecord {
  pid_t process_id = 0;
  uid_t user_id = 0;
  std::string name;  ///< For messages.
  std::atomic<std::uint64_t> sent_count = 0;
  std::atomic<std::uint64_t> delivered_count = 0;
  /// The datagrams that a worker offered in time, and that the client did not receive.
  std::atomic<std::uint64_t> expired_count = 0;
  std::atomic<int> suspending_worker_count = 0;  ///< The workers that offer it nothing now.

  [[nodiscard]] bool is_stalled() const { return suspending_worker_count > 0; }
};

}  // namespace mpdgram::daemon
