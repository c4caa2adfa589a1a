#pragma once

// A crash normally leaves a segment without a trailer. The marker shows one that had no segment.

#include <filesystem>
#include <optional>

#include "runtime/io/file_descriptor.h"
#include "runtime/log/commit_codec.h"

namespace mpdgram::log {

/// A file in a state directory that exists while this object does. It is not synced, and a failure
/// to write it is ignored.
class RunMarker {
 public:
  explicit RunMarker(const std::filesystem::path& state_directory);
  RunMarker(const RunMarker&) = delete;
  RunMarker& operator=(const RunMarker&) = delete;
  ~RunMarker();

  /// Returns the time of the marker that the previous process has left. A restored one is ignored.
  [[nodiscard]] std::optional<WallTime> get_crash_time() const { return crash_time_; }

 private:
  io::FileDescriptor directory_;  ///< It may be renamed.
  std::optional<WallTime> crash_time_;
};

/// Sets the time of the marker in `state_directory`, if there is one, to the current time.
void touch_run_marker(const std::filesystem::path& state_directory);
/// Sets that time to 0, so that the marker shows no crash until touch_run_marker is called.
void clear_run_marker_time(const std::filesystem::path& state_directory);

}  // namespace mpdgram::log
