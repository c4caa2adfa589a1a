#include "runtime/log/segment_recovery.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/log/durable_file.h"
#include "runtime/log/segment_directory.h"
#include "runtime/log/segment_reader.h"

namespace mpdgram::log {
namespace {

/// Bounds the time of a start. A crash leaves only each worker's newest segments without a trailer,
/// but a backup that is restored over a newer log leaves an older one.
constexpr std::uint64_t kMaxInspectedSegmentsPerWorker = 256;

Result<void> append_trailer(const SegmentFile& segment, SegmentEnd end) {
  return open_file(segment.path, O_WRONLY).and_then([&](const auto& file) -> Result<void> {
    struct stat status {};
    if (::fstat(file.get(), &status) != 0) {
      return io::make_system_error("fstat");
    }
    auto result = write_durably(file, segment.path, make_segment_trailer(*segment.header, end),
                                status.st_size);
    // Retention evaluates by the time of the last commit.
    ::futimens(file.get(), std::array{status.st_atim, status.st_mtim}.data());
    return result;
  });
}

/// `is_newest` is true if the directory has no later segment of the same worker.
SegmentEnd select_trailer(const SegmentFile& file, bool is_newest,
                          const std::optional<RunState>& previous_run) {
  if (!file.is_original) {
    return SegmentEnd::restored;
  }
  if (!file.writer) {
    return SegmentEnd::interrupted;
  }
  const bool has_crashed =
      !previous_run || (previous_run->run_id == file.writer->run_id && !previous_run->has_ended);
  return is_newest && has_crashed ? SegmentEnd::interrupted : SegmentEnd::incomplete;
}

}  // namespace

void recover_segments(const std::filesystem::path& log_directory,
                      const std::optional<RunState>& previous_run) {
  (void)list_log_directory(log_directory).map([&](const auto& segments) {
    for (const auto& [name, path] : segments) {
      const SegmentName& newest =
          std::prev(segments.lower_bound({name.worker_index + 1, 0}))->first;
      if (newest.segment_index - name.segment_index >= kMaxInspectedSegmentsPerWorker) {
        continue;
      }
      const auto file = inspect_segment(path);
      if (file && file->header && file->header->version >= kTrailerVersion && !file->is_live &&
          !file->end) {
        (void)append_trailer(*file, select_trailer(*file, name == newest, previous_run));
      }
    }
  });
}

}  // namespace mpdgram::log
