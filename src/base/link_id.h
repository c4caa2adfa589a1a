#pragma once

#include <cstdint>

#include "base/grant_error.h"
#include "mpdgram/clock.h"
#include "mpdgram/peer.h"

namespace mpdgram {

/// Numbers an operator's links to the gateways from 0.
enum class LinkId : std::uint32_t {};

struct LinkStatus {
  PeerId gateway{};            ///< Of the latest connection, or else the first one to be contacted.
  bool is_listed = true;       ///< False if the gateway list omits the gateway.
  bool has_session = false;    ///< The gateway has answered a handshake, and no reset has followed.
  bool is_responsive = false;  ///< The gateway's feedback is on time on some path.
  Duration rtt{};              ///< On the fastest path. 0 without a connection.
  bool has_grant = false;      ///< The gateway has admitted the connection because of a grant.
  GrantError grant_error = GrantError::none;  ///< Of the gateway's latest answer to a handshake.
};

}  // namespace mpdgram
