#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "mpdgram/address.h"

namespace mpdgram::emulator {

/// The sockets of an emulator. Each worker has one relay socket per path and gateway, and serves
/// the robots whose index modulo `worker_count` is its own. A packet's source address identifies
/// its robot.
struct RelayLayout {
  /// The relay sockets take consecutive ports from this one. Port 0: the kernel chooses them.
  SocketAddress listen;
  std::size_t worker_count = 1;
  /// 0: robots run on the emulator's host, and each binds its own loopback address. Otherwise they
  /// run anywhere, and bind consecutive ports from this one: one per robot and path.
  std::uint16_t first_robot_port = 0;
};

/// What a robot needs to use one emulated path: the values of PathConfig::bind and via.
struct RelayedPath {
  std::string bind;
  std::vector<std::string> via;  ///< Indexed by gateway.
};

/// Returns the address that `robot` binds on the host of its emulator. The port is 0.
[[nodiscard]] SocketAddress get_loopback_address(std::uint32_t robot);

/// Computes Emulator::get_relayed_path on another host. `layout.listen` must have a port.
[[nodiscard]] RelayedPath get_relayed_path(const RelayLayout& layout, std::size_t path_count,
                                           std::size_t gateway_count, std::uint32_t robot,
                                           std::size_t path);

/// Returns the address to bind the relay socket of a worker, a path and a gateway to.
[[nodiscard]] SocketAddress get_relay_address(const RelayLayout& layout, std::size_t path_count,
                                              std::size_t gateway_count, std::size_t worker,
                                              std::size_t path, std::size_t gateway);

/// Returns the address to bind a socket to that sends to `destination`: a wildcard, unless
/// `destination` is a loopback address. The port is 0.
[[nodiscard]] SocketAddress get_source_address(const SocketAddress& destination);

/// Returns the robot that binds `source`, the inverse of RelayedPath::bind.
[[nodiscard]] std::optional<std::uint32_t> find_robot(const RelayLayout& layout,
                                                      std::size_t path_count,
                                                      const SocketAddress& source);

}  // namespace mpdgram::emulator
