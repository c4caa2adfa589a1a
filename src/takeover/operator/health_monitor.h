#pragma once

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
  /// Counts datagrams that applications offered to the transport, whatever became of them.
  void count_offered(Direction direction, std::uint64_t count);
  void count_missed(Direction direction, std::uint64_t count);
  void attribute_misses(const DropReport& report);
  void set_command_lifetime(Duration lifetime) {
    get_meter(Direction::commands).lifetime = lifetime;
  }
  /// Records a `status` of the selected robot, which arrived with `age_bound`.
  void record_status(const LeaseStatus& status, Duration age_bound, bool is_own_lease);
  void record_reset();
  /// Must be called once per request interval.
  void start_interval();

  /// Leaves `has_duplicate` false.
  [[nodiscard]] TakeoverHealth get_health() const;
  /// Returns the age bound of a small datagram in `direction` after both legs.
  [[nodiscard]] Duration get_base_age(Direction direction) const {
    return (direction == Direction::commands ? commands_ : uplink_).get_base_age();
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

  [[nodiscard]] Meter& get_meter(Direction direction) {
    return direction == Direction::commands ? commands_ : uplink_;
  }
  [[nodiscard]] static DirectionHealth evaluate_meter(const Meter& meter);

  Meter commands_;
  Meter uplink_;
  std::uint64_t reported_missed_count_ = 0;  ///< In the previous status.
  std::uint64_t counted_missed_count_ = 0;
};

}  // namespace mpdgram::takeover
