#include "lab/application/fleet_identity.h"

#include <fmt/format.h>

#include "base/random_source.h"
#include "lab/application/keyed_draw.h"

namespace mpdgram::application {

PrivateKey derive_test_key(std::uint64_t seed, history::ProcessRole role, std::uint32_t index) {
  PrivateKey key;
  SeededRandomSource{make_stream(DrawPurpose::private_key, seed, role, index).draw_integer()}
      .fill_bytes(key.bytes);
  return key;
}

std::vector<Peer> make_test_peers(std::uint64_t seed, history::ProcessRole role,
                                  std::size_t count) {
  std::vector<Peer> peers;
  peers.reserve(count);
  for (std::uint32_t index = 0; index < count; ++index) {
    peers.push_back(
        {fmt::format("{}-{}", role == history::ProcessRole::robot ? "robot" : "gateway", index),
         derive_public_key(derive_test_key(seed, role, index))});
  }
  return peers;
}

std::vector<Peer> append_operators(std::vector<Peer> robots, const scenario::Scenario& scenario) {
  for (std::uint32_t index = 0; const scenario::Operator& entry : scenario.operators) {
    const PeerRole driver_role =
        entry.is_supervisor ? PeerRole::supervisor : PeerRole::operator_station;
    const PrivateKey key =
        derive_test_key(scenario.seed, history::ProcessRole::operator_station, index++);
    robots.push_back(
        {entry.name, derive_public_key(key), entry.is_observer ? PeerRole::observer : driver_role});
  }
  return robots;
}

history::KeyIndex make_key_index(const std::vector<Peer>& robots,
                                 const std::vector<Peer>& gateways) {
  history::KeyIndex key_index;
  for (const auto* peers : {&robots, &gateways}) {
    for (std::uint32_t index = 0; index < peers->size(); ++index) {
      key_index[(*peers)[index].public_key] = index;
    }
  }
  return key_index;
}

}  // namespace mpdgram::application
