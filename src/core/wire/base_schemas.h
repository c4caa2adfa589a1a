#pragma once

// The fields and the enumerators of the types of lower layers that several protocols carry.

#include <cmath>

#include "base/grant_error.h"
#include "base/operator_presence.h"
#include "core/wire/fields.h"
#include "mpdgram/events.h"
#include "mpdgram/policy.h"
#include "mpdgram/statistics.h"

namespace mpdgram {

constexpr wire::EnumRange<Priority> get_enum_range(Priority /*value*/) {
  return {.last = Priority{kPriorityCount - 1}};
}
constexpr wire::EnumRange<Profile> get_enum_range(Profile /*value*/) {
  return {.last = Profile::economy};
}
constexpr wire::EnumRange<ResetReason> get_enum_range(ResetReason /*value*/) {
  return {.last = ResetReason{kResetReasonCount - 1}, .fallback = ResetReason::closed_by_peer};
}
constexpr wire::EnumRange<PathStatus> get_enum_range(PathStatus /*value*/) {
  return {.last = PathStatus{kPathStatusCount - 1}, .fallback = PathStatus::slow};
}
constexpr wire::EnumRange<OperatorPresence> get_enum_range(OperatorPresence /*value*/) {
  return {.last = OperatorPresence::searching};
}
constexpr wire::EnumRange<GrantError> get_enum_range(GrantError /*value*/) {
  return {.last = GrantError::expired_delegation, .fallback = GrantError::unsupported};
}

namespace wire {

/// The conversion of a ratio from 0 to 1.
struct InBasisPoints {
  using Encoded = std::uint16_t;
  static constexpr double kScale = 10'000;

  static Encoded to_encoded(double ratio) {
    return static_cast<Encoded>(std::lround(std::clamp(ratio, 0.0, 1.0) * kScale));
  }
  static void from_encoded(Encoded count, double& ratio) { ratio = std::min(count / kScale, 1.0); }
};

template <>
struct Schema<LinkQuality::Path> {
  using Fields = FieldList<Field<1, &LinkQuality::Path::name>, Field<2, &LinkQuality::Path::status>,
                           Field<3, &LinkQuality::Path::rtt>,
                           Field<4, &LinkQuality::Path::loss_ratio, InBasisPoints>>;
};
template <>
struct Schema<LinkQuality> {
  using Fields = FieldList<Field<1, &LinkQuality::paths>, Field<2, &LinkQuality::bits_per_second>,
                           Field<3, &LinkQuality::robot_rtt>, Field<4, &LinkQuality::operator_rtt>>;
};
template <>
struct Schema<Reset> {
  using Fields = FieldList<Field<1, &Reset::reason>, Field<2, &Reset::is_planned_move>>;
};
template <>
struct Schema<SendRate> {
  using Fields =
      FieldList<Field<1, &SendRate::bits_per_second>, Field<2, &SendRate::is_application_limited>>;
};

}  // namespace wire
}  // namespace mpdgram
