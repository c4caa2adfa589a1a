#include "bindings/gstreamer/frame_sender.h"

#include <numeric>
#include <utility>

#include "bindings/gstreamer/video_types.h"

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

/// A viewer conceals the loss of up to this many of a frame's `message_count` messages.
std::size_t get_tolerable_loss(std::size_t message_count) { return message_count / 4; }

}  // namespace

FrameSender::FrameSender(Client& client, const SenderSettings& settings,
                         std::uint64_t first_frame_number)
    : client_(client),
      settings_(settings),
      keyframes_(settings_.min_keyframe_interval),
      next_frame_number_(first_frame_number) {}

void FrameSender::send_frame(FrameMessage message, Duration age, const SliceLayout& layout) {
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
  std::vector<std::vector<std::byte>> messages;
  if (settings_.sends_slices && !layout.slices.empty()) {
    std::ranges::transform(split_frame(message, layout), std::back_inserter(messages),
                           encode_frame_message);
  } else {
    messages.push_back(encode_frame_message(message));
  }
  if (is_keyframe && messages.front().size() > kMaxFrameSize &&
      message.frame.size() <= kMaxFrameSize) {
    queue_.push_back({{message.frame_number},
                      now - age,
                      {encode_frame_message({.type = MessageType::keyframe_header,
                                             .frame_number = message.frame_number,
                                             .caps = std::exchange(message.caps, {}),
                                             .preamble = std::exchange(message.preamble, {})})}});
    message.has_separate_header = true;
    messages = {encode_frame_message(message)};
  }
  queue_.push_back(
      {{message.frame_number, is_keyframe, message.is_reference}, now - age, std::move(messages)});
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
    const std::vector<Payload> batch{frame.messages.begin(), frame.messages.end()};
    const std::size_t size = std::transform_reduce(batch.begin(), batch.end(), std::size_t{0},
                                                   std::plus{}, std::ranges::size);
    const SendResult result =
        send_messages(batch, {.lifetime = settings_.lifetime, .capture_time = frame.start_time});
    GST_LOG("channel %d: %s %" G_GUINT64_FORMAT " of %zu bytes: %s", settings_.channel,
            identity.is_keyframe ? "keyframe" : "frame", identity.number, size,
            result ? "accepted" : to_string(result.error().reason).data());
    if (!result && result.error().reason == RefusalReason::would_block && identity.is_reference &&
        client_.get_time() - frame.start_time < kMaxQueueingShare * settings_.lifetime) {
      return;
    }
    queue_.pop_front();
    if (result) {
      sent_frames_.emplace(*result + (batch.size() - 1), SentFrame{identity, batch.size()});
      output_meter_.add_frame(size);
    } else {
      handle_refusal(identity, result.error().reason);
    }
    if (sent_frames_.size() > kMaxSentFrameCount) {
      sent_frames_.erase(sent_frames_.begin());
    }
  }
}

SendResult FrameSender::send_messages(Batch messages, SendOptions options) {
  const auto peer = find_channel_peer(client_, settings_);
  if (!peer) {
    return tl::unexpected{Refusal{RefusalReason::not_connected}};
  }
  options.channel = settings_.channel;
  options.priority = settings_.priority;
  return client_.send_batch(*peer, messages, options);
}

template <typename Visitor>
void FrameSender::visit_sent_frames(SendId first_send_id, std::uint64_t count, Visitor visit) {
  const SendId end = first_send_id + count;
  for (auto entry = sent_frames_.lower_bound(first_send_id); entry != sent_frames_.end(); ++entry) {
    const SendId frame_end = entry->first + 1;
    const SendId frame_start = frame_end - entry->second.message_count;
    if (frame_start >= end) {
      return;
    }
    visit(entry->second, std::min(end, frame_end) - std::max(first_send_id, frame_start));
  }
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
  }
  if (const auto* report = std::get_if<OutcomeReport>(&event)) {
    visit_sent_frames(
        report->first_send_id, report->count,
        [&](SentFrame& frame, std::size_t count) { handle_outcome(frame, count, *report); });
  } else if (const auto* hint = std::get_if<LossHint>(&event)) {
    visit_sent_frames(hint->first_send_id, hint->count,
                      [&](SentFrame& frame, std::size_t count) { handle_loss(frame, count); });
  } else if (std::holds_alternative<Connected>(event) || std::holds_alternative<Reset>(event) ||
             std::holds_alternative<LeaseChange>(event)) {
    keyframes_.require_keyframe();
    keyframes_.reset_backoff();
  } else if (const auto* readers = std::get_if<ReadChannels>(&event);
             readers != nullptr && epoch == epoch_) {
    is_watched_ = std::ranges::binary_search(readers->channels, settings_.channel);
    // An observer, or a viewer beside a lease, cannot send requests of its own.
    if (std::ranges::binary_search(readers->new_channels, settings_.channel)) {
      keyframes_.require_keyframe();
      keyframes_.reset_backoff();
    }
  } else if (std::holds_alternative<Reachability>(event)) {
    keyframes_.reset_backoff();
  }
}

// The outcome `unknown` is no sign of a loss: every frame has it while nobody is watching.
void FrameSender::handle_outcome(SentFrame& frame, std::size_t message_count,
                                 const OutcomeReport& report) {
  if (report.outcome == Outcome::refused) {
    // The refusals of one frame may come in several reports.
    if (!std::exchange(frame.is_refused, true)) {
      handle_refusal(frame.identity, report.refusal_reason);
    }
  } else if ((report.outcome == Outcome::delivered || report.is_forwarded) &&
             frame.identity.is_keyframe) {
    frame.delivered_count += message_count;
    if (frame.delivered_count + get_tolerable_loss(frame.message_count) >= frame.message_count) {
      stall_detector_.handle_delivered_keyframe();
      keyframes_.reset_backoff();
    }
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

void FrameSender::handle_loss(SentFrame& frame, std::size_t message_count) {
  if (frame.identity.is_reference) {
    keyframes_.handle_lost_frame(frame.identity.number);
  }
  const std::size_t limit = get_tolerable_loss(frame.message_count);
  const std::size_t previous_count =
      std::exchange(frame.lost_count, frame.lost_count + message_count);
  if (frame.identity.is_keyframe && previous_count <= limit && frame.lost_count > limit) {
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
    const std::vector<std::byte> message = encode_frame_message({MessageType::stall_report, cause});
    (void)send_messages(std::array{Payload{message}}, {.lifetime = kMaxLifetime});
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
