#include "runtime/log/segment_directory.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "base/error.h"
#include "runtime/log/file_search.h"

namespace mpdgram::log {

namespace fs = std::filesystem;

std::string format_segment_name(const SegmentName& name, std::uint64_t segment_id) {
  return fmt::format("{:03}-{:010}-{:016x}{}", name.worker_index, name.segment_index, segment_id,
                     kSegmentExtension);
}

std::optional<SegmentName> parse_segment_name(const fs::path& path) {
  SegmentName name;
  const int field_count =
      std::sscanf(path.stem().c_str(), "%5zu-%18" SCNu64, &name.worker_index, &name.segment_index);
  return field_count == 2 && path.extension() == kSegmentExtension ? std::optional{name}
                                                                   : std::nullopt;
}

bool has_segment_id(const fs::path& path) {
  return parse_segment_name(path) && std::ranges::count(path.stem().native(), '-') == 2;
}

Result<std::multimap<SegmentName, fs::path>> list_log_directory(const fs::path& log_directory) {
  std::multimap<SegmentName, fs::path> segments;
  std::error_code error;
  for (fs::directory_iterator entry{log_directory, error};
       !error && entry != fs::directory_iterator{}; entry.increment(error)) {
    if (const auto name = parse_segment_name(entry->path())) {
      segments.emplace(*name, entry->path());
    }
  }
  if (error) {
    return make_error("cannot list {}: {}", log_directory.string(), error.message());
  }
  return segments;
}

Result<std::vector<fs::path>> find_segments(const fs::path& path) {
  return find_files({&path, 1}, kSegmentExtension).map([](const auto& files) {
    return std::vector<fs::path>{files.begin(), files.end()};
  });
}

}  // namespace mpdgram::log
