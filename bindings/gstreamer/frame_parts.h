#pragma once

// A frame as one batch of messages, each with whole slices.

#include "bindings/gstreamer/frame_message.h"
#include "bindings/gstreamer/frame_parser.h"
#include "bindings/gstreamer/owned_pointer.h"
#include "bindings/gstreamer/slice_concealment.h"

namespace mpdgram::gstreamer {

/// With its headers, such a slice fits one packet on a path with an MTU of 1,400 bytes.
inline constexpr std::size_t kMaxSliceSize = 1200;

/// Returns the parts of `frame`, which has at least one slice. Small slices share a part. The first
/// part of a keyframe has its caps, its preamble and the units before its first slice.
[[nodiscard]] std::vector<FrameMessage> split_frame(const FrameMessage& frame,
                                                    const SliceLayout& layout);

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
  /// Empties the assembler, and returns its frame if that is whole, or if `conceals` and its
  /// missing slices can be replaced.
  [[nodiscard]] std::optional<AssembledFrame> finish_frame(bool conceals);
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
  std::vector<std::byte> keyframe_start_;  ///< See conceal_missing_slices.
  std::vector<std::byte> frame_;
};

}  // namespace mpdgram::gstreamer
