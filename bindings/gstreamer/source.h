#pragma once

#include <gst/base/gstbasesrc.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "bindings/gstreamer/element_thread.h"
#include "bindings/gstreamer/frame_receiver.h"
#include "bindings/gstreamer/stall_warner.h"
#include "bindings/gstreamer/timestamp_mapper.h"

namespace mpdgram::gstreamer {

/// The C++ part of an mpdgramsrc. It turns the frames of a FrameReceiver into buffers.
class Source {
 public:
  explicit Source(GstBaseSrc* element) : element_(element) {}

  [[nodiscard]] ReceiverSettings& get_settings() { return settings_; }
  [[nodiscard]] Duration get_pipeline_delay() const { return pipeline_delay_; }
  /// Returns how long after its timestamp a synchronized sink should show a buffer.
  [[nodiscard]] Duration get_latency() const;

  [[nodiscard]] bool start_receiver();
  void stop_receiver();
  void set_flushing(bool is_flushing) { gst_poll_set_flushing(poll_.get(), is_flushing); }
  /// The decoder has lost its references.
  void handle_flush() { is_flushed_ = true; }
  /// `latency` is how long after its timestamp a buffer is shown, or 0 without a synchronized sink.
  void set_display_latency(Duration latency) { display_latency_ = latency; }
  [[nodiscard]] GstFlowReturn wait_for_buffer(GstBuffer** buffer);

 private:
  struct QueuedBuffer {
    Owned<GstBuffer> buffer;
    Owned<GstCaps> new_caps;
    /// The frame's deadline, or the time at which a synchronized sink shows it if that is later.
    TimePoint expiry_time;
  };

  [[nodiscard]] Result<void> adopt_client(std::unique_ptr<Client> client);
  /// Detaches if a lease refuses the requests for a keyframe, because a driven robot makes one for
  /// each new reader. Returns false after it has posted an error.
  [[nodiscard]] bool update_attachment();
  /// Attaches again if there is no client. A full daemon refuses that until it has noticed the end
  /// of the previous one. Returns false if the element is flushing.
  [[nodiscard]] bool wait_for_client();
  [[nodiscard]] Duration get_poll_timeout() const;
  [[nodiscard]] GstFlowReturn pop_buffer(GstBuffer** buffer);
  /// Returns false if the receiver has no frame.
  bool enqueue_frame();
  [[nodiscard]] bool has_expired_buffer() const;
  /// Receives while a synchronized sink blocks the streaming thread, so that no frame expires.
  void run_prefetch_loop(const std::stop_token& stop_token);
  [[nodiscard]] GstBuffer* make_buffer(const ReceivedFrame& frame);
  void set_timestamps(GstBuffer* buffer, const ReceivedFrame& frame);

  GstBaseSrc* element_;
  ReceiverSettings settings_;
  Owned<GstCaps> unix_time_caps_{gst_caps_new_empty_simple("timestamp/x-unix")};
  Owned<GstPoll> poll_{gst_poll_new(TRUE)};
  GstPollFD descriptor_ = GST_POLL_FD_INIT;
  std::mutex mutex_;  ///< Guards the next six members.
  std::deque<QueuedBuffer> queue_;
  std::unique_ptr<Client> client_;
  std::optional<FrameReceiver> receiver_;
  TimestampMapper timestamps_;
  TimePoint reattach_time_;         ///< The earliest.
  TimePoint reattach_refill_time_;  ///< From then on, a whole burst of attachments is allowed.
  std::atomic<Duration> pipeline_delay_{};
  std::atomic<Duration> lifetime_{kDefaultLifetime};  ///< The longest of any frame.
  std::atomic<Duration> display_latency_{};
  std::atomic<bool> is_flushed_ = false;
  ElementThread prefetch_thread_;
};

}  // namespace mpdgram::gstreamer
