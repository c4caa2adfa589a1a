#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "mpdgram/clock.h"
#include "mpdgram/result.h"

namespace mpdgram {

/// A trade-off between failover speed, latency and cost. Applies to both directions. The default is
/// `resilient`, because the others lose more datagrams when a path fails; see
/// journal/scheduling.md.
enum class Profile : std::uint8_t {
  resilient,    ///< Splits traffic over the healthy paths. A batch may wait for feedback.
  low_latency,  ///< Prefers the fastest path, for the lowest median latency.
  economy,      ///< Sparse feedback saves bytes and CPU time, for robots without an operator.
};

/// `lowest_rtt` and `round_robin` are the reference MP-DCCP schedulers.
enum class SchedulerKind : std::uint8_t { deadline, lowest_rtt, round_robin };
/// `ccid2` is the reference MP-DCCP congestion controller (RFC 4341).
enum class CongestionKind : std::uint8_t { delay_target, ccid2 };
/// `fixed_timeout` is the reference MP-DCCP policy. `none` delivers on arrival and drops older
/// data.
enum class ReorderKind : std::uint8_t { deadline, fixed_timeout, none };

/// The MP_PRIO value of a path: 0 unused, 1 standby, 2 secondary, 3 to 15 primary.
inline constexpr std::uint8_t kDefaultPathPriority = 3;
inline constexpr std::uint8_t kMaxPathPriority = 15;
inline constexpr std::uint8_t kMaxDscp = 63;
inline constexpr std::uint8_t kMaxWeight = 64;

struct TransportPolicy {
  /// The robot's profile and weight start a connection. Either end can change them later.
  Profile profile = Profile::resilient;
  /// The relative share of a congested bottleneck, 1 to kMaxWeight. Above 1 marks a driven robot.
  std::uint8_t weight = 1;
  SchedulerKind scheduler = SchedulerKind::deadline;
  CongestionKind congestion = CongestionKind::delay_target;
  ReorderKind reorder = ReorderKind::deadline;
  /// The largest error of this host's wall clock, if GNSS or NTP guarantees one. When both ends
  /// state it, the age bound no longer includes the reverse delay. Unset by default, because a
  /// wrong value can cause late deliveries. Set it on hosts with monitored clocks whose round-trip
  /// times approach the lifetime; see journal/age-bound.md.
  std::optional<Duration> stated_clock_error;
  /// The Differentiated Services code point of all packets that this end sends, up to kMaxDscp.
  /// 0 (best effort) by default, because networks may police other classes. Set it where Wi-Fi or
  /// modem queues honor it, to pass the host's bulk traffic; see journal/path-recovery.md.
  std::uint8_t dscp = 0;
};

/// Names use hyphens, as in "low-latency". An error lists the valid names.
[[nodiscard]] Result<Profile> parse_profile(std::string_view name);
[[nodiscard]] Result<SchedulerKind> parse_scheduler(std::string_view name);
[[nodiscard]] Result<CongestionKind> parse_congestion(std::string_view name);
[[nodiscard]] Result<ReorderKind> parse_reorder(std::string_view name);
[[nodiscard]] std::string_view to_string(Profile profile);
[[nodiscard]] std::string_view to_string(SchedulerKind kind);
[[nodiscard]] std::string_view to_string(CongestionKind kind);
[[nodiscard]] std::string_view to_string(ReorderKind kind);

}  // namespace mpdgram
