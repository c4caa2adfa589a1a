#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "mpdgram/address.h"
#include "runtime/log/state_file.h"

namespace mpdgram::paths {

/// For each "HOST:PORT", the addresses at which its gateway has last authenticated itself on each
/// path. They are cached in a file, so that a restarted robot connects without a working name
/// server.
class VerifiedAddresses {
 public:
  struct Entry {
    SocketAddress address;
    std::string path_name;
    friend bool operator==(const Entry&, const Entry&) = default;
  };
  /// The most recent entry is first.
  using Addresses = std::map<std::string, std::vector<Entry>>;

  /// Skips what it cannot read of the file, because DNS supplies the addresses again.
  explicit VerifiedAddresses(const std::filesystem::path& state_directory);

  [[nodiscard]] std::vector<SocketAddress> get_addresses(const std::string& destination) const;
  /// Displaces only an older address of the same path.
  void add_address(const std::string& destination, const Entry& entry);

 private:
  log::StateFile<Addresses> file_;
};

}  // namespace mpdgram::paths
