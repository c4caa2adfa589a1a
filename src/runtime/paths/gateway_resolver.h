#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "runtime/io/link_resolver.h"
#include "runtime/io/tracked_host.h"
#include "runtime/paths/path_discovery.h"
#include "runtime/paths/verified_addresses.h"

namespace mpdgram::paths {

/// What the packet thread has observed on one path.
struct PathReport {
  robot::PathReachability reachability;
  /// False if the application has turned the path off, so that it must carry no DNS query either.
  bool is_available = true;
  friend bool operator==(const PathReport&, const PathReport&) = default;
};

/// A path without an entry has not been answered yet.
using PathReports = std::map<PathBinding, PathReport>;

/// Finds the addresses at which a robot's gateways may be. Never blocks.
///
/// No answer is trusted, and none displaces that of another source. The sources are the addresses
/// that have authenticated, the system's resolver, and each name server as seen over each path. The
/// handshake finds the true address among them. A path sends queries only for a name that is new to
/// it, while it gets no answer from its gateway, or while the robot finds no other gateway.
class GatewayResolver {
 public:
  /// `poller` becomes readable, or `notifier` is notified, when an answer arrives.
  GatewayResolver(std::shared_ptr<VerifiedAddresses> verified_addresses, io::Poller& poller,
                  std::shared_ptr<io::Notifier> notifier)
      : poller_(poller),
        notifier_(std::move(notifier)),
        verified_addresses_(std::move(verified_addresses)) {}

  /// Resolves the destinations of `selectors` from now on. Unchanged ones keep their addresses.
  void set_destinations(const std::vector<PathSelector>& selectors);
  /// Takes the answers that have arrived, and returns a view that has only their addresses.
  [[nodiscard]] NetworkView collect_addresses(TimePoint now);
  /// Records the addresses that `reports` verify, and starts the lookups that are due.
  void update_lookups(TimePoint now, const DiscoveredPaths& paths, const PathReports& reports,
                      const NetworkView& network);
  /// Makes failed lookups due again at once, since a name server may have become reachable.
  void handle_network_change(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  /// The lookups over one path.
  struct PathLookups {
    /// The latest answers, by name server, destination and address family.
    std::map<std::tuple<SocketAddress, std::string, AddressFamily>, std::vector<SocketAddress>>
        answers;
    /// By the time at which each is closed. A slow answer may arrive after the next lookup has
    /// begun.
    std::multimap<TimePoint, std::unique_ptr<io::LinkResolver>> resolvers;
    TimePoint next_lookup_time;
    bool is_unanswered = false;
    /// For the names that have neither an answer on this path nor a verified address.
    std::set<std::string> new_names;
    TimePoint new_name_lookup_time;
    Duration new_name_lookup_interval{};
  };

  void start_lookups(TimePoint now, const PathBinding& binding,
                     const std::set<std::string>& destinations, const NetworkView& network,
                     PathLookups& lookups);
  /// Returns the new names of `path` if their lookup is due, so that a move does not depend on the
  /// system's resolver.
  [[nodiscard]] std::set<std::string> take_due_new_names(TimePoint now, const DiscoveredPath& path,
                                                         PathLookups& lookups) const;
  /// Returns the host names of `path` that `report` shows to need a lookup.
  [[nodiscard]] std::set<std::string> list_unanswered_names(const DiscoveredPath& path,
                                                            const PathReport& report) const;

  io::Poller& poller_;
  std::shared_ptr<io::Notifier> notifier_;
  std::shared_ptr<VerifiedAddresses> verified_addresses_;
  DestinationAddresses literal_addresses_;
  std::map<std::string, io::TrackedHost> hosts_;
  std::map<PathBinding, PathLookups> path_lookups_;
};

}  // namespace mpdgram::paths
