#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "lab/emulation/network_config.h"
#include "lab/emulation/network_statistics.h"

namespace mpdgram::emulation {

/// A value, and the time until which it is constant.
template <typename Value>
struct Segment {
  Value value;
  TimePoint end;
};

/// Relates the model's clock to the start of traffic, from which schedules and statistics count.
/// Until the start is known, every schedule has its initial value. Thread-safe.
class TrafficPeriod {
 public:
  TrafficPeriod(Duration warmup, Duration duration) : warmup_(warmup), duration_(duration) {}

  void set_start(TimePoint start) { start_ = start; }

  /// Returns the time that is `offset` after the start of traffic, or kNever if that is unknown.
  [[nodiscard]] TimePoint get_time(Duration offset) const {
    const TimePoint start = start_;
    return start == kNever ? kNever : start + offset;
  }

  [[nodiscard]] TimePoint get_measurement_start() const { return get_time(warmup_); }
  [[nodiscard]] TimePoint get_end() const { return get_time(duration_); }
  [[nodiscard]] bool is_measured(TimePoint time) const {
    return time >= get_measurement_start() && time < get_end();
  }

  /// Returns the index of `time` in a timeline, or nothing before the start and after the end.
  [[nodiscard]] std::optional<std::size_t> find_interval(TimePoint time) const {
    const TimePoint start = start_;
    if (time < start || time >= get_end()) {
      return std::nullopt;
    }
    return (time - start) / kTimelineInterval;
  }

  template <typename Value>
  [[nodiscard]] Segment<const Value&> find_segment(const Schedule<Value>& schedule,
                                                   TimePoint time) const {
    const TimePoint start = start_;
    const auto& changes = schedule.changes;
    if (start == kNever) {
      return {schedule.initial, kNever};
    }
    const auto next = std::partition_point(changes.begin(), changes.end(), [&](const auto& change) {
      return start + change.time <= time;
    });
    return {next == changes.begin() ? schedule.initial : std::prev(next)->value,
            next == changes.end() ? kNever : start + next->time};
  }

 private:
  Duration warmup_;
  Duration duration_;
  std::atomic<TimePoint> start_{kNever};
};

}  // namespace mpdgram::emulation
