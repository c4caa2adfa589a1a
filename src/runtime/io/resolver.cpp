#include "runtime/io/resolver.h"

#include <netdb.h>

#include <memory>

#include "base/error.h"
#include "base/quote.h"
#include "runtime/io/native_address.h"

namespace mpdgram::io {

Result<std::vector<SocketAddress>> resolve_addresses(std::string_view host_port) {
  const auto parts = split_host_port(host_port);
  if (!parts) {
    return tl::unexpected{parts.error()};
  }
  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* list = nullptr;
  if (const int status = getaddrinfo(parts->host.c_str(), nullptr, &hints, &list); status != 0) {
    return make_error(ErrorCode::unresolved_host, "cannot resolve {}: {}", quote_text(parts->host),
                      gai_strerror(status));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner{list, freeaddrinfo};
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back(read_socket_address(*entry->ai_addr));
    addresses.back().port = parts->port;
  }
  return addresses;
}

Result<SocketAddress> resolve_address(std::string_view host_port) {
  return resolve_addresses(host_port).map(
      [](const std::vector<SocketAddress>& addresses) { return addresses.front(); });
}

}  // namespace mpdgram::io
