#include "core/handshake/handshake_payloads.h"

#include <algorithm>
#include <cassert>

#include "core/wire/byte_io.h"

namespace mpdgram::handshake {
namespace {

constexpr unsigned kSteeringByteShift = 56;
constexpr std::uint64_t kUnverifiedEpochFlag = std::uint64_t{1} << 63U;

SoftwareVersion read_software_version(wire::ByteReader& reader) {
  SoftwareVersion version{};
  std::ranges::generate(version, [&] { return reader.read_integer<std::uint8_t>(); });
  return version;
}

}  // namespace

bool RequestPayload::is_supported() const {
  return epoch <= kMaxEpoch && profile <= Profile::economy && weight >= 1 && weight <= kMaxWeight &&
         (!migration_offer || migration_offer->cause <= wire::MoveCause::fault);
}

std::array<std::byte, 16> make_prologue(ConnectionId request_id) {
  std::array<std::byte, 16> prologue{};
  wire::ByteWriter writer{prologue};
  writer.write_bytes(crypto::to_bytes("mpdgram1"));
  writer.write_integer<8>(static_cast<std::uint64_t>(request_id));
  return prologue;
}

NoiseRequest seal_request(crypto::NoiseInitiator& noise, const RequestPayload& payload) {
  std::array<std::byte, RequestPayload::kSize> plaintext{};
  wire::ByteWriter writer{plaintext};
  writer.write_integer<8>(payload.epoch | (payload.is_epoch_unverified ? kUnverifiedEpochFlag : 0));
  writer.write_integer<1>(static_cast<std::uint8_t>(payload.profile));
  writer.write_integer<1>(payload.weight);
  writer.write_bytes(payload.header_key.bytes);
  const MigrationOffer move = payload.migration_offer.value_or(MigrationOffer{});
  writer.write_integer<1>(static_cast<std::uint8_t>(move.cause));
  if (payload.epoch == kListQueryEpoch) {
    writer.write_integer<4>(payload.list_part_number);
    writer.write_integer<1>(static_cast<std::uint8_t>(payload.confirms_list_answer));
  } else {
    writer.write_integer<4>(move.robot_count);
    writer.write_integer<1>(move.gateway_count);
  }
  writer.write_integer<4>(move.services.working);
  writer.write_integer<4>(move.services.failing);
  writer.write_bytes(std::as_bytes(std::span{payload.software_version}));
  NoiseRequest message{};
  [[maybe_unused]] const bool is_key_valid = noise.write_request(plaintext, message);
  assert(is_key_valid);
  crypto::wipe_bytes(plaintext);
  return message;
}

std::optional<OpenedRequest> open_request(crypto::NoiseResponder& noise,
                                          const NoiseRequest& message) {
  std::array<std::byte, RequestPayload::kSize> plaintext{};
  const auto robot_key = noise.read_request(message, plaintext);
  wire::ByteReader reader{plaintext};
  const auto epoch_field = reader.read_integer<std::uint64_t>();
  RequestPayload payload{.epoch = epoch_field & ~kUnverifiedEpochFlag,
                         .profile = reader.read_integer<Profile>(),
                         .weight = reader.read_integer<std::uint8_t>(),
                         .is_epoch_unverified = (epoch_field & kUnverifiedEpochFlag) != 0};
  std::ranges::copy(reader.read_bytes(crypto::kSecretSize), payload.header_key.bytes.begin());
  const MigrationOffer move{
      reader.read_integer<wire::MoveCause>(),
      reader.read_integer<std::uint32_t>(),
      reader.read_integer<std::uint8_t>(),
      {reader.read_integer<wire::ServiceSet>(), reader.read_integer<wire::ServiceSet>()}};
  if (payload.epoch == kListQueryEpoch) {
    payload.list_part_number = move.robot_count;
    payload.confirms_list_answer = move.gateway_count != 0;
  } else if (move.cause != wire::MoveCause::drain) {
    payload.migration_offer = move;
  }
  payload.software_version = read_software_version(reader);
  crypto::wipe_bytes(plaintext);
  if (!robot_key) {
    return std::nullopt;
  }
  return OpenedRequest{*robot_key, payload};
}

crypto::ConnectionSecret seal_response(crypto::NoiseResponder& noise,
                                       const ResponsePayload& payload, NoiseResponse& message,
                                       RandomSource& random) {
  std::array<std::byte, ResponsePayload::kSize> plaintext{};
  wire::ByteWriter writer{plaintext};
  writer.write_integer<8>(static_cast<std::uint64_t>(payload.connection_id));
  writer.write_bytes(payload.reset_token);
  writer.write_bytes(std::as_bytes(std::span{payload.software_version}));
  return noise.write_response(plaintext, message, random);
}

std::optional<OpenedResponse> open_response(const crypto::NoiseInitiator& noise,
                                            const NoiseResponse& message) {
  std::array<std::byte, ResponsePayload::kSize> plaintext{};
  const auto secret = noise.read_response(message, plaintext);
  wire::ByteReader reader{plaintext};
  ResponsePayload payload{.connection_id = reader.read_integer<ConnectionId>()};
  std::ranges::copy(reader.read_bytes(crypto::kTagSize), payload.reset_token.begin());
  payload.software_version = read_software_version(reader);
  if (!secret || payload.connection_id == ConnectionId{}) {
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

ConnectionId draw_connection_id(std::uint8_t steering_byte, RandomSource& random) {
  const std::uint64_t random_bits = std::max<std::uint64_t>(random.draw_integer() >> 8U, 1);
  return ConnectionId{std::uint64_t{steering_byte} << kSteeringByteShift | random_bits};
}

}  // namespace mpdgram::handshake
