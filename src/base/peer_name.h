#pragma once

#include <array>
#include <cstddef>
#include <string>
#include <string_view>

#include "mpdgram/peer.h"

namespace mpdgram {

inline constexpr std::size_t kMaxPeerNameSize = 64;
inline constexpr std::string_view kPeerNameSymbols = "._-+:@";

/// Returns true if `text` can name a robot or an operator: it has 1 to kMaxPeerNameSize bytes, and
/// is an ASCII e-mail address or consists of ASCII letters, digits and kPeerNameSymbols. Such a
/// name has no white space, control character, double quote, comma, slash or backslash.
[[nodiscard]] bool is_peer_name(std::string_view text);

/// By PeerRole.
inline constexpr std::array<std::string_view, 4> kRolePrefixes{"", "operator/", "supervisor/",
                                                               "observer/"};

/// Returns the peer's name after the prefix of its role, for logs and the status. It is unique
/// among a gateway's peers, although a robot and an operator may have the same name.
[[nodiscard]] std::string get_qualified_name(const Peer& peer);

}  // namespace mpdgram
