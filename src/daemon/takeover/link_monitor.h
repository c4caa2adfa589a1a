#pragma once

#include <vector>

#include "api/internal_endpoint.h"
#include "daemon/status/snapshot.h"

namespace mpdgram::daemon {

/// Follows an operator's links to the gateways, for its status and its standard error.
class LinkMonitor {
 public:
  explicit LinkMonitor(const api::InternalStation& station) : station_(station) {}

  void handle_delivery() { ++arrivals_.arrived; }
  void handle_event(const Event& event);
  /// Returns the endpoint's totals, and a peer for each link, in the order of the LinkIds.
  [[nodiscard]] Snapshot make_snapshot(TimePoint now);
  /// Returns true if the gateway of `link` was removed from the fleet, which is no fault.
  [[nodiscard]] bool is_removed(LinkId link) const;

 private:
  void add_new_links();

  const api::InternalStation& station_;
  std::vector<ConnectionSnapshot> states_;  ///< By LinkId.
  ArrivalCounters arrivals_;
};

}  // namespace mpdgram::daemon
