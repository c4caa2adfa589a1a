#include "core/path/profile.h"

namespace mpdgram::path {
namespace {

constexpr ProfileParameters kResilient{.confirmation_interval = 30ms,
                                       .min_probing_rate = 25,
                                       .max_hold_time = 20ms,
                                       .should_split = true,
                                       .datagrams_per_idle_probe = 20};
constexpr ProfileParameters kLowLatency{
    .confirmation_interval = 10ms, .min_probing_rate = 15, .datagrams_per_idle_probe = 10};
constexpr ProfileParameters kEconomy{.confirmation_interval = 80ms,
                                     .datagrams_per_idle_probe = 200};
/// For the reference schedulers and CCID 2, which need frequent acknowledgements and nothing else.
constexpr ProfileParameters kReference{.confirmation_interval = 10ms,
                                       .max_acknowledgement_delay = 10ms,
                                       .datagrams_per_idle_probe = 10};

}  // namespace

ProfileParameters get_profile_parameters(const TransportPolicy& policy, bool may_wait) {
  if (policy.scheduler != SchedulerKind::deadline || policy.congestion == CongestionKind::ccid2) {
    return kReference;
  }
  if (policy.profile != Profile::resilient) {
    return policy.profile == Profile::economy ? kEconomy : kLowLatency;
  }
  // A weight above 1 marks a driven robot, which pays with feedback instead of latency.
  ProfileParameters parameters = may_wait && policy.weight == 1 ? kResilient : kLowLatency;
  // Without a reorder buffer, the receiver would drop the slower path's share.
  parameters.should_split = policy.reorder != ReorderKind::none;
  return parameters;
}

}  // namespace mpdgram::path
