#pragma once

#include <gst/base/gstbasesink.h>

#include <atomic>
#include <mutex>
#include <set>

#include "bindings/gstreamer/element_thread.h"
#include "bindings/gstreamer/encoder_input.h"
#include "bindings/gstreamer/frame_parser.h"
#include "bindings/gstreamer/frame_sender.h"
#include "bindings/gstreamer/pause_history.h"
#include "bindings/gstreamer/pipeline_delay.h"
#include "bindings/gstreamer/stall_warner.h"
#include "bindings/gstreamer/timestamp_lag.h"

namespace mpdgram::gstreamer {

struct SinkSettings : SenderSettings {
  // In bits per second.
  std::uint64_t min_bitrate = 0;
  std::uint64_t max_bitrate = 0;  ///< 0: the encoder's setting.
};

/// The values of the sink's read-only properties.
struct SinkStatus {
  std::atomic<std::uint64_t> target_bitrate = 0;
  std::atomic<Duration> pipeline_delay{};
};

/// Returns the time since `buffer` was due at `element`, which is negative before then.
[[nodiscard]] Duration get_buffer_age(GstBaseSink* element, GstBuffer* buffer);
[[nodiscard]] bool is_upstream_live(GstBaseSink* element);

/// A started mpdgramsink. It connects a FrameSender to the pipeline, and reads the feedback on its
/// own thread, so that a request reaches the encoder before the next frame does.
class Sink {
 public:
  /// The referenced objects must outlive the sink.
  Sink(GstBaseSink* element, std::unique_ptr<Client> client, SinkSettings settings,
       SinkStatus& status);
  Sink(const Sink&) = delete;
  Sink& operator=(const Sink&) = delete;
  ~Sink();

  /// Must precede the other calls.
  [[nodiscard]] Result<void> start_feedback();
  void set_caps(const GstCaps* caps);
  [[nodiscard]] GstFlowReturn send_buffer(GstBuffer* buffer);
  /// The stream may come from another encoder, as behind an input-selector.
  void handle_stream_start() { has_buffer_ = false; }
  void handle_end_of_stream() { has_ended_ = true; }
  void handle_flush();

 private:
  struct FrameAge {
    Duration actual;
    Duration usual;
    Duration lead;  ///< Of the timestamps over the clock. Both ages include it.
  };

  void configure_encoder(const EncoderControl& encoder) const;
  void attach_encoder();
  /// Requires the lock.
  void follow_bitrate_limit();
  /// Returns for how long `buffer` has waited in a paused live pipeline.
  [[nodiscard]] Duration update_paused_duration(GstBuffer* buffer);
  [[nodiscard]] FrameAge update_frame_age(GstBuffer* buffer, Duration paused_duration);
  [[nodiscard]] bool expects_input() const;
  [[nodiscard]] std::uint64_t get_max_bitrate(const EncoderControl* encoder) const;
  void run_feedback_loop(const std::stop_token& stop_token);
  /// Holds the lock only while it asks the sender, because the calls that follow reach the
  /// application. Returns the poll interval.
  Duration process_feedback();
  /// Requires the lock.
  void update_frame_skipping() const;
  // `input` is null without an encoder.
  void request_keyframe(const EncoderInput* input) const;
  void set_bitrate(const EncoderInput* input, std::uint64_t bitrate) const;

  GstBaseSink* element_;
  SinkSettings settings_;
  SinkStatus& status_;
  std::atomic<bool> has_ended_ = false;
  // For the streaming thread.
  std::string caps_;
  std::string coding_format_;  ///< That of `parser_`.
  std::unique_ptr<FrameParser> parser_;
  TimestampLagMeter lag_meter_;
  PipelineDelayEstimator delay_estimator_;
  PauseHistory pauses_;
  Duration previous_lag_{};
  /// Includes earlier encoders, whose settings cannot be restored while they may be running.
  std::set<std::shared_ptr<const EncoderInput>> attached_inputs_;
  bool has_buffer_ = false;
  bool has_warned_of_delay_ = false;

  std::mutex mutex_;  ///< Guards the next six members.
  std::shared_ptr<const EncoderInput> encoder_input_;
  bool restarts_at_change_ = false;
  std::uint64_t bitrate_limit_ = 0;  ///< See EncoderInput::get_bitrate_limit.
  std::unique_ptr<Client> client_;
  FrameSender sender_;
  StallWarner warner_;
  ElementThread feedback_thread_;
};

}  // namespace mpdgram::gstreamer
