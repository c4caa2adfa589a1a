#pragma once

#include "core/send/scheduler/scheduler.h"

namespace mpdgram::scheduler {

/// The default scheduler. It estimates each path's risk of missing the deadline, from overdue
/// feedback, loss and predicted delay, and uses the paths with the least risk.
///
/// Among those, it selects the one on which the peer was heard last, because that one is the least
/// likely to have died since.
class DeadlineScheduler final : public Scheduler {
 public:
  void remove_unusable(Candidates& candidates, const Demand& demand) const override;
  void keep_preferred(Candidates& candidates, const Demand& demand) const override;
  PathSlot select_path(const Candidates& candidates, const Demand& demand) override;
};

}  // namespace mpdgram::scheduler
