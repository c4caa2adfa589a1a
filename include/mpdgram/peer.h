#pragma once

#include <cstdint>
#include <string>

#include "mpdgram/keys.h"

namespace mpdgram {

/// A small integer that stands for one Peer during the whole life of an endpoint. It starts as the
/// index into the configured gateways or robots. Gateways that are learned later, and robots that
/// are authorized later, get the following values.
enum class PeerId : std::uint32_t {};

/// The authenticated identity of the other end of a connection.
struct Peer {
  std::string name;
  PublicKey public_key;
  friend bool operator==(const Peer&, const Peer&) = default;
};

}  // namespace mpdgram
