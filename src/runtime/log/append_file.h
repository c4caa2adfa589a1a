#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include <boost/align/aligned_allocator.hpp>

#include "mpdgram/clock.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::log {

/// A file for small, durable appends that wear flash storage little.
///
/// An ordinary synced append writes a page, and a journal transaction for the new file size: 16 KiB
/// on ext4. This file grows by blocks of zeros, and an append overwrites only its own sectors, with
/// O_DIRECT. journal/flash-wear.md has the measurements.
class AppendFile {
 public:
  static constexpr std::size_t kSectorSize = 512;
  /// Fewer zeros than this follow the content.
  static constexpr std::size_t kBlockSize = 4096;

  /// What an append writes to the device.
  enum class WriteUnit : std::uint8_t {
    sector,
    page,  ///< O_DIRECT is rejected, as by a device with larger sectors.
    /// O_DIRECT is accepted and ignored, by a file system that writes metadata with each page:
    /// f2fs, or ext4 with data=journal.
    page_with_metadata,
  };

  /// `file` must be empty, and open for reading and writing. Errors name `path`.
  AppendFile(io::FileDescriptor file, std::filesystem::path path);

  /// Waits for the disk. After a failure, only finish_file may be called.
  [[nodiscard]] Result<void> append_durably(std::span<const std::byte> bytes);
  /// Replaces whatever follows the last successful append with `trailer`. No append may follow.
  /// Waits for the disk only if `is_durable`. Recovery replaces a trailer that a power loss
  /// removes.
  [[nodiscard]] Result<void> finish_file(std::span<const std::byte> trailer, bool is_durable);
  /// Writes the content to the path again if the file has no name any more. A move to another disk
  /// or a restored backup leaves a copy there that lacks the latest appends. No append may follow.
  [[nodiscard]] Result<void> restore_if_unlinked();
  /// Like restore_if_unlinked, but only if a file of another size has the path. No append may
  /// follow.
  [[nodiscard]] Result<void> restore_over_older_copy();
  /// Moves the content to memory if the file has no name any more, which frees its disk space.
  [[nodiscard]] Result<void> release_if_unlinked();

  /// Returns false once the file was renamed, replaced or deleted.
  [[nodiscard]] bool has_path() const;
  [[nodiscard]] bool is_unlinked() const;
  /// Returns true if another process has written or truncated the file since the latest append.
  [[nodiscard]] bool is_overwritten() const;
  [[nodiscard]] std::uint64_t get_content_size() const { return content_size_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] WriteUnit get_write_unit() const;

 private:
  /// The size and the modification time.
  using Version = std::pair<std::int64_t, Duration>;

  /// Returns no bytes if the file still has a name.
  [[nodiscard]] Result<std::vector<std::byte>> read_if_unlinked();
  /// Fails unless the file has `file_size` bytes, and still has `sectors_` at `offset`.
  [[nodiscard]] Result<void> verify_append(std::uint64_t offset, std::uint64_t file_size);
  [[nodiscard]] Version read_version() const;
  void set_direct_io(bool is_enabled);

  io::FileDescriptor file_;
  std::filesystem::path path_;
  bool is_direct_ = false;
  bool is_in_memory_ = false;
  /// How many appends in a row have written more than they passed to the kernel.
  unsigned amplified_append_count_ = 0;
  std::uint64_t content_size_ = 0;
  Version written_version_;
  /// Between appends, the content of the last, partly filled sector.
  std::vector<std::byte, boost::alignment::aligned_allocator<std::byte, kBlockSize>> sectors_;
};

}  // namespace mpdgram::log
