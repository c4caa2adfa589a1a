#include "daemon/config/peer_file_watcher.h"

#include <iterator>
#include <set>
#include <sstream>
#include <utility>

namespace mpdgram::daemon {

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
  const std::string text = file.text ? *file.text : file.text.error().message;
  if (std::exchange(observed_text_, text) == text || is_requested) {
    poll_count_ = 0;
    accepted_file_ = std::move(file);
  } else if (file.text) {
    const std::string complete_lines = text.substr(0, text.rfind('\n') + 1);
    const auto missing_keys = list_missing_keys(peers, complete_lines);
    poll_count_ = std::exchange(missing_keys_, missing_keys) == missing_keys ? poll_count_ + 1 : 1;
    if (poll_count_ >= kMinPollCount) {
      accepted_file_.text = complete_lines;
    }
  }
  return accepted_file_;
}

std::vector<PublicKey> PeerFileWatcher::list_missing_keys(const std::vector<Peer>& peers,
                                                          const std::string& text) const {
  std::istringstream stream{text};
  const std::set<std::string> words{std::istream_iterator<std::string>{stream}, {}};
  std::vector<PublicKey> keys;
  for (const Peer& peer : peers) {
    if (get_file_kind(peer) == kind_ && !words.contains(to_string(peer.public_key))) {
      keys.push_back(peer.public_key);
    }
  }
  return keys;
}

}  // namespace mpdgram::daemon
