#include "core/handshake/handshake_payloads.h"

#include <algorithm>
#include <cassert>

#include "core/wire/base_schemas.h"
#include "core/wire/field_codec.h"

namespace mpdgram::handshake {
namespace {

constexpr unsigned kSteeringByteShift = 56;

/// The payload of a Noise message. It is wiped, because a Request's has the header key.
class Plaintext {
 public:
  explicit Plaintext(std::size_t size) : bytes_(size) {}
  Plaintext(const Plaintext&) = delete;
  Plaintext& operator=(const Plaintext&) = delete;
  ~Plaintext() { crypto::wipe_bytes(get_bytes()); }

  [[nodiscard]] std::span<std::byte> get_bytes() { return {bytes_.data(), bytes_.size()}; }

 private:
  NoiseMessage bytes_;
};

/// Sizes `message`, and returns the result of `write_message(plaintext, message)`.
template <typename Payload, typename WriteMessage>
auto seal_payload(const Payload& payload, std::size_t overhead, NoiseMessage& message,
                  WriteMessage write_message) {
  Plaintext plaintext{wire::get_fields_size(payload)};
  wire::ByteWriter writer{plaintext.get_bytes()};
  wire::encode_fields(payload, writer);
  message.resize(overhead + writer.get_size());
  return write_message(plaintext.get_bytes(), std::span{message.data(), message.size()});
}

}  // namespace

bool RequestPayload::is_valid() const {
  return epoch <= kMaxEpoch && weight >= 1 && weight <= kMaxWeight;
}

std::array<std::byte, 16> make_prologue(ConnectionId request_id) {
  std::array<std::byte, 16> prologue{};
  wire::ByteWriter writer{prologue};
  writer.write_bytes(crypto::to_bytes("mpdgram1"));
  writer.write_integer<8>(static_cast<std::uint64_t>(request_id));
  return prologue;
}

NoiseMessage seal_request(crypto::NoiseInitiator& noise, const RequestPayload& payload) {
  NoiseMessage message;
  [[maybe_unused]] const bool is_key_valid = seal_payload(
      payload, crypto::kNoiseRequestOverhead, message,
      [&](auto plaintext, auto output) { return noise.write_request(plaintext, output); });
  assert(is_key_valid);
  return message;
}

std::optional<OpenedRequest> open_request(crypto::NoiseResponder& noise,
                                          const NoiseMessage& message) {
  if (message.size() < crypto::kNoiseRequestOverhead) {
    return std::nullopt;
  }
  Plaintext plaintext{message.size() - crypto::kNoiseRequestOverhead};
  const auto robot_key =
      noise.read_request({message.data(), message.size()}, plaintext.get_bytes());
  if (!robot_key) {
    return std::nullopt;
  }
  OpenedRequest request{*robot_key};
  request.is_supported = !wire::decode_fields(plaintext.get_bytes(), request.payload);
  return request;
}

crypto::ConnectionSecret seal_response(crypto::NoiseResponder& noise,
                                       const ResponsePayload& payload, NoiseMessage& message,
                                       RandomSource& random) {
  return seal_payload(
      payload, crypto::kNoiseResponseOverhead, message,
      [&](auto plaintext, auto output) { return noise.write_response(plaintext, output, random); });
}

std::optional<OpenedResponse> open_response(const crypto::NoiseInitiator& noise,
                                            const NoiseMessage& message) {
  if (message.size() < crypto::kNoiseResponseOverhead) {
    return std::nullopt;
  }
  Plaintext plaintext{message.size() - crypto::kNoiseResponseOverhead};
  const auto secret = noise.read_response({message.data(), message.size()}, plaintext.get_bytes());
  ResponsePayload payload;
  if (!secret || wire::decode_fields(plaintext.get_bytes(), payload)) {
    return std::nullopt;
  }
  return OpenedResponse{*secret, payload};
}

crypto::Secret derive_gateway_mac_key(const PublicKey& gateway_key) {
  return crypto::derive_secret(gateway_key.bytes, "mpdgram gateway mac");
}

std::uint8_t derive_steering_byte(const PublicKey& robot_key) {
  return std::to_integer<std::uint8_t>(
      crypto::compute_sha256({crypto::to_bytes("mpdgram steering"), robot_key.bytes})[0]);
}

std::uint8_t get_steering_byte(ConnectionId connection_id) {
  return static_cast<std::uint8_t>(static_cast<std::uint64_t>(connection_id) >> kSteeringByteShift);
}

ConnectionId derive_operator_query_id(const PublicKey& robot_key) {
  const auto hash = crypto::compute_sha256({crypto::to_bytes("mpdgram query"), robot_key.bytes});
  return ConnectionId{std::uint64_t{derive_steering_byte(robot_key)} << kSteeringByteShift |
                      std::to_integer<std::uint64_t>(hash[0]) << 16U |
                      std::to_integer<std::uint64_t>(hash[1]) << 8U | 1U};
}

ConnectionId draw_connection_id(std::uint8_t steering_byte, RandomSource& random) {
  const std::uint64_t random_bits = std::max<std::uint64_t>(random.draw_integer() >> 8U, 1);
  return ConnectionId{std::uint64_t{steering_byte} << kSteeringByteShift | random_bits};
}

}  // namespace mpdgram::handshake
