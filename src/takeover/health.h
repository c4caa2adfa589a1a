#pragma once

// The end-to-end health of a takeover. The operator measures it (operator/health_monitor.h) and
// repeats it in each request, so the gateway and the robot report the same faults.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/wire/fields.h"
#include "takeover/host.h"

namespace mpdgram::takeover {

/// A duration in a control message.
using Milliseconds = std::chrono::duration<std::uint32_t, std::milli>;

/// Commands go to the robot, and the uplink goes to the operator.
enum class Direction : std::uint8_t { commands, uplink };
constexpr wire::EnumRange<Direction> get_enum_range(Direction /*value*/) {
  return {.last = Direction::uplink};
}
inline constexpr std::array kDirections{Direction::commands, Direction::uplink};

/// Why a datagram did not reach the application at the other end of a takeover.
enum class MissCause : std::uint8_t {
  lost,
  too_slow,
  robot_link_full,
  operator_link_full,
  too_large,
  disconnected,
  not_lease_holder,
  not_consumed,
  gateway_overloaded,
  other,  ///< A cause that only a later release knows.
};
inline constexpr std::size_t kMissCauseCount = 10;
constexpr wire::EnumRange<MissCause> get_enum_range(MissCause /*value*/) {
  return {.last = MissCause{kMissCauseCount - 1}, .fallback = MissCause::other};
}

/// Returns the cause of a refusal on the leg whose congestion is `congestion_cause`.
[[nodiscard]] MissCause to_miss_cause(RefusalReason reason, MissCause congestion_cause);

struct DirectionHealth {
  std::uint8_t miss_percent = 0;  ///< 0 if the direction is healthy.
  MissCause cause = MissCause::lost;
  wire::UnknownFields unknown_fields;

  using Fields = wire::FieldList<wire::Field<1, &DirectionHealth::miss_percent>,
                                 wire::Field<2, &DirectionHealth::cause>>;
};

struct TakeoverHealth {
  DirectionHealth commands;
  DirectionHealth uplink;
  /// The age bound of a small datagram after both legs, in the slower direction.
  Milliseconds base_age{};
  /// Two running robots have just answered to the robot's name.
  bool has_duplicate = false;
  wire::UnknownFields unknown_fields;

  [[nodiscard]] const DirectionHealth& get_direction(Direction direction) const {
    return direction == Direction::commands ? commands : uplink;
  }

  using Fields = wire::FieldList<
      wire::Field<1, &TakeoverHealth::commands>, wire::Field<2, &TakeoverHealth::uplink>,
      wire::Field<3, &TakeoverHealth::base_age>, wire::Field<4, &TakeoverHealth::has_duplicate>>;
};

/// What a takeover adds to a peer's health in the status.
struct TakeoverDiagnosis {
  std::vector<std::string> causes;
  bool is_down = false;
};

/// Returns the cause and the remedy for a lifetime that does not cover `base_age`.
[[nodiscard]] std::string describe_distance(Milliseconds base_age);
/// Returns a text such as "3 commands: CAUSE; REMEDY".
[[nodiscard]] std::string describe_drops(Direction direction, MissCause cause, std::uint32_t count,
                                         Milliseconds base_age);

/// Logs the changes of one robot's TakeoverHealth, and describes it for the status.
class HealthReporter {
 public:
  HealthReporter(Host& host, std::string robot_name)
      : host_(host), robot_name_(std::move(robot_name)) {}

  /// Without the lease nothing counts as missed, so the end of the misses is no recovery.
  void update_health(TimePoint now, const TakeoverHealth& health, bool has_lease = true);
  /// Forgets the health of a takeover that has ended.
  void clear_health() { health_ = {}; }
  /// Records evidence that two running robots have one key.
  void record_duplicate(TimePoint now);

  [[nodiscard]] const TakeoverHealth& get_health() const { return health_; }
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now) const;

 private:
  Host& host_;
  std::string robot_name_;
  TakeoverHealth health_;
  TimePoint duplicate_expiry_ = TimePoint::min();
};

}  // namespace mpdgram::takeover
