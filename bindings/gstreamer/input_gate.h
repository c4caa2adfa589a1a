#pragma once

#include <atomic>
#include <memory>

#include "bindings/gstreamer/owned_pointer.h"
#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// Drops raw frames in front of an encoder. That lowers the frame rate, whereas dropping an encoded
/// frame freezes the picture until a keyframe.
class InputGate {
 public:
  explicit InputGate(GstPad* encoder_sink_pad);
  InputGate(const InputGate&) = delete;
  InputGate& operator=(const InputGate&) = delete;
  ~InputGate() { gst_pad_remove_probe(pad_.get(), probe_id_); }

  /// Replaces the previous call. At least one frame in four passes.
  void drop_frames_for(Duration duration) const;

 private:
  /// The probe shares it, because a callback can outlast the removal of the probe.
  struct State {
    std::atomic<gint64> end_time_us = 0;
    int drop_count = 0;
  };
  using StatePointer = std::shared_ptr<State>;

  Owned<GstPad> pad_;
  StatePointer state_ = std::make_shared<State>();
  gulong probe_id_;
};

}  // namespace mpdgram::gstreamer
