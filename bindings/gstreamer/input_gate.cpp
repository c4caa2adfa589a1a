#include "bindings/gstreamer/input_gate.h"

namespace mpdgram::gstreamer {
namespace {

/// A source that is not live, such as a file, would otherwise lose frames as fast as it reads them.
constexpr int kMaxConsecutiveDrops = 3;

}  // namespace

InputGate::InputGate(GstPad* encoder_sink_pad)
    : pad_(GST_PAD(gst_object_ref(encoder_sink_pad))),
      probe_id_(gst_pad_add_probe(
          encoder_sink_pad, GST_PAD_PROBE_TYPE_BUFFER,
          [](GstPad*, GstPadProbeInfo*, gpointer data) {
            State& state = **static_cast<StatePointer*>(data);
            const bool should_drop = g_get_monotonic_time() < state.end_time_us &&
                                     state.drop_count < kMaxConsecutiveDrops;
            state.drop_count = should_drop ? state.drop_count + 1 : 0;
            return should_drop ? GST_PAD_PROBE_DROP : GST_PAD_PROBE_OK;
          },
          new StatePointer{state_},
          [](gpointer data) { delete static_cast<StatePointer*>(data); })) {}

void InputGate::drop_frames_for(Duration duration) const {
  state_->end_time_us = g_get_monotonic_time() + duration / std::chrono::microseconds{1};
}

}  // namespace mpdgram::gstreamer
