#pragma once

// A frame as one batch of messages, each with whole slices.

#include <span>
#include <string>

#include "video/frame_message.h"

namespace mpdgram::video {

/// With its headers, such a slice fits one packet on a path with an MTU of 1,400 bytes.
inline constexpr std::size_t kMaxSliceSize = 1200;

/// Where an H.264 frame can be split.
struct SliceLayout {
  struct Slice {
    std::size_t offset = 0;
    std::uint32_t first_macroblock = 0;
  };
  std::vector<Slice> slices;
  /// A hash of the stream's current parameter sets.
  std::uint32_t format_checksum = 0;
};

/// Returns the parts of `frame`, which has at least one slice. Small slices share a part. The first
/// part of a keyframe has its caps, its preamble and the units before its first slice.
[[nodiscard]] std::vector<FrameMessage> split_frame(const FrameMessage& frame,
                                                    const SliceLayout& layout);

/// Whole NAL units of a frame, in the stream's format.
struct FramePart {
  std::vector<std::byte> bytes;
  /// The index of the macroblock after its last slice, or kEndOfPicture.
  std::uint32_t macroblock_end = 0;
};

/// Returns a frame for the `parts` of one that has lost slices, or nothing if too much is missing.
/// `keyframe_start` has the latest keyframe's parameter sets and one of its slices.
using Concealer = std::optional<std::vector<std::byte>> (*)(std::string_view caps,
                                                            Payload keyframe_start,
                                                            std::span<const FramePart> parts);

struct AssembledFrame {
  FrameMessage message;  ///< Refers to the assembler, until its next finish_frame.
  TimePoint deadline;
  Duration lifetime{};
  bool is_concealed = false;
};

/// Collects the parts of one frame at a time.
class FrameAssembler {
 public:
  [[nodiscard]] bool is_empty() const { return parts_.empty(); }
  [[nodiscard]] bool has_last_part() const {
    return !is_empty() && next_index_ == first_part_.part->count;
  }
  /// Requires a part.
  [[nodiscard]] std::uint64_t get_frame_number() const { return first_part_.frame_number; }
  /// Returns when finish_frame is due, unless another part comes first.
  [[nodiscard]] TimePoint get_timeout(bool conceals) const;

  /// Requires that the assembler is empty, or has parts of the same frame. Ignores a part of the
  /// frame that it has just finished.
  void add_part(TimePoint now, const FrameMessage& message, const Datagram& datagram);
  /// Empties the assembler, and returns its frame if that is whole, or if `concealer` is not null
  /// and replaces its missing slices.
  [[nodiscard]] std::optional<AssembledFrame> finish_frame(Concealer concealer);
  void discard_frame() { parts_.clear(); }

 private:
  /// The first part of a keyframe. A later keyframe with the same checksum can do without its own.
  struct KeyframeHeader {
    std::uint32_t format_checksum = 0;
    std::string caps;
    std::vector<std::byte> preamble;
    std::vector<std::byte> units;
  };

  /// Returns false if the keyframe in `parts` lacks its header, and has another format.
  bool complete_keyframe(std::vector<FramePart>& parts);

  FrameMessage first_part_;  ///< Without its views.
  std::vector<FramePart> parts_;
  std::size_t next_index_ = 0;
  std::size_t byte_count_ = 0;
  TimePoint deadline_;
  TimePoint latest_part_time_;
  Duration lifetime_{};
  std::optional<KeyframeHeader> next_header_;  ///< Of the frame in `parts_`.
  std::optional<KeyframeHeader> header_;
  std::vector<std::byte> keyframe_start_;  ///< See Concealer.
  std::vector<std::byte> frame_;
};

}  // namespace mpdgram::video
