#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "runtime/log/segment_directory.h"
#include "runtime/log/segment_reader.h"

namespace mpdgram::reconcile {

struct InputSegment {
  log::SegmentFile file;
  log::SegmentName name;  ///< From the header, or else from the file name.
  /// The index in the same list of the segment that precedes this one in its directory.
  std::optional<std::size_t> predecessor;
};

/// Returns the segments that are, or are below, `paths`, sorted by name. Of several copies of one
/// segment, it returns the longest. Fails if there is no segment at all.
[[nodiscard]] Result<std::vector<InputSegment>> find_input_segments(
    std::span<const std::filesystem::path> paths);

}  // namespace mpdgram::reconcile
