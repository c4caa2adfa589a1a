#pragma once

// A state file that holds one decimal number.

#include <cstdint>
#include <filesystem>

#include "mpdgram/result.h"

namespace mpdgram::log {

/// Returns 0 if the file is missing or damaged.
[[nodiscard]] std::uint64_t read_counter_file(const std::filesystem::path& path);
/// Replaces the file, and waits for the disk.
[[nodiscard]] Result<void> write_counter_file(const std::filesystem::path& path,
                                              std::uint64_t value);

}  // namespace mpdgram::log
