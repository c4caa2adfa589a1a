#pragma once

// The metrics whose labels name robots, operators and paths.

#include "daemon/status/family_list.h"
#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

/// Adds a robot's metrics about its own paths.
void add_own_link_families(FamilyList& list, const StatusReport& report);
/// Adds a gateway's metrics about each robot that is or was here. The names of robots and operators
/// come from the gateway's files, and those of paths from LinkUsage, so no robot can add series
/// without limit.
void add_fleet_families(FamilyList& list, const StatusReport& report);
/// Adds a series for every robot of the fleet.
void add_enrollment_family(FamilyList& list, const gateway::PeerDirectory& peers);

}  // namespace mpdgram::daemon
