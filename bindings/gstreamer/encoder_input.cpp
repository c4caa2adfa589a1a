#include "bindings/gstreamer/encoder_input.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

namespace mpdgram::gstreamer {
namespace {

/// A source that is not live, such as a file, would otherwise lose frames as fast as it reads them.
constexpr int kMaxConsecutiveDrops = 3;

/// Trims on GStreamer's thread pool, because the duration grows with the application's heap.
void schedule_heap_trim(GstElement* element) {
  static std::atomic<bool> is_pending = false;
  const auto trim_heap = [](GstElement*, gpointer) {
    malloc_trim(0);
    is_pending = false;
  };
  if (!is_pending.exchange(true)) {
    gst_element_call_async(element, trim_heap, nullptr, nullptr);
  }
}

}  // namespace

std::shared_ptr<const EncoderInput> EncoderInput::attach(EncoderControl encoder) {
  using WeakPointer = std::weak_ptr<const EncoderInput>;
  constexpr const char* kKey = "mpdgram-encoder-input";
  static std::mutex mutex;
  const std::scoped_lock lock{mutex};
  GObject* const pad = G_OBJECT(encoder.get_input_pad());
  const auto* const existing = static_cast<WeakPointer*>(g_object_get_data(pad, kKey));
  auto input = existing != nullptr ? existing->lock() : nullptr;
  if (!input) {
    input = std::make_shared<const EncoderInput>(std::move(encoder));
    g_object_set_data_full(pad, kKey, new WeakPointer{input},
                           [](gpointer data) { delete static_cast<WeakPointer*>(data); });
  }
  return input;
}

EncoderInput::EncoderInput(EncoderControl encoder)
    : state_(std::make_shared<State>(std::move(encoder))),
      configured_bitrate_(state_->encoder.get_bitrate()),
      probe_id_(gst_pad_add_probe(
          state_->encoder.get_input_pad(),
          GstPadProbeType(GST_PAD_PROBE_TYPE_BUFFER | GST_PAD_PROBE_TYPE_EVENT_DOWNSTREAM),
          [](GstPad*, GstPadProbeInfo* info, gpointer data) {
            State& state = **static_cast<StatePointer*>(data);
            return (info->type & GST_PAD_PROBE_TYPE_BUFFER) != 0
                       ? state.handle_frame()
                       : state.handle_event(GST_PAD_PROBE_INFO_EVENT(info));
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
  state_->encoder.restore_max_bitrate();
}

void EncoderInput::drop_frames_for(Duration duration) const {
  state_->drop_end_time_us = g_get_monotonic_time() + duration / std::chrono::microseconds{1};
}

void EncoderInput::State::detect_bitrate_change() {
  if (const std::uint64_t current_bitrate = encoder.get_bitrate();
      current_bitrate != expected_bitrate) {
    bitrate_limit = expected_bitrate = current_bitrate;
    has_restarted |= encoder.get_traits().restarts_at_change;
  }
  encoder.raise_max_bitrate(expected_bitrate);
}

// New caps restart the encoder with its current settings, which must not be those for one frame:
// libaom crashes if it has started without a keyframe interval, and then gets one. Other events
// must not take the lock, because the encoder's signal handlers, which run under it, may send them.
GstPadProbeReturn EncoderInput::State::handle_event(GstEvent* event) {
  if (GST_EVENT_TYPE(event) != GST_EVENT_CAPS) {
    return GST_PAD_PROBE_OK;
  }
  const std::scoped_lock lock{mutex};
  if (!is_stopped) {
    detect_bitrate_change();
    encoder.prepare_frame(false);
    has_restarted = true;
  }
  return GST_PAD_PROBE_OK;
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
  // The new threads of a restarted encoder use other arenas of the allocator, which would each keep
  // a freed copy of its buffers.
  if (std::exchange(has_restarted, false)) {
    schedule_heap_trim(GST_PAD_PARENT(encoder.get_input_pad()));
  }
  detect_bitrate_change();
  if (const std::uint64_t new_bitrate = bitrate.exchange(0); new_bitrate > 0) {
    encoder.set_bitrate(bitrate_limit > 0 ? std::min(new_bitrate, bitrate_limit.load())
                                          : new_bitrate);
    expected_bitrate = encoder.get_bitrate();
    has_restarted |= encoder.get_traits().restarts_at_change;
    encoder.raise_max_bitrate(expected_bitrate);
  }
  encoder.prepare_frame(is_keyframe_due.exchange(false));
  return GST_PAD_PROBE_OK;
}

}  // namespace mpdgram::gstreamer
