#pragma once

// What a connection has learned about the sending direction of its paths. In a planned move, the
// next connection starts from it. Rates are in bytes per second.

#include <algorithm>
#include <cstdint>

#include <boost/container/static_vector.hpp>

#include "base/path_slot.h"
#include "mpdgram/clock.h"

namespace mpdgram::wire {

/// Converts a non-negative `value` to a field of a summary, with saturation.
[[nodiscard]] constexpr std::uint32_t to_summary_field(double value) {
  return static_cast<std::uint32_t>(std::min<double>(value, UINT32_MAX));
}

struct LinkSummary {
  std::uint32_t rate = 0;
  /// The link's busy time over which `rate` was measured. 0: it is unknown.
  std::uint32_t measured_microseconds = 0;
  std::uint32_t throughput = 0;
  std::uint16_t jitter_microseconds = 0;
  friend bool operator==(const LinkSummary&, const LinkSummary&) = default;
};

/// The limit of a congestion controller.
struct LimitSummary {
  enum class Kind : std::uint8_t { none, congested, policed, window };

  Kind kind = Kind::none;
  std::uint32_t rate = 0;
  /// In bytes: the depth of a policer's bucket, or the congestion window.
  std::uint32_t size = 0;
  /// For how long traffic has used up a policer's tokens since its measurement.
  std::uint16_t age_milliseconds = 0;
  friend bool operator==(const LimitSummary&, const LimitSummary&) = default;
};

struct PathSummary {
  std::uint16_t subflow_id = 0;
  LinkSummary link;
  LimitSummary limit;
  std::uint16_t mtu = 0;  ///< The largest IP packet that is presumed to pass, or 0.
  friend bool operator==(const PathSummary&, const PathSummary&) = default;
};

/// What a gateway that permits a move expects of it. The wire has whole milliseconds.
struct MoveTiming {
  static constexpr unsigned kChannelBitCount = 16;

  [[nodiscard]] static constexpr unsigned get_channel_bit(unsigned channel) {
    return 1U << (channel % kChannelBitCount);
  }

  /// The longest recent time that an application needed to settle a datagram.
  Duration settlement_time{};
  /// The bound on the round trip from a request to end the downlink to its last datagram.
  Duration downlink_flush_time{};
  /// The least lifetime that a recent downlink datagram had left when it was offered.
  Duration min_downlink_lifetime{};
  /// The bits of the uplink channels that only an operator reads, who restores their order itself.
  std::uint16_t relay_only_mask = 0;
  friend bool operator==(const MoveTiming&, const MoveTiming&) = default;
};

/// From the gateway that a robot is about to leave, and then from the robot to the next one.
struct PathSummaries {
  boost::container::static_vector<PathSummary, kMaxSubflows> paths;
  MoveTiming timing;  ///< Zeros from the robot.
  /// The greatest of the paths, in the direction in which the summaries' author receives.
  Duration reorder_tolerance{};
  friend bool operator==(const PathSummaries&, const PathSummaries&) = default;
};

}  // namespace mpdgram::wire
