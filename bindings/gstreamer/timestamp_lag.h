#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "bindings/gstreamer/owned_pointer.h"
#include "mpdgram/clock.h"

namespace mpdgram::gstreamer {

/// Returns the running time of `timestamp`, which can be negative for a stream's first frames.
[[nodiscard]] std::optional<Duration> to_running_time(const GstSegment& segment,
                                                      GstClockTime timestamp);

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
  [[nodiscard]] Duration get_lag() const { return *lag_; }

 private:
  /// The probe shares it, because a callback can outlast the removal of the probe.
  using LagPointer = std::shared_ptr<std::atomic<Duration>>;

  LagPointer lag_ = std::make_shared<std::atomic<Duration>>(Duration::max());
  Owned<GstPad> pad_;
  gulong probe_id_;
};

}  // namespace mpdgram::gstreamer
