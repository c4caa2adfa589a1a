#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "mpdgram/peer.h"

namespace mpdgram {

inline constexpr std::size_t kMaxPeerNameSize = 64;

/// Returns true if `text` has 1 to kMaxPeerNameSize ASCII letters, digits and "._-:@", as the name
/// of a robot or an operator must. Such a name is safe in logs, labels and terminals.
[[nodiscard]] bool is_peer_name(std::string_view text);

/// Returns the name of a robot, "operator/NAME" or "supervisor/NAME", for logs and the status. It
/// is unique among a gateway's peers, although a robot and an operator may have the same name.
[[nodiscard]] std::string get_qualified_name(const Peer& peer);

}  // namespace mpdgram
