#pragma once

#include <array>

#include "bindings/gstreamer/channel_client.h"
#include "bindings/gstreamer/frame_message.h"
#include "bindings/gstreamer/owned_pointer.h"
#include "bindings/gstreamer/stall_cause.h"

namespace mpdgram::gstreamer {

struct ReceivedFrame {
  FrameMessage message;
  Duration age_bound{};
  Duration lifetime{};
  /// Whether reference frames are missing before this one, which is then a keyframe.
  bool is_discontinuous = false;
  Owned<GstCaps> new_caps;  ///< Null unless they change with this frame.
};

/// Receives the frames that a decoder can decode, and asks the sender for a keyframe in place of
/// the others. The picture freezes after a loss, and is never corrupted.
class FrameReceiver {
 public:
  /// Longer than the sender takes to report a stall.
  static constexpr Duration kStallDuration = std::chrono::seconds{3};

  /// `client` must outlive the receiver.
  FrameReceiver(Client& client, ChannelSettings settings);

  /// Call it when the client's descriptor is readable. The result is valid until the next call.
  [[nodiscard]] std::optional<ReceivedFrame> receive_frame();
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
  [[nodiscard]] std::optional<ReceivedFrame> handle_frame(FrameMessage message,
                                                          const Datagram& datagram);
  void record_cause(StallCause cause);

  Client& client_;
  ChannelSettings settings_;
  std::string caps_;
  /// Of the latest reference frame, while the decoder has all frames that later ones depend on.
  std::optional<std::uint64_t> reference_number_;
  /// Of a keyframe that followed a loss. Frames to be shown before it depend on the lost ones.
  std::optional<Duration> min_presentation_time_;
  std::vector<std::byte> keyframe_header_;  ///< The latest such message.
  TimePoint next_request_time_ = TimePoint::min();
  bool is_leased_to_other_ = false;
  std::array<TimePoint, kStallCauseCount> cause_times_;  ///< Of the latest evidence for each.
};

}  // namespace mpdgram::gstreamer
