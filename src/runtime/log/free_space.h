#pragma once

#include <filesystem>

#include "mpdgram/result.h"

namespace mpdgram::log {

/// Keeps the log from filling its file system. Confirmed records cannot be replaced, so nothing is
/// deleted to make space: the administrator is warned early, and the log stops short of the end.
class FreeSpaceMonitor {
 public:
  explicit FreeSpaceMonitor(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Fails if the log must not grow, given the `space` of the directory's file system.
  [[nodiscard]] Result<void> check_space(const std::filesystem::space_info& space);

 private:
  std::filesystem::path directory_;
  bool has_warned_ = false;
};

}  // namespace mpdgram::log
