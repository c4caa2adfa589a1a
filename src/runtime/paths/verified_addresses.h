#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "mpdgram/address.h"
#include "runtime/log/background_file_writer.h"

namespace mpdgram::paths {

/// For each "HOST:PORT", the addresses at which its gateway has last authenticated itself. They are
/// cached in a file, so that a restarted robot connects without a working name server.
class VerifiedAddresses {
 public:
  /// Skips what it cannot read of the file, because DNS supplies the addresses again.
  explicit VerifiedAddresses(const std::filesystem::path& state_directory);

  [[nodiscard]] std::set<SocketAddress> get_addresses(const std::string& destination) const;
  /// Replaces the addresses of `destination` in the address families that `addresses` has.
  void update_addresses(const std::string& destination, std::set<SocketAddress> addresses);

 private:
  [[nodiscard]] std::string format_addresses() const;

  std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::map<std::string, std::set<SocketAddress>> addresses_;
  std::optional<log::BackgroundFileWriter> writer_;  ///< Started by the first change.
};

}  // namespace mpdgram::paths
