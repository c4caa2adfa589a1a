#include "runtime/driver/path_binder.h"

#include <algorithm>

#include "base/error.h"

namespace mpdgram::runtime {
namespace {

/// About 80 full-size packets, which bounds what a stalled modem holds.
constexpr int kSendBufferSize = 96 << 10;
constexpr int kReceiveBufferSize = 1 << 20;

/// Returns [::], which carries both families, or 0.0.0.0 if the kernel has no IPv6.
SocketAddress get_wildcard_address() {
  constexpr SocketAddress kDualStack{.family = AddressFamily::ipv6};
  return io::is_local_address(kDualStack) ? kDualStack
                                          : SocketAddress{.family = AddressFamily::ipv4};
}

}  // namespace

Result<void> PathBinder::update_paths(TimePoint now, const DiscoveredPaths& discovered) {
  std::erase_if(paths_, [&](const auto& entry) {
    const bool is_gone = !discovered.contains(entry.first);
    if (is_gone) {
      registry_.remove_path(now, entry.second.path_id);
      sockets_.remove_socket(entry.second.path_id);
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
    if (const auto opened = open_socket(binding, path); !opened) {
      result = make_error("path {:?}: {}", binding.path_name, opened.error().message);
    }
    publish_path(now, path);
  }
  return result;
}

Result<void> PathBinder::open_socket(const PathBinding& binding, BoundPath& path) {
  if (path.has_socket || path.discovered.properties.link_state == endpoint::LinkState::down) {
    return {};
  }
  const bool has_address = binding.address.family != AddressFamily::unspecified;
  return io::UdpSocket::open(
             {.local_address = has_address ? binding.address : get_wildcard_address(),
              .device = binding.device,
              .receive_buffer_size = kReceiveBufferSize,
              .send_buffer_size = kSendBufferSize})
      .and_then([&](io::UdpSocket socket) {
        return sockets_.add_socket(path.path_id, std::move(socket));
      })
      .map([&path] { path.has_socket = true; });
}

void PathBinder::publish_path(TimePoint now, const BoundPath& path) {
  endpoint::LocalPath local_path = path.discovered.properties;
  if (!path.has_socket) {
    local_path.link_state = endpoint::LinkState::down;
  }
  local_path.gateway_addresses = path.discovered.candidates;
  registry_.set_path(now, path.path_id, local_path);
}

}  // namespace mpdgram::runtime
