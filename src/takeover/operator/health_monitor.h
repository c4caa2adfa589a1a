#pragma once

#include <algorithm>
#include <array>

#include <boost/circular_buffer.hpp>

#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Measures a takeover's TakeoverHealth at the operator.
///
/// Misses are counted end to end, so they include every place at which a datagram can disappear.
/// Drop reports only attribute them to causes and legs.
class HealthMonitor {
 public:
  /// Counts datagrams that applications offered to the transport, whatever became of them, and
  /// misses of these or of earlier ones.
  void count_datagrams(Direction direction, std::uint64_t offered_count,
                       std::uint64_t missed_count);
  void attribute_misses(const DropReport& report);
  void set_command_lifetime(Duration lifetime) { commands_.lifetime = lifetime; }
  /// Records a `status` of the selected robot, which arrived with `age_bound`.
  void record_status(const LeaseStatus& status, Duration age_bound, bool is_own_lease);
  void record_reset();
  /// Must be called once per request interval.
  void start_interval();

  /// Leaves `has_duplicate` false.
  [[nodiscard]] TakeoverHealth get_health() const;
  /// Returns the age bound of a small command after both legs.
  [[nodiscard]] Duration get_command_age() const { return commands_.get_base_age(); }
  /// Returns true if both that age and `operator_rtt` exceed the lifetime of the latest commands.
  /// They are then late at this gateway whatever the robot's own delay is.
  [[nodiscard]] bool is_operator_leg_too_slow(Duration operator_rtt) const {
    return std::min(get_command_age(), operator_rtt) > commands_.lifetime;
  }

 private:
  struct Interval {
    std::uint64_t offered_count = 0;
    std::uint64_t missed_count = 0;
    std::array<std::uint64_t, kMissCauseCount> cause_counts{};
    bool has_reset = false;
  };
  static constexpr std::size_t kIntervalCount = 50;
  static constexpr std::size_t kAgeSampleCount = 5;

  struct Meter {
    boost::circular_buffer<Interval> intervals{kIntervalCount, Interval{}};
    Duration lifetime = kDefaultLifetime;
    boost::circular_buffer<Duration> age_bounds{kAgeSampleCount};

    [[nodiscard]] Duration get_base_age() const;
  };

  [[nodiscard]] Interval& get_interval(Direction direction) {
    return (direction == Direction::commands ? commands_ : uplink_).intervals.back();
  }
  [[nodiscard]] static DirectionHealth evaluate_meter(const Meter& meter);

  Meter commands_;
  Meter uplink_;
  std::uint64_t gap_count_ = 0;  ///< Of the commands, in the previous status.
};

}  // namespace mpdgram::takeover
