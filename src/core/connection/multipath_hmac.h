#pragma once

// The messages that MP_HMAC protects (RFC 9897 section 3.2.6).

#include <optional>

#include "core/connection/control_message.h"
#include "core/crypto/connection_secret.h"

namespace mpdgram::connection {

/// The longest message is that of an IPv6 MP_ADDADDR.
using HmacMessage = boost::container::static_vector<std::byte, 23>;

/// Returns the message of the MP_HMAC in a join's Response or Ack.
[[nodiscard]] HmacMessage make_join_hmac_message(std::uint32_t sender_nonce,
                                                 std::uint32_t receiver_nonce);
/// Returns nothing unless `message` is MP_ADDADDR or MP_REMOVEADDR.
[[nodiscard]] std::optional<HmacMessage> make_address_hmac_message(const ControlMessage& message);

/// Computes this end's MP_HMAC options and verifies the peer's.
class HmacAuthenticator {
 public:
  /// `secret` must outlive the authenticator.
  HmacAuthenticator(const crypto::ConnectionSecret& secret, bool is_robot)
      : secret_(secret), is_robot_(is_robot) {}

  [[nodiscard]] wire::MpHmac sign_message(const HmacMessage& message) const;
  /// Returns false if `hmac` is missing or wrong.
  [[nodiscard]] bool verify_message(const HmacMessage& message,
                                    const std::optional<wire::MpHmac>& hmac) const;

 private:
  const crypto::ConnectionSecret& secret_;
  bool is_robot_;
};

}  // namespace mpdgram::connection
