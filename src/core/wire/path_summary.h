#pragma once

// What a connection has learned about the sending direction of its paths. In a planned move, the
// next connection starts from it. Rates are in bytes per second.

#include <algorithm>
#include <cstdint>

#include <boost/container/static_vector.hpp>

#include "base/channel_set.h"
#include "base/path_slot.h"
#include "core/wire/fields.h"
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

  using Fields =
      FieldList<Field<1, &LinkSummary::rate>, Field<2, &LinkSummary::measured_microseconds>,
                Field<3, &LinkSummary::throughput>, Field<4, &LinkSummary::jitter_microseconds>>;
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
  std::uint32_t token_bytes = 0;  ///< What a policer's bucket holds.

  using Fields = FieldList<Field<1, &LimitSummary::kind>, Field<2, &LimitSummary::rate>,
                           Field<3, &LimitSummary::size>, Field<4, &LimitSummary::age_milliseconds>,
                           Field<5, &LimitSummary::token_bytes>>;
  friend bool operator==(const LimitSummary&, const LimitSummary&) = default;
};

constexpr EnumRange<LimitSummary::Kind> get_enum_range(LimitSummary::Kind /*value*/) {
  return {.last = LimitSummary::Kind::window, .fallback = LimitSummary::Kind::none};
}

struct PathSummary {
  std::uint16_t subflow_id = 0;
  LinkSummary link;
  LimitSummary limit;
  std::uint16_t mtu = 0;  ///< The largest IP packet that is presumed to pass, or 0.

  using Fields = FieldList<Field<1, &PathSummary::subflow_id>, Field<2, &PathSummary::link>,
                           Field<3, &PathSummary::limit>, Field<4, &PathSummary::mtu>>;
  friend bool operator==(const PathSummary&, const PathSummary&) = default;
};

/// What a gateway that permits a move expects of it. The wire has whole milliseconds.
struct MoveTiming {
  static constexpr unsigned kChannelBitCount = 16;

  [[nodiscard]] static constexpr unsigned get_channel_bit(unsigned channel) {
    return 1U << (channel % kChannelBitCount);
  }

  [[nodiscard]] static std::uint16_t to_mask(const ChannelSet& channels) {
    unsigned mask = 0;
    for (const ChannelId channel : list_channels(channels)) {
      mask |= get_channel_bit(channel);
    }
    return static_cast<std::uint16_t>(mask);
  }
  /// Returns all channels whose bit is in `mask`.
  [[nodiscard]] static ChannelSet to_channels(std::uint16_t mask) {
    ChannelSet channels;
    for (unsigned shift = 0; shift < channels.size(); shift += kChannelBitCount) {
      channels |= ChannelSet{mask} << shift;
    }
    return channels;
  }

  /// The longest recent time that an application needed to settle a datagram.
  Duration settlement_time{};
  /// The bound on the round trip from a request to end the downlink to its last datagram.
  Duration downlink_flush_time{};
  /// The least lifetime that a recent downlink datagram had left when it was offered.
  Duration min_downlink_lifetime{};
  /// The bits of the uplink channels that only an operator reads, who restores their order itself.
  std::uint16_t relay_only_mask = 0;
  /// Unless it is 0, it replaces `settlement_time` at a robot that reads the exact set of unsettled
  /// channels, where a stalled reader holds no other channel with the same bit.
  Duration exact_settlement_time{};

  using Fields = FieldList<Field<1, &MoveTiming::settlement_time, InMilliseconds>,
                           Field<2, &MoveTiming::downlink_flush_time, InMilliseconds>,
                           Field<3, &MoveTiming::min_downlink_lifetime, InMilliseconds>,
                           Field<4, &MoveTiming::relay_only_mask>,
                           Field<5, &MoveTiming::exact_settlement_time, InMilliseconds>>;
  friend bool operator==(const MoveTiming&, const MoveTiming&) = default;
};

/// From the gateway that a robot is about to leave, and then from the robot to the next one.
struct PathSummaries {
  /// The encoder omits the last ones if they exceed one option.
  boost::container::static_vector<PathSummary, kMaxSubflows> paths;
  MoveTiming timing;  ///< Zeros from the robot.
  /// The greatest of the paths, in the direction in which the summaries' author receives.
  Duration reorder_tolerance{};

  using Fields = FieldList<Field<1, &PathSummaries::paths>, Field<2, &PathSummaries::timing>,
                           Field<3, &PathSummaries::reorder_tolerance, InMilliseconds>>;
  friend bool operator==(const PathSummaries&, const PathSummaries&) = default;
};

}  // namespace mpdgram::wire
