#pragma once

#include <array>

#include "bindings/gstreamer/channel_client.h"
#include "bindings/gstreamer/frame_parts.h"
#include "bindings/gstreamer/owned_pointer.h"
#include "bindings/gstreamer/stall_cause.h"

namespace mpdgram::gstreamer {

struct ReceiverSettings : ChannelSettings {
  bool conceals = false;
};

struct ReceivedFrame {
  FrameMessage message;  ///< It has a preamble only if the decoder needs that.
  Duration age_bound{};
  Duration lifetime{};
  /// Whether reference frames are missing before this one, which is then a keyframe.
  bool is_discontinuous = false;
  /// Whether this frame, or one that it may depend on, has had slices replaced.
  bool is_concealed = false;
  Owned<GstCaps> new_caps;  ///< Null unless they change with this frame.
};

/// Receives the frames that a decoder can decode, and asks the sender for a keyframe in place of
/// the others. After a loss the picture freezes, unless the settings allow concealment.
class FrameReceiver {
 public:
  /// Longer than the sender takes to report a stall.
  static constexpr Duration kStallDuration = std::chrono::seconds{3};
  /// For how long a picture is shown whose error no keyframe has removed.
  static constexpr Duration kMaxConcealedDuration = std::chrono::milliseconds{300};

  /// `client` must outlive the receiver.
  FrameReceiver(Client& client, ReceiverSettings settings);

  /// Call it when the client's descriptor is readable, and at get_next_timeout. The result is valid
  /// until the next call.
  [[nodiscard]] std::optional<ReceivedFrame> receive_frame();
  /// Returns when it stops waiting for the last parts of a frame.
  [[nodiscard]] TimePoint get_next_timeout() const {
    return assembler_.get_timeout(settings_.conceals);
  }
  /// The decoder has lost its state, or has not got frames that receive_frame returned.
  void reset_stream();
  /// Asks the sender for a keyframe after the frame `frame_number`.
  void request_keyframe(std::uint64_t frame_number, Duration frame_lifetime);
  /// Returns true if it is requesting a keyframe, and an operator's lease refuses that.
  [[nodiscard]] bool is_request_refused() const {
    return is_leased_to_other_ && !reference_number_ && client_.get_time() < next_request_time_;
  }
  /// Returns the best explanation for a lack of frames in the last kStallDuration.
  [[nodiscard]] StallCause find_stall_cause() const;

 private:
  [[nodiscard]] std::optional<ReceivedFrame> handle_datagram(const Datagram& datagram);
  [[nodiscard]] std::optional<ReceivedFrame> finish_assembly();
  [[nodiscard]] std::optional<ReceivedFrame> handle_frame(ReceivedFrame frame);
  /// Marks `frame` if its picture may be wrong. Returns false if that has lasted too long.
  [[nodiscard]] bool track_concealment(ReceivedFrame& frame);
  void poll_events();
  void record_cause(StallCause cause);

  Client& client_;
  ReceiverSettings settings_;
  FrameAssembler assembler_;
  /// Set on an operator's daemon if no robot is named. The element then follows the lease, and has
  /// kDefaultPeer here until the first one.
  std::optional<PeerId> driven_robot_;
  std::string caps_;
  /// Of the latest reference frame, while the decoder has all frames that later ones depend on.
  std::optional<std::uint64_t> reference_number_;
  /// Of a keyframe that followed a loss. Frames to be shown before it depend on the lost ones.
  std::optional<Duration> min_presentation_time_;
  /// Of the first concealed reference frame since the latest keyframe, that one included.
  std::optional<TimePoint> concealment_start_;
  std::vector<std::byte> keyframe_header_;  ///< The latest such message.
  TimePoint next_request_time_ = TimePoint::min();
  bool is_leased_to_other_ = false;
  std::array<TimePoint, kStallCauseCount> cause_times_;  ///< Of the latest evidence for each.
};

}  // namespace mpdgram::gstreamer
