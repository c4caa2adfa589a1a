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
  /// The indexes in the same list of its neighbors by WriterRecord::previous_segment_id.
  std::optional<std::size_t> predecessor;
  std::optional<std::size_t> successor;
};

/// Returns the segments that are, or are below, `paths`, sorted by name. Of several copies of one
/// segment, it returns the longest. Fails if no segment at all is readable.
[[nodiscard]] Result<std::vector<InputSegment>> find_input_segments(
    std::span<const std::filesystem::path> paths, SkippedInput& skipped);

/// Sets the `predecessor` and the `successor` of each of `segments`, which are sorted by name.
void link_segments(std::vector<InputSegment>& segments);

}  // namespace mpdgram::reconcile
