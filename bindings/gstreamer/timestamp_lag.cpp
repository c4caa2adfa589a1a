#include "bindings/gstreamer/timestamp_lag.h"

#include <algorithm>
#include <utility>

#include "bindings/gstreamer/upstream_pad.h"

namespace mpdgram::gstreamer {
namespace {

/// More frames than a pipeline holds.
constexpr std::size_t kMaxFrameCount = 512;
/// An element that changes the lag by less keeps its input's timeline, although it may replace
/// timestamps. For videorate, the change is one frame interval.
constexpr Duration kMaxTimelineShift = std::chrono::milliseconds{150};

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

Duration TimestampLagMeter::State::get_lag() {
  const std::scoped_lock lock{mutex};
  return lag;
}

std::optional<Duration> TimestampLagMeter::State::get_latest_time() {
  const std::scoped_lock lock{mutex};
  return presentation_times.empty() ? std::nullopt : std::optional{presentation_times.back()};
}

TimestampLagMeter::TimestampLagMeter(GstPad* sink_pad) {
  for (Owned<GstPad> pad{gst_pad_get_peer(sink_pad)}; pad;
       pad = get_upstream_pad(probes_.back().pad.get())) {
    add_probe(std::exchange(pad, nullptr));
  }
  if (probes_.empty()) {
    add_probe(Owned<GstPad>{GST_PAD(gst_object_ref(sink_pad))});
  }
  std::ranges::reverse(probes_);
}

TimestampLagMeter::~TimestampLagMeter() {
  for (const Probe& probe : probes_) {
    gst_pad_remove_probe(probe.pad.get(), probe.id);
  }
}

void TimestampLagMeter::add_probe(Owned<GstPad> source_pad) {
  Probe& probe = probes_.emplace_back(Probe{std::move(source_pad), std::make_shared<State>()});
  probe.id = gst_pad_add_probe(
      probe.pad.get(), GST_PAD_PROBE_TYPE_BUFFER,
      [](GstPad* pad, GstPadProbeInfo* info, gpointer data) {
        (*static_cast<StatePointer*>(data))->record_buffer(pad, GST_PAD_PROBE_INFO_BUFFER(info));
        return GST_PAD_PROBE_OK;
      },
      new StatePointer{probe.state},
      [](gpointer data) { delete static_cast<StatePointer*>(data); });
}

Duration TimestampLagMeter::get_lag() const {
  return std::max(probes_.front().state->get_lag(), Duration::zero());
}

bool TimestampLagMeter::is_at_source() const {
  const Owned<GstElement> element{gst_pad_get_parent_element(probes_.front().pad.get())};
  return element && GST_OBJECT_FLAG_IS_SET(element.get(), GST_ELEMENT_FLAG_SOURCE);
}

const TimestampLagMeter::Probe* TimestampLagMeter::find_origin(
    std::optional<Duration> presentation_time) const {
  const auto origin = std::ranges::find_if(probes_, [&](const Probe& probe) {
    const std::scoped_lock lock{probe.state->mutex};
    return presentation_time &&
           std::ranges::count(probe.state->presentation_times, *presentation_time) > 0;
  });
  return origin == probes_.end() ? nullptr : &*origin;
}

Duration TimestampLagMeter::get_lead(std::optional<Duration> presentation_time) const {
  const Probe* origin = find_origin(presentation_time);
  if (origin == nullptr) {
    return Duration::zero();
  }
  while (origin != probes_.data()) {
    State& input = *std::prev(origin)->state;
    const auto [least_lag, greatest_lag] = std::minmax({input.get_lag(), origin->state->get_lag()});
    const Probe* const input_origin = find_origin(input.get_latest_time());
    if (greatest_lag == Duration::max() || greatest_lag - least_lag > kMaxTimelineShift ||
        input_origin == nullptr || input_origin >= origin) {
      break;
    }
    origin = input_origin;
  }
  const Duration lag = origin->state->get_lag();
  GstPad* const pad = origin->pad.get();
  return lag < Duration::zero() && GST_PAD_IS_SRC(pad) && is_stream_live(pad) ? -lag
                                                                              : Duration::zero();
}

}  // namespace mpdgram::gstreamer
