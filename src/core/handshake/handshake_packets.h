#pragma once

// The packets that no connection key protects. docs/reference/security.md gives their layout.

#include <boost/container/static_vector.hpp>

#include "base/path_slot.h"
#include "core/handshake/handshake_payloads.h"
#include "core/handshake/list_offer.h"
#include "core/subflow/feature_negotiation.h"
#include "core/wire/base_schemas.h"
#include "core/wire/multipath_options.h"

namespace mpdgram::handshake {

inline constexpr std::size_t kMaxHandshakePacketSize = 512;
inline constexpr std::size_t kCookieSize = 8 + crypto::kTagSize;
using HandshakePacket = boost::container::static_vector<std::byte, kMaxHandshakePacketSize>;
/// The body of an Init Cookie option: the time on the gateway's clock, and a MAC.
using Cookie = std::array<std::byte, kCookieSize>;

struct RequestContent {
  crypto::Cipher cipher = crypto::Cipher::aes_256_gcm;
  NoiseMessage message{};
  std::optional<Cookie> cookie;
};

struct ResponseContent {
  std::uint32_t multipath_identifier = 0;
  NoiseMessage message{};
  Cookie cookie{};
};

/// The values are on the wire.
enum class RejectionCode : std::uint8_t {
  unauthorized,
  full,
  draining,
  stale_epoch,
  unsupported,    ///< The gateway cannot decode the Request's payload.
  declined,       ///< The robot follows a migration offer, and this gateway is no better.
  list_query,     ///< The answer to a Request with kListQueryEpoch.
  duplicate_key,  ///< Another process with this key has a working connection.
  retry,          ///< The gateway checks whether such a process still runs.
};
constexpr wire::EnumRange<RejectionCode> get_enum_range(RejectionCode /*value*/) {
  return {.last = RejectionCode::retry, .fallback = RejectionCode::unsupported};
}

struct Rejection {
  RejectionCode code = RejectionCode::unauthorized;
  Epoch highest_epoch = 0;                    ///< For `stale_epoch`: the robot must exceed it.
  ListOffer list_offer;                       ///< For `list_query`.
  std::uint16_t retry_delay_ms = 0;           ///< For `retry`: when to repeat the Request.
  GrantError grant_error = GrantError::none;  ///< For `unauthorized`, if there was a credential.

  [[nodiscard]] bool is_valid() const { return highest_epoch <= kMaxRememberedEpoch; }
  using Fields =
      wire::FieldList<wire::Field<1, &Rejection::code>, wire::Field<2, &Rejection::highest_epoch>,
                      wire::Field<3, &Rejection::list_offer>,
                      wire::Field<4, &Rejection::retry_delay_ms>,
                      wire::Field<5, &Rejection::grant_error>>;
};

/// Returns the MP_KEY option whose key data is the start of `noise_message`.
[[nodiscard]] wire::MpKey make_multipath_key(std::uint32_t multipath_identifier,
                                             const NoiseMessage& noise_message);
/// Returns the Connection Identifier of MP_KEY and MP_JOIN for the end that chose `connection_id`.
[[nodiscard]] std::uint32_t get_multipath_identifier(ConnectionId connection_id);

[[nodiscard]] HandshakePacket encode_request(ConnectionId request_id, PacketNumber number,
                                             const subflow::FeatureNegotiation& features,
                                             const RequestContent& content);
[[nodiscard]] HandshakePacket encode_response(const wire::PacketHeader& request,
                                              PacketNumber number,
                                              const subflow::FeatureNegotiation& features,
                                              const ResponseContent& content);
/// Returns a Sync that a gateway answers once it has accepted the Request with `request_id`.
[[nodiscard]] HandshakePacket encode_probe(ConnectionId request_id, PacketNumber number);
[[nodiscard]] HandshakePacket encode_probe_reply(const wire::PacketHeader& probe);
/// Returns a Sync that any gateway that accepts robots answers, without state.
[[nodiscard]] HandshakePacket encode_ping(ConnectionId id, PacketNumber number);
/// Returns a ping that a gateway answers only while an operator searches there for the robot with
/// `id`, a result of derive_operator_query_id.
[[nodiscard]] HandshakePacket encode_operator_query(ConnectionId id, PacketNumber number);
/// `queue_delay` is for how long `ping` has waited in the gateway's socket.
[[nodiscard]] HandshakePacket encode_ping_reply(const wire::PacketHeader& ping,
                                                Duration queue_delay);
/// Returns a Reset that answers `received` without state (RFC 4340 section 8.3.1).
[[nodiscard]] HandshakePacket encode_reset(const wire::PacketHeader& received,
                                           const wire::ResetCause& cause,
                                           const wire::Option& option = {});
[[nodiscard]] HandshakePacket encode_rejection(const wire::PacketHeader& request,
                                               const Rejection& rejection);

/// Returns nothing for an unknown cipher too.
[[nodiscard]] std::optional<RequestContent> decode_request(const wire::PacketView& view);
[[nodiscard]] std::optional<ResponseContent> decode_response(const wire::PacketView& view);
[[nodiscard]] std::optional<Rejection> decode_rejection(const wire::PacketView& view);
[[nodiscard]] bool is_probe(const wire::PacketView& view);
[[nodiscard]] bool is_ping(const wire::PacketView& view);
[[nodiscard]] bool is_operator_query(const wire::PacketView& view);
/// Returns the `queue_delay` of encode_ping_reply, or nothing if `view` is another packet.
[[nodiscard]] std::optional<Duration> decode_ping_reply(const wire::PacketView& view);
[[nodiscard]] std::optional<Cookie> find_cookie(const wire::PacketView& view);
/// Returns when `cookie` was issued, on the gateway's clock.
[[nodiscard]] TimePoint read_issue_time(const Cookie& cookie);

/// An operator's credential is encrypted, between the header of its Request and the two MACs.
[[nodiscard]] std::vector<std::byte> seal_credential(const crypto::Secret& header_key,
                                                     crypto::ByteView credential);
/// Returns no bytes if `request` has no credential.
[[nodiscard]] crypto::ByteView find_sealed_credential(crypto::ByteView request,
                                                      const wire::PacketView& view);
/// Returns no bytes if `sealed_credential` is not authentic.
[[nodiscard]] std::vector<std::byte> open_credential(const crypto::Secret& header_key,
                                                     crypto::ByteView sealed_credential);

/// Writes the MAC of the first `size` bytes of `buffer` after them, and returns the new size.
[[nodiscard]] std::size_t append_mac(const crypto::Secret& key, std::span<std::byte> buffer,
                                     std::size_t size);
/// Appends a MAC of all of `packet`.
void append_mac(const crypto::Secret& key, HandshakePacket& packet);
/// Returns true if `packet` ends with the MAC of its other bytes.
[[nodiscard]] bool has_valid_mac(const crypto::Secret& key, crypto::ByteView packet);

}  // namespace mpdgram::handshake
