#pragma once

#include <vector>

#include "lab/application/fleet_identity.h"

namespace mpdgram::bench {

/// The test keys of one gateway and `robot_count` robots.
struct FleetKeys {
  static constexpr std::uint64_t kSeed = 1;

  PrivateKey gateway_key = application::derive_test_key(kSeed, history::ProcessRole::gateway, 0);
  PublicKey gateway_public_key = derive_public_key(gateway_key);
  std::vector<Peer> robots;

  explicit FleetKeys(std::size_t robot_count)
      : robots(application::make_test_peers(kSeed, history::ProcessRole::robot, robot_count)) {}

  [[nodiscard]] static PrivateKey derive_robot_key(std::uint32_t index) {
    return application::derive_test_key(kSeed, history::ProcessRole::robot, index);
  }
};

}  // namespace mpdgram::bench
