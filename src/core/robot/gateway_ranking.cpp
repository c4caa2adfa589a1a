#include "core/robot/gateway_ranking.h"

#include <algorithm>

#include "core/crypto/hash.h"

namespace mpdgram::endpoint {

std::vector<PeerId> rank_gateways(const PublicKey& robot_key, std::span<const Peer> gateways) {
  std::vector<crypto::Digest> scores;
  std::vector<PeerId> ranking;
  for (const Peer& gateway : gateways) {
    ranking.push_back(static_cast<PeerId>(scores.size()));
    scores.push_back(crypto::compute_sha256(
        {crypto::to_bytes("mpdgram rendezvous"), robot_key.bytes, gateway.public_key.bytes}));
  }
  std::ranges::sort(ranking, std::greater{},
                    [&](PeerId gateway) { return scores[static_cast<std::size_t>(gateway)]; });
  return ranking;
}

}  // namespace mpdgram::endpoint
