#pragma once

#include <filesystem>
#include <map>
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
/// identifies the robot then. The 15 bits of a port cannot, so ports are merely kept stable: each
/// is the first one without an owner in a sequence of hashes, and owners are saved. Thread-safe.
class PortRegistry {
 public:
  using Owner = std::pair<std::string, ChannelId>;
  using Owners = std::map<std::uint16_t, Owner>;  ///< By port.

  /// Reads the saved ports, if any. Skips what is damaged, with a warning.
  explicit PortRegistry(const std::filesystem::path& state_directory);

  /// Reserves the ports of the robots in `peers`, in their order, so that appending a robot changes
  /// no other port. Frees the ports of other robots and channels once few are left.
  void assign_ports(std::span<const Peer> peers, std::span<const ChannelConfig> channels);
  /// Returns why the ports could not be saved, or an empty string.
  [[nodiscard]] std::string get_save_error() const { return file_.get_error(); }

  /// Opens a socket on the channel's port. If another process has that, reserves an additional one.
  /// Avoids the configured ports of `channels`.
  [[nodiscard]] Result<ChannelSocket> open_socket(const std::string& robot_name,
                                                  const ChannelConfig& config,
                                                  std::span<const ChannelConfig> channels = {});

 private:
  /// Both return false if `port` has another owner.
  [[nodiscard]] bool is_available(const Owner& owner, std::uint16_t port);
  [[nodiscard]] bool reserve_port(const Owner& owner, std::uint16_t port);
  void release_ports_except(std::span<const Owner> current_owners);
  [[nodiscard]] std::size_t count_reserved_ports();

  log::StateFile<Owners> file_;
};

}  // namespace mpdgram::daemon
