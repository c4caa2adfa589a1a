#include "core/send/scheduler/scheduler.h"

#include "core/send/scheduler/deadline.h"
#include "core/send/scheduler/lowest_rtt.h"
#include "core/send/scheduler/round_robin.h"

namespace mpdgram::scheduler {

void Scheduler::remove_unusable(PathEstimates& estimates,
                                const SendRequirements& /*requirements*/) const {
  remove_unless_all(
      estimates, [](const path::PathEstimate& path) { return path.priority == kStandbyPriority; });
}

std::unique_ptr<Scheduler> make_scheduler(SchedulerKind kind) {
  switch (kind) {
    case SchedulerKind::lowest_rtt:
      return std::make_unique<LowestRttScheduler>();
    case SchedulerKind::round_robin:
      return std::make_unique<RoundRobinScheduler>();
    case SchedulerKind::deadline:
      break;
  }
  return std::make_unique<DeadlineScheduler>();
}

}  // namespace mpdgram::scheduler
