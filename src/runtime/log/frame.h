#pragma once

// The framing of a segment. docs/reference/logs.md specifies the format.

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "mpdgram/result.h"
#include "runtime/log/role.h"

namespace mpdgram::log {

/// The version that is written. All earlier ones are read.
inline constexpr std::uint16_t kFormatVersion = 4;
/// The first version whose segments have a file identity, padding and a trailer.
inline constexpr std::uint16_t kTrailerVersion = 2;
inline constexpr std::size_t kSegmentHeaderSize = 41;
inline constexpr std::size_t kSegmentTrailerSize = 9;
inline constexpr std::size_t kFrameHeaderSize = 10;

struct SegmentHeader {
  Role role = Role::robot;
  std::uint16_t worker_index = 0;
  /// Consecutive from 0 for each worker of a state directory, across restarts.
  std::uint64_t segment_index = 0;
  /// Random, so that copies of one segment can be recognized.
  std::uint64_t segment_id = 0;
  /// The result of read_file_identity for the file that the writer created.
  std::uint64_t file_identity = 0;
  std::uint16_t version = kFormatVersion;
  friend bool operator==(const SegmentHeader&, const SegmentHeader&) = default;

  [[nodiscard]] std::size_t get_size() const {
    return kSegmentHeaderSize - (version < kTrailerVersion ? sizeof(file_identity) : 0);
  }
};

/// What the trailer states about the end of a segment.
enum class SegmentEnd : std::uint8_t {
  finished = 1,  ///< The writer ended the segment. It holds all that was committed to it.
  interrupted,   ///< The writer crashed. Only a faulty disk can have lost a commit.
  restored,      ///< The file is a copy from the time of writing, and may lack later commits.
  /// The writer's last commit or its trailer has failed, so the last records may be missing.
  incomplete,
};

void append_segment_header(std::vector<std::byte>& output, const SegmentHeader& header);

/// Returns nothing if `segment` has no intact header, and fails if it has an unknown version.
[[nodiscard]] Result<std::optional<SegmentHeader>> parse_segment_header(
    std::span<const std::byte> segment);

[[nodiscard]] std::array<std::byte, kSegmentTrailerSize> make_segment_trailer(
    const SegmentHeader& header, SegmentEnd end);

struct SegmentTail {
  /// The size without the trailer and the zeros around it. The last frame may end in such zeros.
  std::size_t content_size = 0;
  std::optional<SegmentEnd> end;
  std::size_t trailer_offset = 0;  ///< Only with an `end`.
};

/// `bytes` are the last bytes of the segment with `header`.
[[nodiscard]] SegmentTail parse_segment_tail(const SegmentHeader& header,
                                             std::span<const std::byte> bytes);

/// `payload` must not be empty.
void append_frame(std::vector<std::byte>& output, std::span<const std::byte> payload);

using ChecksumFunction = std::uint32_t (*)(std::span<const std::byte>);

/// Returns the payload of the frame at the start of `bytes`, if it is complete and intact.
/// `compute_payload_checksum` may be a faster CRC-32 than the library has.
[[nodiscard]] std::optional<std::span<const std::byte>> parse_frame(
    std::span<const std::byte> bytes, ChecksumFunction compute_payload_checksum = compute_checksum);

}  // namespace mpdgram::log
