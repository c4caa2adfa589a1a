#include "bindings/gstreamer/frame_sender.h"

#include <utility>

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;

/// Shorter than the time between frames.
constexpr Duration kRateQueryInterval = 15ms;
constexpr Duration kRetryInterval = 4ms;
/// A frame that the transport cannot take at once waits until this part of its lifetime has passed.
constexpr double kMaxQueueingShare = 0.4;
/// More than are sent within the longest lifetime.
constexpr std::size_t kMaxSentFrameCount = 512;
constexpr std::size_t kMaxFrameSize = std::size_t{256} * 1024;
constexpr Duration kStallReportInterval = 500ms;

}  // namespace

FrameSender::FrameSender(Client& client, const SenderSettings& settings,
                         std::uint64_t first_frame_number)
    : client_(client),
      settings_(settings),
      keyframes_(settings_.min_keyframe_interval),
      next_frame_number_(first_frame_number) {}

void FrameSender::send_frame(FrameMessage message, Duration age) {
  read_feedback();  // This frame may answer it.
  const TimePoint now = client_.get_time();
  const bool is_keyframe = message.type == MessageType::keyframe;
  has_input_ = true;
  stall_detector_.handle_input(now, is_keyframe);
  message.frame_number = next_frame_number_++;
  message.reference_distance =
      std::min<std::uint64_t>(message.frame_number - reference_number_, UINT16_MAX);
  reference_number_ = message.is_reference ? message.frame_number : reference_number_;
  if (is_keyframe) {
    keyframes_.handle_keyframe(message.frame_number);
    queue_.clear();
    has_references_ = true;
  }
  has_references_ &= !is_suspended();
  if (!has_references_) {
    keyframes_.require_keyframe();
    return;
  }
  std::vector<std::byte> bytes = encode_frame_message(message);
  if (is_keyframe && bytes.size() > kMaxFrameSize && message.frame.size() <= kMaxFrameSize) {
    queue_.push_back({{message.frame_number},
                      now - age,
                      encode_frame_message({.type = MessageType::keyframe_header,
                                            .frame_number = message.frame_number,
                                            .caps = std::exchange(message.caps, {}),
                                            .preamble = std::exchange(message.preamble, {})})});
    message.has_separate_header = true;
    bytes = encode_frame_message(message);
  }
  queue_.push_back(
      {{message.frame_number, is_keyframe, message.is_reference}, now - age, std::move(bytes)});
  send_queued_frames();
}

void FrameSender::handle_discontinuity() {
  reference_number_ = next_frame_number_++;
  has_references_ = false;
}

void FrameSender::send_queued_frames() {
  while (!queue_.empty()) {
    const QueuedFrame& frame = queue_.front();
    const FrameIdentity identity = frame.identity;
    const std::size_t size = frame.bytes.size();
    const SendResult result = send_message(
        frame.bytes, {.lifetime = settings_.lifetime, .capture_time = frame.start_time});
    GST_LOG("channel %d: %s %" G_GUINT64_FORMAT " of %zu bytes: %s", settings_.channel,
            identity.is_keyframe ? "keyframe" : "frame", identity.number, size,
            result ? "accepted" : to_string(result.error().reason).data());
    if (!result && result.error().reason == RefusalReason::would_block && identity.is_reference &&
        client_.get_time() - frame.start_time < kMaxQueueingShare * settings_.lifetime) {
      return;
    }
    queue_.pop_front();
    if (result) {
      sent_frames_.emplace(*result, identity);
      output_meter_.add_frame(size);
    } else {
      handle_refusal(identity, result.error().reason);
    }
    if (sent_frames_.size() > kMaxSentFrameCount) {
      sent_frames_.erase(sent_frames_.begin());
    }
  }
}

SendResult FrameSender::send_message(Payload bytes, SendOptions options) {
  const auto peer = find_channel_peer(client_, settings_);
  if (!peer) {
    return tl::unexpected{Refusal{RefusalReason::not_connected}};
  }
  options.channel = settings_.channel;
  options.priority = settings_.priority;
  return client_.send(*peer, bytes, options);
}

void FrameSender::read_feedback() {
  client_.process();
  while (const auto datagram = client_.receive()) {
    const auto message = decode_frame_message(datagram->payload);
    if (message && message->type == MessageType::keyframe_request &&
        keyframes_.handle_lost_frame(message->frame_number)) {
      stall_detector_.handle_viewer_request(client_.get_time());
    }
  }
  while (const auto event = client_.poll_event()) {
    handle_event(event->epoch, event->detail);
  }
}

EncoderRequests FrameSender::process_feedback() {
  read_feedback();
  if (is_suspended()) {
    // Without requests for a share, the other cameras get this one's.
    queue_.clear();
    stall_detector_ = {};
    stall_cause_.reset();
    return {};
  }
  send_queued_frames();
  const TimePoint now = client_.get_time();
  report_stall(now);
  const bool is_keyframe_due = has_input_ && keyframes_.poll_request(now);
  return {update_bitrate(is_keyframe_due), is_keyframe_due};
}

