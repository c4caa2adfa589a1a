#pragma once

// What the two Noise messages carry, and the values that both ends derive from public keys.

#include <optional>

#include "base/log_record.h"
#include "base/software_version.h"
#include "core/crypto/noise.h"
#include "core/wire/control_options.h"
#include "mpdgram/policy.h"

namespace mpdgram::handshake {

/// Greater epochs are invalid, so that no peer can make the counter wrap.
inline constexpr Epoch kMaxEpoch = Epoch{1} << 62U;
/// No gateway can raise a robot's epoch beyond this, so that the robot never runs out of epochs. A
/// gateway therefore remembers no greater one: it could not tell the robot to exceed it.
inline constexpr Epoch kMaxRememberedEpoch = kMaxEpoch / 2;

/// A Request with this epoch opens no connection. It asks which gateway list the gateway publishes.
inline constexpr Epoch kListQueryEpoch = 0;

/// A MoveRequest that the robot need not follow, as it passes it on to another gateway.
struct MigrationOffer {
  wire::MoveCause cause = wire::MoveCause::drain;
  std::uint32_t robot_count = 0;   ///< How many robots the offering gateway has.
  std::uint8_t gateway_count = 0;  ///< How many gateways the robot knows, both of these included.
  wire::ServiceNotice services;    ///< The offering gateway's latest notice.
};

struct RequestPayload {
  static constexpr std::size_t kSize = 27 + crypto::kSecretSize;
  Epoch epoch = 0;
  Profile profile = Profile::resilient;
  std::uint8_t weight = 1;
  /// Authenticates the headers of this handshake's packets. They change with each retransmission,
  /// while the Noise messages do not.
  crypto::Secret header_key;
  /// Set if the robot has a working gateway, and moves only because that sent it a migration offer.
  std::optional<MigrationOffer> migration_offer;
  SoftwareVersion software_version = get_software_version();
  /// With kListQueryEpoch: the part of the list to return, counted from 1, or 0 for none.
  std::uint32_t list_part_number = 0;
  /// Set until a gateway has compared an epoch of this process with its wall clock.
  bool is_epoch_unverified = false;
  /// With kListQueryEpoch: the robot has received this gateway's answer to its previous query.
  bool confirms_list_answer = false;

  /// Returns false if a field has a value that this version does not define.
  [[nodiscard]] bool is_supported() const;
};

struct ResponsePayload {
  static constexpr std::size_t kSize = 11 + crypto::kTagSize;
  /// Replaces the identifier that the robot chose for its Request.
  ConnectionId connection_id{};
  crypto::Tag reset_token{};
  SoftwareVersion software_version = get_software_version();
};

using NoiseRequest = std::array<std::byte, crypto::kNoiseRequestOverhead + RequestPayload::kSize>;
using NoiseResponse =
    std::array<std::byte, crypto::kNoiseResponseOverhead + ResponsePayload::kSize>;

/// Returns the Noise prologue, which binds a handshake to this protocol and to `request_id`.
[[nodiscard]] std::array<std::byte, 16> make_prologue(ConnectionId request_id);

/// The gateway's key must be valid.
[[nodiscard]] NoiseRequest seal_request(crypto::NoiseInitiator& noise,
                                        const RequestPayload& payload);

struct OpenedRequest {
  PublicKey robot_key;
  RequestPayload payload;
};
/// Returns nothing if `message` is not authentic.
[[nodiscard]] std::optional<OpenedRequest> open_request(crypto::NoiseResponder& noise,
                                                        const NoiseRequest& message);

[[nodiscard]] crypto::ConnectionSecret seal_response(crypto::NoiseResponder& noise,
                                                     const ResponsePayload& payload,
                                                     NoiseResponse& message, RandomSource& random);

struct OpenedResponse {
  crypto::ConnectionSecret secret;
  ResponsePayload payload;
};
[[nodiscard]] std::optional<OpenedResponse> open_response(const crypto::NoiseInitiator& noise,
                                                          const NoiseResponse& message);

/// Returns the key of the MAC by which a Request shows that its sender knows `gateway_key`.
[[nodiscard]] crypto::Secret derive_gateway_mac_key(const PublicKey& gateway_key);

/// Returns the first byte of every connection identifier of a robot. It selects the gateway's
/// worker, which therefore sees all epochs of the robot, under all of the gateway's keys.
[[nodiscard]] std::uint8_t derive_steering_byte(const PublicKey& robot_key);
[[nodiscard]] std::uint8_t get_steering_byte(ConnectionId connection_id);
[[nodiscard]] ConnectionId draw_connection_id(std::uint8_t steering_byte, RandomSource& random);

}  // namespace mpdgram::handshake
