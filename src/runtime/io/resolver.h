#pragma once

#include <string_view>
#include <vector>

#include "mpdgram/address.h"

namespace mpdgram::io {

/// Returns the addresses of `host_port` ("HOST:PORT"), at least one, in the system's order of
/// preference. Blocks unless the host is an IP address.
[[nodiscard]] Result<std::vector<SocketAddress>> resolve_addresses(std::string_view host_port);

/// Returns the first result of resolve_addresses.
[[nodiscard]] Result<SocketAddress> resolve_address(std::string_view host_port);

}  // namespace mpdgram::io
