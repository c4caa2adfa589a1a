#pragma once

#include "mpdgram/gateway_list.h"

namespace mpdgram::membership {

/// Returns a gateway whose key and address depend only on `number`.
inline GatewayAddress make_gateway(unsigned number) {
  return {{{static_cast<std::byte>(number), static_cast<std::byte>(number >> 8U), std::byte{1}}},
          "gateway-" + std::to_string(number) + ".example:7000"};
}

}  // namespace mpdgram::membership
