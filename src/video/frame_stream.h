#pragma once

#include <array>

#include "video/frame_parts.h"
#include "video/stall_cause.h"

namespace mpdgram::video {

struct DecodableFrame {
  FrameMessage message;  ///< It has a preamble only if the decoder needs that.
  Duration age_bound{};
  Duration lifetime{};
  /// Whether reference frames are missing before this one, which is then a keyframe.
  bool is_discontinuous = false;
  /// Whether this frame, or one that it may depend on, has had slices replaced.
  bool is_concealed = false;
};

/// Turns the datagrams of one channel into the frames that a decoder can decode, and asks the
/// sender for a keyframe in place of the others. After a loss the picture freezes, unless the
/// stream has a Concealer. A returned frame is valid until the next call.
class FrameStream {
 public:
  /// Longer than the sender takes to report a stall.
  static constexpr Duration kStallDuration = std::chrono::seconds{3};
  /// For how long a picture is shown whose error no keyframe has removed.
  static constexpr Duration kMaxConcealedDuration = std::chrono::milliseconds{300};

  FrameStream(ChannelId channel, Concealer concealer);
  virtual ~FrameStream() = default;

  /// Requires that has_last_part is false.
  [[nodiscard]] std::optional<DecodableFrame> handle_datagram(const Datagram& datagram);
  /// Must be called at get_next_timeout.
  [[nodiscard]] std::optional<DecodableFrame> finish_assembly();
  /// Returns when it stops waiting for the last parts of a frame.
  [[nodiscard]] TimePoint get_next_timeout() const {
    return assembler_.get_timeout(concealer_ != nullptr);
  }
  [[nodiscard]] bool has_last_part() const { return assembler_.has_last_part(); }
  void discard_parts() { assembler_.discard_frame(); }
  /// The decoder has lost its state, or has not got frames that this stream returned.
  void reset_stream();
  /// Asks the sender for a keyframe after the frame `frame_number`.
  void request_keyframe(std::uint64_t frame_number, Duration frame_lifetime);
  [[nodiscard]] bool is_requesting_keyframe() const {
    return !reference_number_ && get_time() < next_request_time_;
  }
  void record_cause(StallCause cause);
  /// Returns the best explanation that the datagrams give for a lack of frames.
  [[nodiscard]] StallCause find_recent_cause() const;

 private:
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  /// May lose the request, which a later frame repeats.
  virtual void send_request(Payload payload, const SendOptions& options) = 0;
  /// Gets the unchecked `caps` of a keyframe that changes them. Returns false if they are invalid.
  [[nodiscard]] virtual bool accept_caps(std::string_view caps) = 0;

  [[nodiscard]] std::optional<DecodableFrame> handle_frame(DecodableFrame frame);
  /// Marks `frame` if its picture may be wrong. Returns false if that has lasted too long.
  [[nodiscard]] bool track_concealment(DecodableFrame& frame);

  ChannelId channel_;
  Concealer concealer_;
  FrameAssembler assembler_;
  std::string caps_;
  /// Of the latest reference frame, while the decoder has all frames that later ones depend on.
  std::optional<std::uint64_t> reference_number_;
  /// Of a keyframe that followed a loss. Frames to be shown before it depend on the lost ones.
  std::optional<Duration> min_presentation_time_;
  /// Of the first concealed reference frame since the latest keyframe, that one included.
  std::optional<TimePoint> concealment_start_;
  std::vector<std::byte> keyframe_header_;  ///< The latest such message.
  TimePoint next_request_time_ = TimePoint::min();
  std::array<TimePoint, kStallCauseCount> cause_times_;  ///< Of the latest evidence for each.
};

}  // namespace mpdgram::video
