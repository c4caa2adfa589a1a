#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "mpdgram/clock.h"
#include "mpdgram/peer.h"

namespace mpdgram::daemon {

/// Reloads a gateway's robots and operators files.
///
/// It polls the files' metadata, which unlike inotify also follows a replaced symbolic link.
class PeerReloader {
 public:
  using Validator = std::function<Result<void>(const std::vector<Peer>&)>;

  /// `peers` is the list in use. A list that `validate_peers` rejects is a failed reload.
  PeerReloader(std::filesystem::path robots_path, std::filesystem::path operators_path,
               std::vector<Peer> peers, Validator validate_peers);

  /// Returns the new list if the files are valid and their content has changed.
  ///
  /// A half-written file would revoke the peers that it lacks. Unless `is_requested`, a change
  /// therefore counts only if two consecutive calls see the same metadata, and a robots file of 0
  /// bytes, which a shell redirection leaves until its command prints, is an error.
  [[nodiscard]] std::optional<std::vector<Peer>> poll_peers(bool is_requested);
  /// Returns why the latest reload failed, or an empty string.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  struct FileVersion {
    std::uint64_t inode = 0;
    std::int64_t size = -1;
    Duration change_time{};
    friend bool operator==(const FileVersion&, const FileVersion&) = default;
  };
  using Versions = std::array<FileVersion, 2>;

  [[nodiscard]] Versions read_versions() const;

  std::filesystem::path robots_path_;
  std::filesystem::path operators_path_;
  std::vector<Peer> peers_;
  Validator validate_peers_;
  Versions observed_versions_;
  Versions loaded_versions_;
  std::string error_;
};

}  // namespace mpdgram::daemon
