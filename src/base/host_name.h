#pragma once

#include <string_view>

#include "mpdgram/address.h"

namespace mpdgram {

/// Like split_host_port, but fails unless the host is an IP address or a possible DNS name.
[[nodiscard]] Result<HostPort> parse_host_port(std::string_view text);

}  // namespace mpdgram
