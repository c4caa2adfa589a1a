#include "runtime/log/durable_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cstdio>
#include <random>

#include <fmt/format.h>

#include "base/checksum.h"

namespace mpdgram::log {
namespace {

tl::unexpected<Error> make_file_error(std::string_view verb, const std::filesystem::path& path,
                                      int error_number = errno) {
  return io::make_system_error(fmt::format("cannot {} {}", verb, path.string()), error_number);
}

/// A file handle has the inode's generation, which changes when its number is reused. Without a
/// handle nothing proves an identity, so no two results are equal.
std::uint64_t read_handle_identity(const io::FileDescriptor& file) {
  alignas(file_handle) std::array<std::byte, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* const handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  return ::name_to_handle_at(file.get(), "", handle, &mount_id, AT_EMPTY_PATH) == 0
             ? compute_checksum(buffer)
             : generate_identifier();
}

}  // namespace

std::uint64_t generate_identifier() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>{1}(random);
}

Result<io::FileDescriptor> open_file(const std::filesystem::path& path, int flags) {
  io::FileDescriptor file{::open(path.c_str(), flags | O_CLOEXEC, 0666)};
  if (!file.is_open()) {
    return make_file_error("open", path);
  }
  return file;
}

Result<std::uint64_t> read_file_identity(const io::FileDescriptor& file) {
  struct statx status {};
  if (::statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) {
    return io::make_system_error("statx");
  }
  if ((status.stx_mask & STATX_BTIME) == 0) {
    return read_handle_identity(file);
  }
  // A deleted file's inode number is reused, but not with the same creation time.
  const std::uint64_t creation_time_ns =
      static_cast<std::uint64_t>(status.stx_btime.tv_sec) * std::nano::den +
      status.stx_btime.tv_nsec;
  return creation_time_ns ^ std::rotl(std::uint64_t{status.stx_ino}, 32);
}

bool is_at_path(const io::FileDescriptor& file, const std::filesystem::path& path) {
  struct stat file_status {};
  struct stat path_status {};
  return ::fstat(file.get(), &file_status) == 0 && ::stat(path.c_str(), &path_status) == 0 &&
         file_status.st_dev == path_status.st_dev && file_status.st_ino == path_status.st_ino;
}

Result<void> write_at_offset(const io::FileDescriptor& file, const std::filesystem::path& path,
                             std::span<const std::byte> bytes, std::uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t written_size =
        ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written_size >= 0) {
      bytes = bytes.subspan(written_size);
      offset += written_size;
    } else if (errno != EINTR) {
      return make_file_error("write", path);
    }
  }
  return {};
}

Result<void> sync_file(const io::FileDescriptor& file, const std::filesystem::path& path) {
  if (::fdatasync(file.get()) != 0) {
    return make_file_error("sync", path);
  }
  return {};
}

Result<void> write_durably(const io::FileDescriptor& file, const std::filesystem::path& path,
                           std::span<const std::byte> bytes, std::uint64_t offset) {
  return write_at_offset(file, path, bytes, offset).and_then([&] { return sync_file(file, path); });
}

Result<void> sync_directory(const std::filesystem::path& directory) {
  return open_file(directory, O_RDONLY | O_DIRECTORY)
      .and_then([&](const io::FileDescriptor& file) -> Result<void> {
        if (::fsync(file.get()) != 0) {
          return make_file_error("sync", directory);
        }
        return {};
      });
}

Result<void> create_directories_durably(const std::filesystem::path& directory) {
  std::filesystem::path prefix;
  for (const auto& component : directory) {
    prefix /= component;
    if (std::error_code error; std::filesystem::is_directory(prefix, error)) {
      continue;
    }
    if (::mkdir(prefix.c_str(), 0777) != 0 && errno != EEXIST) {
      return make_file_error("create", prefix);
    }
    if (auto synced = sync_directory(prefix / ".."); !synced) {
      return synced;
    }
  }
  return {};
}

Result<void> rename_durably(const std::filesystem::path& old_path,
                            const std::filesystem::path& new_path) {
  if (std::rename(old_path.c_str(), new_path.c_str()) != 0) {
    return make_file_error("replace", new_path);
  }
  return sync_directory(new_path.parent_path() / ".");
}

Result<void> replace_file_durably(const std::filesystem::path& path,
                                  std::span<const std::byte> bytes) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  return open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC)
      .and_then([&](const auto& file) { return write_durably(file, temporary_path, bytes, 0); })
      .and_then([&] { return rename_durably(temporary_path, path); });
}

}  // namespace mpdgram::log
