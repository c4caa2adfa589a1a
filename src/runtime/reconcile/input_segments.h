#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "runtime/log/segment_directory.h"
#include "runtime/log/segment_reader.h"

namespace mpdgram::reconcile {

/// What the inputs lack. The results are those of inputs without it.
struct SkippedInput {
  std::vector<Error> errors;
  /// Whether a segment may exist and cannot be read. Retention may delete one at any time.
  bool has_unreadable_segment = false;

  void add_segment_error(const Error& error) {
    if (std::ranges::count(errors, error.message, &Error::message) == 0) {
      errors.push_back(error);
    }
    has_unreadable_segment |= error.code != ErrorCode::not_found;
  }
};

struct InputSegment {
  log::SegmentFile file;
  log::SegmentName name;  ///< From the header, or else from the file name.
  /// The index in the same list of the segment that precedes this one in its directory.
  std::optional<std::size_t> predecessor;
};

/// Returns the segments that are, or are below, `paths`, sorted by name. Of several copies of one
/// segment, it returns the longest. Fails if no segment at all is readable.
[[nodiscard]] Result<std::vector<InputSegment>> find_input_segments(
    std::span<const std::filesystem::path> paths, SkippedInput& skipped);

/// Returns the directory of `file`, or its parent if that is a `log` directory.
[[nodiscard]] std::filesystem::path get_log_parent(const log::SegmentFile& file);
/// Returns true if `file` is in an operator's state directory, which has one log per gateway.
[[nodiscard]] bool is_of_operator_link(const log::SegmentFile& file);

/// What the file `next-segment-WORKER` of a state directory shows.
struct SeriesEnd {
  log::SegmentName next_name;
  WallTime time;  ///< When the worker's last segment began, or later in a copy.
};

/// Returns nothing for an archive, which is any `directory` whose name is not `log`.
[[nodiscard]] std::vector<SeriesEnd> read_series_ends(const std::filesystem::path& directory);

}  // namespace mpdgram::reconcile
