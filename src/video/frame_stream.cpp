#include "video/frame_stream.h"

#include <algorithm>

namespace mpdgram::video {
namespace {

/// The sender ignores a request that a keyframe under way will satisfy, so repeats are harmless.
constexpr Duration kMinRequestInterval = std::chrono::milliseconds{50};

}  // namespace

FrameStream::FrameStream(ChannelId channel, Concealer concealer)
    : channel_(channel), concealer_(concealer) {
  cause_times_.fill(TimePoint::min());
}

void FrameStream::reset_stream() {
  reference_number_.reset();
  caps_.clear();
}

std::optional<DecodableFrame> FrameStream::handle_datagram(const Datagram& datagram) {
  const auto message = decode_frame_message(datagram.payload);
  std::optional<DecodableFrame> frame;
  if (!message) {
    record_cause(StallCause::unrecognized_datagrams);
  } else if (message->part) {
    const TimePoint now = get_time();  // Finishing a frame takes time.
    if (!assembler_.is_empty() && assembler_.get_frame_number() != message->frame_number) {
      frame = finish_assembly();
    }
    assembler_.add_part(now, *message, datagram);
  } else if (message->type == MessageType::stall_report) {
    if (message->frame_number < kStallCauseCount) {
      record_cause(static_cast<StallCause>(message->frame_number));
    }
  } else if (message->type == MessageType::keyframe_header) {
    keyframe_header_.assign(datagram.payload.begin(), datagram.payload.end());
  } else if (message->type != MessageType::keyframe_request) {
    assembler_.discard_frame();
    frame = handle_frame(
        {*message, datagram.age_bound, datagram.age_bound + datagram.remaining_lifetime});
  }
  return frame;
}

std::optional<DecodableFrame> FrameStream::finish_assembly() {
  const auto frame = assembler_.finish_frame(concealer_);
  const Duration remaining_lifetime = frame ? frame->deadline - get_time() : Duration::min();
  if (remaining_lifetime < Duration::zero()) {
    // The next frame shows whether this one was a reference, and then requests a keyframe.
    record_cause(StallCause::datagrams_lost);
    return std::nullopt;
  }
  return handle_frame(
      {.message = frame->message,
       .age_bound = std::max(frame->lifetime - remaining_lifetime, Duration::zero()),
       .lifetime = frame->lifetime,
       .is_concealed = frame->is_concealed});
}

bool FrameStream::track_concealment(DecodableFrame& frame) {
  const TimePoint now = get_time();
  if (frame.message.type == MessageType::keyframe) {
    concealment_start_.reset();
  }
  if (frame.is_concealed && frame.message.is_reference && !concealment_start_) {
    concealment_start_ = now;
  }
  if (!concealment_start_) {
    return true;
  }
  frame.is_concealed = true;
  request_keyframe(frame.message.frame_number, frame.lifetime);
  return now - *concealment_start_ <= kMaxConcealedDuration;
}

std::optional<DecodableFrame> FrameStream::handle_frame(DecodableFrame frame) {
  FrameMessage& message = frame.message;
  bool lacks_header = false;
  if (message.has_separate_header) {
    const FrameMessage header = decode_frame_message(keyframe_header_).value_or(FrameMessage{});
    lacks_header = header.frame_number != message.frame_number;
    message.caps = header.caps;
    message.preamble = header.preamble;
  }
  frame.is_discontinuous = message.frame_number - message.reference_distance != reference_number_;
  // A concealed frame may have lacked a parameter set.
  message.preamble = frame.is_discontinuous || concealment_start_ ? message.preamble : Payload{};
  const bool is_keyframe = message.type == MessageType::keyframe;
  if (lacks_header || (frame.is_discontinuous && !is_keyframe) || !track_concealment(frame)) {
    reference_number_.reset();
    record_cause(StallCause::undecodable_frames);
    request_keyframe(message.frame_number, frame.lifetime);
    return std::nullopt;
  }
  if (is_keyframe && !message.caps.empty() && message.caps != caps_) {
    if (!accept_caps(message.caps)) {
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

StallCause FrameStream::find_recent_cause() const {
  const TimePoint window_start = get_time() - kStallDuration / 2;
  const auto* const time =
      std::ranges::find_if(cause_times_, [&](TimePoint entry) { return entry > window_start; });
  return time == cause_times_.end() ? StallCause::no_sender
                                    : static_cast<StallCause>(time - cause_times_.begin());
}

void FrameStream::record_cause(StallCause cause) {
  cause_times_.at(static_cast<std::size_t>(cause)) = get_time();
}

void FrameStream::request_keyframe(std::uint64_t frame_number, Duration frame_lifetime) {
  if (const TimePoint now = get_time(); now >= next_request_time_) {
    next_request_time_ = now + kMinRequestInterval;
    send_request(encode_frame_message({MessageType::keyframe_request, frame_number}),
                 {.channel = channel_,
                  .priority = Priority::high,
                  .lifetime = std::clamp(frame_lifetime, kDefaultLifetime, kMaxLifetime)});
  }
}

}  // namespace mpdgram::video
