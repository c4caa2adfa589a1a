#include "bindings/gstreamer/timestamp_lag.h"

#include <algorithm>

#include "bindings/gstreamer/upstream_pad.h"

namespace mpdgram::gstreamer {
namespace {

/// More frames than a pipeline holds.
constexpr std::size_t kMaxFrameCount = 512;

Owned<GstPad> find_first_pad(GstPad* sink_pad) {
  Owned<GstPad> pad{GST_PAD(gst_object_ref(sink_pad))};
  for (Owned<GstPad> source_pad{gst_pad_get_peer(sink_pad)}; source_pad;) {
    pad = std::move(source_pad);
    source_pad = get_upstream_pad(pad.get());
  }
  return pad;
}

}  // namespace

std::optional<Duration> to_running_time(const GstSegment& segment, GstClockTime timestamp) {
  guint64 magnitude = 0;
  const gint sign =
      segment.format == GST_FORMAT_TIME
          ? gst_segment_to_running_time_full(&segment, GST_FORMAT_TIME, timestamp, &magnitude)
          : 0;
  return sign == 0 ? std::nullopt : std::optional{Duration{sign * static_cast<gint64>(magnitude)}};
}

bool is_stream_live(GstPad* source_pad) {
  gboolean is_live = FALSE;
  GstQuery* const query = gst_query_new_latency();
  if (gst_pad_query(source_pad, query) != FALSE) {
    gst_query_parse_latency(query, &is_live, nullptr, nullptr);
  }
  gst_query_unref(query);
  return is_live != FALSE;
}

void TimestampLagMeter::State::record_buffer(GstPad* pad, GstBuffer* buffer) {
  const Owned<GstElement> element{gst_pad_get_parent_element(pad)};
  const GstClockTime now =
      element ? gst_element_get_current_running_time(element.get()) : GST_CLOCK_TIME_NONE;
  GstSegment segment;
  gst_segment_init(&segment, GST_FORMAT_UNDEFINED);
  if (GstEvent* const event = gst_pad_get_sticky_event(pad, GST_EVENT_SEGMENT, 0)) {
    gst_event_copy_segment(event, &segment);
    gst_event_unref(event);
  }
  const auto time = to_running_time(segment, GST_BUFFER_DTS_OR_PTS(buffer));
  const auto presentation_time = to_running_time(segment, GST_BUFFER_PTS(buffer));
  const std::scoped_lock lock{mutex};
  lag = time && GST_CLOCK_TIME_IS_VALID(now) ? Duration{now} - *time : Duration::max();
  if (presentation_time) {
    if (presentation_times.size() == kMaxFrameCount) {
      presentation_times.pop_front();
    }
    presentation_times.push_back(*presentation_time);
  }
}

TimestampLagMeter::TimestampLagMeter(GstPad* sink_pad)
    : pad_(find_first_pad(sink_pad)),
      probe_id_(gst_pad_add_probe(
          pad_.get(), GST_PAD_PROBE_TYPE_BUFFER,
          [](GstPad* pad, GstPadProbeInfo* info, gpointer data) {
            (*static_cast<StatePointer*>(data))
                ->record_buffer(pad, GST_PAD_PROBE_INFO_BUFFER(info));
            return GST_PAD_PROBE_OK;
          },
          new StatePointer{state_},
          [](gpointer data) { delete static_cast<StatePointer*>(data); })) {}

TimestampLagMeter::~TimestampLagMeter() { gst_pad_remove_probe(pad_.get(), probe_id_); }

Duration TimestampLagMeter::get_lag() const {
  const std::scoped_lock lock{state_->mutex};
  return std::max(state_->lag, Duration::zero());
}

bool TimestampLagMeter::is_at_source() const {
  const Owned<GstElement> element{gst_pad_get_parent_element(pad_.get())};
  return element && GST_OBJECT_FLAG_IS_SET(element.get(), GST_ELEMENT_FLAG_SOURCE);
}

Duration TimestampLagMeter::get_lead(std::optional<Duration> presentation_time) const {
  std::unique_lock lock{state_->mutex};
  const Duration lag = state_->lag;
  if (lag >= Duration::zero() || !presentation_time ||
      std::ranges::count(state_->presentation_times, *presentation_time) == 0) {
    return Duration::zero();
  }
  lock.unlock();
  return GST_PAD_IS_SRC(pad_.get()) && is_stream_live(pad_.get()) ? -lag : Duration::zero();
}

}  // namespace mpdgram::gstreamer
