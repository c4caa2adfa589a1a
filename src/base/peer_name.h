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

/// Several keys may have grants with one name, so a gateway calls each "NAME#KEY", with the first 8
/// bytes of `key` in hexadecimal. No peer name has a "#".
[[nodiscard]] std::string make_holder_name(std::string_view name, const PublicKey& key);
[[nodiscard]] inline bool is_holder_name(std::string_view name) {
  return name.find('#') != std::string_view::npos;
}
/// Returns the name by which robots and other operators know the gateway's peer `name`.
[[nodiscard]] inline std::string_view get_person_name(std::string_view name) {
  return name.substr(0, name.find('#'));
}

}  // namespace mpdgram
