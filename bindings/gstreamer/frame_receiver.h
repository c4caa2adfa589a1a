#pragma once

#include "bindings/gstreamer/channel_client.h"
#include "bindings/gstreamer/owned_pointer.h"
#include "bindings/gstreamer/video_types.h"
#include "video/frame_stream.h"

namespace mpdgram::gstreamer {

struct ReceiverSettings : ChannelSettings {
  bool conceals = false;
};

struct ReceivedFrame : video::DecodableFrame {
  Owned<GstCaps> new_caps;  ///< Null unless they change with this frame.
};

/// The video::FrameStream of a local client's channel.
class FrameReceiver final : public video::FrameStream {
 public:
  /// `client` must outlive the receiver.
  FrameReceiver(Client& client, ReceiverSettings settings);

  /// Call it when the client's descriptor is readable, and at get_next_timeout. The result is valid
  /// until the next call.
  [[nodiscard]] std::optional<ReceivedFrame> receive_frame();
  /// Returns true if it is requesting a keyframe, and an operator's lease refuses that.
  [[nodiscard]] bool is_request_refused() const {
    return is_leased_to_other_ && is_requesting_keyframe();
  }
  /// Returns the best explanation for a lack of frames in the last kStallDuration.
  [[nodiscard]] StallCause find_stall_cause() const;

 private:
  [[nodiscard]] TimePoint get_time() const override { return client_.get_time(); }
  void send_request(Payload payload, const SendOptions& options) override;
  [[nodiscard]] bool accept_caps(std::string_view caps) override;
  void poll_events();

  Client& client_;
  ReceiverSettings settings_;
  /// Set on an operator's daemon if no robot is named. The element then follows the lease, and has
  /// kDefaultPeer here until the first one.
  std::optional<PeerId> driven_robot_;
  Owned<GstCaps> new_caps_;  ///< For the next frame.
  bool is_leased_to_other_ = false;
};

}  // namespace mpdgram::gstreamer
