#pragma once

// The framing of a segment. docs/logs.md specifies the format.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "mpdgram/result.h"
#include "runtime/log/role.h"

namespace mpdgram::log {

inline constexpr std::uint16_t kFormatVersion = 1;
inline constexpr std::size_t kSegmentHeaderSize = 33;
inline constexpr std::size_t kFrameHeaderSize = 10;

struct SegmentHeader {
  Role role = Role::robot;
  std::uint16_t worker_index = 0;
  /// Consecutive from 0 for each worker of a state directory, across restarts.
  std::uint64_t segment_index = 0;
  /// Random, so that copies of one segment can be recognized.
  std::uint64_t segment_id = 0;
  friend bool operator==(const SegmentHeader&, const SegmentHeader&) = default;
};

void append_segment_header(std::vector<std::byte>& output, const SegmentHeader& header);

/// Returns nothing if `segment` has no intact header, and fails if it has another format version.
[[nodiscard]] Result<std::optional<SegmentHeader>> parse_segment_header(
    std::span<const std::byte> segment);

/// `payload` must not be empty.
void append_frame(std::vector<std::byte>& output, std::span<const std::byte> payload);

/// Returns the payload of the frame at the start of `bytes`, if it is complete and intact.
[[nodiscard]] std::optional<std::span<const std::byte>> parse_frame(
    std::span<const std::byte> bytes);

}  // namespace mpdgram::log
