#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "lab/history/log_tap.h"
#include "lab/history/record.h"
#include "lab/scenario/scenario.h"
#include "mpdgram/peer.h"

namespace mpdgram::application {

/// Returns the key of a test robot or gateway. Every process of a run derives the same keys from
/// the scenario's `seed`, so they are not secret.
[[nodiscard]] PrivateKey derive_test_key(std::uint64_t seed, history::ProcessRole role,
                                         std::uint32_t index);

/// Returns the first `count` robots or gateways, named "robot-INDEX" or "gateway-INDEX". The test
/// applications require endpoints that list their peers in this order.
[[nodiscard]] std::vector<Peer> make_test_peers(std::uint64_t seed, history::ProcessRole role,
                                                std::size_t count);

/// Returns the peers of a gateway: `robots`, followed by the operators of `scenario`.
[[nodiscard]] std::vector<Peer> append_operators(std::vector<Peer> robots,
                                                 const scenario::Scenario& scenario);

[[nodiscard]] history::KeyIndex make_key_index(const std::vector<Peer>& robots,
                                               const std::vector<Peer>& gateways);

}  // namespace mpdgram::application
