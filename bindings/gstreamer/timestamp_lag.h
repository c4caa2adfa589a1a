#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>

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
  /// Observes the first pad of the chain of elements that ends at `sink_pad`.
  explicit TimestampLagMeter(GstPad* sink_pad);
  TimestampLagMeter(const TimestampLagMeter&) = delete;
  TimestampLagMeter& operator=(const TimestampLagMeter&) = delete;
  ~TimestampLagMeter();

  /// Returns the lag of the latest buffer, or Duration::max() if it has no timestamp.
  [[nodiscard]] Duration get_lag() const;
  /// Returns false if the chain starts at an element with inputs, so that the lag includes a delay.
  [[nodiscard]] bool is_at_source() const;
  /// Returns by how much the latest buffer was ahead of the clock. It is 0 unless the source is
  /// live, and has had a buffer with `presentation_time`: the pipeline may make other timestamps.
  [[nodiscard]] Duration get_lead(std::optional<Duration> presentation_time) const;

 private:
  /// The probe shares it, because a callback can outlast the removal of the probe.
  struct State {
    void record_buffer(GstPad* pad, GstBuffer* buffer);

    std::mutex mutex;
    Duration lag = Duration::max();
    std::deque<Duration> presentation_times;  ///< As running times.
  };
  using StatePointer = std::shared_ptr<State>;

  StatePointer state_ = std::make_shared<State>();
  Owned<GstPad> pad_;
  gulong probe_id_;
};

}  // namespace mpdgram::gstreamer
