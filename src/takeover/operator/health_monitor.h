#pragma once

#include <array>

#include <boost/circular_buffer.hpp>

#include "takeover/control_message.h"

namespace mpdgram::takeover {

/// Counts of the robot's sequence numbers. A lost number has no known channel, so it may also have
/// been a status or a datagram that the operator does not read.
struct StreamCounts {
  std::uint64_t arrived = 0;  ///< At the operator, statuses included.
  std::uint64_t unread = 0;   ///< Skipped by the gateway.
  std::uint64_t lost = 0;     ///< All the others.
  /// Two parts of `lost`: the applications' datagrams that the gateway has reported as dropped, and
  /// the gaps of the operator's own leg.
  std::uint64_t gateway_drops = 0;
  std::uint64_t second_leg_gaps = 0;
  /// The unknown outcomes on the operator's channels, as the robot and the gateway report them.
  std::uint64_t robot_unconfirmed = 0;
  std::uint64_t gateway_unconfirmed = 0;

  StreamCounts& operator+=(const StreamCounts& other);
};

/// Measures a takeover's TakeoverHealth at the operator.
///
/// Misses are counted end to end, so they include every place at which a datagram can disappear.
/// Drop reports only attribute them to causes and legs.
class HealthMonitor {
 public:
  /// Counts datagrams that applications offered to the transport, whatever became of them.
  void count_offered(Direction direction, std::uint64_t count);
  void count_missed(Direction direction, std::uint64_t count);
  /// Adds losses of the uplink, in addition to count_missed.
  void count_stream(const StreamCounts& counts) { uplink_.intervals.back().stream += counts; }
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
    StreamCounts stream;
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
  /// Returns the share of the applications' datagrams that `sum` has missed, in percent.
  [[nodiscard]] static double compute_miss_percent(const Interval& sum);
  [[nodiscard]] static DirectionHealth evaluate_meter(const Meter& meter);

  Meter commands_;
  Meter uplink_;
  std::uint64_t reported_missed_count_ = 0;  ///< In the previous status.
  std::uint64_t counted_missed_count_ = 0;
};

}  // namespace mpdgram::takeover
