#pragma once

#include "bindings/gstreamer/channel_client.h"
#include "bindings/gstreamer/frame_message.h"

namespace mpdgram::gstreamer {

struct ReceivedFrame {
  FrameMessage message;
  Duration age_bound{};
  /// Whether frames are missing before this one, which is then a keyframe.
  bool is_discontinuous = false;
};

/// Receives the frames that a decoder can decode, and asks the sender for a keyframe in place of
/// the others. The picture freezes after a loss, and is never corrupted.
class FrameReceiver {
 public:
  FrameReceiver(std::unique_ptr<Client> client, ChannelSettings settings)
      : client_(std::move(client)), settings_(std::move(settings)) {}

  /// The descriptor is readable when receive_frame is due.
  [[nodiscard]] int get_descriptor() const { return client_->get_descriptor(); }
  /// The result is valid until the next call.
  [[nodiscard]] std::optional<ReceivedFrame> receive_frame();
  /// Whether a datagram has arrived that neither element sent.
  [[nodiscard]] bool has_unrecognized_datagram() const { return has_unrecognized_datagram_; }

 private:
  void request_keyframe(std::uint64_t frame_number);

  std::unique_ptr<Client> client_;
  ChannelSettings settings_;
  std::optional<std::uint64_t> expected_frame_number_;
  TimePoint next_request_time_ = TimePoint::min();
  bool has_unrecognized_datagram_ = false;
};

}  // namespace mpdgram::gstreamer
