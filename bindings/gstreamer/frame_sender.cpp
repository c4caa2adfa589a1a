#include "bindings/gstreamer/frame_sender.h"

#include <poll.h>

namespace mpdgram::gstreamer {
namespace {

/// Shorter than the time between frames.
constexpr int kRateQueryIntervalMs = 15;

}  // namespace

FrameSender::FrameSender(std::unique_ptr<Client> client, SenderSettings settings,
                         EncoderCallbacks callbacks)
    : settings_(std::move(settings)),
      callbacks_(std::move(callbacks)),
      client_(std::move(client)),
      keyframes_(settings_.min_keyframe_interval),
      feedback_thread_(std::bind_front(&FrameSender::run_feedback_loop, this)) {}

void FrameSender::start_rate_control(const BitrateController& controller) {
  const std::scoped_lock lock{mutex_};
  bitrate_controller_ = controller;
}

std::optional<RefusalReason> FrameSender::send_frame(FrameMessage message, Duration age) {
  const TimePoint capture_time = client_->get_time() - age;
  std::unique_lock lock{mutex_};
  if (message.type == MessageType::keyframe || !refusal_reason_) {
    refusal_reason_ = offer_frame(message, capture_time);
  }
  const auto refusal_reason = refusal_reason_;
  if (refusal_reason) {
    keyframes_.require_keyframe();
  }
  control_encoder(std::move(lock), std::nullopt);
  return refusal_reason;
}

std::optional<RefusalReason> FrameSender::offer_frame(FrameMessage message,
                                                      TimePoint capture_time) {
  const auto peer = find_channel_peer(*client_, settings_);
  if (!peer) {
    return RefusalReason::not_connected;
  }
  message.frame_number = next_frame_number_++;
  const SendResult result =
      client_->send(*peer, encode_frame_message(message),
                    {settings_.channel, settings_.priority, settings_.lifetime, capture_time});
  GST_LOG("channel %d: frame %" G_GUINT64_FORMAT " of type %d and %zu bytes: %s", settings_.channel,
          message.frame_number, static_cast<int>(message.type), message.frame.size(),
          result ? "accepted" : to_string(result.error().reason).data());
  if (!result) {
    return result.error().reason;
  }
  if (message.type == MessageType::keyframe) {
    keyframes_.handle_sent_keyframe(message.frame_number);
  }
  return std::nullopt;
}

void FrameSender::run_feedback_loop(const std::stop_token& stop_token) {
  pollfd request{.fd = client_->get_descriptor(), .events = POLLIN};
  while (!stop_token.stop_requested()) {
    poll(&request, 1, kRateQueryIntervalMs);
    std::unique_lock lock{mutex_};
    read_feedback();
    const auto bitrate = update_bitrate();
    control_encoder(std::move(lock), bitrate);
  }
}

void FrameSender::control_encoder(std::unique_lock<std::mutex> lock,
                                  std::optional<std::uint64_t> bitrate) {
  const bool is_keyframe_due = keyframes_.poll_request(client_->get_time());
  lock.unlock();
  if (bitrate) {
    callbacks_.set_bitrate(*bitrate);
  }
  if (is_keyframe_due) {
    callbacks_.request_keyframe();
  }
}

void FrameSender::read_feedback() {
  client_->process();
  while (const auto datagram = client_->receive()) {
    const auto message = decode_frame_message(datagram->payload);
    if (message && message->type == MessageType::keyframe_request) {
      keyframes_.handle_lost_frame(message->frame_number);
    }
  }
  while (const auto event = client_->poll_event()) {
    handle_event(event->detail);
  }
}

void FrameSender::handle_event(const EventDetail& event) {
  // The outcome `unknown` is no sign of a loss: every frame has it while nobody is watching.
  if (const auto* report = std::get_if<OutcomeReport>(&event);
      report != nullptr && report->outcome == Outcome::refused) {
    keyframes_.handle_lost_frame(report->first_send_id + (report->count - 1));
  } else if (const auto* hint = std::get_if<LossHint>(&event)) {
    keyframes_.handle_lost_frame(hint->first_send_id + (hint->count - 1));
  } else if (std::holds_alternative<Connected>(event) || std::holds_alternative<Reset>(event) ||
             std::holds_alternative<LeaseChange>(event)) {
    keyframes_.require_keyframe();
  }
}

std::optional<std::uint64_t> FrameSender::update_bitrate() {
  const auto peer = find_channel_peer(*client_, settings_);
  if (!bitrate_controller_ || !peer) {
    return std::nullopt;
  }
  const SendRate share = client_->request_rate_share(*peer, bitrate_controller_->get_demand());
  return bitrate_controller_->handle_share(client_->get_time(), share);
}

}  // namespace mpdgram::gstreamer
