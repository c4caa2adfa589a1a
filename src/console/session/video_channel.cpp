#include "console/session/video_channel.h"

namespace mpdgram::console {
namespace {

constexpr std::size_t kMaxCapsSize = std::size_t{16} * 1024;
constexpr const char* kCongestionCause =
    "The connection between the console and this page is too slow for the video.";
constexpr const char* kSilenceCause = "The robot does not answer.";

/// A video::Concealer that leaves the missing slices to the page's decoder. Writing slices needs
/// libavcodec, and 10 ms of a thread that other pages share (journal/console-video.md).
std::optional<Bytes> join_received_slices(std::string_view /*caps*/, Payload /*keyframe_start*/,
                                          std::span<const video::FramePart> parts) {
  Bytes frame;
  for (const video::FramePart& part : parts) {
    frame.insert(frame.end(), part.bytes.begin(), part.bytes.end());
  }
  return frame;
}

}  // namespace

VideoChannel::VideoChannel(TimePoint now, std::string_view robot_name, ChannelId channel,
                           bool conceals, PageOutput& output)
    : FrameStream(channel, conceals ? join_received_slices : nullptr),
      now_(now),
      robot_name_(robot_name),
      channel_id_(channel),
      output_(output),
      stall_notice_time_(now + kStallNoticeDelay) {}

void VideoChannel::handle_delivery(TimePoint now, const api::Delivery& delivery, bool yields) {
  update_time(now);
  const auto message = video::decode_frame_message(delivery.payload);
  const bool is_stall_report = message && message->type == video::MessageType::stall_report;
  const bool is_of_frame =
      message && !is_stall_report && message->type != video::MessageType::keyframe_request;
  if (is_of_frame) {
    if (std::exchange(pending_frame_number_, message->frame_number) != message->frame_number) {
      finish_frame(yields);  // A later frame proves the loss of the missing parts.
    }
    pending_receipts_.push_back(delivery.receipt);
    pending_deadline_ = delivery.deadline;
  }
  write_frame(handle_datagram({.age_bound = now - delivery.capture_time,
                               .remaining_lifetime = delivery.deadline - now,
                               .payload = delivery.payload}),
              yields);
  if (is_stall_report) {
    write_stall(describe_stall(find_recent_cause()), delivery.deadline, {delivery.receipt});
  }
  if (now >= get_next_timeout()) {
    finish_frame(yields);
  }
}

void VideoChannel::handle_timeout(TimePoint now, bool yields) {
  update_time(now);
  if (now >= get_next_timeout() || (get_next_timeout() == kNever && now > pending_deadline_)) {
    finish_frame(yields);
  }
}

void VideoChannel::update_time(TimePoint now) {
  now_ = now;
  if (!*is_decodable_) {
    reset_stream();
  }
}

void VideoChannel::finish_frame(bool yields) {
  if (get_next_timeout() != kNever) {
    write_frame(finish_assembly(), yields);
  }
  pending_receipts_.clear();
}

void VideoChannel::write_frame(const std::optional<video::DecodableFrame>& frame, bool yields) {
  if (!frame) {
    return;
  }
  const video::FrameMessage& message = frame->message;
  std::vector<api::Receipt> receipts = std::exchange(pending_receipts_, {});
  const TimePoint capture_time = now_ - frame->age_bound;
  const TimePoint deadline = capture_time + frame->lifetime;
  const bool lacks_most_parts = message.part && 2 * receipts.size() < message.part->count;
  auto header = lacks_most_parts ? std::nullopt
                                 : output_.admit_item(now_, message.frame.size(), capture_time,
                                                      deadline, yields);
  if (!header) {
    if (!lacks_most_parts) {
      congestion_time_ = now_;
      output_.count_drops(daemon::ChannelDropReason::application_stalled, receipts.size());
    }
    if (message.is_reference) {
      reset_stream();
    }
    return;
  }
  header->robot_name = robot_name_;
  header->channel = channel_id_;
  const bool is_keyframe = message.type == video::MessageType::keyframe;
  if (is_keyframe) {
    is_decodable_ = std::make_shared<bool>(true);
  }
  output_.push_item(
      {.id = header->id,
       .record = encode_record(FrameItem{
           *header, message.frame_number, is_keyframe, frame->is_concealed, message.pipeline_delay,
           message.presentation_time, message.caps, message.preamble, message.frame}),
       .deadline = deadline,
       .receipts = std::move(receipts),
       .is_decodable = is_decodable_,
       .is_reference = message.is_reference});
  stall_notice_time_ = now_ + kStallNoticeDelay;
}

void VideoChannel::report_stall(TimePoint now, bool is_robot_reachable) {
  update_time(now);
  if (now < stall_notice_time_) {
    return;
  }
  const char* const cause = now < congestion_time_ + kStallNoticeDelay
                                ? kCongestionCause
                                : describe_stall(find_recent_cause());
  write_stall(is_robot_reachable ? cause : kSilenceCause, now + kStallNoticeInterval, {});
}

void VideoChannel::write_stall(const char* cause, TimePoint deadline,
                               std::vector<api::Receipt> receipts) {
  stall_notice_time_ = now_ + kStallNoticeInterval;
  if (auto header = output_.admit_item(now_, 0, now_, deadline, false)) {
    header->robot_name = robot_name_;
    header->channel = channel_id_;
    output_.push_item(
        {header->id, encode_record(StallItem{*header, cause}), deadline, std::move(receipts)});
  }
}

void VideoChannel::send_request(Payload payload, const SendOptions& options) {
  // A keyframe would cost the robot's capacity, and find no room.
  if (output_.get_hop().has_credit(now_)) {
    request_ = {{payload.begin(), payload.end()}, options};
  }
}

bool VideoChannel::accept_caps(std::string_view caps) { return caps.size() <= kMaxCapsSize; }

}  // namespace mpdgram::console
