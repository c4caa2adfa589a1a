// The names of the public enumerations, as used on the command line, in files and in metrics.

#include <algorithm>
#include <array>

#include <fmt/ranges.h>

#include "base/error.h"
#include "base/quote.h"
#include "mpdgram/statistics.h"

namespace mpdgram {
namespace {

template <std::size_t Count>
using Names = std::array<std::string_view, Count>;

constexpr Names<12> kErrorCodeNames{
    "invalid_argument",       "invalid_key",    "not_found",           "already_exists",
    "permission_denied",      "address_in_use", "address_unavailable", "unresolved_host",
    "state_directory_in_use", "not_connected",  "resource_exhausted",  "system"};
constexpr Names<kPriorityCount> kPriorityNames{"high", "normal", "low"};
constexpr Names<kRefusalReasonCount> kRefusalReasonNames{
    "would_block", "not_connected", "no_usable_path",   "paths_too_slow",
    "expired",     "too_large",     "invalid_argument", "not_lease_holder"};
constexpr Names<kResetReasonCount> kResetReasonNames{
    "closed",     "closed_by_peer", "timeout", "gateway_failed", "peer_restarted",
    "superseded", "drained",        "revoked", "protocol_error", "daemon_lost"};
constexpr Names<5> kRejectionReasonNames{"unauthorized", "full", "draining", "unsupported_version",
                                         "duplicate_key"};
constexpr Names<3> kAccessStateNames{"none", "pending", "active"};
constexpr Names<3> kOutcomeNames{"delivered", "refused", "unknown"};
constexpr Names<3> kProfileNames{"resilient", "low-latency", "economy"};
constexpr Names<3> kSchedulerKindNames{"deadline", "lowest-rtt", "round-robin"};
constexpr Names<2> kCongestionKindNames{"delay-target", "ccid2"};
constexpr Names<3> kReorderKindNames{"deadline", "fixed-timeout", "none"};
constexpr Names<kPathStatusCount> kPathStatusNames{
    "active",  "link_down", "no_route", "joining", "disabled",    "standby",
    "suspect", "failed",    "lossy",    "slow",    "socket_error"};
constexpr Names<kDropReasonCount> kDropReasonNames{"malformed",
                                                   "unknown_connection",
                                                   "unauthenticated",
                                                   "replayed",
                                                   "sequence_invalid",
                                                   "unauthorized_key",
                                                   "unsupported_version",
                                                   "stale_epoch",
                                                   "gateway_full",
                                                   "rate_limited",
                                                   "expired",
                                                   "after_gap",
                                                   "buffer_full"};

template <typename Enum, std::size_t Count>
std::string_view get_name(const Names<Count>& names, Enum value) {
  const auto index = static_cast<std::size_t>(value);
  return index < Count ? names[index] : "invalid";
}

template <typename Enum, std::size_t Count>
Result<Enum> parse_name(const Names<Count>& names, std::string_view setting,
                        std::string_view name) {
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) {
    return make_error("unknown {} {}; expected one of: {}", setting, quote_text(name),
                      fmt::join(names, ", "));
  }
  return static_cast<Enum>(match - names.begin());
}

}  // namespace

std::string_view to_string(ErrorCode code) { return get_name(kErrorCodeNames, code); }
std::string_view to_string(Priority priority) { return get_name(kPriorityNames, priority); }
std::string_view to_string(RefusalReason reason) { return get_name(kRefusalReasonNames, reason); }
std::string_view to_string(ResetReason reason) { return get_name(kResetReasonNames, reason); }
std::string_view to_string(RejectionReason reason) {
  return get_name(kRejectionReasonNames, reason);
}
std::string_view to_string(AccessState state) { return get_name(kAccessStateNames, state); }
std::string_view to_string(Outcome outcome) { return get_name(kOutcomeNames, outcome); }
std::string_view to_string(Profile profile) { return get_name(kProfileNames, profile); }
std::string_view to_string(SchedulerKind kind) { return get_name(kSchedulerKindNames, kind); }
std::string_view to_string(CongestionKind kind) { return get_name(kCongestionKindNames, kind); }
std::string_view to_string(ReorderKind kind) { return get_name(kReorderKindNames, kind); }
std::string_view to_string(PathStatus status) { return get_name(kPathStatusNames, status); }
std::string_view to_string(DropReason reason) { return get_name(kDropReasonNames, reason); }

Result<Priority> parse_priority(std::string_view name) {
  return parse_name<Priority>(kPriorityNames, "priority", name);
}

Result<Profile> parse_profile(std::string_view name) {
  return parse_name<Profile>(kProfileNames, "profile", name);
}

Result<SchedulerKind> parse_scheduler(std::string_view name) {
  return parse_name<SchedulerKind>(kSchedulerKindNames, "scheduler", name);
}

Result<CongestionKind> parse_congestion(std::string_view name) {
  return parse_name<CongestionKind>(kCongestionKindNames, "congestion controller", name);
}

Result<ReorderKind> parse_reorder(std::string_view name) {
  return parse_name<ReorderKind>(kReorderKindNames, "reorder policy", name);
}

}  // namespace mpdgram
