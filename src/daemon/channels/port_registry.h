#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "daemon/channels/udp_channel.h"
#include "runtime/log/background_file_writer.h"

namespace mpdgram::daemon {

/// Gives each robot and channel of a gateway a source address that no other robot gets.
///
/// A UDP application sends its commands to that address, also after the gateway has restarted, so
/// the address must not depend on the order of connections or on the disk. The IP address is a hash
/// of the robot's name where the application is on IPv4 loopback. The port is the first one without
/// an owner in a sequence of hashes of the name and the channel; the saved owners matter only where
/// an edit of the robots file would resolve a collision differently. Thread-safe.
class PortRegistry {
 public:
  explicit PortRegistry(const std::filesystem::path& state_directory);

  /// Reads the saved ports, if any. Those of revoked robots stay reserved.
  [[nodiscard]] Result<void> load_ports();
  /// Reserves the ports of the robots in `peers`, in their order, so that appending a robot changes
  /// no other port. Call it before they can connect.
  void assign_ports(std::span<const Peer> peers, std::span<const ChannelConfig> channels);
  /// Returns why the ports could not be saved, or an empty string.
  [[nodiscard]] std::string get_save_error() const { return writer_.get_error(); }

  /// Opens the channel on its port. If another process has that, reserves an additional one.
  [[nodiscard]] Result<UdpChannel> open_channel(const std::string& robot_name,
                                                const ChannelConfig& config);

 private:
  using Owner = std::pair<std::string, ChannelId>;

  /// Both return false if `port` has another owner.
  [[nodiscard]] bool is_available(const Owner& owner, std::uint16_t port);
  [[nodiscard]] bool reserve_port(const Owner& owner, std::uint16_t port);
  [[nodiscard]] std::size_t count_reserved_ports();
  [[nodiscard]] std::string format_ports();

  std::mutex mutex_;
  std::map<std::uint16_t, Owner> owners_;  ///< An entry is never changed or removed.
  log::BackgroundFileWriter writer_;       ///< Last, because its thread reads the other members.
};

}  // namespace mpdgram::daemon
