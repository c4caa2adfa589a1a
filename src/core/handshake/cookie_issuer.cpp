#include "core/handshake/cookie_issuer.h"

namespace mpdgram::handshake {

Cookie CookieIssuer::make_cookie(TimePoint now, const SocketAddress& address,
                                 ConnectionId connection_id) const {
  const auto time = crypto::to_big_endian(now.time_since_epoch().count());
  Cookie cookie{};
  wire::ByteWriter writer{cookie};
  writer.write_bytes(time);
  writer.write_bytes(crypto::compute_mac(
      key_, {time, std::array{static_cast<std::byte>(address.family)},
             std::as_bytes(std::span{address.ip}), crypto::to_big_endian(address.port),
             crypto::to_big_endian(static_cast<std::uint64_t>(connection_id))}));
  return cookie;
}

std::optional<TimePoint> CookieIssuer::verify_cookie(TimePoint now, const SocketAddress& address,
                                                     const wire::PacketView& view) const {
  const auto cookie = find_cookie(view);
  if (!cookie) {
    return std::nullopt;
  }
  const TimePoint issue_time = read_issue_time(*cookie);
  if (issue_time < now - kCookieLifetime ||
      !crypto::is_equal_in_constant_time(
          *cookie, make_cookie(issue_time, address, view.header.connection_id))) {
    return std::nullopt;
  }
  return issue_time;
}

}  // namespace mpdgram::handshake
