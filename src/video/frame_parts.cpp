#include "video/frame_parts.h"

#include <algorithm>
#include <utility>

namespace mpdgram::video {
namespace {

/// For an access unit delimiter, which the encoder's limit of a slice's size does not count.
constexpr std::size_t kSizeTolerance = 16;
/// Replacing slices takes about 10 ms at 720p.
constexpr Duration kConcealmentTime = std::chrono::milliseconds{20};

void append_all(std::vector<std::byte>& output, Payload bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}

}  // namespace

std::vector<FrameMessage> split_frame(const FrameMessage& frame, const SliceLayout& layout) {
  std::vector<FrameMessage> parts;
  std::size_t start = 0;
  const auto add_part = [&](std::size_t end, std::uint32_t macroblock_end) {
    FrameMessage& message = parts.emplace_back(frame);
    message.frame = frame.frame.first(end).subspan(std::exchange(start, end));
    message.part = {.index = static_cast<std::uint16_t>(parts.size() - 1),
                    .macroblock_end = macroblock_end,
                    .format_checksum = layout.format_checksum};
    if (parts.size() > 1) {
      message.caps = {};
      message.preamble = {};
    }
  };
  for (std::size_t index = 0; index < layout.slices.size(); ++index) {
    const std::size_t end =
        index + 1 < layout.slices.size() ? layout.slices[index + 1].offset : frame.frame.size();
    if (index == 0 ? frame.type == MessageType::keyframe
                   : end - start > kMaxSliceSize + kSizeTolerance) {
      add_part(layout.slices[index].offset, layout.slices[index].first_macroblock);
    }
  }
  add_part(frame.frame.size(), kEndOfPicture);
  for (FrameMessage& message : parts) {
    message.part->count = static_cast<std::uint16_t>(parts.size());
  }
  return parts;
}

TimePoint FrameAssembler::get_timeout(bool conceals) const {
  if (is_empty()) {
    return kNever;
  }
  if (has_last_part()) {
    return latest_part_time_;
  }
  // If the parts arrive with little time left, the next one gets half of that.
  return conceals && 2 * parts_.size() >= first_part_.part->count
             ? deadline_ - std::min(kConcealmentTime, (deadline_ - latest_part_time_) / 2)
             : deadline_;
}

void FrameAssembler::add_part(TimePoint now, const FrameMessage& message,
                              const Datagram& datagram) {
  const TimePoint deadline = now + datagram.remaining_lifetime;
  if (is_empty()) {
    if (first_part_.part && message.frame_number == first_part_.frame_number) {
      return;
    }
    first_part_ = message;
    first_part_.caps = {};
    first_part_.preamble = first_part_.frame = {};
    next_index_ = byte_count_ = 0;
    deadline_ = deadline;
    lifetime_ = datagram.age_bound + datagram.remaining_lifetime;
    next_header_.reset();
  } else if (message.part->index < next_index_ || message.part->count != first_part_.part->count ||
             byte_count_ + message.frame.size() > kMaxBatchBytes) {
    return;
  }
  if (message.type == MessageType::keyframe && message.part->index == 0) {
    next_header_ = {message.part->format_checksum,
                    std::string{message.caps},
                    {message.preamble.begin(), message.preamble.end()},
                    {message.frame.begin(), message.frame.end()}};
  }
  parts_.push_back({{message.frame.begin(), message.frame.end()}, message.part->macroblock_end});
  next_index_ = message.part->index + 1;
  byte_count_ += message.frame.size();
  latest_part_time_ = now;
  deadline_ = std::max(deadline_, deadline);  // Each is a lower bound of the batch's deadline.
}

bool FrameAssembler::complete_keyframe(std::vector<FramePart>& parts) {
  if (next_header_) {
    header_ = std::exchange(next_header_, std::nullopt);
  } else if (header_ && header_->format_checksum == first_part_.part->format_checksum) {
    parts.insert(parts.begin(), FramePart{header_->units});
  } else {
    return false;
  }
  keyframe_start_ = header_->preamble;
  for (const FramePart& part : std::span{parts}.first(std::min<std::size_t>(parts.size(), 2))) {
    append_all(keyframe_start_, part.bytes);
  }
  return true;
}

std::optional<AssembledFrame> FrameAssembler::finish_frame(Concealer concealer) {
  std::vector<FramePart> parts = std::exchange(parts_, {});
  AssembledFrame result{first_part_, deadline_, lifetime_};
  if (first_part_.type == MessageType::keyframe) {
    if (!complete_keyframe(parts)) {
      return std::nullopt;
    }
    result.message.caps = header_->caps;
    result.message.preamble = header_->preamble;
  }
  result.is_concealed = parts.size() < first_part_.part->count;
  frame_.clear();
  if (!result.is_concealed) {
    for (const FramePart& part : parts) {
      append_all(frame_, part.bytes);
    }
  } else {
    auto frame = concealer != nullptr && header_ ? concealer(header_->caps, keyframe_start_, parts)
                                                 : std::nullopt;
    if (!frame) {
      return std::nullopt;
    }
    frame_ = std::move(*frame);
  }
  result.message.frame = frame_;
  return result;
}

}  // namespace mpdgram::video
