#include "core/handshake/handshake_packets.h"

#include <algorithm>

#include "core/crypto/aead.h"
#include "core/wire/field_codec.h"

namespace mpdgram::handshake {
namespace {

using wire::OptionType;
using wire::PacketType;

template <typename WriteOptions>
HandshakePacket encode_packet(const wire::PacketHeader& header, WriteOptions write_options) {
  HandshakePacket packet(kMaxHandshakePacketSize);
  const std::span buffer{packet.data(), packet.size()};
  wire::ByteWriter writer{buffer};
  wire::begin_header(header, writer);
  write_options(writer);
  packet.resize(wire::finish_header(buffer, writer));
  return packet;
}

wire::PacketHeader make_robot_header(PacketType type, ConnectionId request_id,
                                     PacketNumber number) {
  return {.type = type,
          .source_port = wire::kFirstSubflowId,
          .destination_port = wire::kGatewayPort,
          .connection_id = request_id,
          .sequence_number = number};
}

wire::PacketHeader make_reply_header(const wire::PacketHeader& received, PacketType type,
                                     PacketNumber number) {
  return {.type = type,
          .source_port = received.destination_port,
          .destination_port = received.source_port,
          .connection_id = received.connection_id,
          .sequence_number = number,
          .acknowledgement_number = received.sequence_number};
}

void write_probe_option(wire::ByteWriter& writer) {
  wire::begin_option(OptionType::handshake, 0, writer);
}

/// The handshake option of a ping and its reply has one byte: `queue_delay` in milliseconds. A ping
/// has no such delay, and a nonzero value makes it an operator query.
HandshakePacket encode_ping_packet(const wire::PacketHeader& header, Duration queue_delay) {
  const std::array body{static_cast<std::byte>(
      std::clamp<Duration::rep>(queue_delay / std::chrono::milliseconds{1}, 0, UINT8_MAX))};
  return encode_packet(header, [&](wire::ByteWriter& writer) {
    wire::encode_option(wire::Option{.type = OptionType::handshake, .body = body}, writer);
  });
}

std::optional<Duration> decode_ping_packet(const wire::PacketView& view, PacketType type) {
  const auto body = wire::find_option(view.options, OptionType::handshake);
  if (view.header.type != type || !body || body->empty()) {
    return std::nullopt;
  }
  return std::chrono::milliseconds{std::to_integer<int>(body->front())};
}

/// MP_KEY takes the start of `message`. The handshake option takes `prefix` and the remainder.
void write_noise_message(std::uint32_t multipath_identifier, crypto::ByteView prefix,
                         const NoiseMessage& message, wire::ByteWriter& writer) {
  wire::encode_option(make_multipath_key(multipath_identifier, message), writer);
  const auto remainder =
      std::span{message.data(), message.size()}.subspan(wire::kExperimentalKeySize);
  wire::begin_option(OptionType::handshake, prefix.size() + remainder.size(), writer);
  writer.write_bytes(prefix);
  writer.write_bytes(remainder);
}

/// Reverses write_noise_message, and returns the multipath identifier.
std::optional<std::uint32_t> read_noise_message(const wire::PacketView& view,
                                                std::span<std::byte> prefix,
                                                NoiseMessage& message) {
  const auto key = wire::find_multipath_option<wire::MpKey>(view.options);
  const auto body = wire::find_option(view.options, OptionType::handshake);
  if (!key || key->key_type != wire::KeyType::experimental || !body ||
      body->size() < prefix.size() ||
      key->key_data.size() + body->size() - prefix.size() > kMaxNoiseMessageSize) {
    return std::nullopt;
  }
  std::ranges::copy(body->first(prefix.size()), prefix.begin());
  message.assign(key->key_data.begin(), key->key_data.end());
  std::ranges::copy(body->subspan(prefix.size()), std::back_inserter(message));
  return key->connection_identifier;
}

/// A handshake has one credential, so the nonce is always 0.
crypto::Aead derive_credential_key(const crypto::Secret& header_key) {
  return {crypto::Cipher::chacha20_poly1305,
          crypto::derive_secret(header_key.bytes, "mpdgram credential")};
}

}  // namespace

wire::MpKey make_multipath_key(std::uint32_t multipath_identifier,
                               const NoiseMessage& noise_message) {
  return {multipath_identifier,
          wire::KeyType::experimental,
          {noise_message.begin(), noise_message.begin() + wire::kExperimentalKeySize}};
}

std::uint32_t get_multipath_identifier(ConnectionId connection_id) {
  return static_cast<std::uint32_t>(connection_id);
}

HandshakePacket encode_request(ConnectionId request_id, PacketNumber number,
                               const subflow::FeatureNegotiation& features,
                               const RequestContent& content) {
  const auto header = make_robot_header(PacketType::request, request_id, number);
  return encode_packet(header, [&](wire::ByteWriter& writer) {
    features.write_options(writer);
    write_noise_message(get_multipath_identifier(request_id),
                        std::array{static_cast<std::byte>(content.cipher)}, content.message,
                        writer);
    if (content.cookie) {
      wire::encode_option(wire::Option{.type = OptionType::init_cookie, .body = *content.cookie},
                          writer);
    }
  });
}

HandshakePacket encode_response(const wire::PacketHeader& request, PacketNumber number,
                                const subflow::FeatureNegotiation& features,
                                const ResponseContent& content) {
  const auto header = make_reply_header(request, PacketType::response, number);
  return encode_packet(header, [&](wire::ByteWriter& writer) {
    features.write_options(writer);
    write_noise_message(content.multipath_identifier, {}, content.message, writer);
    wire::encode_option(wire::Option{.type = OptionType::init_cookie, .body = content.cookie},
                        writer);
  });
}

HandshakePacket encode_probe(ConnectionId request_id, PacketNumber number) {
  return encode_packet(make_robot_header(PacketType::sync, request_id, number), write_probe_option);
}

HandshakePacket encode_probe_reply(const wire::PacketHeader& probe) {
  return encode_packet(make_reply_header(probe, PacketType::sync_ack, 0), write_probe_option);
}

HandshakePacket encode_ping(ConnectionId id, PacketNumber number) {
  return encode_ping_packet(make_robot_header(PacketType::sync, id, number), {});
}

HandshakePacket encode_operator_query(ConnectionId id, PacketNumber number) {
  return encode_ping_packet(make_robot_header(PacketType::sync, id, number),
                            std::chrono::milliseconds{1});
}

HandshakePacket encode_ping_reply(const wire::PacketHeader& ping, Duration queue_delay) {
  return encode_ping_packet(make_reply_header(ping, PacketType::sync_ack, 0), queue_delay);
}

HandshakePacket encode_reset(const wire::PacketHeader& received, const wire::ResetCause& cause,
                             const wire::Option& option) {
  const PacketNumber number =
      wire::has_acknowledgement(received.type) ? received.acknowledgement_number + 1 : 0;
  auto header = make_reply_header(received, PacketType::reset, number);
  header.reset = cause;
  return encode_packet(header,
                       [&](wire::ByteWriter& writer) { wire::encode_option(option, writer); });
}

HandshakePacket encode_rejection(const wire::PacketHeader& request, const Rejection& rejection) {
  std::array<std::byte, wire::kMaxOptionBodySize> buffer{};
  wire::ByteWriter writer{buffer};
  wire::encode_fields(rejection, writer);
  const auto body = std::span{buffer}.first(writer.get_size());
  const auto code = rejection.code == RejectionCode::full ? wire::ResetCode::too_busy
                                                          : wire::ResetCode::connection_refused;
  return encode_reset(request, {code}, {.type = OptionType::handshake, .body = body});
}

std::optional<RequestContent> decode_request(const wire::PacketView& view) {
  RequestContent content{.cookie = find_cookie(view)};
  std::array<std::byte, 1> prefix{};
  const auto multipath_identifier = read_noise_message(view, prefix, content.message);
  content.cipher = static_cast<crypto::Cipher>(prefix[0]);
  if (multipath_identifier != get_multipath_identifier(view.header.connection_id) ||
      content.cipher > crypto::Cipher::chacha20_poly1305) {
    return std::nullopt;
  }
  return content;
}

std::optional<ResponseContent> decode_response(const wire::PacketView& view) {
  NoiseMessage message{};
  const auto multipath_identifier = read_noise_message(view, {}, message);
  const auto cookie = find_cookie(view);
  if (!multipath_identifier || !cookie) {
    return std::nullopt;
  }
  return ResponseContent{*multipath_identifier, message, *cookie};
}

std::optional<Rejection> decode_rejection(const wire::PacketView& view) {
  const auto body = wire::find_option(view.options, OptionType::handshake);
  Rejection rejection;
  if (!body || wire::decode_fields(*body, rejection)) {
    return std::nullopt;
  }
  return rejection;
}

bool is_probe(const wire::PacketView& view) {
  const auto body = wire::find_option(view.options, OptionType::handshake);
  return view.header.type == PacketType::sync && body && body->empty();
}

bool is_ping(const wire::PacketView& view) {
  return decode_ping_packet(view, PacketType::sync).has_value();
}

bool is_operator_query(const wire::PacketView& view) {
  return decode_ping_packet(view, PacketType::sync) > Duration{};
}

std::optional<Duration> decode_ping_reply(const wire::PacketView& view) {
  return decode_ping_packet(view, PacketType::sync_ack);
}

std::optional<Cookie> find_cookie(const wire::PacketView& view) {
  const auto body = wire::find_option(view.options, OptionType::init_cookie);
  if (!body || body->size() != kCookieSize) {
    return std::nullopt;
  }
  Cookie cookie{};
  std::ranges::copy(*body, cookie.begin());
  return cookie;
}

TimePoint read_issue_time(const Cookie& cookie) {
  return TimePoint{Duration{wire::ByteReader{cookie}.read_integer<Duration::rep>()}};
}

std::vector<std::byte> seal_credential(const crypto::Secret& header_key,
                                       crypto::ByteView credential) {
  std::vector<std::byte> message(credential.size() + crypto::kTagSize);
  std::ranges::copy(credential, message.begin());
  derive_credential_key(header_key).seal(0, {}, message);
  return message;
}

crypto::ByteView find_sealed_credential(crypto::ByteView request, const wire::PacketView& view) {
  const crypto::ByteView payload = request.subspan(view.header_size);
  return payload.first(payload.size() - std::min(payload.size(), 2 * crypto::kTagSize));
}

std::vector<std::byte> open_credential(const crypto::Secret& header_key,
                                       crypto::ByteView sealed_credential) {
  std::vector<std::byte> message{sealed_credential.begin(), sealed_credential.end()};
  if (message.size() < crypto::kTagSize ||
      !derive_credential_key(header_key).open(0, {}, message)) {
    return {};
  }
  message.resize(message.size() - crypto::kTagSize);
  return message;
}

std::size_t append_mac(const crypto::Secret& key, std::span<std::byte> buffer, std::size_t size) {
  std::ranges::copy(crypto::compute_mac(key, {buffer.first(size)}), buffer.subspan(size).begin());
  return size + crypto::kTagSize;
}

void append_mac(const crypto::Secret& key, HandshakePacket& packet) {
  const std::size_t size = packet.size();
  packet.resize(size + crypto::kTagSize);
  (void)append_mac(key, {packet.data(), packet.size()}, size);
}

bool has_valid_mac(const crypto::Secret& key, crypto::ByteView packet) {
  return packet.size() >= crypto::kTagSize &&
         crypto::is_equal_in_constant_time(
             crypto::compute_mac(key, {packet.first(packet.size() - crypto::kTagSize)}),
             packet.last(crypto::kTagSize));
}

}  // namespace mpdgram::handshake
