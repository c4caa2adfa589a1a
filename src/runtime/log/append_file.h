#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

#include <boost/align/aligned_allocator.hpp>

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

  /// `file` must be empty. Errors name `path`.
  AppendFile(io::FileDescriptor file, std::filesystem::path path);

  /// Waits for the disk. After a failure, only finish_file may be called.
  [[nodiscard]] Result<void> append_durably(std::span<const std::byte> bytes);
  /// Replaces whatever follows the last successful append with `trailer`. No call may follow.
  [[nodiscard]] Result<void> finish_file(std::span<const std::byte> trailer);

  [[nodiscard]] std::uint64_t get_content_size() const { return content_size_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// Returns false if the device or the file system makes each append write a whole page.
  [[nodiscard]] bool is_direct() const { return is_direct_; }

 private:
  void set_direct_io(bool is_enabled);

  io::FileDescriptor file_;
  std::filesystem::path path_;
  bool is_direct_ = false;
  std::uint64_t content_size_ = 0;
  /// Between appends, the content of the last, partly filled sector.
  std::vector<std::byte, boost::alignment::aligned_allocator<std::byte, kBlockSize>> sectors_;
};

}  // namespace mpdgram::log
