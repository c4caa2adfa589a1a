#include "takeover/health.h"

#include <utility>

namespace mpdgram::takeover {
namespace {

/// Longer than the usual interval between two scrapes of the metrics.
constexpr Duration kDuplicateReportDuration = std::chrono::seconds{60};
constexpr std::uint8_t kMinDownMissPercent = 90;
constexpr std::string_view kDuplicateText =
    "two running robots use this robot's key or name; give each robot its own key, and every "
    "gateway the same robots file";

bool is_outage(const DirectionHealth& health) { return health.miss_percent >= kMinDownMissPercent; }

std::string_view get_traffic_name(Direction direction) {
  return direction == Direction::commands ? "commands" : "datagrams to the operator";
}

std::string describe_miss_cause(Direction direction, MissCause cause, Milliseconds base_age) {
  switch (cause) {
    case MissCause::lost:
      break;
    case MissCause::too_slow:
      return describe_distance(base_age);
    case MissCause::robot_link_full:
      return "the robot's link lacks the capacity; lower the bit rate";
    case MissCause::operator_link_full:
      return "the operator's link lacks the capacity; lower the bit rate or use a faster link";
    case MissCause::too_large:
      return "they exceed the payload limit; send smaller datagrams";
    case MissCause::disconnected:
      return "a leg was reset or had no usable path; check the paths in the gateway's status";
    case MissCause::not_lease_holder:
      return "the robot had not confirmed the lease; wait for it";
    case MissCause::not_consumed:
      return fmt::format(
          "no application on the {0} reads them; check the {0}'s channels and applications",
          direction == Direction::commands ? "robot" : "operator station");
    case MissCause::gateway_overloaded:
      return "the gateway is overloaded; add workers or gateways";
    case MissCause::other:
      return "a later release has reported a cause that this one does not know; see its log";
  }
  return "they are lost or delayed in the network; check the paths in the gateway's status";
}

std::string describe_direction(Direction direction, const TakeoverHealth& health) {
  const DirectionHealth& state = health.get_direction(direction);
  return fmt::format("{}% of the {} did not arrive in the last 5 s: {}", state.miss_percent,
                     get_traffic_name(direction),
                     describe_miss_cause(direction, state.cause, health.base_age));
}

}  // namespace

MissCause to_miss_cause(RefusalReason reason, MissCause congestion_cause) {
  switch (reason) {
    case RefusalReason::would_block:
      return congestion_cause;
    case RefusalReason::paths_too_slow:
    case RefusalReason::expired:
      return MissCause::too_slow;
    case RefusalReason::too_large:
    case RefusalReason::invalid_argument:
      return MissCause::too_large;
    default:
      return MissCause::disconnected;
  }
}

std::string describe_distance(Milliseconds base_age) {
  return fmt::format(
      "the paths are too slow, because the round trips of both legs take {} ms of the lifetime; "
      "set clock_error_ms on the robot, the gateways and the operator if their clocks are "
      "synchronized, raise lifetime_ms, or connect from nearer the gateway",
      base_age.count());
}

std::string describe_drops(Direction direction, MissCause cause, std::uint32_t count,
                           Milliseconds base_age) {
  return fmt::format("{} {}: {}", count, get_traffic_name(direction),
                     describe_miss_cause(direction, cause, base_age));
}

void HealthReporter::update_health(TimePoint now, const TakeoverHealth& health, bool has_lease) {
  for (const Direction direction : kDirections) {
    const DirectionHealth& previous = health_.get_direction(direction);
    const DirectionHealth& latest = health.get_direction(direction);
    const bool is_new_fault = previous.miss_percent == 0 || previous.cause != latest.cause ||
                              (is_outage(latest) && !is_outage(previous));
    if (latest.miss_percent > 0 && is_new_fault) {
      host_.log_message(LogLevel::warning, "{}: {}", robot_name_,
                        describe_direction(direction, health));
    } else if (latest.miss_percent == 0 && previous.miss_percent > 0 && has_lease) {
      host_.log_message(LogLevel::info, "{}: the {} are no longer missed", robot_name_,
                        get_traffic_name(direction));
    }
  }
  health_ = health;
  if (health.has_duplicate) {
    record_duplicate(now);
  }
}

void HealthReporter::record_duplicate(TimePoint now) {
  if (now >= std::exchange(duplicate_expiry_, now + kDuplicateReportDuration)) {
    host_.log_message(LogLevel::error, "{}: {}", robot_name_, kDuplicateText);
  }
}

TakeoverDiagnosis HealthReporter::get_diagnosis(TimePoint now) const {
  TakeoverDiagnosis diagnosis;
  if (now < duplicate_expiry_) {
    diagnosis.causes.emplace_back(kDuplicateText);
  }
  for (const Direction direction : kDirections) {
    if (const DirectionHealth& state = health_.get_direction(direction); state.miss_percent > 0) {
      diagnosis.causes.push_back(describe_direction(direction, health_));
      diagnosis.is_down = diagnosis.is_down || is_outage(state);
    }
  }
  return diagnosis;
}

}  // namespace mpdgram::takeover
