#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "mpdgram/address.h"
#include "runtime/log/state_file.h"

namespace mpdgram::paths {

/// For each "HOST:PORT", the addresses at which its gateway has last authenticated itself. They are
/// cached in a file, so that a restarted robot connects without a working name server.
class VerifiedAddresses {
 public:
  using Addresses = std::map<std::string, std::set<SocketAddress>>;

  /// Skips what it cannot read of the file, because DNS supplies the addresses again.
  explicit VerifiedAddresses(const std::filesystem::path& state_directory);

  [[nodiscard]] std::set<SocketAddress> get_addresses(const std::string& destination) const;
  /// Replaces the addresses of `destination` in the address families that `addresses` has.
  void update_addresses(const std::string& destination, std::set<SocketAddress> addresses);

 private:
  log::StateFile<Addresses> file_;
};

}  // namespace mpdgram::paths
