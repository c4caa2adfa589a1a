#pragma once

#include <array>

#include "base/duration_math.h"
#include "core/path/estimation/peer_time.h"

namespace mpdgram::feedback {

/// Predicts when the next burst of a periodic sender is overdue at the receiver. A report at that
/// time reveals the loss of a burst that no other packet follows, and is not sent without a loss.
class ArrivalPredictor {
 public:
  void add_arrival(TimePoint now, estimation::PeerTime send_time);
  /// Returns true, once per burst, if the next burst is overdue at `now`.
  [[nodiscard]] bool poll_overdue(TimePoint now);
  /// Returns kNever unless the latest bursts were sparse and periodic.
  [[nodiscard]] TimePoint get_overdue_time() const { return overdue_time_; }

 private:
  estimation::PeerTime burst_time_ = estimation::kDistantPeerPast;
  Duration interval_{};
  /// The one-way delays of the latest bursts, on any path. They include the clock offset.
  std::array<Duration, 16> delays_{};
  std::size_t burst_count_ = 0;
  TimePoint overdue_time_ = kNever;
};

}  // namespace mpdgram::feedback
