#pragma once

#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

/// The names of a gateway's connected peers that do not agree with its gateway list or key.
struct MembershipReport {
  std::vector<std::string> peers_with_older_list;
  std::vector<std::string> peers_with_newer_list;
  std::vector<std::string> peers_with_previous_key;
  /// Of `peers_with_older_list`, those with this gateway's version but other content.
  std::size_t conflict_count = 0;
};

[[nodiscard]] MembershipReport build_membership_report(const StatusReport& report);

}  // namespace mpdgram::daemon
