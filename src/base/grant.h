#pragma once

// What an issuer lets the holder of a key do. src/grant has its encodings.

#include <chrono>
#include <string>
#include <vector>

#include "base/grant_error.h"
#include "mpdgram/peer.h"

namespace mpdgram {

/// Limits the bytes with which an operator proves a grant, so that a Request fits 1,232 bytes.
inline constexpr std::size_t kMaxCredentialSize = 860;

using GrantTime = std::chrono::sys_time<std::chrono::milliseconds>;

struct Grant {
  std::string name;
  PeerRole role = PeerRole::observer;       ///< Never `robot`.
  std::vector<std::string> robot_patterns;  ///< In each, "*" stands for any text.
  /// An operator's X25519 key, or the Ed25519 key that signs a delegation to one.
  PublicKey holder_key;
  PublicKey issuer_key;
  std::vector<std::string> audiences;
  GrantTime start_time;
  GrantTime expiry_time;
  friend bool operator==(const Grant&, const Grant&) = default;
};

}  // namespace mpdgram
