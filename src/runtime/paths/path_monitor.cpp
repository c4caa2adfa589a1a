#include "runtime/paths/path_monitor.h"

#include "base/error.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"
#include "runtime/io/native_address.h"

namespace mpdgram::runtime {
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
        !(io::is_wildcard(selector.bind_address) || io::is_loopback(selector.bind_address))) {
      return std::nullopt;
    }
    for (const std::string& destination : selector.destinations) {
      const auto address = parse_socket_address(destination);
      if (!address || !io::is_loopback(*address)) {
        return std::nullopt;
      }
      network.addresses[destination] = {*address};
    }
  }
  return discover_paths(selectors, network);
}

PathMonitor::PathMonitor(std::vector<PathSelector> selectors, io::NetworkChangeListener listener,
                         io::Poller poller, io::Notifier wake_notifier,
                         io::Notifier result_notifier)
    : selectors_(std::move(selectors)),
      listener_(std::move(listener)),
      poller_(std::move(poller)),
      wake_notifier_(std::make_shared<io::Notifier>(std::move(wake_notifier))),
      result_notifier_(std::move(result_notifier)) {
  for (const PathSelector& selector : selectors_) {
    for (const std::string& destination : selector.destinations) {
      hosts_.try_emplace(destination, destination, wake_notifier_);
    }
  }
}

Result<std::unique_ptr<PathMonitor>> PathMonitor::start(std::vector<PathSelector> selectors) {
  auto listener = io::NetworkChangeListener::open();
  auto poller = io::Poller::open();
  auto wake_notifier = io::Notifier::open();
  auto result_notifier = io::Notifier::open();
  return check_all(listener, poller, wake_notifier, result_notifier)
      .and_then([&] { return poller->add_descriptor(listener->get_descriptor(), 0); })
      .and_then([&] { return poller->add_descriptor(wake_notifier->get_descriptor(), 0); })
      .map([&] {
        std::unique_ptr<PathMonitor> monitor{
            new PathMonitor{std::move(selectors), std::move(*listener), std::move(*poller),
                            std::move(*wake_notifier), std::move(*result_notifier)}};
        monitor->refresh_paths();
        monitor->thread_ = io::start_background_thread(
            [self = monitor.get()](const std::stop_token& token) { self->monitor_network(token); });
        return monitor;
      });
}

std::optional<DiscoveredPaths> PathMonitor::poll_paths() {
  result_notifier_.clear();
  const std::scoped_lock lock{result_mutex_};
  return std::exchange(result_, std::nullopt);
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
  const bool has_network_changed = listener_.poll_change();
  TimePoint next_refresh_time = now + kRefreshInterval;
  NetworkView network;
  for (auto& [destination, host] : hosts_) {
    if (has_network_changed) {
      host.handle_network_change(now);
    }
    host.update_addresses(now);
    network.addresses[destination] = host.get_addresses();
    next_refresh_time = std::min(next_refresh_time, host.get_next_timeout());
  }
  // If the interfaces cannot be listed, the previous paths stay in use.
  if (auto interfaces = io::list_interfaces()) {
    network.interfaces = std::move(*interfaces);
    DiscoveredPaths paths = discover_paths(selectors_, network);
    const std::scoped_lock lock{result_mutex_};
    result_ = std::move(paths);
    result_notifier_.notify();
  }
  return next_refresh_time;
}

}  // namespace mpdgram::runtime
