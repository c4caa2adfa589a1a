#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::log {

/// Exclusive use of a state directory. The kernel releases it when the process ends, also by a
/// crash. The workers of one gateway share one lock. Thread-safe.
class StateLock {
 public:
  explicit StateLock(std::filesystem::path path) : path_(std::move(path)) {}

  /// Locks the directory that has the path now, which may have been renamed or replaced since the
  /// previous call. Creates it if it is missing. Fails if another endpoint holds it.
  [[nodiscard]] Result<void> lock_directory();

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  /// The lock is on the directory itself, because a lock file cannot be created on a full disk.
  io::FileDescriptor directory_;
};

/// Returns a StateLock that has locked `state_directory`.
[[nodiscard]] Result<std::shared_ptr<StateLock>> lock_state_directory(
    const std::filesystem::path& state_directory);

}  // namespace mpdgram::log
