#include "runtime/reconcile/input_segments.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <tuple>

#include "base/error.h"
#include "runtime/log/counter_file.h"
#include "runtime/log/file_search.h"
#include "runtime/log/log_config.h"

namespace mpdgram::reconcile {
namespace {

constexpr auto kAmbiguousIndex = ~std::size_t{0};

log::SegmentName get_segment_name(const log::SegmentFile& file) {
  return file.header ? log::SegmentName{file.header->worker_index, file.header->segment_index}
                     : log::parse_segment_name(file.path).value_or(log::SegmentName{});
}

std::size_t count_intact_bytes(const log::SegmentFile* file) {
  const auto damage = log::read_segment(*file, [](const log::Commit& /*commit*/) {});
  if (!damage) {
    return 0;
  }
  std::size_t size = file->size;
  for (const log::ByteRange& range : damage->corrupt_ranges) {
    size -= std::min(size, range.size);
  }
  return size;
}

/// Removes and reports each corrupt copy of a segment, if another copy has more intact bytes.
void remove_corrupt_copies(std::vector<InputSegment>& copies, SkippedInput& skipped) {
  std::map<std::uint64_t, std::vector<log::SegmentFile*>> files_by_id;
  for (InputSegment& copy : copies) {
    if (copy.file.header) {
      files_by_id[copy.file.header->segment_id].push_back(&copy.file);
    }
  }
  for (const auto& [segment_id, files] : files_by_id) {
    if (files.size() < 2) {
      continue;
    }
    std::vector<std::size_t> intact_sizes(files.size());
    std::ranges::transform(files, intact_sizes.begin(), count_intact_bytes);
    for (std::size_t index = 0; index < files.size(); ++index) {
      if (intact_sizes[index] < std::min(files[index]->size, std::ranges::max(intact_sizes))) {
        skipped.add_segment_error(
            {std::exchange(files[index]->path, {}) + ": this copy is corrupt, so another is read"});
      }
    }
  }
  std::erase_if(copies, [](const InputSegment& copy) { return copy.file.path.empty(); });
}

std::vector<InputSegment> merge_copies(std::vector<InputSegment> copies) {
  // Of equal copies, one in a state directory has the files for read_series_ends beside it.
  std::map<std::string, bool> has_series_ends;
  std::ranges::stable_partition(copies, [&](const InputSegment& copy) {
    const auto [entry, is_new] = has_series_ends.try_emplace(copy.file.get_directory());
    if (is_new) {
      entry->second = !read_series_ends(entry->first).empty();
    }
    return entry->second;
  });
  // Of equally long copies, one that the writer finished tells most.
  std::ranges::stable_sort(copies, {}, [](const InputSegment& copy) {
    return std::tuple{copy.name, ~copy.file.size, !copy.file.has_writer, !copy.file.end,
                      copy.file.end};
  });
  std::vector<InputSegment> segments;
  segments.reserve(copies.size());
  std::map<std::uint64_t, std::size_t> indexes_by_id;
  std::map<std::pair<log::SegmentName, std::string>, std::size_t> indexes_by_location;
  for (const InputSegment& copy : copies) {
    const log::SegmentName previous_name{copy.name.worker_index,
                                         std::max<std::uint64_t>(copy.name.segment_index, 1) - 1};
    indexes_by_location.erase(indexes_by_location.begin(),
                              indexes_by_location.lower_bound({previous_name, ""}));
    std::size_t index = segments.size();
    if (copy.file.header) {
      index = indexes_by_id.try_emplace(copy.file.header->segment_id, index).first->second;
    }
    if (index == segments.size()) {
      segments.push_back(copy);
    }
    const std::string directory = copy.file.get_directory();
    // After a restore, an archive has two segments with one index, and either may be the
    // predecessor.
    std::size_t& location =
        indexes_by_location.try_emplace({copy.name, directory}, index).first->second;
    location = location == index ? index : kAmbiguousIndex;
    const auto predecessor = indexes_by_location.find(
        {{copy.name.worker_index, copy.name.segment_index - 1}, directory});
    if (predecessor != indexes_by_location.end() && predecessor->second < index) {
      segments[index].predecessor = predecessor->second;
    }
  }
  return segments;
}

}  // namespace

std::filesystem::path get_log_parent(const log::SegmentFile& file) {
  const auto directory = std::filesystem::absolute(file.path).lexically_normal().parent_path();
  return directory.filename() == log::kLogDirectoryName ? directory.parent_path() : directory;
}

bool is_of_operator_link(const log::SegmentFile& file) {
  return file.header && file.header->role == log::Role::robot &&
         get_log_parent(file).filename().string().starts_with("gateway-");
}

std::vector<SeriesEnd> read_series_ends(const std::filesystem::path& directory) {
  std::vector<SeriesEnd> ends;
  std::error_code error;
  const auto path =
      std::filesystem::absolute(directory / "", error).lexically_normal().parent_path();
  if (path.filename() != log::kLogDirectoryName) {
    return ends;
  }
  for (std::filesystem::directory_iterator entry{path.parent_path(), error}, end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const char* const name_end = name.data() + name.size();
    std::size_t worker_index = 0;
    if (name.starts_with(log::kNextSegmentPrefix) &&
        std::from_chars(name.data() + log::kNextSegmentPrefix.size(), name_end, worker_index).ptr ==
            name_end) {
      const auto time = std::chrono::file_clock::to_sys(entry->last_write_time(error));
      ends.push_back({{worker_index, log::read_counter_file(entry->path())},
                      error ? WallTime::max() : std::chrono::ceil<WallTime::duration>(time)});
    }
  }
  return ends;
}

Result<std::vector<InputSegment>> find_input_segments(std::span<const std::filesystem::path> paths,
                                                      SkippedInput& skipped) {
  const auto skip_directory = [&](const std::filesystem::path& directory, const Error& error) {
    skipped.errors.push_back(error);
    // Only root may list the lost+found of a file system, and a directory may have been deleted.
    std::error_code status_error;
    skipped.has_unreadable_segment |=
        directory.filename() != "lost+found" &&
        status(directory, status_error).type() != std::filesystem::file_type::not_found;
  };
  auto segment_paths = log::find_files(paths, log::kSegmentExtension, skip_directory);
  if (!segment_paths) {
    return tl::unexpected{segment_paths.error()};
  }
  std::vector<InputSegment> copies;
  copies.reserve(segment_paths->size());
  for (const auto& path : std::exchange(*segment_paths, {})) {
    if (const auto file = log::inspect_segment(path)) {
      copies.push_back({*file, get_segment_name(*file)});
    } else {
      skipped.add_segment_error(file.error());
    }
  }
  if (copies.empty() && !skipped.errors.empty()) {
    return tl::unexpected{skipped.errors.back()};
  }
  if (copies.empty()) {
    return make_error("found no log segments (*{}) in the given paths", log::kSegmentExtension);
  }
  remove_corrupt_copies(copies, skipped);
  return merge_copies(std::move(copies));
}

}  // namespace mpdgram::reconcile
