#pragma once

// File operations whose effect survives a power loss once they have returned.

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::log {

/// Calls open(2) with `flags` and O_CLOEXEC.
[[nodiscard]] Result<io::FileDescriptor> open_file(const std::filesystem::path& path, int flags);

/// Returns true if `path` leads to the open `file`, and not to a copy or to nothing.
[[nodiscard]] bool is_at_path(const io::FileDescriptor& file, const std::filesystem::path& path);

/// Returns a value that survives renaming and rebooting, and differs for a copy of `file`.
[[nodiscard]] Result<std::uint64_t> read_file_identity(const io::FileDescriptor& file);
/// Returns a random value other than 0.
[[nodiscard]] std::uint64_t generate_identifier();

// In the next three functions, `path` only names `file` in errors.

/// Writes all of `bytes`, which are not durable before sync_file.
[[nodiscard]] Result<void> write_at_offset(const io::FileDescriptor& file,
                                           const std::filesystem::path& path,
                                           std::span<const std::byte> bytes, std::uint64_t offset);
[[nodiscard]] Result<void> sync_file(const io::FileDescriptor& file,
                                     const std::filesystem::path& path);
/// Calls write_at_offset and sync_file.
[[nodiscard]] Result<void> write_durably(const io::FileDescriptor& file,
                                         const std::filesystem::path& path,
                                         std::span<const std::byte> bytes, std::uint64_t offset);

/// Makes the creation, renaming and removal of the entries of `directory` durable.
[[nodiscard]] Result<void> sync_directory(const std::filesystem::path& directory);

/// Creates `directory` and its missing ancestors.
[[nodiscard]] Result<void> create_directories_durably(const std::filesystem::path& directory);

/// Both paths must be in one directory. Replaces a file at `new_path`.
[[nodiscard]] Result<void> rename_durably(const std::filesystem::path& old_path,
                                          const std::filesystem::path& new_path);

/// Afterwards, or after a crash, `path` has either its old content or all of `bytes`.
[[nodiscard]] Result<void> replace_file_durably(const std::filesystem::path& path,
                                                std::span<const std::byte> bytes);

}  // namespace mpdgram::log
