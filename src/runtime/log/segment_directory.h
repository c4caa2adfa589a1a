#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "mpdgram/result.h"

namespace mpdgram::log {

inline constexpr const char* kSegmentExtension = ".mlog";

/// Returns the file name of a segment. Names sort by `worker_index`, then by `segment_index`.
[[nodiscard]] std::string make_segment_name(std::size_t worker_index, std::uint64_t segment_index);

/// Returns the index that follows the segments of `worker_index` in `log_directory`.
[[nodiscard]] Result<std::uint64_t> find_next_segment_index(
    const std::filesystem::path& log_directory, std::size_t worker_index);

/// Deletes the segments that were last written more than `retention` ago, except each worker's
/// newest one, from which the numbering continues. A failure leaves the file for the next call.
void delete_expired_segments(const std::filesystem::path& log_directory,
                             std::chrono::seconds retention);

/// Returns the segments at any depth below the directory `path`, sorted, or the file `path` itself.
[[nodiscard]] Result<std::vector<std::filesystem::path>> find_segments(
    const std::filesystem::path& path);

}  // namespace mpdgram::log
