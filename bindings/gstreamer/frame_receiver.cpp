#include "bindings/gstreamer/frame_receiver.h"

#include <algorithm>

#include "bindings/gstreamer/stream_caps.h"

namespace mpdgram::gstreamer {
namespace {

/// The sender ignores a request that a keyframe under way will satisfy, so repeats are harmless.
constexpr Duration kMinRequestInterval = std::chrono::milliseconds{50};

}  // namespace

FrameReceiver::FrameReceiver(Client& client, ReceiverSettings settings)
    : client_(client), settings_(std::move(settings)) {
  cause_times_.fill(TimePoint::min());
}

std::optional<ReceivedFrame> FrameReceiver::receive_frame() {
  client_.process();
  if (lacks_robot_name(client_, settings_)) {
    return std::nullopt;
  }
  poll_events();
  while (true) {
    const auto datagram = assembler_.has_last_part() ? std::nullopt : client_.receive();
    if (!datagram && client_.get_time() < get_next_timeout()) {
      break;
    }
    if (auto frame = datagram ? handle_datagram(*datagram) : finish_assembly()) {
      return frame;
    }
  }
  poll_events();
  return std::nullopt;
}

void FrameReceiver::poll_events() {
  // A Gap may be in another channel, whereas the frame numbers show exactly what is missing.
  while (const auto event = client_.poll_event()) {
    if (std::holds_alternative<Gap>(event->detail)) {
      record_cause(StallCause::datagrams_lost);
    } else if (const auto* change = std::get_if<LeaseChange>(&event->detail)) {
      is_leased_to_other_ = client_.is_gateway_client() && !change->operator_name.empty();
    } else if (const auto* access = std::get_if<AccessChange>(&event->detail);
               access != nullptr && settings_.robot_name.empty()) {
      const PeerId robot =
          access->lease == AccessState::active ? event->peer : driven_robot_.value_or(kDefaultPeer);
      if (std::exchange(driven_robot_, robot).value_or(robot) != robot) {
        assembler_.discard_frame();
        reset_stream();
      }
    }
  }
}

void FrameReceiver::reset_stream() {
  reference_number_.reset();
  caps_.clear();
}

std::optional<ReceivedFrame> FrameReceiver::handle_datagram(const Datagram& datagram) {
  if (driven_robot_ && datagram.peer != driven_robot_) {
    return std::nullopt;
  }
  const auto message = decode_frame_message(datagram.payload);
  std::optional<ReceivedFrame> frame;
  if (!message) {
    record_cause(StallCause::unrecognized_datagrams);
  } else if (message->part) {
    const TimePoint now = client_.get_time();  // Finishing a frame takes time.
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

std::optional<ReceivedFrame> FrameReceiver::finish_assembly() {
  const std::uint64_t frame_number = assembler_.get_frame_number();
  const auto frame = assembler_.finish_frame(settings_.conceals);
  const Duration remaining_lifetime =
      frame ? frame->deadline - client_.get_time() : Duration::min();
  if (remaining_lifetime < Duration::zero()) {
    // The next frame shows whether this one was a reference, and then requests a keyframe.
    GST_LOG("channel %d: frame %" G_GUINT64_FORMAT " is %s", settings_.channel, frame_number,
            frame ? "late" : "incomplete");
    record_cause(StallCause::datagrams_lost);
    return std::nullopt;
  }
  return handle_frame(
      {.message = frame->message,
       .age_bound = std::max(frame->lifetime - remaining_lifetime, Duration::zero()),
       .lifetime = frame->lifetime,
       .is_concealed = frame->is_concealed});
}

bool FrameReceiver::track_concealment(ReceivedFrame& frame) {
  const TimePoint now = client_.get_time();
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

std::optional<ReceivedFrame> FrameReceiver::handle_frame(ReceivedFrame frame) {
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
