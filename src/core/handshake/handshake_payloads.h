#pragma once

// What the two Noise messages carry, and the values that both ends derive from public keys.

#include <algorithm>
#include <optional>

#include <boost/container/static_vector.hpp>

#include "base/log_record.h"
#include "base/software_version.h"
#include "core/crypto/noise.h"
#include "core/wire/capabilities.h"
#include "core/wire/control_options.h"
#include "core/wire/multipath_options.h"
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
  wire::GatewayCondition source;  ///< Of the offering gateway.
  wire::ServiceNotice services;   ///< Its latest notice.
  /// The weights in the robot's list: of the offering gateway, of the one that gets this Request,
  /// and of all gateways that the robot would use, both of these included.
  std::uint32_t source_weight = 1;
  std::uint32_t target_weight = 1;
  std::uint32_t total_weight = 2;

  [[nodiscard]] bool is_valid() const {
    return cause != wire::MoveCause::drain && source_weight > 0 && target_weight > 0 &&
           total_weight > source_weight;
  }
  using Fields = wire::FieldList<
      wire::Field<1, &MigrationOffer::cause>, wire::Field<2, &MigrationOffer::source>,
      wire::Field<3, &MigrationOffer::services>, wire::Field<4, &MigrationOffer::source_weight>,
      wire::Field<5, &MigrationOffer::target_weight>,
      wire::Field<6, &MigrationOffer::total_weight>>;
};

/// The conversion of a field that is a key.
struct AsKeyBytes {
  using Encoded = std::span<const std::byte>;

  static Encoded to_encoded(const crypto::Secret& key) { return key.bytes; }
  static void from_encoded(Encoded bytes, crypto::Secret& key) {
    std::copy_n(bytes.begin(), std::min(bytes.size(), key.bytes.size()), key.bytes.begin());
  }
};

struct RequestPayload {
  Epoch epoch = 0;
  Profile profile = Profile::resilient;
  std::uint8_t weight = 1;
  /// Authenticates the headers of this handshake's packets. They change with each retransmission,
  /// while the Noise messages do not.
  crypto::Secret header_key;
  /// Set if the robot has a working gateway, and moves only because that sent it a migration offer.
  std::optional<MigrationOffer> migration_offer;
  SoftwareVersion software_version = get_software_version();
  /// Set until a gateway has compared an epoch of this process with its wall clock.
  bool is_epoch_unverified = false;
  wire::Capabilities capabilities = wire::get_own_capabilities();
  /// A random number of the robot's process, which tells its new connections from those of another
  /// process with its key.
  std::uint64_t instance = 0;

  [[nodiscard]] bool is_valid() const;
  using Fields = wire::FieldList<
      wire::Field<1, &RequestPayload::epoch>, wire::Field<2, &RequestPayload::profile>,
      wire::Field<3, &RequestPayload::weight>,
      wire::Field<4, &RequestPayload::header_key, AsKeyBytes>,
      wire::Field<5, &RequestPayload::migration_offer>,
      wire::Field<6, &RequestPayload::software_version>,
      wire::Field<7, &RequestPayload::is_epoch_unverified>,
      wire::Field<8, &RequestPayload::capabilities>, wire::Field<9, &RequestPayload::instance>>;
};

struct ResponsePayload {
  /// Replaces the identifier that the robot chose for its Request.
  ConnectionId connection_id{};
  crypto::Tag reset_token{};
  SoftwareVersion software_version = get_software_version();
  wire::Capabilities capabilities = wire::get_own_capabilities();

  [[nodiscard]] bool is_valid() const { return connection_id != ConnectionId{}; }
  using Fields = wire::FieldList<wire::Field<1, &ResponsePayload::connection_id>,
                                 wire::Field<2, &ResponsePayload::reset_token>,
                                 wire::Field<3, &ResponsePayload::software_version>,
                                 wire::Field<4, &ResponsePayload::capabilities>>;
};

/// A Noise message fills the key data of MP_KEY, and then the handshake option after its prefix.
inline constexpr std::size_t kMaxNoiseMessageSize =
    wire::kExperimentalKeySize + wire::kMaxOptionBodySize - 1;
using NoiseMessage = boost::container::static_vector<std::byte, kMaxNoiseMessageSize>;

/// Returns the Noise prologue, which binds a handshake to this protocol and to `request_id`.
[[nodiscard]] std::array<std::byte, 16> make_prologue(ConnectionId request_id);

/// The gateway's key must be valid.
[[nodiscard]] NoiseMessage seal_request(crypto::NoiseInitiator& noise,
                                        const RequestPayload& payload);

struct OpenedRequest {
  PublicKey robot_key;
  RequestPayload payload;
  /// If false, `payload` could not be decoded, and only its `header_key` may be used.
  bool is_supported = false;
};
/// Returns nothing if `message` is not authentic.
[[nodiscard]] std::optional<OpenedRequest> open_request(crypto::NoiseResponder& noise,
                                                        const NoiseMessage& message);

[[nodiscard]] crypto::ConnectionSecret seal_response(crypto::NoiseResponder& noise,
                                                     const ResponsePayload& payload,
                                                     NoiseMessage& message, RandomSource& random);

struct OpenedResponse {
  crypto::ConnectionSecret secret;
  ResponsePayload payload;
};
/// Returns nothing if `message` is not authentic or cannot be decoded.
[[nodiscard]] std::optional<OpenedResponse> open_response(const crypto::NoiseInitiator& noise,
                                                          const NoiseMessage& message);

/// Returns the key of the MAC by which a Request shows that its sender knows `gateway_key`.
[[nodiscard]] crypto::Secret derive_gateway_mac_key(const PublicKey& gateway_key);

/// Returns the first byte of every connection identifier of a robot. It selects the gateway's
/// worker, which therefore sees all epochs of the robot, under all of the gateway's keys.
[[nodiscard]] std::uint8_t derive_steering_byte(const PublicKey& robot_key);
[[nodiscard]] std::uint8_t get_steering_byte(ConnectionId connection_id);
/// Returns the steering byte and two more bytes that depend on `robot_key`.
[[nodiscard]] ConnectionId derive_operator_query_id(const PublicKey& robot_key);
[[nodiscard]] ConnectionId draw_connection_id(std::uint8_t steering_byte, RandomSource& random);

}  // namespace mpdgram::handshake
