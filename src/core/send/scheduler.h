#pragma once

#include <boost/container/static_vector.hpp>

#include "core/path/path_estimate.h"
#include "core/path/profile.h"
#include "mpdgram/datagram.h"

namespace mpdgram::send {

/// The MP_PRIO values below the primary ones (RFC 9897 section 3.2.10).
inline constexpr std::uint8_t kStandbyPriority = 1;
inline constexpr std::uint8_t kSecondaryPriority = 2;

/// The datagram that needs a path.
struct SendRequirements {
  Priority priority = Priority::normal;
  std::size_t payload_size = 0;
  Duration remaining_lifetime = kDefaultLifetime;
  path::Split split = path::Split::all;
  Duration lifetime = kDefaultLifetime;
  /// The delay of lease messages stands for that of the commands, which have not started yet.
  bool is_takeover_control = false;
  std::size_t bytes = 0;  ///< Of its batch, and of the queued packets that precede it.
  std::size_t bytes_ahead = 0;
  bool is_sparse = false;        ///< See SparseChannelDetector.
  bool precedes_sparse = false;  ///< A sparse datagram may follow on the link.
  bool needs_standby = false;    ///< The other paths lack the capacity for the traffic.
  bool needs_reserve = true;     ///< Admission requires an arrival well before the deadline.
};

using PathEstimates = boost::container::static_vector<path::PathEstimate, kMaxSubflows>;

/// Chooses the path of each datagram of one connection. `estimates` is never empty.
///
/// The `deadline` kind estimates each path's risk of missing the deadline, from overdue feedback,
/// loss and predicted delay, and uses the paths with the least risk. Among those, it selects the
/// one on which the peer was heard last, because that one is the least likely to have died since.
///
/// The other kinds, for comparisons with standard MP-DCCP, choose among the paths with the highest
/// priority. They are not the default because a dead path keeps its last RTT, and taking turns
/// ignores delay and loss; see journal/scheduling.md.
class Scheduler {
 public:
  explicit Scheduler(SchedulerKind kind) : kind_(kind) {}

  /// Removes the paths that should stay unused even if the others are full, and keeps at least one.
  void remove_unusable(PathEstimates& estimates, const SendRequirements& requirements) const;
  /// Keeps the paths that should share the traffic. The sender has the peer confirm them in turn.
  void keep_preferred(PathEstimates& estimates, const SendRequirements& requirements) const;
  [[nodiscard]] PathSlot select_path(const PathEstimates& estimates);

 private:
  SchedulerKind kind_;
  PathSlot latest_slot_ = 0;
};

/// Removes the estimates that satisfy `predicate`, unless all of them do.
template <typename Predicate>
void remove_unless_all(PathEstimates& estimates, Predicate predicate) {
  const auto end = std::remove_if(estimates.begin(), estimates.end(), predicate);
  if (end != estimates.begin() && end != estimates.end()) {
    estimates.erase(end, estimates.end());
  }
}

}  // namespace mpdgram::send
