#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "runtime/log/commit_codec.h"
#include "runtime/log/frame.h"

namespace mpdgram::log {

struct ByteRange {
  std::size_t offset = 0;
  std::size_t size = 0;
  friend bool operator==(const ByteRange&, const ByteRange&) = default;
};

/// The parts of a segment that could not be read.
struct SegmentDamage {
  /// Damage that a crash cannot explain. Committed records are lost.
  std::vector<ByteRange> corrupt_ranges;
  /// The size of an incomplete last commit, as a crash or a full disk leaves it.
  std::size_t torn_size = 0;
  /// Where the torn commit or the padding starts.
  std::size_t end_offset = 0;
};

/// The argument is valid during the call.
using CommitVisitor = std::function<void(const Commit&)>;

/// Calls `visitor` for each intact commit of `segment`, in order. Fails for an unsupported version.
/// `segment` must not include the trailer.
[[nodiscard]] Result<SegmentDamage> parse_segment(
    std::span<const std::byte> segment, const CommitVisitor& visitor,
    ChecksumFunction compute_payload_checksum = compute_checksum);

/// The state of a segment's file at one time.
struct SegmentFile {
  [[nodiscard]] std::string get_directory() const {
    return std::filesystem::path{path}.parent_path();
  }

  std::string path;      ///< A std::filesystem::path takes several times the memory.
  std::size_t size = 0;  ///< Without the padding and the trailer.
  /// The zeros between `size` and the trailer of a finished segment, which has no padding.
  std::size_t trailing_zero_count = 0;
  std::optional<SegmentHeader> header;  ///< Nothing if it is torn or corrupt.
  /// Null in a log of a version before 4, or if the first frame is damaged.
  std::shared_ptr<const WriterRecord> writer;
  bool is_live = false;                ///< Whether a running endpoint was appending to the file.
  std::optional<SegmentEnd> end;       ///< Nothing without a trailer.
  std::optional<WallTime> start_time;  ///< Of the first commit, whose checksum is not verified.
  std::optional<WallTime> end_time;    ///< Of the last commit, unless that is large or damaged.
  bool is_original = false;  ///< Whether the file has the identity in its header, unlike a copy.
  ChecksumFunction compute_payload_checksum = compute_checksum;  ///< See parse_frame.
};

[[nodiscard]] Result<SegmentFile> inspect_segment(const std::filesystem::path& path);

/// Parses the first `file.size` bytes, so that every reading of a growing file has the same result.
[[nodiscard]] Result<SegmentDamage> read_segment(const SegmentFile& file,
                                                 const CommitVisitor& visitor);

/// Returns the bytes that read_segment parses, up to `max_size`.
[[nodiscard]] Result<std::vector<std::byte>> read_segment_bytes(const SegmentFile& file,
                                                                std::size_t max_size = SIZE_MAX);

/// Reads every segment below `state_directory` in order. Fails if one is corrupt.
[[nodiscard]] Result<void> read_log(const std::filesystem::path& state_directory,
                                    const CommitVisitor& visitor);

}  // namespace mpdgram::log
