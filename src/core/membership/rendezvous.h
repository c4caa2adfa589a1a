#pragma once

#include "core/crypto/hash.h"
#include "mpdgram/keys.h"

namespace mpdgram::membership {

/// Returns a value by which the robot orders its gateways, independently of other robots.
[[nodiscard]] inline crypto::Digest compute_rendezvous_score(const PublicKey& robot_key,
                                                             const PublicKey& gateway_key) {
  return crypto::compute_sha256(
      {crypto::to_bytes("mpdgram rendezvous"), robot_key.bytes, gateway_key.bytes});
}

}  // namespace mpdgram::membership
