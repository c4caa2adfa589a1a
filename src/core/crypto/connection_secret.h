#pragma once

#include "core/crypto/cipher.h"

namespace mpdgram::crypto {

enum class Role : std::uint8_t { robot, gateway };

/// The result of a handshake, equal at both ends. Every key of a connection derives from it.
struct ConnectionSecret {
  Cipher cipher = Cipher::aes_256_gcm;
  Secret robot_secret;    ///< For what the robot sends: the first key of Noise's Split.
  Secret gateway_secret;  ///< For what the gateway sends: the second key.

  [[nodiscard]] const Secret& get_secret(Role sender) const {
    return sender == Role::robot ? robot_secret : gateway_secret;
  }
};

using MultipathHmac = std::array<std::byte, 20>;

/// Returns the content of the MP_HMAC option (RFC 9897 section 3.2.6) that `sender` attaches to
/// `message`. Compare it with is_equal_in_constant_time.
[[nodiscard]] MultipathHmac compute_multipath_hmac(const ConnectionSecret& secret, Role sender,
                                                   ByteView message);

}  // namespace mpdgram::crypto
