#include "api/c/arguments.h"
#include "mpdgram/statistics.h"

namespace mpdgram::api::c {
namespace {

/// The names are views of string literals, and therefore null-terminated.
template <typename Enum>
const char* get_name(std::uint32_t value) {
  return to_string(narrow_to_byte<Enum>(value)).data();
}

template <typename Enum>
mpdgram_status parse_name(Result<Enum> (*parse)(std::string_view), const char* name,
                          std::uint32_t* value) {
  return guard_call([&] {
    const Enum enumerator = unwrap_result(parse(require_pointer(name, "name")));
    *require_pointer(value, "value") = static_cast<std::uint32_t>(enumerator);
  });
}

}  // namespace

extern "C" {

const char* mpdgram_get_error_code_name(mpdgram_error_code value) {
  return get_name<ErrorCode>(value);
}
const char* mpdgram_get_priority_name(mpdgram_priority value) { return get_name<Priority>(value); }
const char* mpdgram_get_profile_name(mpdgram_profile value) { return get_name<Profile>(value); }
const char* mpdgram_get_scheduler_name(mpdgram_scheduler_kind value) {
  return get_name<SchedulerKind>(value);
}
const char* mpdgram_get_congestion_name(mpdgram_congestion_kind value) {
  return get_name<CongestionKind>(value);
}
const char* mpdgram_get_reorder_name(mpdgram_reorder_kind value) {
  return get_name<ReorderKind>(value);
}
const char* mpdgram_get_access_state_name(mpdgram_access_state value) {
  return get_name<AccessState>(value);
}
const char* mpdgram_get_outcome_name(mpdgram_outcome value) { return get_name<Outcome>(value); }
const char* mpdgram_get_refusal_reason_name(mpdgram_refusal_reason value) {
  return get_name<RefusalReason>(value);
}
const char* mpdgram_get_reset_reason_name(mpdgram_reset_reason value) {
  return get_name<ResetReason>(value);
}
const char* mpdgram_get_rejection_reason_name(mpdgram_rejection_reason value) {
  return get_name<RejectionReason>(value);
}
const char* mpdgram_get_path_status_name(mpdgram_path_status value) {
  return get_name<PathStatus>(value);
}
const char* mpdgram_get_drop_reason_name(mpdgram_drop_reason value) {
  return get_name<DropReason>(value);
}

mpdgram_status mpdgram_parse_priority(const char* name, mpdgram_priority* value) {
  return parse_name(parse_priority, name, value);
}
mpdgram_status mpdgram_parse_profile(const char* name, mpdgram_profile* value) {
  return parse_name(parse_profile, name, value);
}
mpdgram_status mpdgram_parse_scheduler(const char* name, mpdgram_scheduler_kind* value) {
  return parse_name(parse_scheduler, name, value);
}
mpdgram_status mpdgram_parse_congestion(const char* name, mpdgram_congestion_kind* value) {
  return parse_name(parse_congestion, name, value);
}
mpdgram_status mpdgram_parse_reorder(const char* name, mpdgram_reorder_kind* value) {
  return parse_name(parse_reorder, name, value);
}

}  // extern "C"
}  // namespace mpdgram::api::c
