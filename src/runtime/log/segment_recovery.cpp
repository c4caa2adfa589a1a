#include "runtime/log/segment_recovery.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <bit>

#include "runtime/log/durable_file.h"
#include "runtime/log/segment_directory.h"
#include "runtime/log/segment_reader.h"

namespace mpdgram::log {
namespace {

/// Bounds the time of a start. A crash leaves only each worker's newest segments without a trailer,
/// but a backup that is restored over a newer log leaves an older one.
constexpr std::uint64_t kMaxInspectedSegmentsPerWorker = 256;

Result<void> recover_segment(const std::filesystem::path& path, const SegmentHeader& header,
                             bool has_trailer) {
  return open_file(path, O_WRONLY).and_then([&](const io::FileDescriptor& file) {
    return read_file_identity(file).and_then([&](std::uint64_t file_identity) -> Result<void> {
      struct stat status {};
      if (::fstat(file.get(), &status) != 0) {
        return io::make_system_error("fstat");
      }
      const bool is_original = file_identity == header.file_identity;
      if (is_original && has_trailer) {
        return {};
      }
      const auto offset =
          status.st_size - static_cast<off_t>(has_trailer ? kSegmentTrailerSize : 0);
      const auto trailer = make_segment_trailer(
          header, is_original ? SegmentEnd::interrupted : SegmentEnd::restored);
      auto result = write_durably(file, path, trailer, offset);
      // Retention evaluates by the time of the last commit.
      ::futimens(file.get(), std::array{status.st_atim, status.st_mtim}.data());
      return result;
    });
  });
}

}  // namespace

Result<std::uint64_t> read_file_identity(const io::FileDescriptor& file) {
  struct statx status {};
  if (::statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0) {
    return io::make_system_error("statx");
  }
  // A deleted file's inode number is reused, but not with the same creation time.
  const std::uint64_t creation_time_ns =
      static_cast<std::uint64_t>(status.stx_btime.tv_sec) * std::nano::den +
      status.stx_btime.tv_nsec;
  return creation_time_ns ^ std::rotl(std::uint64_t{status.stx_ino}, 32);
}

bool recover_segments(const std::filesystem::path& log_directory) {
  bool has_open_segment = false;
  (void)list_log_directory(log_directory).map([&](const auto& segments) {
    for (const auto& [name, path] : segments) {
      const SegmentName& newest =
          std::prev(segments.lower_bound({name.worker_index + 1, 0}))->first;
      if (newest.segment_index - name.segment_index >= kMaxInspectedSegmentsPerWorker) {
        continue;
      }
      const auto file = inspect_segment(path);
      if (!file || !file->header || file->header->version < kTrailerVersion || file->has_writer) {
        continue;
      }
      has_open_segment |= !file->end && file->is_original;
      // A backup may have been taken after a crash's recovery, and before the next segment.
      const bool is_newest = name.segment_index == newest.segment_index;
      if (!file->end || (is_newest && file->end == SegmentEnd::interrupted)) {
        (void)recover_segment(path, *file->header, file->end.has_value());
      }
    }
  });
  return has_open_segment;
}

}  // namespace mpdgram::log
