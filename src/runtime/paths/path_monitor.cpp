#include "runtime/paths/path_monitor.h"

#include <functional>

#include "base/address_checks.h"
#include "base/error.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"
#include "runtime/io/native_address.h"

namespace mpdgram::paths {
namespace {

/// Covers changes that the kernel does not announce, and retries sockets that failed to open.
constexpr Duration kRefreshInterval = std::chrono::seconds{2};
/// Merges a burst of notifications, and bounds the CPU time that a routing daemon can cause.
constexpr Duration kMinRefreshInterval = std::chrono::milliseconds{5};

}  // namespace

std::optional<DiscoveredPaths> find_static_paths(const std::vector<PathSelector>& selectors) {
  NetworkView network{.has_route = [](const io::RouteQuery& /*query*/) { return true; }};
  for (const PathSelector& selector : selectors) {
    if (!selector.config.device.empty() ||
        !(is_wildcard(selector.bind_address) || io::is_loopback(selector.bind_address))) {
      return std::nullopt;
    }
    for (const std::string& destination : selector.destinations) {
      std::vector<SocketAddress>& addresses = network.addresses[destination];
      if (destination.empty()) {
        continue;
      }
      const auto address = parse_socket_address(destination);
      if (!address || !io::is_loopback(*address)) {
        return std::nullopt;
      }
      addresses = {*address};
    }
  }
  return discover_paths(selectors, network);
}

PathMonitor::PathMonitor(std::vector<PathSelector> selectors,
                         std::shared_ptr<VerifiedAddresses> addresses,
                         io::NetworkChangeListener listener, io::Poller poller,
                         io::Notifier wake_notifier, io::Notifier result_notifier)
    : listener_(std::move(listener)),
      poller_(std::move(poller)),
      wake_notifier_(std::make_shared<io::Notifier>(std::move(wake_notifier))),
      resolver_(std::move(addresses), poller_, wake_notifier_),
      result_notifier_(std::move(result_notifier)),
      selectors_(std::move(selectors)) {}

Result<std::unique_ptr<PathMonitor>> PathMonitor::start(
    std::vector<PathSelector> selectors, const std::filesystem::path& state_directory,
    std::shared_ptr<VerifiedAddresses> shared_addresses) {
  auto listener = io::NetworkChangeListener::open();
  auto poller = io::Poller::open();
  auto wake_notifier = io::Notifier::open();
  auto result_notifier = io::Notifier::open();
  return check_all(listener, poller, wake_notifier, result_notifier)
      .and_then([&] { return poller->add_descriptor(listener->get_descriptor(), 0); })
      .and_then([&] { return poller->add_descriptor(wake_notifier->get_descriptor(), 0); })
      .and_then([&] {
        return io::catch_exhaustion([&]() -> Result<std::unique_ptr<PathMonitor>> {
          auto addresses = shared_addresses ? std::move(shared_addresses)
                                            : std::make_shared<VerifiedAddresses>(state_directory);
          std::unique_ptr<PathMonitor> monitor{new PathMonitor{
              std::move(selectors), std::move(addresses), std::move(*listener), std::move(*poller),
              std::move(*wake_notifier), std::move(*result_notifier)}};
          monitor->refresh_paths();
          monitor->thread_ = io::start_background_thread(
              std::bind_front(&PathMonitor::monitor_network, monitor.get()));
          return monitor;
        });
      });
}

std::optional<DiscoveredPaths> PathMonitor::poll_paths() {
  result_notifier_.clear();
  const std::scoped_lock lock{mutex_};
  return std::exchange(result_, std::nullopt);
}

void PathMonitor::set_selectors(std::vector<PathSelector> selectors) {
  const std::scoped_lock lock{mutex_};
  selectors_ = std::move(selectors);
  wake_notifier_->notify();
}

void PathMonitor::set_reports(PathReports reports) {
  const std::scoped_lock lock{mutex_};
  reports_ = std::move(reports);
  wake_notifier_->notify();
}

void PathMonitor::monitor_network(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop{stop_token, [this] { wake_notifier_->notify(); }};
  Duration timeout = kRefreshInterval;
  while (true) {
    static_cast<void>(poller_.wait_for_events(timeout));
    wake_notifier_->clear();
    if (stop_token.stop_requested()) {
      return;
    }
    const TimePoint next_refresh_time = refresh_paths();
    std::this_thread::sleep_for(kMinRefreshInterval);
    timeout = io::get_timeout(io::read_host_time(), next_refresh_time);
  }
}

TimePoint PathMonitor::refresh_paths() {
  const TimePoint now = io::read_host_time();
  std::unique_lock lock{mutex_};
  const std::vector<PathSelector> selectors = selectors_;
  const PathReports reports = reports_;
  lock.unlock();
  resolver_.set_destinations(selectors);
  if (listener_.poll_change()) {
    resolver_.handle_network_change(now);
  }
  NetworkView network = resolver_.collect_addresses(now);
  auto interfaces = io::list_interfaces();
  if (!interfaces) {
    return now + kRefreshInterval;  // The previous paths stay in use.
  }
  network.interfaces = std::move(*interfaces);
  DiscoveredPaths paths = discover_paths(selectors, network);
  resolver_.update_lookups(now, paths, reports, network);
  lock.lock();
  result_ = std::move(paths);
  result_notifier_.notify();
  return std::min(now + kRefreshInterval, resolver_.get_next_timeout());
}

}  // namespace mpdgram::paths
