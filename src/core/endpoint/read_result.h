#pragma once

#include <cstdint>

namespace mpdgram::endpoint {

/// What the local applications did with a taken datagram, once none of them can still read it.
enum class ReadResult : std::uint8_t {
  read,         ///< The last of them has read it, or may have.
  partly_read,  ///< The last of them has missed it, but another reader has confirmed it.
  relayed,      ///< The last of them has missed it, but a relay awaits its outcome.
  missed,       ///< None has read it, or one has missed it whose copies cannot be withdrawn.
};

}  // namespace mpdgram::endpoint
