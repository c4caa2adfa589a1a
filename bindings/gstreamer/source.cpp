#include "bindings/gstreamer/source.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStallCheckInterval = 250ms;
/// The sum of a datagram's age bound and remaining lifetime varies by less than this.
constexpr Duration kLifetimeTolerance = 5ms;

/// A sink that waits for a buffer's timestamp plus the latency also blocks the source. The drift
/// and the latency together are one lifetime, so that the next frame does not expire meanwhile.
Duration get_max_drift(Duration lifetime) { return lifetime / 3; }

}  // namespace

Duration Source::get_latency() const {
  return gst_base_src_get_do_timestamp(element_) != FALSE
             ? Duration::zero()
             : lifetime_.load() - get_max_drift(lifetime_);
}

bool Source::start_receiver() {
  client_ = open_channel_client(GST_ELEMENT(element_), settings_);
  if (client_) {
    receiver_.emplace(*client_, settings_);
    timestamps_ = {};
    descriptor_.fd = client_->get_descriptor();
    gst_poll_add_fd(poll_.get(), &descriptor_);
    gst_poll_fd_ctl_read(poll_.get(), &descriptor_, TRUE);
  }
  return client_ != nullptr;
}

void Source::stop_receiver() {
  gst_poll_remove_fd(poll_.get(), &descriptor_);
  receiver_.reset();
  client_.reset();
}

GstFlowReturn Source::wait_for_buffer(GstBuffer** buffer) {
  StallWarner warner;
  TimePoint check_time = client_->get_time() + FrameReceiver::kStallDuration;
  while (gst_poll_wait(poll_.get(), kStallCheckInterval.count()) >= 0 || errno != EBUSY) {
    if (const auto frame = receiver_->receive_frame()) {
      if (frame->new_caps && gst_base_src_set_caps(element_, frame->new_caps.get()) == FALSE) {
        return GST_FLOW_NOT_NEGOTIATED;
      }
      *buffer = make_buffer(*frame);
      return GST_FLOW_OK;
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

GstBuffer* Source::make_buffer(const ReceivedFrame& frame) {
  const FrameMessage& message = frame.message;
  const Payload preamble = frame.is_discontinuous ? message.preamble : Payload{};
  GstBuffer* const buffer = gst_buffer_new_and_alloc(preamble.size() + message.frame.size());
  for (gsize offset = 0; const Payload bytes : {preamble, message.frame}) {
    offset += bytes.empty() ? 0 : gst_buffer_fill(buffer, offset, bytes.data(), bytes.size());
  }
  if (message.type == MessageType::delta_frame) {
    GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT);
  }
  if (frame.is_discontinuous) {
    GST_BUFFER_FLAG_SET(buffer, GST_BUFFER_FLAG_DISCONT);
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
