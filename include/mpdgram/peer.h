#pragma once

#include <cstdint>
#include <string>

#include "mpdgram/keys.h"

namespace mpdgram {

/// A small integer that stands for one Peer during the whole life of an endpoint. It starts as the
/// index into the configured gateways or robots. Gateways that are learned later, and robots that
/// are authorized later, get the following values.
enum class PeerId : std::uint32_t {};

/// What a gateway daemon lets a peer do. The library relays nothing, so its peers are all robots.
enum class PeerRole : std::uint8_t {
  robot,
  operator_station,  ///< May take over robots.
  supervisor,        ///< An operator who may also preempt other operators.
  observer,          ///< May read robots' channels and their drivers' commands, and never command.
};

/// The authenticated identity of the other end of a connection.
struct Peer {
  std::string name;
  PublicKey public_key;
  PeerRole role = PeerRole::robot;  ///< Has no meaning if the peer is a gateway.
  friend bool operator==(const Peer&, const Peer&) = default;
};

}  // namespace mpdgram
