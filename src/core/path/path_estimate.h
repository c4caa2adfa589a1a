#pragma once

#include <algorithm>
#include <cmath>

#include "base/duration_math.h"
#include "base/path_slot.h"
#include "core/path/congestion/send_limit.h"
#include "mpdgram/policy.h"

namespace mpdgram::path {

struct Path;

/// What a path offers to a datagram.
struct PathEstimate {
  Path* owner = nullptr;
  PathSlot slot = 0;
  std::uint8_t priority = kDefaultPathPriority;
  bool is_size_validated = true;
  bool is_measured = true;           ///< See PathModel::is_measured.
  bool is_lossy = false;             ///< Its losses are significantly above 1%.
  bool has_persistent_loss = false;  ///< See LossDetector::has_persistent_loss.
  /// Datagrams on a faster path may make the receiver give up on this one's.
  bool may_be_overtaken = false;
  bool is_congested_by_move = false;  ///< See PathSender::is_congested_by_move.
  /// When the peer was last heard on the path.
  TimePoint confirmation_time = kDistantPast;
  /// When the LocalQueue was last long, if it is still reported.
  TimePoint local_congestion_time = kDistantPast;
  Duration smoothed_rtt{};
  /// The age bound that a packet would gain in transit: on the idle path, behind the subflow's own
  /// packets, and with the delay that the latest packets met.
  Duration base_delay{};
  Duration earliest_delay{};
  Duration predicted_delay{};
  /// For how long the link is busy with the subflow's own packets. The second allows for a link
  /// that is slow and was not measured.
  Duration backlog{};
  Duration max_backlog{};
  /// For how long packets must wait whatever their queue budget, if positive.
  Duration drain_time{};
  /// For how long the packet occupies the link.
  Duration link_time{};
  /// The mean deviation of delays from their predictions.
  Duration jitter{};
  /// The mean of the delay above its minimum, over the last seconds.
  Duration mean_excess_delay{};
  /// For how long expected feedback has been missing.
  Duration overdue_time{};
  /// The link's rate in bytes per second, and the packet's UDP payload size.
  double capacity = 0;
  double packet_size = 0;
  /// The recent loss ratio, and the part of it that chance does not explain.
  double loss_ratio = 0;
  double min_loss_ratio = 0;
  /// The risk that recent stalls and outages of the path repeat.
  double outage_risk = 0;
  /// The share of `capacity` that all of the connection's traffic would take.
  double load_ratio = 0;
  congestion::SendLimit limit;

  [[nodiscard]] bool is_policed() const { return limit.policed_rate > 0; }
  [[nodiscard]] Duration get_link_time(std::size_t bytes) const {
    return from_seconds(static_cast<double>(bytes) / capacity);
  }
  /// Returns false if the congestion controller admits no batch.
  [[nodiscard]] bool has_credit() const { return limit.credit > 0 || is_policed(); }
  /// Returns for how long the packet must wait for a policer's tokens.
  [[nodiscard]] Duration get_token_wait() const {
    return is_policed() && limit.tokens < packet_size
               ? from_seconds((packet_size - limit.tokens) / limit.policed_rate) + 1us
               : 0s;
  }
  /// Returns the UDP payload bytes, in whole packets, that can arrive within `time`.
  [[nodiscard]] double count_deliverable_bytes(Duration time) const {
    if (time < earliest_delay) {
      return 0;
    }
    double count = static_cast<double>(1 + (time - earliest_delay) / link_time);
    if (is_policed()) {
      count = std::clamp(std::floor((limit.tokens + limit.policed_rate *
                                                        to_seconds(time - base_delay - link_time)) /
                                    (packet_size + 28)),
                         0.0, count);
    }
    return count * packet_size;
  }
};

}  // namespace mpdgram::path
