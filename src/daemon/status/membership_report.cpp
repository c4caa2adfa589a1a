#include "daemon/status/membership_report.h"

namespace mpdgram::daemon {

MembershipReport build_membership_report(const StatusReport& report) {
  MembershipReport membership;
  for (const PeerReport& peer : report.peers) {
    const PeerSnapshot& snapshot = *peer.snapshot;
    if (report.identity.role != DaemonRole::gateway || !snapshot.state.is_connected) {
      continue;
    }
    if (snapshot.connection.has_conflicting_gateway_list) {
      membership.peers_with_older_list.push_back(snapshot.name);
    } else if (snapshot.connection.gateway_list_version != report.totals.gateway_list_version) {
      (snapshot.has_newer_list ? membership.peers_with_newer_list
                               : membership.peers_with_older_list)
          .push_back(snapshot.name);
    }
    membership.conflict_count += snapshot.connection.has_conflicting_gateway_list ? 1 : 0;
    if (snapshot.connection.uses_previous_key) {
      membership.peers_with_previous_key.push_back(snapshot.name);
    }
  }
  return membership;
}

}  // namespace mpdgram::daemon
