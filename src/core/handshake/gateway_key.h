#pragma once

#include "core/handshake/handshake_payloads.h"

namespace mpdgram::handshake {

/// One static key of a gateway, and what derives from it. Nothing here depends on a disk.
struct GatewayKey {
  explicit GatewayKey(const PrivateKey& private_key)
      : key_pair(private_key),
        mac_key(derive_gateway_mac_key(key_pair.get_public_key())),
        reset_key(crypto::derive_secret(private_key.bytes, "mpdgram reset")) {}

  /// Returns the secret whose disclosure resets `connection_id` (as in RFC 9000 section 10.3).
  [[nodiscard]] crypto::Tag compute_reset_token(ConnectionId connection_id) const {
    return crypto::compute_mac(reset_key,
                               {crypto::to_big_endian(static_cast<std::uint64_t>(connection_id))});
  }

  crypto::KeyPair key_pair;
  crypto::Secret mac_key;
  crypto::Secret reset_key;
};

}  // namespace mpdgram::handshake
