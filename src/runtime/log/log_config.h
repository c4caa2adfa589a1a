#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "runtime/log/retention.h"
#include "runtime/log/role.h"
#include "runtime/log/run.h"
#include "runtime/log/state_lock.h"

namespace mpdgram::log {

/// The subdirectory of a state directory that holds the segments.
inline constexpr const char* kLogDirectoryName = "log";

/// Whether opening an endpoint waits for the disk. A takeover must not, so other threads do an
/// operator's writes.
enum class DiskAccess : std::uint8_t { blocking, deferred };

struct LogConfig {
  std::filesystem::path state_directory;
  Role role = Role::robot;
  /// Each worker of a gateway writes its own series of segments.
  std::size_t worker_index = 0;
  /// If set, segments that were last written longer ago than this are deleted.
  std::optional<std::chrono::seconds> retention;
  /// A new segment starts when the current one has reached either limit.
  std::uint64_t max_segment_size = std::uint64_t{16} << 20U;
  std::chrono::seconds max_segment_age = std::chrono::hours{1};
  /// The waiting batches fail when the oldest has waited this long. They are still written.
  std::chrono::milliseconds commit_timeout = std::chrono::seconds{10};
  /// The waiting batches fail, and their ranges are discarded, when they hold more records.
  std::size_t max_backlog_records = std::size_t{1} << 18U;
  DiskAccess disk_access = DiskAccess::blocking;
  // The workers of one endpoint share these three.
  std::shared_ptr<Run> run;  ///< If null, the writer is a run of its own, and states no key.
  std::shared_ptr<StateLock> state_lock;  ///< If null, nothing is locked.
  std::shared_ptr<SegmentWriteTimes> write_times = std::make_shared<SegmentWriteTimes>();
};

}  // namespace mpdgram::log
