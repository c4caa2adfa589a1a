#include "core/connection/multipath_hmac.h"

#include "core/subflow/subflow.h"

namespace mpdgram::connection {

HmacMessage make_join_hmac_message(std::uint32_t sender_nonce, std::uint32_t receiver_nonce) {
  HmacMessage bytes(2 * sizeof(std::uint32_t));
  wire::ByteWriter writer{{bytes.data(), bytes.size()}};
  writer.write_integer<4>(sender_nonce);
  writer.write_integer<4>(receiver_nonce);
  return bytes;
}

std::optional<HmacMessage> make_address_hmac_message(const ControlMessage& message) {
  HmacMessage bytes(HmacMessage::static_capacity);
  wire::ByteWriter writer{{bytes.data(), bytes.size()}};
  if (const auto* addition = std::get_if<wire::MpAddAddress>(&message)) {
    writer.write_integer<1>(addition->address_id);
    writer.write_integer<4>(addition->nonce);
    writer.write_bytes(wire::get_ip_bytes(addition->address));
    writer.write_integer<2>(addition->address.port);
  } else if (const auto* removal = std::get_if<wire::MpRemoveAddress>(&message)) {
    writer.write_integer<1>(removal->address_id);
    writer.write_integer<4>(removal->nonce);
  } else {
    return std::nullopt;
  }
  bytes.resize(writer.get_size());
  return bytes;
}

wire::MpHmac HmacAuthenticator::sign_message(const HmacMessage& message) const {
  return {crypto::compute_multipath_hmac(secret_, subflow::to_role(is_robot_),
                                         {message.data(), message.size()})};
}

bool HmacAuthenticator::verify_message(const HmacMessage& message,
                                       const std::optional<wire::MpHmac>& hmac) const {
  const HmacAuthenticator peer{secret_, !is_robot_};
  return hmac && crypto::is_equal_in_constant_time(hmac->digest, peer.sign_message(message).digest);
}

}  // namespace mpdgram::connection
