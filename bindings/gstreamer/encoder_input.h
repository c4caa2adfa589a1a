#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "bindings/gstreamer/encoder_control.h"
#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// Takes requests from any thread, and carries them out between two frames, on the thread that
/// feeds the encoder. av1enc corrupts its stream if its bit rate changes during a frame.
class EncoderInput {
 public:
  /// Returns the input of `encoder`, which all sinks behind it share. Otherwise each would take the
  /// others' changes of the bit rate for those of the application.
  [[nodiscard]] static std::shared_ptr<const EncoderInput> attach(EncoderControl encoder);

  explicit EncoderInput(EncoderControl encoder);
  EncoderInput(const EncoderInput&) = delete;
  EncoderInput& operator=(const EncoderInput&) = delete;
  /// Restores the encoder's own settings, which the next start reads again.
  ~EncoderInput();

  /// Returns the encoder's bit rate before any sink changed it.
  [[nodiscard]] std::uint64_t get_configured_bitrate() const { return configured_bitrate_; }
  /// Returns the bit rate that the application has set on the running encoder, or 0 if it has not.
  [[nodiscard]] std::uint64_t get_bitrate_limit() const { return state_->bitrate_limit; }
  void set_bitrate(std::uint64_t bitrate) const { state_->bitrate = bitrate; }
  void request_keyframe() const { state_->is_keyframe_due = true; }
  /// Drops raw frames, which lowers the frame rate, whereas dropping an encoded frame freezes the
  /// picture. Replaces the previous call. At least one frame in four passes.
  void drop_frames_for(Duration duration) const;

 private:
  /// The probe shares it, because a callback can outlast the removal of the probe.
  struct State {
    explicit State(EncoderControl control) : encoder(std::move(control)) {}
    [[nodiscard]] GstPadProbeReturn handle_frame();
    [[nodiscard]] GstPadProbeReturn handle_event(GstEvent* event);
    void detect_bitrate_change();

    std::mutex mutex;  ///< Guards the next four members.
    EncoderControl encoder;
    std::uint64_t expected_bitrate = encoder.get_bitrate();
    bool is_stopped = false;
    bool has_restarted = false;  ///< Or will have, once it has got the current frame.
    std::atomic<std::uint64_t> bitrate_limit = 0;
    std::atomic<std::uint64_t> bitrate = 0;  ///< 0: no change is pending.
    std::atomic<bool> is_keyframe_due = false;
    std::atomic<gint64> drop_end_time_us = 0;
    int drop_count = 0;
  };
  using StatePointer = std::shared_ptr<State>;

  StatePointer state_;
  std::uint64_t configured_bitrate_;
  gulong probe_id_;
};

}  // namespace mpdgram::gstreamer
