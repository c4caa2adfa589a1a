#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "runtime/io/event_sources.h"
#include "runtime/io/poller.h"
#include "runtime/paths/gateway_resolver.h"

namespace mpdgram::paths {

/// Returns the paths of `selectors` if they can never change, and so need no PathMonitor: none has
/// a device, and every address is a loopback address.
[[nodiscard]] std::optional<DiscoveredPaths> find_static_paths(
    const std::vector<PathSelector>& selectors);

/// Repeats discover_paths on a thread of its own: after each change of the network or of a host
/// name's addresses, and periodically. The packet thread thereby never waits for DNS or netlink.
class PathMonitor {
 public:
  /// The first result is ready for poll_paths on return, without the addresses of host names.
  /// Without `shared_addresses`, it reads and writes those of `state_directory`.
  [[nodiscard]] static Result<std::unique_ptr<PathMonitor>> start(
      std::vector<PathSelector> selectors, const std::filesystem::path& state_directory,
      std::shared_ptr<VerifiedAddresses> shared_addresses);

  /// The descriptor is readable while poll_paths has a result.
  [[nodiscard]] int get_descriptor() const { return result_notifier_.get_descriptor(); }
  [[nodiscard]] std::optional<DiscoveredPaths> poll_paths();
  /// Replaces the selectors. A later result has their paths.
  void set_selectors(std::vector<PathSelector> selectors);
  /// Replaces the reports, which decide the lookups of host names.
  void set_reports(PathReports reports);

 private:
  PathMonitor(std::vector<PathSelector> selectors, std::shared_ptr<VerifiedAddresses> addresses,
              io::NetworkChangeListener listener, io::Poller poller, io::Notifier wake_notifier,
              io::Notifier result_notifier);

  void monitor_network(const std::stop_token& stop_token);
  /// Returns when the next refresh is due.
  TimePoint refresh_paths();

  io::NetworkChangeListener listener_;
  io::Poller poller_;
  std::shared_ptr<io::Notifier> wake_notifier_;
  GatewayResolver resolver_;

  io::Notifier result_notifier_;
  std::mutex mutex_;  ///< Guards the next three members.
  std::vector<PathSelector> selectors_;
  PathReports reports_;
  std::optional<DiscoveredPaths> result_;
  std::jthread thread_;
};

}  // namespace mpdgram::paths
