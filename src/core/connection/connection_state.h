#pragma once

#include <memory>
#include <optional>

#include "core/connection/address_table.h"
#include "core/connection/connection_config.h"
#include "core/connection/control_inbox.h"
#include "core/connection/control_outbox.h"
#include "core/connection/gateway_list_exchange.h"
#include "core/connection/multipath_hmac.h"
#include "core/connection/path_set.h"
#include "core/connection/shared_settings.h"

namespace mpdgram::connection {

/// What the parts of a Connection share. Private to this directory.
struct ConnectionState {
  ConnectionState(TimePoint now, const ConnectionConfig& connection_config,
                  const crypto::ConnectionSecret& connection_secret, path::EndpointContext& context,
                  RandomSource& random_source);
  ConnectionState(const ConnectionState&) = delete;
  ConnectionState& operator=(const ConnectionState&) = delete;

  [[nodiscard]] bool is_robot() const { return transfer.is_robot(); }
  [[nodiscard]] std::uint32_t draw_nonce() {
    return static_cast<std::uint32_t>(random.draw_integer());
  }

  /// Creates the subflow with `subflow_number`, which replaces the one in its slot.
  MultipathSubflow& create_path(TimePoint now, std::uint64_t subflow_number,
                                subflow::StateMachine machine, const Route& route);
  /// Returns the lowest Address ID of this end that is neither in use nor being removed.
  [[nodiscard]] std::optional<std::uint8_t> find_free_address_id() const;
  /// Passes `settings` to the Transfer.
  void apply_settings();

  /// Set once the connection has ended. From then on the Transfer is not used.
  std::optional<ResetReason> reset_reason;
  PathSet paths;
  Transfer transfer;
  /// When the subflows that are still closing are discarded.
  TimePoint close_deadline = kNever;
  ConnectionConfig config;
  crypto::ConnectionSecret secret;
  RandomSource& random;
  HmacAuthenticator authenticator;
  ControlOutbox outbox;
  ControlInbox inbox;
  AddressTable gateway_addresses;
  SharedSettings settings;
  std::optional<wire::MoveRequest> move_request;
  wire::MoveIntent move_intent = wire::MoveIntent::none;
  bool is_intent_answered = false;
  bool is_aborted_by_peer = false;
  /// On a robot: the answer to MoveIntent::leave, until the next intent.
  std::unique_ptr<wire::PathSummaries> downlink_summaries;
  wire::ServiceNotice service_notice;
  wire::HealthReport health_report;  ///< On a gateway: the robot's latest.
  wire::OperatorNotice operator_notice;
  std::optional<wire::ReaderNotice> reader_notice;  ///< Until it is polled.
  wire::PhaseNotice peer_phase;
  wire::PhaseNotice peer_downlink_phase;
  GatewayListExchange gateway_list{outbox};
};

}  // namespace mpdgram::connection
