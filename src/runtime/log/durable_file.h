#pragma once

// File operations whose effect survives a power loss once they have returned.

#include <cstddef>
#include <filesystem>
#include <span>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::log {

/// Calls open(2) with `flags` and O_CLOEXEC.
[[nodiscard]] Result<io::FileDescriptor> open_file(const std::filesystem::path& path, int flags);

/// Writes all of `bytes` to `file` and waits for the disk. Errors name `path`.
[[nodiscard]] Result<void> write_durably(const io::FileDescriptor& file,
                                         const std::filesystem::path& path,
                                         std::span<const std::byte> bytes);

/// Makes the creation, renaming and removal of the entries of `directory` durable.
[[nodiscard]] Result<void> sync_directory(const std::filesystem::path& directory);

/// Creates `directory` and its missing ancestors.
[[nodiscard]] Result<void> create_directories_durably(const std::filesystem::path& directory);

/// Afterwards, or after a crash, `path` has either its old content or all of `bytes`.
[[nodiscard]] Result<void> replace_file_durably(const std::filesystem::path& path,
                                                std::span<const std::byte> bytes);

}  // namespace mpdgram::log
