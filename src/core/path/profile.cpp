#include "core/path/profile.h"

#include "core/path/config.h"

namespace mpdgram::path {
namespace {

constexpr ProfileParameters kResilient{.confirmation_interval = 30ms,
                                       .min_probing_rate = 25,
                                       .max_hold_time = 26ms,
                                       .split = Split::all,
                                       .datagrams_per_idle_probe = 20};
/// These two replace kResilient, and pay with feedback instead of latency.
constexpr ProfileParameters kHighPriority{.confirmation_interval = 10ms,
                                          .min_probing_rate = 15,
                                          .max_hold_time = 8ms,
                                          .max_hold_rtt_count = 0.5,
                                          .split = Split::all,
                                          .datagrams_per_idle_probe = 10};
constexpr ProfileParameters kDriven{.confirmation_interval = 10ms,
                                    .min_probing_rate = 0,
                                    .probes_continuously = true,
                                    .max_hold_time = 8ms,
                                    .max_hold_rtt_count = 0.5,
                                    .split = Split::equal_delay,
                                    .datagrams_per_idle_probe = 10};
constexpr ProfileParameters kLowLatency{
    .confirmation_interval = 10ms, .min_probing_rate = 15, .datagrams_per_idle_probe = 10};
constexpr ProfileParameters kEconomy{.confirmation_interval = 80ms,
                                     .datagrams_per_idle_probe = 200};
/// For the reference schedulers and CCID 2, which need frequent acknowledgements and nothing else.
constexpr ProfileParameters kReference{.confirmation_interval = 10ms,
                                       .max_acknowledgement_delay = 10ms,
                                       .datagrams_per_idle_probe = 10};

}  // namespace

ProfileParameters get_profile_parameters(const TransportPolicy& policy, bool is_high_priority) {
  if (policy.scheduler != SchedulerKind::deadline || policy.congestion == CongestionKind::ccid2) {
    return kReference;
  }
  if (policy.profile == Profile::low_latency && is_driven(policy.weight)) {
    ProfileParameters parameters = kDriven;
    parameters.max_evidence_age = 5ms;
    parameters.overdue_tolerance = 20ms;
    return parameters;
  }
  if (policy.profile != Profile::resilient) {
    return policy.profile == Profile::economy ? kEconomy : kLowLatency;
  }
  ProfileParameters parameters = is_high_priority ? kHighPriority : kResilient;
  if (is_driven(policy.weight)) {
    parameters = kDriven;
  }
  if (policy.reorder == ReorderKind::none) {
    parameters.split = Split::none;  // The receiver would drop the slower path's share.
  }
  return parameters;
}

}  // namespace mpdgram::path
