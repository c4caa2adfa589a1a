#include "runtime/log/append_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include <boost/align/align_down.hpp>
#include <boost/align/align_up.hpp>

#include "base/error.h"
#include "runtime/io/clock.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::log {
namespace {

/// Returns how many bytes the calling thread has written to devices or dirtied in the page cache.
std::uint64_t read_output_size() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return static_cast<std::uint64_t>(usage.ru_oublock) * AppendFile::kSectorSize;
}

}  // namespace

using boost::alignment::align_down;
using boost::alignment::align_up;

AppendFile::AppendFile(io::FileDescriptor file, std::filesystem::path path)
    : file_(std::move(file)), path_(std::move(path)) {
  set_direct_io(true);
}

Result<void> AppendFile::append_durably(std::span<const std::byte> bytes) {
  const std::uint64_t start_offset = align_down(content_size_, kSectorSize);
  const std::uint64_t end_offset = content_size_ + bytes.size();
  const bool extends_file = end_offset > align_up(content_size_, kBlockSize);
  sectors_.insert(sectors_.end(), bytes.begin(), bytes.end());
  sectors_.resize(align_up(end_offset, extends_file ? kBlockSize : kSectorSize) - start_offset);
  const std::uint64_t initial_output_size = read_output_size();
  auto result = write_at_offset(file_, path_, sectors_, start_offset);
  if (!extends_file) {
    const bool is_amplified = read_output_size() - initial_output_size > sectors_.size();
    amplified_append_count_ = is_amplified ? amplified_append_count_ + 1 : 0;
  }
  if (!result) {
    // A device with larger sectors rejects the direct write. Any other error occurs again.
    set_direct_io(false);
    result = write_at_offset(file_, path_, sectors_, start_offset);
  }
  written_version_ = read_version();
  result = result.and_then([&] { return sync_file(file_, path_); }).and_then([&] {
    return verify_append(start_offset, align_up(end_offset, kBlockSize));
  });
  return result.map([&] {
    content_size_ = end_offset;
    sectors_.resize(end_offset - start_offset);
    sectors_.erase(sectors_.begin(),
                   sectors_.end() - static_cast<std::ptrdiff_t>(end_offset % kSectorSize));
  });
}

Result<void> AppendFile::verify_append(std::uint64_t offset, std::uint64_t file_size) {
  const Version version = read_version();
  bool is_intact = std::cmp_equal(version.first, file_size);
  // On a network file system, the sync itself can change the modification time.
  if (is_intact && version != written_version_) {
    decltype(sectors_) content(sectors_.size());
    is_intact = ::pread(file_.get(), content.data(), content.size(), static_cast<off_t>(offset)) ==
                    std::ssize(content) &&
                content == sectors_;
  }
  if (!is_intact) {
    written_version_ = {-1, {}};
    return make_error(ErrorCode::system, "{} was overwritten during a commit", path_.string());
  }
  written_version_ = version;
  return {};
}

Result<void> AppendFile::finish_file(std::span<const std::byte> trailer, bool is_durable) {
  set_direct_io(false);
  if (::ftruncate(file_.get(), static_cast<off_t>(content_size_)) != 0) {
    return io::make_system_error("cannot truncate " + path_.string());
  }
  return write_at_offset(file_, path_, trailer, content_size_).and_then([&] {
    return is_durable ? sync_file(file_, path_) : Result<void>{};
  });
}

Result<std::vector<std::byte>> AppendFile::read_if_unlinked() {
  if (!is_unlinked()) {
    return {};
  }
  set_direct_io(false);
  std::vector<std::byte> content(static_cast<std::size_t>(read_version().first));
  if (::pread(file_.get(), content.data(), content.size(), 0) != std::ssize(content)) {
    return io::make_system_error("cannot read " + path_.string());
  }
  return content;
}

Result<void> AppendFile::restore_if_unlinked() {
  return read_if_unlinked().and_then([this](const auto& content) -> Result<void> {
    if (content.empty()) {
      return {};
    }
    return create_directories_durably(path_.parent_path()).and_then([&] {
      return replace_file_durably(path_, content);
    });
  });
}

Result<void> AppendFile::restore_over_older_copy() {
  // A copy from before finish_file has whole blocks, and one from after it the same size.
  std::error_code error;
  const std::uintmax_t size = file_size(path_, error);
  return !error && std::cmp_not_equal(size, read_version().first) ? restore_if_unlinked()
                                                                  : Result<void>{};
}

Result<void> AppendFile::release_if_unlinked() {
  if (is_in_memory_) {
    return {};
  }
  return read_if_unlinked().and_then([this](const auto& content) -> Result<void> {
    if (content.empty()) {
      return {};
    }
    io::FileDescriptor memory{::memfd_create("mpdgram-segment", MFD_CLOEXEC)};
    return write_at_offset(memory, path_, content, 0).map([&] {
      file_ = std::move(memory);
      is_in_memory_ = true;
    });
  });
}

bool AppendFile::has_path() const { return is_at_path(file_, path_); }

bool AppendFile::is_unlinked() const {
  struct stat status {};
  return ::fstat(file_.get(), &status) == 0 && status.st_nlink == 0;
}

bool AppendFile::is_overwritten() const { return read_version() != written_version_; }

AppendFile::Version AppendFile::read_version() const {
  struct stat status {};
  ::fstat(file_.get(), &status);
  return {status.st_size, io::to_duration(status.st_mtim)};
}

AppendFile::WriteUnit AppendFile::get_write_unit() const {
  if (!is_direct_) {
    return WriteUnit::page;
  }
  // A single append may also have dirtied the inode's page.
  return amplified_append_count_ > 1 ? WriteUnit::page_with_metadata : WriteUnit::sector;
}

void AppendFile::set_direct_io(bool is_enabled) {
  // A file system without O_DIRECT rejects the flag. The same writes then use the page cache.
  is_direct_ = ::fcntl(file_.get(), F_SETFL, is_enabled ? O_DIRECT : 0) == 0 && is_enabled;
}

}  // namespace mpdgram::log
