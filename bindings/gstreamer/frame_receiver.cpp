#include "bindings/gstreamer/frame_receiver.h"

#include <algorithm>

#include "bindings/gstreamer/stream_caps.h"

namespace mpdgram::gstreamer {
namespace {

/// The sender ignores a request that a keyframe under way will satisfy, so repeats are harmless.
constexpr Duration kMinRequestInterval = std::chrono::milliseconds{50};

}  // namespace

FrameReceiver::FrameReceiver(Client& client, ChannelSettings settings)
    : client_(client), settings_(std::move(settings)) {
  cause_times_.fill(TimePoint::min());
}

std::optional<ReceivedFrame> FrameReceiver::receive_frame() {
  client_.process();
  if (lacks_robot_name(client_, settings_)) {
    return std::nullopt;
  }
  while (const auto datagram = client_.receive()) {
    const auto message = decode_frame_message(datagram->payload);
    if (!message) {
      record_cause(StallCause::unrecognized_datagrams);
    } else if (message->type == MessageType::stall_report) {
      if (message->frame_number < kStallCauseCount) {
        record_cause(static_cast<StallCause>(message->frame_number));
      }
    } else if (message->type == MessageType::keyframe_header) {
      keyframe_header_.assign(datagram->payload.begin(), datagram->payload.end());
    } else if (message->type != MessageType::keyframe_request) {
      if (auto frame = handle_frame(*message, *datagram)) {
        return frame;
      }
    }
  }
  // A Gap may be in another channel, whereas the frame numbers show exactly what is missing.
  while (const auto event = client_.poll_event()) {
    if (std::holds_alternative<Gap>(event->detail)) {
      record_cause(StallCause::datagrams_lost);
    } else if (const auto* change = std::get_if<LeaseChange>(&event->detail)) {
      is_leased_to_other_ = client_.is_gateway_client() && !change->operator_name.empty();
    }
  }
  return std::nullopt;
}

void FrameReceiver::reset_stream() {
  reference_number_.reset();
  caps_.clear();
}

std::optional<ReceivedFrame> FrameReceiver::handle_frame(FrameMessage message,
                                                         const Datagram& datagram) {
  bool lacks_header = false;
  if (message.has_separate_header) {
    const FrameMessage header = decode_frame_message(keyframe_header_).value_or(FrameMessage{});
    lacks_header = header.frame_number != message.frame_number;
    message.caps = header.caps;
    message.preamble = header.preamble;
  }
  ReceivedFrame frame{
      .message = message,
      .age_bound = datagram.age_bound,
      .lifetime = datagram.age_bound + datagram.remaining_lifetime,
      .is_discontinuous = message.frame_number - message.reference_distance != reference_number_};
  const bool is_keyframe = message.type == MessageType::keyframe;
  if (lacks_header || (frame.is_discontinuous && !is_keyframe)) {
    reference_number_.reset();
    record_cause(StallCause::undecodable_frames);
    request_keyframe(message.frame_number, frame.lifetime);
    return std::nullopt;
  }
  if (is_keyframe && !message.caps.empty() && message.caps != caps_) {
    frame.new_caps = parse_untrusted_caps(message.caps);
    if (!frame.new_caps) {
      reference_number_.reset();
      record_cause(StallCause::invalid_caps);
      return std::nullopt;
    }
    caps_ = message.caps;
  }
  if (message.is_reference) {
    reference_number_ = message.frame_number;
  }
  // An H.264 keyframe is an IDR picture, across which nothing refers.
  if (is_keyframe) {
    min_presentation_time_ = frame.is_discontinuous && !caps_.starts_with("video/x-h264")
                                 ? message.presentation_time
                                 : std::nullopt;
  } else if (message.presentation_time && message.presentation_time < min_presentation_time_) {
    return std::nullopt;
  } else {
    min_presentation_time_.reset();
  }
  return frame;
}

StallCause FrameReceiver::find_stall_cause() const {
  const Statistics statistics = client_.get_statistics();
  if (statistics.connections.empty()) {
    return StallCause::not_connected;
  }
  if (std::ranges::none_of(statistics.connections, &ConnectionStatistics::is_reachable)) {
    return StallCause::no_usable_path;
  }
  const TimePoint window_start = client_.get_time() - kStallDuration / 2;
  const auto* const time =
      std::ranges::find_if(cause_times_, [&](TimePoint entry) { return entry > window_start; });
  return time == cause_times_.end() ? StallCause::no_sender
                                    : static_cast<StallCause>(time - cause_times_.begin());
}

void FrameReceiver::record_cause(StallCause cause) {
  cause_times_.at(static_cast<std::size_t>(cause)) = client_.get_time();
}

void FrameReceiver::request_keyframe(std::uint64_t frame_number, Duration frame_lifetime) {
  if (const TimePoint now = client_.get_time(); now >= next_request_time_) {
    next_request_time_ = now + kMinRequestInterval;
    // A later frame repeats a request that is refused or lost.
    (void)client_.send(*find_channel_peer(client_, settings_),
                       encode_frame_message({MessageType::keyframe_request, frame_number}),
                       {.channel = settings_.channel,
                        .priority = Priority::high,
                        .lifetime = std::clamp(frame_lifetime, kDefaultLifetime, kMaxLifetime)});
  }
}

}  // namespace mpdgram::gstreamer
