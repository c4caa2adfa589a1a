#pragma once

#include "core/handshake/handshake_packets.h"

namespace mpdgram::handshake {

/// Makes and checks Init Cookies without state. Whoever echoes one can receive at the address that
/// it was made for.
class CookieIssuer {
 public:
  static constexpr Duration kCookieLifetime = std::chrono::seconds{5};

  explicit CookieIssuer(RandomSource& random) { random.fill_bytes(key_.bytes); }

  [[nodiscard]] Cookie make_cookie(TimePoint now, const SocketAddress& address,
                                   ConnectionId connection_id) const;
  /// Returns when the cookie in `view` was made, if it was made for `address` and for the packet's
  /// connection identifier, and has not expired.
  [[nodiscard]] std::optional<TimePoint> verify_cookie(TimePoint now, const SocketAddress& address,
                                                       const wire::PacketView& view) const;

 private:
  crypto::Secret key_;
};

}  // namespace mpdgram::handshake
