#pragma once

#include <cstdint>

namespace mpdgram {

/// What a gateway's downlink to a robot waits for before it ends in a planned move.
enum class DownlinkSource : std::uint8_t {
  applications,   ///< The robot's request.
  relay,          ///< An operator, whose commands still come through this gateway.
  relay_finished  ///< Nothing, because the operator's last command has passed.
};

}  // namespace mpdgram
