#include "daemon/config/peer_file_watcher.h"

#include <algorithm>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include "base/text_lines.h"

namespace mpdgram::daemon {
namespace {

/// Removes a last line that a writer may not have finished. An entry with a whole key stays, unless
/// it may lack the role of a new operator; update_peers protects the roles of the others.
std::string remove_incomplete_line(const std::string& text, PeerFileKind kind,
                                   const std::vector<Peer>& peers) {
  const std::string_view last_text = get_unterminated_text(text);
  for (const TextLine& line : split_content_lines(last_text)) {
    if (const auto peer = parse_peer_line(line.text, kind);
        peer && (peer->role != PeerRole::operator_station ||
                 std::ranges::count(peers, peer->public_key, &Peer::public_key) > 0)) {
      return text;
    }
  }
  return text.substr(0, text.size() - last_text.size());
}

}  // namespace

PeerFileWatcher::PeerFileWatcher(std::filesystem::path path, PeerFileKind kind,
                                 const std::vector<Peer>& peers)
    : reader_(path, kMaxPeerFileSize),
      kind_(kind),
      accepted_file_{std::move(path), format_peers(peers, kind)} {}

const PeerFile& PeerFileWatcher::poll_file(const std::vector<Peer>& peers, bool is_requested) {
  auto result = reader_.read_text();
  if (!result) {
    return accepted_file_;
  }
  PeerFile file{accepted_file_.path, std::move(*result)};
  const std::string& text = file.get_text_or_error();
  if (text == (observed_text_ ? *observed_text_ : accepted_file_.get_text_or_error()) ||
      is_requested) {
    observed_text_.reset();
    candidate_text_.reset();
    accept_text(std::move(file.text), reader_.get_inode());
    return accepted_file_;
  }
  observed_text_ = text;
  if (file.text) {
    const std::string complete_lines = remove_incomplete_line(text, kind_, peers);
    const auto previous_keys =
        std::exchange(missing_keys_, list_missing_keys(peers, complete_lines));
    if (!candidate_text_ || !std::ranges::includes(missing_keys_, previous_keys)) {
      candidate_text_ = may_be_incomplete(peers) ? std::nullopt : std::optional{complete_lines};
      candidate_inode_ = reader_.get_inode();
      poll_count_ = 0;
    }
    if (candidate_text_ && ++poll_count_ == kMinPollCount) {
      accept_text(*std::exchange(candidate_text_, std::nullopt), candidate_inode_);
    }
  }
  return accepted_file_;
}

void PeerFileWatcher::accept_text(Result<std::string> text, std::uint64_t inode) {
  PeerFile file{accepted_file_.path, std::move(text)};
  change_count_ += file.get_text_or_error() != accepted_file_.get_text_or_error() ? 1 : 0;
  accepted_file_ = std::move(file);
  accepted_inode_ = inode;
}

bool PeerFileWatcher::may_be_incomplete(const std::vector<Peer>& peers) const {
  std::ptrdiff_t tail_size = 0;
  for (const Peer& peer : peers) {
    if (get_file_kind(peer) == kind_) {
      tail_size = std::ranges::binary_search(missing_keys_, peer.public_key) ? tail_size + 1 : 0;
    }
  }
  return tail_size > (reader_.get_inode() == accepted_inode_ ? 0 : kMaxRemovedTailSize);
}

std::vector<PublicKey> PeerFileWatcher::list_missing_keys(const std::vector<Peer>& peers,
                                                          const std::string& text) const {
  const absl::flat_hash_set<absl::string_view> words =
      absl::StrSplit(text, absl::ByAnyChar{" \t\n\v\f\r"});
  std::vector<PublicKey> keys;
  for (const Peer& peer : peers) {
    if (get_file_kind(peer) == kind_ && !words.contains(to_string(peer.public_key))) {
      keys.push_back(peer.public_key);
    }
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace mpdgram::daemon
