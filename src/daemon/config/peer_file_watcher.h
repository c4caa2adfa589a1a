#pragma once

#include <optional>
#include <vector>

#include "daemon/config/background_file_reader.h"
#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {

/// Decides which content of a robots or operators file counts.
///
/// A half-written file would revoke the peers that it lacks. A content therefore counts once two
/// consecutive polls read it. A file that keeps changing counts once it has lacked the same peers
/// in kMinPollCount polls: a rewrite in progress restores peers, and appends of new ones do not.
class PeerFileWatcher {
 public:
  static constexpr int kMinPollCount = 4;

  /// `peers` is the list in use. With an empty `path`, the content stays empty.
  PeerFileWatcher(std::filesystem::path path, PeerFileKind kind, const std::vector<Peer>& peers);

  /// Reads the file, and returns the content that counts. If `is_requested`, that is the present
  /// one.
  [[nodiscard]] const PeerFile& poll_file(const std::vector<Peer>& peers, bool is_requested);
  [[nodiscard]] std::string get_stall_error() const { return reader_.get_stall_error(); }

 private:
  [[nodiscard]] std::vector<PublicKey> list_missing_keys(const std::vector<Peer>& peers,
                                                         const std::string& text) const;

  BackgroundFileReader reader_;
  PeerFileKind kind_;
  PeerFile accepted_file_;
  std::optional<std::string> observed_text_;  ///< Or the error message.
  std::vector<PublicKey> missing_keys_;
  int poll_count_ = 0;  ///< Of consecutive polls with a changed content and `missing_keys_`.
};

}  // namespace mpdgram::daemon
