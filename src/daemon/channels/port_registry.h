#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <string>

#include "daemon/channels/udp_channel.h"
#include "runtime/log/state_file.h"

namespace mpdgram::daemon {

/// Returns true if each robot has an IP address of its own towards `forward`.
[[nodiscard]] bool has_robot_addresses(const ChannelConfig& config, const SocketAddress& forward);

/// Gives each robot and channel of a gateway a source address of its own.
///
/// A UDP application sends its commands to that address, also after the gateway has restarted with
/// another robots file and an empty disk. Only an IP address that is a hash of the robot's name
/// identifies the robot then. The 15 bits of a port cannot, so robots that share an IP address
/// merely keep their ports stable: each is the first one without an owner in a sequence of hashes,
/// and owners are saved. If none is free, the least recently used one changes its owner.
/// Thread-safe.
class PortRegistry {
 public:
  using Owner = std::pair<std::string, ChannelId>;
  struct Reservation {
    Owner owner;
    std::uint64_t use_index = 0;  ///< Orders the binds of this process. 0 before the first one.
  };
  struct Reservations {
    std::map<std::uint16_t, Reservation> by_port;
    std::multiset<Owner> owners;  ///< Those of `by_port`.
    std::uint64_t use_count = 0;

    void set_owner(std::uint16_t port, const Owner& owner);
  };
  using Binder = absl::FunctionRef<Result<void>(const SocketAddress& source)>;

  /// Reads the saved ports, if any. Skips what is damaged, with a warning.
  explicit PortRegistry(const std::filesystem::path& state_directory);

  /// Reserves the ports of the robots in `peers`, in their order, so that appending a robot changes
  /// no other port.
  void assign_ports(std::span<const Peer> peers, std::span<const ChannelConfig> channels);
  /// Returns why the ports could not be saved, or an empty string.
  [[nodiscard]] std::string get_save_error() const { return file_.get_error(); }

  /// Calls `bind` with the channel's source address, and with others while that is in use. Avoids
  /// the configured ports of `channels`.
  [[nodiscard]] Result<void> bind_source(const std::string& robot_name, const ChannelConfig& config,
                                         std::span<const ChannelConfig> channels, Binder bind);

 private:
  /// Returns nothing if `port` is free.
  [[nodiscard]] std::optional<Reservation> find_reservation(std::uint16_t port) const;
  /// Does nothing if `owner` has a port, or few are left. `first_index` is that of a candidate.
  void reserve_free_port(const Owner& owner, std::size_t first_index,
                         std::span<const ChannelConfig> channels);
  void record_use(const Owner& owner, std::uint16_t port);

  log::StateFile<Reservations> file_;
};

}  // namespace mpdgram::daemon
