#pragma once

// The fields and the enumerators of the types of lower layers that several protocols carry.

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

namespace wire {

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
