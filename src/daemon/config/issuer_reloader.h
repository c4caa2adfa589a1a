#pragma once

#include <chrono>
#include <optional>

#include "daemon/config/peer_file_watcher.h"
#include "grant/credential.h"

namespace mpdgram::daemon {

/// Whose grants a gateway or a console accepts.
struct IssuerSettings {
  std::filesystem::path path;  ///< Has the format of a robots file. Empty: there are no issuers.
  std::string audience;
  std::vector<Peer> issuers;  ///< The content of `path` at the start.
};

[[nodiscard]] Result<std::string> parse_audience(std::string_view text);
/// Reads `settings.path`, in which any invalid line is an error. An empty audience becomes
/// `fleet_name`, or else the default.
[[nodiscard]] Result<void> load_issuers(IssuerSettings& settings, std::string_view fleet_name);

/// Reloads an issuers file by the rules of a robots file, so that an error blocks no removal.
/// A file of 0 bytes differs: it applies after a delay, because removing an issuer is the only
/// revocation of its grants.
class IssuerReloader {
 public:
  explicit IssuerReloader(IssuerSettings settings);

  /// Returns a verifier for the issuers in use, on the system's wall clock.
  [[nodiscard]] std::shared_ptr<const grant::Verifier> make_verifier() const;
  /// Calls `apply_change` if the issuers in use have changed, and only then logs that.
  void poll_file(bool is_requested, const std::function<void()>& apply_change);
  /// Returns what the latest reload could not apply, or an empty string.
  [[nodiscard]] std::string get_error() const;

 private:
  IssuerSettings settings_;
  PeerFileWatcher watcher_;
  std::uint64_t loaded_change_count_ = 0;
  std::optional<std::chrono::steady_clock::time_point> empty_since_;
  std::string error_;
};

}  // namespace mpdgram::daemon
