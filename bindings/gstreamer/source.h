#pragma once

#include <gst/base/gstbasesrc.h>

#include <atomic>

#include "bindings/gstreamer/frame_receiver.h"
#include "bindings/gstreamer/stall_warner.h"
#include "bindings/gstreamer/timestamp_mapper.h"

namespace mpdgram::gstreamer {

/// The C++ part of an mpdgramsrc. It turns the frames of a FrameReceiver into buffers.
class Source {
 public:
  explicit Source(GstBaseSrc* element) : element_(element) {}

  [[nodiscard]] ChannelSettings& get_settings() { return settings_; }
  [[nodiscard]] Duration get_pipeline_delay() const { return pipeline_delay_; }
  /// Returns how long after its timestamp a synchronized sink should show a buffer.
  [[nodiscard]] Duration get_latency() const;

  [[nodiscard]] bool start_receiver();
  void stop_receiver();
  void set_flushing(bool is_flushing) { gst_poll_set_flushing(poll_.get(), is_flushing); }
  [[nodiscard]] GstFlowReturn wait_for_buffer(GstBuffer** buffer);

 private:
  [[nodiscard]] GstBuffer* make_buffer(const ReceivedFrame& frame);
  void set_timestamps(GstBuffer* buffer, const ReceivedFrame& frame);

  GstBaseSrc* element_;
  ChannelSettings settings_;
  Owned<GstCaps> unix_time_caps_{gst_caps_new_empty_simple("timestamp/x-unix")};
  Owned<GstPoll> poll_{gst_poll_new(TRUE)};
  GstPollFD descriptor_ = GST_POLL_FD_INIT;
  std::unique_ptr<Client> client_;
  std::optional<FrameReceiver> receiver_;
  TimestampMapper timestamps_;
  std::atomic<Duration> pipeline_delay_{};
  std::atomic<Duration> lifetime_{kDefaultLifetime};  ///< The longest of any frame.
};

}  // namespace mpdgram::gstreamer
