#pragma once

#include <deque>
#include <map>

#include "bindings/gstreamer/bitrate_controller.h"
#include "bindings/gstreamer/channel_client.h"
#include "bindings/gstreamer/frame_parser.h"
#include "bindings/gstreamer/keyframe_scheduler.h"
#include "bindings/gstreamer/output_meter.h"
#include "bindings/gstreamer/stall_detector.h"
#include "bindings/gstreamer/video_types.h"

namespace mpdgram::gstreamer {

struct SenderSettings : ChannelSettings {
  Priority priority = Priority::low;
  Duration lifetime{};
  Duration min_keyframe_interval{};
  bool sends_only_when_watched = false;
  bool sends_slices = false;
};

struct EncoderRequests {
  std::optional<std::uint64_t> bitrate;  ///< In bits per second.
  bool is_keyframe_due = false;
};

/// Sends frames, and turns the transport's feedback into requests to the encoder. It has no thread
/// or clock of its own.
class FrameSender {
 public:
  /// `client` must outlive the sender. `first_frame_number` should differ between
  /// senders, so that a receiver never takes the frame of one for the reference of another's.
  FrameSender(Client& client, const SenderSettings& settings, std::uint64_t first_frame_number);

  void start_rate_control(const BitrateController& controller) { bitrate_controller_ = controller; }
  /// Numbers and sends `message`, of whose lifetime `age` has passed. Once a reference frame is
  /// refused, the frames up to the next keyframe are useless, and are not sent.
  /// With `sends_slices`, a frame is split as its `layout` allows.
  void send_frame(FrameMessage message, Duration age, const SliceLayout& layout = {});
  /// Frames may be missing before the next call of send_frame, so it is useless unless a keyframe.
  void handle_discontinuity();
  /// The pipeline is playing, so a lack of frames is a stall.
  void expect_input() { stall_detector_.expect_input(client_.get_time()); }
  /// No frame is expected until the next call of send_frame.
  void handle_pause() { stall_detector_.suspend_input_timeout(); }

  /// Call it when the client's descriptor is readable, and within get_poll_interval.
  [[nodiscard]] EncoderRequests process_feedback();
  [[nodiscard]] Duration get_poll_interval() const;
  /// Returns for how long the encoder should get no input, if positive.
  [[nodiscard]] Duration get_skip_duration() const;
  /// Returns why the viewer has had no picture for some time, if so.
  [[nodiscard]] std::optional<StallCause> get_stall_cause() const { return stall_cause_; }
  /// Whether a keyframe was required recently, and none is known to have arrived since.
  [[nodiscard]] bool is_recovering() const { return stall_detector_.is_recovering(); }

 private:
  struct FrameIdentity {
    std::uint64_t number = 0;
    bool is_keyframe = false;
    bool is_reference = true;
  };
  /// A frame of which no byte has been transmitted.
  struct QueuedFrame {
    FrameIdentity identity;
    TimePoint start_time;  ///< Of the lifetime.
    std::vector<std::vector<std::byte>> messages;
  };
  struct SentFrame {
    FrameIdentity identity;
    std::size_t message_count = 0;
    std::size_t lost_count = 0;
    std::size_t delivered_count = 0;
    bool is_refused = false;
  };

  [[nodiscard]] bool is_suspended() const {
    return settings_.sends_only_when_watched && !is_watched_;
  }
  void send_queued_frames();
  [[nodiscard]] SendResult send_messages(Batch messages, SendOptions options);
  /// Calls `visit` with each frame among the `count` sends from `first_send_id`, and with the
  /// number of its messages among them.
  template <typename Visitor>
  void visit_sent_frames(SendId first_send_id, std::uint64_t count, Visitor visit);
  void read_feedback();
  void handle_event(Epoch epoch, const EventDetail& event);
  void handle_outcome(SentFrame& frame, std::size_t message_count, const OutcomeReport& report);
  void handle_refusal(const FrameIdentity& frame, RefusalReason reason);
  void handle_loss(SentFrame& frame, std::size_t message_count);
  void handle_failed_keyframe(StallCause cause);
  void report_stall(TimePoint now);
  [[nodiscard]] std::optional<std::uint64_t> update_bitrate(bool is_keyframe_due);

  Client& client_;
  SenderSettings settings_;
  KeyframeScheduler keyframes_;
  OutputMeter output_meter_;
  StallDetector stall_detector_;
  std::optional<BitrateController> bitrate_controller_;
  std::deque<QueuedFrame> queue_;
  std::map<SendId, SentFrame> sent_frames_;  ///< The latest ones, by their last message.
  std::uint64_t next_frame_number_;
  std::uint64_t reference_number_ = 0;
  bool has_references_ = false;  ///< Whether the references of the next delta frame were accepted.
  bool is_watched_ = true;       ///< Until the daemon knows.
  bool has_input_ = false;
  Epoch epoch_ = 0;  ///< Of the latest Connected.
  std::optional<StallCause> stall_cause_;
  TimePoint next_report_time_ = TimePoint::min();
};

}  // namespace mpdgram::gstreamer
