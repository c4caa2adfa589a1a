#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "bindings/gstreamer/bitrate_controller.h"
#include "bindings/gstreamer/channel_client.h"
#include "bindings/gstreamer/frame_message.h"
#include "bindings/gstreamer/keyframe_scheduler.h"

namespace mpdgram::gstreamer {

struct SenderSettings : ChannelSettings {
  Priority priority = Priority::low;
  Duration lifetime{};
  Duration min_keyframe_interval{};
};

/// Called from any thread, without a lock.
struct EncoderCallbacks {
  std::function<void()> request_keyframe;
  std::function<void(std::uint64_t bits_per_second)> set_bitrate;
};

/// Sends frames, and turns the transport's feedback into requests to the encoder. It reads the
/// feedback on its own thread, so that a request reaches the encoder before the next frame does.
class FrameSender {
 public:
  FrameSender(std::unique_ptr<Client> client, SenderSettings settings, EncoderCallbacks callbacks);

  /// Starts the calls of `set_bitrate`.
  void start_rate_control(const BitrateController& controller);
  /// Numbers and sends `message`, whose frame was captured `age` ago. After a refusal, delta frames
  /// are useless, and get the same refusal until a keyframe is accepted.
  [[nodiscard]] std::optional<RefusalReason> send_frame(FrameMessage message, Duration age);

 private:
  void run_feedback_loop(const std::stop_token& stop_token);
  /// Releases `lock`, and then makes the callbacks that are due.
  void control_encoder(std::unique_lock<std::mutex> lock, std::optional<std::uint64_t> bitrate);
  // These require the lock.
  void read_feedback();
  void handle_event(const EventDetail& event);
  [[nodiscard]] std::optional<std::uint64_t> update_bitrate();
  [[nodiscard]] std::optional<RefusalReason> offer_frame(FrameMessage message,
                                                         TimePoint capture_time);

  SenderSettings settings_;
  EncoderCallbacks callbacks_;
  std::mutex mutex_;  ///< Guards the members below.
  std::unique_ptr<Client> client_;
  KeyframeScheduler keyframes_;
  std::optional<BitrateController> bitrate_controller_;
  /// Equals the client's next SendId, so that an event names the frame that it is about.
  std::uint64_t next_frame_number_ = 0;
  std::optional<RefusalReason> refusal_reason_;  ///< Of the latest frame.
  std::jthread feedback_thread_;
};

}  // namespace mpdgram::gstreamer
