#pragma once

#include <bitset>
#include <filesystem>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "daemon/udp_channel.h"

namespace mpdgram::daemon {

/// Gives each robot and channel of a gateway the same source port, also after a restart.
///
/// A UDP application addresses a robot by that port. If the kernel gave the port to another robot's
/// socket, the application's commands would reach the wrong robot. Thread-safe.
class PortRegistry {
 public:
  explicit PortRegistry(const std::filesystem::path& state_directory);

  /// Reads the saved ports, if any. The ports of names that are not in `peers` stay reserved until
  /// the next restart.
  [[nodiscard]] Result<void> load_ports(std::span<const Peer> peers);
  /// Writes the ports to the state directory if they have changed. Blocks on the disk.
  [[nodiscard]] Result<void> save_ports();

  /// Opens the channel on its recorded port. If there is none, or another process has it, records a
  /// port that no other robot or channel has had.
  [[nodiscard]] Result<UdpChannel> open_channel(const std::string& robot_name,
                                                const ChannelConfig& config);

 private:
  using Key = std::pair<std::string, ChannelId>;

  [[nodiscard]] std::uint16_t find_port(const Key& key);
  /// Returns false if `port` is reserved already.
  [[nodiscard]] bool reserve_port(const Key& key, std::uint16_t port);

  std::filesystem::path path_;
  std::mutex mutex_;
  std::map<Key, std::uint16_t> ports_;
  std::bitset<65536> reserved_ports_;
  std::uint64_t change_count_ = 0;
  std::uint64_t saved_change_count_ = 0;  ///< Used by the thread of save_ports only.
};

}  // namespace mpdgram::daemon