Duration FrameSender::get_poll_interval() const {
  return queue_.empty() ? kRateQueryInterval : kRetryInterval;
}

Duration FrameSender::get_skip_duration() const {
  return std::max(output_meter_.get_excess_time(client_.get_time()),
                  queue_.empty() ? 0s : 2 * kRateQueryInterval);
}

void FrameSender::handle_event(Epoch epoch, const EventDetail& event) {
  if (std::holds_alternative<Connected>(event)) {
    epoch_ = epoch;
    is_watched_ = true;
  } else if (const auto* change = std::get_if<LeaseChange>(&event)) {
    is_leased_ = !change->operator_name.empty();
  }
  if (const auto* report = std::get_if<OutcomeReport>(&event)) {
    for (const auto& [send_id, frame] : find_sent_frames(report->first_send_id, report->count)) {
      handle_outcome(frame, *report);
    }
  } else if (const auto* hint = std::get_if<LossHint>(&event)) {
    for (const auto& [send_id, frame] : find_sent_frames(hint->first_send_id, hint->count)) {
      handle_loss(frame);
    }
  } else if (std::holds_alternative<Connected>(event) || std::holds_alternative<Reset>(event) ||
             std::holds_alternative<LeaseChange>(event)) {
    keyframes_.require_keyframe();
    keyframes_.reset_backoff();
  } else if (const auto* readers = std::get_if<ReadChannels>(&event);
             readers != nullptr && epoch == epoch_) {
    const bool was_watched = std::exchange(
        is_watched_, std::ranges::binary_search(readers->channels, settings_.channel));
    // During a lease, the event may announce a viewer whose own requests are refused.
    if (is_watched_ && (!was_watched || is_leased_)) {
      keyframes_.require_keyframe();
      keyframes_.reset_backoff();
    }
  } else if (std::holds_alternative<Reachability>(event)) {
    keyframes_.reset_backoff();
  }
}

// The outcome `unknown` is no sign of a loss: every frame has it while nobody is watching.
void FrameSender::handle_outcome(const FrameIdentity& frame, const OutcomeReport& report) {
  if (report.outcome == Outcome::refused) {
    handle_refusal(frame, report.refusal_reason);
  } else if ((report.outcome == Outcome::delivered || report.is_forwarded) && frame.is_keyframe) {
    stall_detector_.handle_delivered_keyframe();
    keyframes_.reset_backoff();
  }
}

void FrameSender::handle_refusal(const FrameIdentity& frame, RefusalReason reason) {
  if (!frame.is_reference || !keyframes_.handle_lost_frame(frame.number)) {
    return;
  }
  has_references_ = false;
  queue_.clear();
  // What a keyframe might overcome explains no stall until a keyframe has failed for it.
  if (const StallCause cause = gstreamer::get_stall_cause(reason);
      cause < StallCause::frames_expired) {
    stall_detector_.handle_failure(client_.get_time(), cause);
  } else if (frame.is_keyframe) {
    handle_failed_keyframe(cause);
  }
}

void FrameSender::handle_loss(const FrameIdentity& frame) {
  if (frame.is_reference) {
    keyframes_.handle_lost_frame(frame.number);
  }
  if (frame.is_keyframe) {
    handle_failed_keyframe(StallCause::keyframes_lost);
  }
}

void FrameSender::handle_failed_keyframe(StallCause cause) {
  stall_detector_.handle_failure(client_.get_time(), cause);
  if (bitrate_controller_) {
    bitrate_controller_->handle_failed_keyframe();
  }
}

void FrameSender::report_stall(TimePoint now) {
  stall_cause_ = stall_detector_.update_cause(now, keyframes_.is_required());
  if (stall_cause_ && now >= next_report_time_) {
    next_report_time_ = now + kStallReportInterval;
    const auto cause = static_cast<std::uint64_t>(*stall_cause_);
    // The next report repeats one that is refused or lost.
    (void)send_message(encode_frame_message({MessageType::stall_report, cause}),
                       {.lifetime = kMaxLifetime});
  }
}

std::optional<std::uint64_t> FrameSender::update_bitrate(bool is_keyframe_due) {
  const auto peer = find_channel_peer(client_, settings_);
  if (!bitrate_controller_ || !peer) {
    return std::nullopt;
  }
  const SendRate share = client_.request_rate_share(*peer, bitrate_controller_->get_demand());
  output_meter_.update_rate(client_.get_time(), share.bits_per_second,
                            bitrate_controller_->get_demand());
  return bitrate_controller_->handle_share(client_.get_time(), share, is_keyframe_due);
}

}  // namespace mpdgram::gstreamer
