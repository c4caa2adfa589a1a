#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "bindings/gstreamer/owned_pointer.h"
#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// Returns the running time of `timestamp`, which can be negative for a stream's first frames.
[[nodiscard]] std::optional<Duration> to_running_time(const GstSegment& segment,
                                                      GstClockTime timestamp);

[[nodiscard]] bool is_stream_live(GstPad* source_pad);

/// Measures how old buffers already are by their timestamps when they enter the pipeline. The rest
/// of a frame's age at the sink is time that it has really spent in the pipeline.
class TimestampLagMeter {
 public:
  /// Observes the source pads of the chain of elements that ends at `sink_pad`.
  explicit TimestampLagMeter(GstPad* sink_pad);
  TimestampLagMeter(const TimestampLagMeter&) = delete;
  TimestampLagMeter& operator=(const TimestampLagMeter&) = delete;
  ~TimestampLagMeter();

  /// Returns the lag of the first pad's latest buffer, or Duration::max() if it has no timestamp.
  [[nodiscard]] Duration get_lag() const;
  /// Returns false if the chain starts at an element with inputs, so that the lag includes a delay.
  [[nodiscard]] bool is_at_source() const;
  /// Returns by how much the latest buffer was ahead of the clock, at the first pad that has the
  /// timeline of the frame with `presentation_time`. It is 0 unless the stream is live there.
  [[nodiscard]] Duration get_lead(std::optional<Duration> presentation_time) const;

 private:
  /// The probe shares it, because a callback can outlast the removal of the probe.
  struct State {
    void record_buffer(GstPad* pad, GstBuffer* buffer);
    [[nodiscard]] Duration get_lag();
    [[nodiscard]] std::optional<Duration> get_latest_time();

    std::mutex mutex;
    Duration lag = Duration::max();
    std::deque<Duration> presentation_times;  ///< As running times.
  };
  using StatePointer = std::shared_ptr<State>;

  struct Probe {
    Owned<GstPad> pad;
    StatePointer state;
    gulong id = 0;
  };

  void add_probe(Owned<GstPad> source_pad);
  /// Returns the first of `probes_` that has had a buffer with `presentation_time`, or null.
  [[nodiscard]] const Probe* find_origin(std::optional<Duration> presentation_time) const;

  std::vector<Probe> probes_;  ///< From upstream to downstream. Not empty.
};

}  // namespace mpdgram::gstreamer
