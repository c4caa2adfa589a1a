#pragma once

#include <optional>

#include "base/duration_math.h"
#include "lab/emulation/network_config.h"
#include "lab/emulation/trace.h"
#include "lab/emulation/traffic_period.h"
#include "lab/emulation/units.h"

namespace mpdgram::emulation {

/// The conditions on one direction of a link as a function of time: its schedule combined with its
/// trace and its handovers. Immutable, so the stages of a link can share it across threads.
class LinkConditions {
 public:
  struct Sample {
    const LinkParameters& parameters;
    // These three are from the trace if it has the column, and otherwise from `parameters`.
    Segment<double> bits_per_second;
    Duration delay;
    double loss_ratio;
    TimePoint handover_end = TimePoint::min();  ///< Of the latest handover that has started.

    /// Returns the bytes that the access queue and a shaper's bucket hold together.
    [[nodiscard]] double get_queue_capacity() const {
      return parameters.queue_bytes + parameters.shaper_burst_bytes;
    }
    /// A shaper's packets depart earlier by the time that its bucket takes to fill.
    [[nodiscard]] Duration get_shaper_lead() const {
      return from_seconds(parameters.shaper_burst_bytes * kBitsPerByte /
                          std::max(bits_per_second.value, 1e3));
    }
  };

  /// `schedule` and `period` must outlive this object. Traces have position 0 at `trace_origin`.
  LinkConditions(const Schedule<LinkParameters>& schedule, const TrafficPeriod& period,
                 TimePoint trace_origin, std::uint64_t handover_seed)
      : schedule_(&schedule),
        period_(&period),
        trace_origin_(trace_origin),
        handover_seed_(handover_seed) {}

  [[nodiscard]] Sample get_sample(TimePoint time) const {
    const auto [parameters, end] = period_->find_segment(*schedule_, time);
    Sample sample{
        parameters, {parameters.bits_per_second, end}, parameters.delay, parameters.loss_ratio};
    if (parameters.trace) {
      const auto [values, remaining] = parameters.trace->get_sample(time - trace_origin_);
      if (values.bits_per_second) {
        sample.bits_per_second = {*values.bits_per_second, std::min(end, time + remaining)};
      }
      sample.delay = values.delay.value_or(sample.delay);
      sample.loss_ratio = values.loss_ratio.value_or(sample.loss_ratio);
    }
    if (parameters.modem.handover_interval > Duration{}) {
      apply_handovers(time, sample);
    }
    return sample;
  }

  /// Returns the first time in [`start`, `end`] at which the link has a failure at `location`.
  [[nodiscard]] std::optional<TimePoint> find_failure(FailureLocation location, TimePoint start,
                                                      TimePoint end) const {
    while (start <= end) {
      const auto segment = period_->find_segment(*schedule_, start);
      if (segment.value.state != LinkState::up && segment.value.failure_location == location) {
        return start;
      }
      start = segment.end;
    }
    return std::nullopt;
  }

 private:
  void apply_handovers(TimePoint time, Sample& sample) const;

  const Schedule<LinkParameters>* schedule_;
  const TrafficPeriod* period_;
  TimePoint trace_origin_;
  std::uint64_t handover_seed_;
};

}  // namespace mpdgram::emulation
