#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/result.h"

namespace mpdgram::log {

inline constexpr const char* kSegmentExtension = ".mlog";
/// With a worker's index, the name of the state file that has its next SegmentName::segment_index.
inline constexpr std::string_view kNextSegmentPrefix = "next-segment-";

/// What the file name of a segment states.
struct SegmentName {
  std::size_t worker_index = 0;
  std::uint64_t segment_index = 0;
  friend auto operator<=>(const SegmentName&, const SegmentName&) = default;
};

/// The results sort like `name`. `segment_id` keeps them unique, since a restored or lost state
/// directory repeats indexes. Releases up to 0.3.0 wrote names without it.
[[nodiscard]] std::string format_segment_name(const SegmentName& name, std::uint64_t segment_id);
[[nodiscard]] std::optional<SegmentName> parse_segment_name(const std::filesystem::path& path);

/// Returns true if `path` has a name of format_segment_name, with the identifier. A writer gives a
/// file such a name only after its first commit is durable.
[[nodiscard]] bool has_segment_id(const std::filesystem::path& path);

/// Returns the segments of `log_directory`, without those of its subdirectories.
[[nodiscard]] Result<std::multimap<SegmentName, std::filesystem::path>> list_log_directory(
    const std::filesystem::path& log_directory);

/// Returns the segments at any depth below the directory `path`, sorted, or the file `path` itself.
[[nodiscard]] Result<std::vector<std::filesystem::path>> find_segments(
    const std::filesystem::path& path);

}  // namespace mpdgram::log
