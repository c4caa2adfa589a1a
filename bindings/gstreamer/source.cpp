#include "bindings/gstreamer/source.h"

#include <functional>
#include <thread>

#include "bindings/gstreamer/elements.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStallCheckInterval = 250ms;
constexpr Duration kPrefetchInterval = 10ms;
/// Each attachment costs the camera of a driven robot a keyframe, so only a few may come quickly.
constexpr Duration kMinReattachInterval = 500ms;
constexpr Duration kSustainedReattachInterval = 10s;
constexpr int kReattachBurstSize = 3;
constexpr Duration kMinAttachRetryDelay = 5ms;
constexpr Duration kMaxAttachRetryDelay = 1s;
constexpr std::size_t kMaxQueuedBufferCount = 256;
/// Limits how long a frame with a wrong timestamp can wait.
constexpr Duration kMaxReorderingDelay = 500ms;
/// The sum of a datagram's age bound and remaining lifetime varies by less than this.
constexpr Duration kLifetimeTolerance = 5ms;

/// The drift and the latency together are one lifetime.
Duration get_max_drift(Duration lifetime) { return lifetime / 3; }

bool is_playing(GstBaseSrc* element) {
  GST_OBJECT_LOCK(element);
  const GstState state = GST_STATE(element);
  GST_OBJECT_UNLOCK(element);
  return state == GST_STATE_PLAYING;
}

}  // namespace

Duration Source::get_latency() const {
  return gst_base_src_get_do_timestamp(element_) != FALSE
             ? Duration::zero()
             : lifetime_.load() - get_max_drift(lifetime_);
}

bool Source::start_receiver() {
  auto client = open_channel_client(GST_ELEMENT(element_), settings_);
  return client && check_result(GST_ELEMENT(element_), adopt_client(std::move(client)));
}

Result<void> Source::adopt_client(std::unique_ptr<Client> client) {
  client_ = std::move(client);
  receiver_.emplace(*client_, settings_);
  timestamps_ = {};
  reattach_time_ =
      std::max(client_->get_time() + kMinReattachInterval,
               reattach_refill_time_ - (kReattachBurstSize - 1) * kSustainedReattachInterval);
  descriptor_.fd = client_->get_descriptor();
  gst_poll_add_fd(poll_.get(), &descriptor_);
  gst_poll_fd_ctl_read(poll_.get(), &descriptor_, TRUE);
  auto result = prefetch_thread_.start(std::bind_front(&Source::run_prefetch_loop, this));
  if (!result) {
    stop_receiver();
  }
  return result;
}

void Source::stop_receiver() {
  prefetch_thread_.stop();
  queue_.clear();
  receiver_.reset();
  if (client_) {
    gst_poll_remove_fd(poll_.get(), &descriptor_);
    client_->close();  // A forked child's copy would otherwise stay attached.
  }
  client_.reset();
}

GstFlowReturn Source::wait_for_buffer(GstBuffer** buffer) {
  const std::scoped_lock lock{mutex_};
  if (!wait_for_client()) {
    return GST_FLOW_FLUSHING;
  }
  StallWarner warner;
  TimePoint check_time = client_->get_time() + FrameReceiver::kStallDuration;
  while (gst_poll_wait(poll_.get(), get_poll_timeout().count()) >= 0 || errno != EBUSY) {
    // In PAUSED, the base class would hold a returned buffer until PLAYING.
    const TimePoint wait_time = client_->get_time();
    if (const GstFlowReturn result = gst_base_src_wait_playing(element_); result != GST_FLOW_OK) {
      return result;
    }
    check_time += client_->get_time() - wait_time;
    if (is_flushed_.exchange(false) || has_expired_buffer()) {
      queue_.clear();
      receiver_->reset_stream();
    }
    if (!queue_.empty() || enqueue_frame()) {
      return pop_buffer(buffer);
    }
    if (!update_attachment()) {
      return GST_FLOW_ERROR;
    }
    if (!wait_for_client()) {
      break;
    }
    if (const TimePoint now = client_->get_time(); now >= check_time) {
      check_time = now + kStallCheckInterval;
      if (const auto text =
              warner.poll_warning(receiver_->find_stall_cause(), *client_, settings_)) {
        post_warning(GST_ELEMENT(element_), *text);
      }
    }
  }
  return GST_FLOW_FLUSHING;
}

Duration Source::get_poll_timeout() const {
  const TimePoint now = client_->get_time();
  return queue_.empty()
             ? std::clamp(receiver_->get_next_timeout(), now, now + kStallCheckInterval) - now
             : 0s;
}

bool Source::update_attachment() {
  if (lacks_robot_name(*client_, settings_)) {
    post_missing_robot_error(GST_ELEMENT(element_));
    return false;
  }
  if (!receiver_->is_request_refused() || client_->get_time() < reattach_time_) {
    return true;
  }
  reattach_refill_time_ =
      std::max(reattach_refill_time_, client_->get_time()) + kSustainedReattachInterval;
  stop_receiver();
  return true;
}

