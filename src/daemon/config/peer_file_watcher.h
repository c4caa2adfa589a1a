#pragma once

#include <optional>
#include <vector>

#include "daemon/config/background_file_reader.h"
#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {

/// Decides which content of a robots or operators file counts.
///
/// A half-written file would revoke the peers that it lacks. A content therefore counts once two
/// consecutive polls read it. If the file keeps changing, a content counts once no peer that it
/// lacks has returned in kMinPollCount polls, unless it may be a rewrite that has not yet reached
/// the last peers.
class PeerFileWatcher {
 public:
  static constexpr int kMinPollCount = 4;
  /// A file that was replaced, as by `sed -i`, may lack this many of its last peers.
  static constexpr std::ptrdiff_t kMaxRemovedTailSize = 8;

  /// `peers` is the list in use. With an empty `path`, the content stays empty.
  PeerFileWatcher(std::filesystem::path path, PeerFileKind kind, const std::vector<Peer>& peers);

  /// Reads the file, and returns the content that counts. If `is_requested`, that is the present
  /// one.
  [[nodiscard]] const PeerFile& poll_file(const std::vector<Peer>& peers, bool is_requested);
  /// Returns how often the content that counts has changed.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  [[nodiscard]] std::string get_stall_error() const { return reader_.get_stall_error(); }

 private:
  void accept_text(Result<std::string> text, std::uint64_t inode);
  [[nodiscard]] std::vector<PublicKey> list_missing_keys(const std::vector<Peer>& peers,
                                                         const std::string& text) const;
  [[nodiscard]] bool may_be_incomplete(const std::vector<Peer>& peers) const;

  BackgroundFileReader reader_;
  PeerFileKind kind_;
  PeerFile accepted_file_;
  std::uint64_t change_count_ = 0;
  /// The latest text or error message, unless `accepted_file_` has it.
  std::optional<std::string> observed_text_;
  std::vector<PublicKey> missing_keys_;
  std::uint64_t accepted_inode_ = 0;
  std::optional<std::string> candidate_text_;
  std::uint64_t candidate_inode_ = 0;
  int poll_count_ = 0;  ///< Since `candidate_text_` was read.
};

}  // namespace mpdgram::daemon
