#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "daemon/config/peer_file_watcher.h"
#include "mpdgram/peer.h"

namespace mpdgram::daemon {

/// Reloads a gateway's robots and operators files.
///
/// It polls the files, which unlike inotify also follows a replaced symbolic link.
class PeerReloader {
 public:
  using Validator = std::function<Result<void>(const std::vector<Peer>&)>;

  /// `peers` is the list in use. Of a list that `validate_peers` rejects, no new key applies.
  PeerReloader(std::filesystem::path robots_path, std::filesystem::path operators_path,
               std::vector<Peer> peers, Validator validate_peers);

  /// Returns the result of update_peers if it differs from the list in use. Each call retries a
  /// rejected list. Unless `is_requested`, a robots file of 0 bytes, which a
  /// shell redirection leaves until its command prints, is an error.
  [[nodiscard]] std::optional<std::vector<Peer>> poll_peers(bool is_requested);
  /// Returns what the latest reload could not apply, or an empty string.
  [[nodiscard]] std::string get_error() const;

 private:
  PeerFileWatcher robots_watcher_;
  PeerFileWatcher operators_watcher_;
  std::vector<Peer> peers_;
  Validator validate_peers_;
  /// The sum of the watchers' counts at the latest reload. Empty if that was rejected.
  std::optional<std::uint64_t> loaded_change_count_;
  std::string error_;
};

}  // namespace mpdgram::daemon