bool Source::wait_for_client() {
  bool has_warned = false;
  for (Duration delay = kMinAttachRetryDelay; !client_;
       delay = std::min(2 * delay, kMaxAttachRetryDelay)) {
    const auto result = open_client(make_client_config(settings_)).and_then([this](auto client) {
      return adopt_client(std::move(client));
    });
    if (result) {
      break;
    }
    if (gst_poll_wait(poll_.get(), delay.count()) < 0 && errno == EBUSY) {
      return false;
    }
    if (delay == kMaxAttachRetryDelay && !std::exchange(has_warned, true)) {
      post_warning(GST_ELEMENT(element_), "No picture on channel " +
                                              std::to_string(settings_.channel) + ". The element " +
                                              result.error().message + ".");
    }
  }
  return true;
}

GstFlowReturn Source::pop_buffer(GstBuffer** buffer) {
  QueuedBuffer next = std::move(queue_.front());
  queue_.pop_front();
  if (next.new_caps && gst_base_src_set_caps(element_, next.new_caps.get()) == FALSE) {
    return GST_FLOW_NOT_NEGOTIATED;
  }
  *buffer = next.buffer.release();
  return GST_FLOW_OK;
}

bool Source::enqueue_frame() {
  auto frame = receiver_->receive_frame();
  if (!frame) {
    return false;
  }
  Owned<GstBuffer> buffer{make_buffer(*frame)};
  Duration remaining_time = frame->lifetime - frame->age_bound;
  if (const Duration latency = display_latency_;
      latency > 0s && GST_BUFFER_PTS_IS_VALID(buffer.get())) {
    const Duration lead{GST_CLOCK_DIFF(gst_element_get_current_running_time(GST_ELEMENT(element_)),
                                       GST_BUFFER_PTS(buffer.get()))};
    remaining_time = std::max(remaining_time, std::min(lead, kMaxReorderingDelay) + latency +
                                                  get_max_drift(frame->lifetime));
  }
  queue_.push_back(
      {std::move(buffer), std::move(frame->new_caps), client_->get_time() + remaining_time});
  return true;
}

bool Source::has_expired_buffer() const {
  return !queue_.empty() && client_->get_time() > queue_.front().expiry_time;
}

void Source::run_prefetch_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kPrefetchInterval);
    // In any other state the base time is stale, so a timestamp would be far in the future.
    if (display_latency_.load() == 0s || !is_playing(element_)) {
      continue;
    }
    // A pipeline that has stalled takes no more frames, so that they do not count as delivered.
    const std::unique_lock lock{mutex_, std::try_to_lock};
    while (lock && !has_expired_buffer() && queue_.size() < kMaxQueuedBufferCount &&
           enqueue_frame()) {
    }
  }
}

GstBuffer* Source::make_buffer(const ReceivedFrame& frame) {
  const FrameMessage& message = frame.message;
  GstBuffer* const buffer =
      gst_buffer_new_and_alloc(message.preamble.size() + message.frame.size());
  for (gsize offset = 0; const Payload bytes : {message.preamble, message.frame}) {
    offset += bytes.empty() ? 0 : gst_buffer_fill(buffer, offset, bytes.data(), bytes.size());
  }
  if (message.type == MessageType::delta_frame) {
    GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT);
  }
  if (frame.is_discontinuous) {
    GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_DISCONT);
  }
  if (frame.is_concealed) {
    mark_as_concealed(buffer);
  }
  if (gst_base_src_get_do_timestamp(element_) == FALSE) {
    set_timestamps(buffer, frame);
  }
  pipeline_delay_ = message.pipeline_delay;
  const Duration capture_time = std::chrono::system_clock::now().time_since_epoch() -
                                frame.age_bound - message.pipeline_delay;
  gst_buffer_add_reference_timestamp_meta(buffer, unix_time_caps_.get(), capture_time.count(),
                                          GST_CLOCK_TIME_NONE);
  return buffer;
}

void Source::set_timestamps(GstBuffer* buffer, const ReceivedFrame& frame) {
  const GstClockTime running_time = gst_element_get_current_running_time(GST_ELEMENT(element_));
  const Duration now{GST_CLOCK_TIME_IS_VALID(running_time) ? running_time : 0};
  FrameMessage message = frame.message;
  if (!message.presentation_time) {
    message.presentation_time = message.decode_time.value_or(now);
  }
  const Duration offset =
      timestamps_.update_offset(message, now - frame.age_bound, get_max_drift(frame.lifetime));
  if (timestamps_.poll_keyframe_request(now - frame.age_bound)) {
    receiver_->request_keyframe(message.frame_number, frame.lifetime);
  }
  GST_BUFFER_PTS(buffer) = (*message.presentation_time + offset).count();
  if (message.decode_time) {
    GST_BUFFER_DTS(buffer) = (*message.decode_time + offset).count();
  }
  if (frame.lifetime > lifetime_.load() + kLifetimeTolerance) {
    lifetime_ = frame.lifetime;
    gst_element_post_message(GST_ELEMENT(element_), gst_message_new_latency(GST_OBJECT(element_)));
  }
}

}  // namespace mpdgram::gstreamer
