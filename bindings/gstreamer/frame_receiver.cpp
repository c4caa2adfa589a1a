#include "bindings/gstreamer/frame_receiver.h"

namespace mpdgram::gstreamer {
namespace {

/// The sender ignores a request that a keyframe under way will satisfy, so repeats are harmless.
constexpr Duration kMinRequestInterval = std::chrono::milliseconds{50};

}  // namespace

std::optional<ReceivedFrame> FrameReceiver::receive_frame() {
  client_->process();
  while (const auto datagram = client_->receive()) {
    const auto message = decode_frame_message(datagram->payload);
    has_unrecognized_datagram_ |= !message;
    if (!message || message->type == MessageType::keyframe_request) {
      continue;
    }
    const bool is_discontinuous = message->frame_number != expected_frame_number_;
    if (!is_discontinuous || message->type == MessageType::keyframe) {
      expected_frame_number_ = message->frame_number + 1;
      return ReceivedFrame{*message, datagram->age_bound, is_discontinuous};
    }
    expected_frame_number_.reset();
    request_keyframe(message->frame_number);
  }
  // A Gap may be in another channel, whereas the frame numbers show exactly what is missing.
  while (client_->poll_event()) {
  }
  return std::nullopt;
}

void FrameReceiver::request_keyframe(std::uint64_t frame_number) {
  if (const TimePoint now = client_->get_time(); now >= next_request_time_) {
    next_request_time_ = now + kMinRequestInterval;
    // A later frame repeats a request that is refused or lost.
    (void)client_->send(*find_channel_peer(*client_, settings_),
                        encode_frame_message({MessageType::keyframe_request, frame_number}),
                        {.channel = settings_.channel, .priority = Priority::high});
  }
}

}  // namespace mpdgram::gstreamer
