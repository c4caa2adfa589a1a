#pragma once

#include <map>
#include <optional>

#include "runtime/driver/socket_table.h"
#include "runtime/paths/gateway_resolver.h"
#include "runtime/paths/path_registry.h"

namespace mpdgram::driver {

inline constexpr int kPathReceiveBufferSize = 1 << 20;

/// Gives each discovered path of a robot a PathId and a socket, and a silent or throttled path a
/// new socket.
///
/// A NAT, firewall or load balancer creates a flow's entry on its first packet, and each retry
/// refreshes that entry, even a wrong one. A new source port gets a new one (RFC 6773 section 3.8).
/// It may also refuse new flows, so the previous port keeps sending until the new one is answered.
class PathBinder {
 public:
  PathBinder(robot::InitiatorCore& core, SocketTable& sockets, paths::PathRegistry& registry,
             std::uint8_t dscp, bool is_operator = false)
      : core_(core),
        sockets_(sockets),
        registry_(registry),
        dscp_(dscp),
        is_operator_(is_operator) {}

  /// Replaces the paths with `discovered`. A path whose socket cannot be opened is unusable until a
  /// later call opens it, and the result is that failure, unless its device or address has just
  /// vanished.
  Result<void> update_paths(TimePoint now, const paths::DiscoveredPaths& discovered);

  /// Changes the source port of each path that has been silent or throttled for too long. Returns
  /// the paths' reports if one has changed.
  [[nodiscard]] std::optional<paths::PathReports> check_reachability(TimePoint now);

  /// Tells the core what the sockets of the paths with `reads_socket_queue` have not yet sent.
  void report_socket_queues(TimePoint now);
  /// Returns what the kernel and the resolver have lately reported against each path.
  [[nodiscard]] std::string describe_fault(TimePoint now) const;

 private:
  struct BoundPath {
    PathId path_id{};
    paths::DiscoveredPath discovered;
    std::string socket_error;  ///< See robot::LocalPath.
    bool has_socket = false;
    bool has_neighbor_socket = false;
    TimePoint socket_open_time;
    std::size_t unanswered_test_count = 0;  ///< Of the newest port.
    std::size_t silent_port_count = 0;      ///< The new ports during the present silence.
    /// The best source address is new, and the path has not been responsive for long since.
    bool has_untested_source = false;
    std::size_t untested_timeout_count = 0;  ///< The expiries of a port while that was so.
    bool is_silent = false;     ///< Whether the path can send, and its gateway does not answer.
    TimePoint transition_time;  ///< When `is_silent` last changed.
    paths::PathReport report;
  };

  Result<void> open_socket(TimePoint now, const paths::PathBinding& binding, BoundPath& path);
  /// Does nothing unless `path` needs one.
  void open_neighbor_socket(const paths::PathBinding& binding, BoundPath& path);
  void update_routing(TimePoint now, const paths::PathBinding& binding, BoundPath& path);
  void try_best_source(TimePoint now, const paths::PathBinding& binding, BoundPath& path);
  /// Returns to the previous port if only that is answered.
  void check_new_port(TimePoint now, BoundPath& path);
  /// A fixed port cannot use two addresses at once. While one is untested and the path is silent,
  /// they take turns.
  void check_untested_source(TimePoint now, const paths::PathBinding& binding, BoundPath& path);
  /// If `binding` has a fixed port, only the source address can change.
  void change_source_port(TimePoint now, const paths::PathBinding& binding, BoundPath& path);
  /// Returns true if `path.report` has changed.
  bool check_path(TimePoint now, const paths::PathBinding& binding, BoundPath& path);

  robot::InitiatorCore& core_;
  SocketTable& sockets_;
  paths::PathRegistry& registry_;
  std::uint8_t dscp_;
  bool is_operator_;
  std::map<paths::PathBinding, BoundPath> paths_;
  std::uint32_t next_path_id_ = 0;
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace mpdgram::driver
