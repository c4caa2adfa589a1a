#include "bindings/gstreamer/timestamp_lag.h"

#include <algorithm>

#include "bindings/gstreamer/upstream_pad.h"

namespace mpdgram::gstreamer {
namespace {

Owned<GstPad> find_first_pad(GstPad* sink_pad) {
  Owned<GstPad> pad{GST_PAD(gst_object_ref(sink_pad))};
  for (Owned<GstPad> source_pad{gst_pad_get_peer(sink_pad)}; source_pad;) {
    pad = std::move(source_pad);
    source_pad = get_upstream_pad(pad.get());
  }
  return pad;
}

Duration measure_lag(GstPad* pad, GstBuffer* buffer) {
  const Owned<GstElement> element{gst_pad_get_parent_element(pad)};
  GstEvent* const event = gst_pad_get_sticky_event(pad, GST_EVENT_SEGMENT, 0);
  if (event == nullptr) {
    return Duration::max();
  }
  const GstSegment* segment = nullptr;
  gst_event_parse_segment(event, &segment);
  const auto time = to_running_time(*segment, GST_BUFFER_DTS_OR_PTS(buffer));
  gst_event_unref(event);
  const GstClockTime now =
      element ? gst_element_get_current_running_time(element.get()) : GST_CLOCK_TIME_NONE;
  return time && GST_CLOCK_TIME_IS_VALID(now) ? std::max(Duration{now} - *time, Duration::zero())
                                              : Duration::max();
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

TimestampLagMeter::TimestampLagMeter(GstPad* sink_pad)
    : pad_(find_first_pad(sink_pad)),
      probe_id_(gst_pad_add_probe(
          pad_.get(), GST_PAD_PROBE_TYPE_BUFFER,
          [](GstPad* pad, GstPadProbeInfo* info, gpointer data) {
            **static_cast<LagPointer*>(data) = measure_lag(pad, GST_PAD_PROBE_INFO_BUFFER(info));
            return GST_PAD_PROBE_OK;
          },
          new LagPointer{lag_}, [](gpointer data) { delete static_cast<LagPointer*>(data); })) {}

TimestampLagMeter::~TimestampLagMeter() { gst_pad_remove_probe(pad_.get(), probe_id_); }

}  // namespace mpdgram::gstreamer
