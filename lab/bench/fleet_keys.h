#pragma once

#include <string>
#include <vector>

#include "mpdgram/peer.h"

namespace mpdgram::bench {

/// New random keys for one gateway and `robot_count` robots.
struct FleetKeys {
  PrivateKey gateway_key = generate_private_key();
  PublicKey gateway_public_key = derive_public_key(gateway_key);
  std::vector<PrivateKey> robot_keys;
  std::vector<Peer> robots;

  explicit FleetKeys(std::size_t robot_count) {
    for (std::size_t index = 0; index < robot_count; ++index) {
      robot_keys.push_back(generate_private_key());
      robots.push_back({"robot-" + std::to_string(index), derive_public_key(robot_keys.back())});
    }
  }
};

}  // namespace mpdgram::bench
