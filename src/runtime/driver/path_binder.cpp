#include "runtime/driver/path_binder.h"

#include <algorithm>
#include <system_error>

#include <fmt/ranges.h>

#include "base/address_checks.h"
#include "base/error.h"
#include "base/quote.h"
#include "runtime/io/native_address.h"

namespace mpdgram::driver {
namespace {

constexpr Duration kLivenessCheckInterval = std::chrono::milliseconds{100};
/// How long a path is unresponsive before it is reported as such, which starts DNS queries.
constexpr Duration kSilenceReportDelay = std::chrono::milliseconds{700};
/// How long one source port is tried. Longer than a handover, and than a join on a slow path.
constexpr Duration kSourcePortTimeout = std::chrono::seconds{2};
/// A path that has been responsive for this long no longer receives on its previous ports.
constexpr Duration kPreviousPortTimeout = std::chrono::seconds{3};
/// A new port is given up if the path has been responsive for this long without it.
constexpr Duration kUnansweredPortTimeout = std::chrono::seconds{1};
/// It also needs this many tests, because this host may have stalled for all of that time.
constexpr std::size_t kMinUnansweredTestCount = 3;
/// On a silent path, the previous port repeats only some probes. A gateway that still receives
/// from it, but cannot answer there, would otherwise have no reason to change ports.
constexpr unsigned kSilentCopyInterval = 2;
/// While the best source address is untested, every third timeout of a silent path tries another.
constexpr std::size_t kOtherSourceInterval = 3;
/// A fixed port then tries each address in turn, for this long.
constexpr Duration kSourceAddressTimeout = std::chrono::milliseconds{500};
/// A socket's error is reported for this long. The kernel limits the rate of ICMP errors.
constexpr Duration kErrorLifetime = std::chrono::seconds{5};
constexpr int kNeighborSendBufferSize = 1 << 20;

/// Returns [::], which carries both families, or 0.0.0.0 if the kernel has no IPv6.
SocketAddress get_wildcard_address() {
  constexpr SocketAddress kDualStack{.family = AddressFamily::ipv6};
  return io::is_local_address(kDualStack) ? kDualStack
                                          : SocketAddress{.family = AddressFamily::ipv4};
}

io::UdpSocketOptions make_socket_options(const paths::PathBinding& binding, int send_buffer_size,
                                         std::uint8_t dscp) {
  const bool has_address = binding.address.family != AddressFamily::unspecified;
  return {.local_address = has_address ? binding.address : get_wildcard_address(),
          .device = binding.device,
          .receive_buffer_size = kPathReceiveBufferSize,
          .send_buffer_size = send_buffer_size,
          .arrival_bias = io::ArrivalBias::later,
          .queues_errors = true,
          .accepts_coalesced = true,
          .dscp = dscp};
}

}  // namespace

Result<void> PathBinder::update_paths(TimePoint now, const paths::DiscoveredPaths& discovered) {
  std::erase_if(paths_, [&](const auto& entry) {
    const bool is_gone = !discovered.contains(entry.first);
    if (is_gone) {
      registry_.remove_path(now, entry.second.path_id);
      sockets_.remove_sockets(entry.second.path_id);
    }
    return is_gone;
  });
  Result<void> result;
  for (const auto& [binding, discovered_path] : discovered) {
    const auto [entry, is_new] = paths_.try_emplace(binding);
    BoundPath& path = entry->second;
    if (is_new) {
      path.path_id = static_cast<PathId>(next_path_id_++);
    }
    path.discovered = discovered_path;
    robot::LocalPath properties = discovered_path.properties;
    if (!path.has_socket && properties.link_state != robot::LinkState::down) {
      if (const auto opened = open_socket(now, binding, path); !opened) {
        properties.socket_error = opened.error().message;
        if (opened.error().code != ErrorCode::address_unavailable ||
            io::is_loopback(binding.address) ||
            (binding.device.empty() && is_wildcard(binding.address))) {
          result = make_error(opened.error().code, "path {}: {}", quote_text(binding.path_name),
                              opened.error().message);
        }
        properties.link_state = robot::LinkState::down;
      }
    }
    path.socket_error = properties.socket_error;
    open_neighbor_socket(binding, path);
    update_routing(now, binding, path);
    registry_.set_path(now, path.path_id, properties);
  }
  return result;
}

Result<void> PathBinder::open_socket(TimePoint now, const paths::PathBinding& binding,
                                     BoundPath& path) {
  path.socket_open_time = now;
  path.unanswered_test_count = 0;
  io::UdpSocketOptions options = make_socket_options(binding, kRobotSendBufferSize, dscp_);
  options.tracks_unsent_bytes = path.discovered.properties.reads_socket_queue;
  SendSocketOpener open_send_socket;
  if (is_operator_) {
    open_send_socket = [options](const io::UdpSocket& socket) {
      return socket.open_on_same_port(options);
    };
  }
  return io::UdpSocket::open(options)
      .and_then([&](io::UdpSocket socket) {
        return sockets_.add_socket(path.path_id, std::move(socket), open_send_socket, is_operator_);
      })
      .map([&path] { path.has_socket = true; });
}

void PathBinder::open_neighbor_socket(const paths::PathBinding& binding, BoundPath& path) {
  const io::UdpSocket* const main_socket = sockets_.find_socket(path.path_id);
  if (path.has_neighbor_socket || main_socket == nullptr ||
      path.discovered.routing.unverified_neighbors.empty()) {
    return;
  }
  const io::UdpSocketOptions options = make_socket_options(binding, kNeighborSendBufferSize, dscp_);
  // After a failure, the next update tries again.
  path.has_neighbor_socket =
      (binding.address.port == 0 ? io::UdpSocket::open(options)
                                 : main_socket->open_on_same_port(options))
          .and_then([&](io::UdpSocket socket) {
            return sockets_.add_neighbor_socket(path.path_id, std::move(socket));
          })
          .has_value();
}

void PathBinder::update_routing(TimePoint now, const paths::PathBinding& binding, BoundPath& path) {
  if (!sockets_.set_routing(path.path_id, path.discovered.routing)) {
    return;
  }
  path.has_untested_source = true;
  path.untested_timeout_count = 0;
  try_best_source(now, binding, path);
}

void PathBinder::try_best_source(TimePoint now, const paths::PathBinding& binding,
                                 BoundPath& path) {
  path.socket_open_time = now;
  // The carrier may reject the better address, so a new port tries it beside the one in use.
  if (binding.address.port != 0 || open_socket(now, binding, path)) {
    sockets_.select_best_source(path.path_id);
  }
}

std::optional<paths::PathReports> PathBinder::check_reachability(TimePoint now) {
  if (now < next_check_time_) {
    return std::nullopt;
  }
  next_check_time_ = now + kLivenessCheckInterval;
  const std::vector<PathId> throttled_paths = core_.take_throttled_paths(now);
  bool has_changed = false;
  for (auto& [binding, path] : paths_) {
    if (std::ranges::count(throttled_paths, path.path_id) > 0) {
      change_source_port(now, binding, path);
    }
    has_changed |= check_path(now, binding, path);
  }
  if (!has_changed) {
    return std::nullopt;
  }
  paths::PathReports reports;
  for (const auto& [binding, path] : paths_) {
    reports.emplace(binding, path.report);
  }
  return reports;
}

void PathBinder::report_socket_queues(TimePoint now) {
  for (const auto& [binding, path] : paths_) {
    if (path.discovered.properties.reads_socket_queue) {
      core_.report_path_queue(now, path.path_id, sockets_.estimate_unsent_bytes(path.path_id));
    }
  }
}

std::string PathBinder::describe_fault(TimePoint now) const {
  std::vector<std::string> faults;
  for (const auto& [binding, path] : paths_) {
    std::string fault = path.socket_error.empty() ? path.discovered.fault : path.socket_error;
    if (const auto error = sockets_.find_error(path.path_id);
        fault.empty() && error && now < error->time + kErrorLifetime) {
      fault = fmt::format("{} ({})",
                          error->is_local ? "this host refuses to send; check its firewall"
                                          : "the network answers with an ICMP error",
                          std::generic_category().message(error->error_number));
    }
    if (!fault.empty()) {
      faults.push_back(fmt::format("path {}: {}", binding.path_name, fault));
    }
  }
  return fmt::format("{}", fmt::join(faults, "; "));
}

void PathBinder::change_source_port(TimePoint now, const paths::PathBinding& binding,
                                    BoundPath& path) {
  if (path.is_silent && path.has_untested_source &&
      ++path.untested_timeout_count % kOtherSourceInterval != 0) {
    try_best_source(now, binding, path);
  } else if (binding.address.port != 0) {
    path.socket_open_time = now;
    sockets_.set_source_offset(path.path_id, path.is_silent ? 1 : 0);
  } else if (open_socket(now, binding,
                         path)) {  // After a failure, the current socket stays in use.
    // The first new port keeps the source address, because a broken flow is the likelier fault.
    sockets_.set_source_offset(path.path_id, path.is_silent ? path.silent_port_count++ : 0);
  }
}

void PathBinder::check_new_port(TimePoint now, BoundPath& path) {
  if (!sockets_.has_unanswered_socket(path.path_id)) {
    return;
  }
  sockets_.test_newest_socket(path.path_id, path.is_silent ? kSilentCopyInterval : 1);
  if (++path.unanswered_test_count > kMinUnansweredTestCount && !path.is_silent &&
      now - std::max(path.transition_time, path.socket_open_time) >= kUnansweredPortTimeout) {
    sockets_.restore_oldest_socket(path.path_id);
  }
}

void PathBinder::check_untested_source(TimePoint now, const paths::PathBinding& binding,
                                       BoundPath& path) {
  if (!path.is_silent) {
    path.has_untested_source &=
        now - std::max(path.transition_time, path.socket_open_time) < kUnansweredPortTimeout;
  } else if (path.has_untested_source && binding.address.port != 0 &&
             (path.transition_time == now ||
              now - path.socket_open_time >= kSourceAddressTimeout)) {
    path.socket_open_time = now;
    sockets_.set_source_offset(path.path_id, 1);
  }
}

bool PathBinder::check_path(TimePoint now, const paths::PathBinding& binding, BoundPath& path) {
  const paths::PathReport report{core_.get_path_reachability(now, path.path_id),
                                 registry_.is_available(path.path_id)};
  const bool is_silent = !report.reachability.responsive_address && report.is_available &&
                         path.has_socket &&
                         path.discovered.properties.link_state == robot::LinkState::up;
  if (std::exchange(path.is_silent, is_silent) != is_silent) {
    path.transition_time = now;
    path.silent_port_count = 0;
  }
  const Duration port_age = now - std::max(path.transition_time, path.socket_open_time);
  if (is_silent && port_age >= kSourcePortTimeout) {
    change_source_port(now, binding, path);
  }
  check_new_port(now, path);
  check_untested_source(now, binding, path);
  if (!is_silent && port_age >= kPreviousPortTimeout) {
    sockets_.remove_previous_sockets(path.path_id);
  }
  if (is_silent && now - path.transition_time < kSilenceReportDelay) {
    return false;
  }
  return std::exchange(path.report, report) != report;
}

}  // namespace mpdgram::driver
