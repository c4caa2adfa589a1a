#include "runtime/reconcile/input_segments.h"

#include <zlib.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/error.h"
#include "runtime/log/file_search.h"

namespace mpdgram::reconcile {
namespace {

/// It is several times faster than the library's, which must not depend on zlib.
std::uint32_t compute_zlib_checksum(std::span<const std::byte> bytes) {
  return ::crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

log::SegmentName get_segment_name(const log::SegmentFile& file) {
  return file.header ? log::SegmentName{file.header->worker_index, file.header->segment_index}
                     : log::parse_segment_name(file.path).value_or(log::SegmentName{});
}

struct CopyState {
  std::size_t intact_size = 0;
  bool is_corrupt = true;
};

CopyState check_copy(const log::SegmentFile* file) {
  const auto damage = log::read_segment(*file, [](const log::Commit& /*commit*/) {});
  if (!damage) {
    return {};
  }
  std::size_t size = damage->end_offset;
  for (const log::ByteRange& range : damage->corrupt_ranges) {
    size -= std::min(size, range.size);
  }
  return {size, !damage->corrupt_ranges.empty()};
}

/// Removes each copy of a segment of which another has more intact bytes, and reports it if it is
/// corrupt.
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
    std::vector<CopyState> states(files.size());
    std::ranges::transform(files, states.begin(), check_copy);
    const std::size_t max_size = std::ranges::max(states, {}, &CopyState::intact_size).intact_size;
    for (std::size_t index = 0; index < files.size(); ++index) {
      if (states[index].intact_size < max_size) {
        const std::string path = std::exchange(files[index]->path, {});
        if (states[index].is_corrupt) {
          skipped.add_segment_error({path + ": this copy is corrupt, so another is read"});
        }
      }
    }
  }
  std::erase_if(copies, [](const InputSegment& copy) { return copy.file.path.empty(); });
}

std::vector<InputSegment> merge_copies(std::vector<InputSegment> copies) {
  // Of equally long copies, one that the writer finished tells most.
  std::ranges::stable_sort(copies, {}, [](const InputSegment& copy) {
    return std::tuple{copy.name,      ~copy.file.size, !copy.file.is_live,
                      !copy.file.end, copy.file.end,   !copy.file.is_original};
  });
  std::set<std::uint64_t> segment_ids;
  std::erase_if(copies, [&](const InputSegment& copy) {
    return copy.file.header && !segment_ids.insert(copy.file.header->segment_id).second;
  });
  return copies;
}

}  // namespace

void link_segments(std::vector<InputSegment>& segments) {
  std::map<std::uint64_t, std::size_t> indexes_by_id;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const log::SegmentFile& file = segments[index].file;
    if (const auto previous = file.writer ? indexes_by_id.find(file.writer->previous_segment_id)
                                          : indexes_by_id.end();
        previous != indexes_by_id.end()) {
      segments[index].predecessor = previous->second;
      segments[previous->second].successor = index;
    }
    if (file.header) {
      indexes_by_id[file.header->segment_id] = index;
    }
  }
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
      copies.back().file.compute_payload_checksum = compute_zlib_checksum;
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
