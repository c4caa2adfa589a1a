#include "runtime/log/segment_directory.h"

#include <cinttypes>
#include <cstdio>
#include <map>
#include <set>

#include <fmt/core.h>

#include "runtime/log/file_search.h"

namespace mpdgram::log {
namespace {

namespace fs = std::filesystem;

using SegmentIndexesByWorker = std::map<std::size_t, std::set<std::uint64_t>>;

Result<SegmentIndexesByWorker> list_segment_indexes(const fs::path& log_directory) {
  return find_segments(log_directory).map([](const std::vector<fs::path>& paths) {
    SegmentIndexesByWorker indexes;
    for (const auto& path : paths) {
      std::size_t worker_index = 0;
      std::uint64_t segment_index = 0;
      if (std::sscanf(path.stem().c_str(), "%5zu-%18" SCNu64, &worker_index, &segment_index) == 2) {
        indexes[worker_index].insert(segment_index);
      }
    }
    return indexes;
  });
}

}  // namespace

std::string make_segment_name(std::size_t worker_index, std::uint64_t segment_index) {
  return fmt::format("{:03}-{:010}{}", worker_index, segment_index, kSegmentExtension);
}

Result<std::uint64_t> find_next_segment_index(const fs::path& log_directory,
                                              std::size_t worker_index) {
  return list_segment_indexes(log_directory).map([&](const SegmentIndexesByWorker& indexes) {
    const auto entry = indexes.find(worker_index);
    return entry == indexes.end() ? 0 : *entry->second.rbegin() + 1;
  });
}

void delete_expired_segments(const fs::path& log_directory, std::chrono::seconds retention) {
  auto indexes = list_segment_indexes(log_directory).value_or(SegmentIndexesByWorker{});
  const auto now = fs::file_time_type::clock::now();
  for (auto& [worker_index, segment_indexes] : indexes) {
    segment_indexes.erase(std::prev(segment_indexes.end()));
    for (const std::uint64_t segment_index : segment_indexes) {
      const fs::path path = log_directory / make_segment_name(worker_index, segment_index);
      std::error_code error;
      const auto write_time = fs::last_write_time(path, error);
      if (!error && std::chrono::floor<std::chrono::seconds>(now - write_time) > retention) {
        fs::remove(path, error);
      }
    }
  }
}

Result<std::vector<fs::path>> find_segments(const fs::path& path) {
  return find_files({&path, 1}, kSegmentExtension);
}

}  // namespace mpdgram::log
