#include "runtime/log/run_marker.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "runtime/io/clock.h"
#include "runtime/log/durable_file.h"
#include "runtime/log/segment_recovery.h"

namespace mpdgram::log {
namespace {

constexpr const char* kRunMarkerName = "running";

}  // namespace

RunMarker::RunMarker(const std::filesystem::path& state_directory) {
  const auto path = state_directory / kRunMarkerName;
  auto directory = open_file(state_directory, O_RDONLY | O_DIRECTORY);
  if (!directory) {
    return;
  }
  directory_ = std::move(*directory);
  const auto file = open_file(path, O_RDWR | O_CREAT);
  (void)file.and_then(read_file_identity).and_then([&](std::uint64_t file_identity) {
    // The content is the file's own identity, which a new file and a copy do not have.
    const std::string text = std::to_string(file_identity) + "\n";
    std::string previous_text;
    struct stat status {};
    if (std::ifstream{path} >> previous_text && previous_text + "\n" == text &&
        ::fstat(file->get(), &status) == 0 && status.st_mtim.tv_sec != 0) {
      crash_time_ =
          WallTime{std::chrono::floor<WallTime::duration>(io::to_duration(status.st_mtim))};
    }
    return write_at_offset(*file, path, std::as_bytes(std::span{text}), 0);
  });
}

RunMarker::~RunMarker() {
  if (directory_.is_open()) {
    ::unlinkat(directory_.get(), kRunMarkerName, 0);
  }
}

void touch_run_marker(const std::filesystem::path& state_directory) {
  ::utimensat(AT_FDCWD, (state_directory / kRunMarkerName).c_str(), nullptr, 0);
}

void clear_run_marker_time(const std::filesystem::path& state_directory) {
  const std::array<timespec, 2> times{};
  ::utimensat(AT_FDCWD, (state_directory / kRunMarkerName).c_str(), times.data(), 0);
}

}  // namespace mpdgram::log
