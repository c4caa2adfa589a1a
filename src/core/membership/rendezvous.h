#pragma once

#include <cmath>
#include <utility>

#include "core/crypto/hash.h"
#include "core/wire/byte_io.h"
#include "mpdgram/keys.h"

namespace mpdgram::membership {

using RendezvousScore = std::pair<double, crypto::Digest>;

/// Returns a value by which the robot orders its gateways, independently of other robots. The
/// probability that a gateway has the greatest one is proportional to its `weight`. Gateways of one
/// weight are in the order of their digests, whatever that weight is.
[[nodiscard]] inline RendezvousScore compute_rendezvous_score(const PublicKey& robot_key,
                                                              const PublicKey& gateway_key,
                                                              std::uint32_t weight = 1) {
  const crypto::Digest digest = crypto::compute_sha256(
      {crypto::to_bytes("mpdgram rendezvous"), robot_key.bytes, gateway_key.bytes});
  // With 32 bits, the steps of `fraction` are far greater than the rounding error of its logarithm.
  const double fraction = (wire::ByteReader{digest}.read_integer<std::uint32_t>() + 0.5) / 0x1p32;
  return {weight / -std::log(fraction), digest};
}

}  // namespace mpdgram::membership
