#include "bindings/gstreamer/encoder_input.h"

#include <algorithm>

namespace mpdgram::gstreamer {
namespace {

/// A source that is not live, such as a file, would otherwise lose frames as fast as it reads them.
constexpr int kMaxConsecutiveDrops = 3;

}  // namespace

EncoderInput::EncoderInput(EncoderControl encoder)
    : state_(std::make_shared<State>(std::move(encoder))),
      configured_bitrate_(state_->encoder.get_bitrate()),
      probe_id_(gst_pad_add_probe(
          state_->encoder.get_input_pad(), GST_PAD_PROBE_TYPE_BUFFER,
          [](GstPad*, GstPadProbeInfo*, gpointer data) {
            return (*static_cast<StatePointer*>(data))->handle_frame();
          },
          new StatePointer{state_},
          [](gpointer data) { delete static_cast<StatePointer*>(data); })) {}

EncoderInput::~EncoderInput() {
  gst_pad_remove_probe(state_->encoder.get_input_pad(), probe_id_);
  const std::scoped_lock lock{state_->mutex};
  state_->is_stopped = true;
  state_->encoder.prepare_frame(false);
  state_->detect_bitrate_change();
  if (const std::uint64_t limit = get_bitrate_limit(); limit > 0 || configured_bitrate_ > 0) {
    state_->encoder.set_bitrate(limit > 0 ? limit : configured_bitrate_);
  }
}

void EncoderInput::drop_frames_for(Duration duration) const {
  state_->drop_end_time_us = g_get_monotonic_time() + duration / std::chrono::microseconds{1};
}

void EncoderInput::State::detect_bitrate_change() {
  if (const std::uint64_t current_bitrate = encoder.get_bitrate();
      current_bitrate != expected_bitrate) {
    bitrate_limit = expected_bitrate = current_bitrate;
  }
}

GstPadProbeReturn EncoderInput::State::handle_frame() {
  if (g_get_monotonic_time() < drop_end_time_us && drop_count < kMaxConsecutiveDrops) {
    ++drop_count;
    return GST_PAD_PROBE_DROP;
  }
  drop_count = 0;
  const std::scoped_lock lock{mutex};
  if (is_stopped) {
    return GST_PAD_PROBE_OK;
  }
  detect_bitrate_change();
  if (const std::uint64_t new_bitrate = bitrate.exchange(0); new_bitrate > 0) {
    encoder.set_bitrate(bitrate_limit > 0 ? std::min(new_bitrate, bitrate_limit.load())
                                          : new_bitrate);
    expected_bitrate = encoder.get_bitrate();
  }
  encoder.prepare_frame(is_keyframe_due.exchange(false));
  return GST_PAD_PROBE_OK;
}

}  // namespace mpdgram::gstreamer
