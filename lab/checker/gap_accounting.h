#pragma once

#include "lab/checker/relayed_stream.h"

namespace mpdgram::checker {

/// Counts the gaps of a simulated robot and of its operators, however its leases start and end.
///
/// Each transmitted command that the robot or an observer misses, each datagram of the robot
/// that an observer misses, and each of a gateway that the robot misses, needs one unit of a later
/// Gap. That is due once the sender has had the opportunity to state the loss, unless the receiver
/// has had a Reset by then. An operator's gaps never count more than it has missed since its
/// subscription.
[[nodiscard]] std::vector<StreamFault> find_gap_count_faults(const TakeoverHistory& history,
                                                             const Lifecycle& lifecycle,
                                                             const scenario::Scenario& scenario);

}  // namespace mpdgram::checker
