#include "base/peer_name.h"

#include <algorithm>

namespace mpdgram {

bool is_peer_name(std::string_view text) {
  const auto is_name_character = [](char character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
           (character >= '0' && character <= '9') ||
           std::string_view{"._-:@"}.find(character) != std::string_view::npos;
  };
  return !text.empty() && text.size() <= kMaxPeerNameSize &&
         std::ranges::all_of(text, is_name_character);
}

std::string get_qualified_name(const Peer& peer) {
  if (peer.role == PeerRole::robot) {
    return peer.name;
  }
  return (peer.role == PeerRole::supervisor ? "supervisor/" : "operator/") + peer.name;
}

}  // namespace mpdgram
