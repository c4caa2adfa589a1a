#pragma once

#include <array>

#include "core/send/scheduler/scheduler.h"

namespace mpdgram::scheduler {

/// The default scheduler. It estimates each path's risk of missing the deadline, from overdue
/// feedback, loss and predicted delay, and uses the paths with the least risk.
///
/// Among those, the `resilient` profile alternates, so that a path that dies takes only its share
/// of the datagrams with it. The other profiles choose the earliest arrival.
class DeadlineScheduler final : public Scheduler {
 public:
  void remove_unusable(Candidates& candidates, const Demand& demand) const override;
  PathSlot select_path(const Candidates& candidates, const Demand& demand) override;

 private:
  std::uint64_t selection_count_ = 0;
  /// For each slot, `selection_count_` when it was last selected.
  std::array<std::uint64_t, kMaxSubflows> latest_selection_{};
};

}  // namespace mpdgram::scheduler
