#include "core/connection/control_receiver.h"

#include "core/connection/path_inheritance.h"
#include "core/connection/path_name.h"
#include "core/connection/subflow_handshake.h"
#include "core/connection/termination.h"

namespace mpdgram::connection {
namespace {

using wire::PacketType;

/// A Response is larger than a Request, so copies of a Request may cause only a few of them.
constexpr std::uint64_t kMaxResponseCount = 8;

/// Applies a control message from the peer.
struct MessageHandler {
  TimePoint now;
  ConnectionState& state;

  void operator()(const wire::MpAddAddress& message) const {
    // Only robots join, so a gateway has no use for an address.
    if (state.is_robot()) {
      state.gateway_addresses.add_address({message.address_id, message.address});
    }
  }

  void operator()(const wire::MpRemoveAddress& message) const {
    if (state.is_robot()) {
      state.gateway_addresses.remove_address(message.address_id);
      return;
    }
    for (MultipathSubflow* path : state.paths.list_paths()) {
      if (path->address_id == message.address_id) {
        path->machine.discard();
        state.paths.update_path(now, *path);
      }
    }
  }

  void operator()(const PriorityUpdate& message) const {
    MultipathSubflow* path = state.paths.get_path(message.subflow_number % kMaxSubflows);
    if (path != nullptr && path->identity.number == message.subflow_number) {
      path->priority = message.priority;
      state.paths.update_path(now, *path);
    }
  }

  void operator()(const wire::Setting& message) const {
    state.settings.merge_setting(message);
    state.apply_settings();
  }

  void operator()(const wire::MoveRequest& message) const { state.move_request = message; }
  void operator()(const wire::MoveIntent& message) const {
    state.transfer.expect_move(now);
    state.move_intent = message;
    state.is_intent_answered = false;
  }
  void operator()(const wire::ServiceNotice& message) const { state.service_notice = message; }
  void operator()(const wire::ReaderNotice& message) const { state.reader_notice = message; }
  void operator()(const wire::OperatorNotice& message) const { state.operator_notice = message; }
  void operator()(const wire::PhaseNotice& message) const {
    (message.is_for_downlink() ? state.peer_downlink_phase : state.peer_phase) = message;
  }

  void operator()(const wire::PathSummaries& message) const {
    if (state.is_robot()) {
      state.downlink_summaries = std::make_unique<wire::PathSummaries>(message);
    } else {
      inherit_paths(now, state, message);
    }
  }

  void operator()(const wire::HealthReport& message) const {
    if (!state.is_robot()) {
      state.health_report = message;
      for (const std::string& entry : list_unjoined_paths(message)) {
        state.paths.register_name(get_unjoined_path_name(entry));
      }
    }
  }

  void operator()(const wire::GatewayListId& message) const {
    if (state.is_robot()) {
      state.gateway_list.handle_gateway_list_id(message);
    } else {
      state.gateway_list.handle_robot_list_id(message);
    }
  }
};

void handle_message(TimePoint now, ConnectionState& state, const ReceivedMessage& received,
                    std::uint64_t sequence) {
  const auto hmac_message = make_address_hmac_message(received.message);
  if (hmac_message && !state.authenticator.verify_message(*hmac_message, received.hmac)) {
    return;
  }
  state.inbox.queue_confirmation(sequence, received.option);
  if (state.inbox.accept_message(get_subject(received.message), sequence)) {
    std::visit(MessageHandler{now, state}, received.message);
  }
}

/// Runs feature negotiation, the handshake, termination and the state transition.
void advance_subflow(TimePoint now, ConnectionState& state, MultipathSubflow& path,
                     const InboundPacket& packet, const ControlOptions& options) {
  const PacketType type = packet.numbers.type;
  if (options.has_feature_options || type == PacketType::response) {
    path.machine.handle_features(packet.numbers, packet.view.options);
  }
  if (type == PacketType::response && path.machine.get_state() == subflow::State::request &&
      std::ranges::count(path.join_addresses, packet.route.remote) != 0) {
    path.routes.set_remote_address(packet.route.remote);
  }
  handle_handshake_options(state, path, packet.view, options);
  handle_termination_options(now, state, packet.view.header, options);
  path.machine.advance_state(now, packet.numbers, options.challenge_token);
  if (type == PacketType::sync_ack) {
    path.mtu.handle_sync_ack(now, state.paths.get_rtt(path), packet.numbers.acknowledgement_number);
  }
}

}  // namespace

[[gnu::noinline]] void handle_route_change(TimePoint now, ConnectionState& state,
                                           MultipathSubflow& path, const InboundPacket& packet) {
  const PacketNumber number = packet.numbers.number;
  if (packet.numbers.type == PacketType::request &&
      (path.machine.get_state() != subflow::State::respond ||
       path.sent.packet_count >= kMaxResponseCount)) {
    return;
  }
  const auto token = packet.numbers.type == PacketType::sync_ack
                         ? decode_control_options(packet.view, path.identity.number).challenge_token
                         : std::nullopt;
  const bool has_new_ip = packet.route.remote.ip != path.routes.get_route().remote.ip;
  if (path.routes.handle_candidate(now, packet.route, number, token, state.random)) {
    if (has_new_ip) {
      path.mtu.handle_route_change(now);
    }
    state.paths.update_path(now, path);
  }
}

bool handle_control_packet(TimePoint now, ConnectionState& state, MultipathSubflow& path,
                           const InboundPacket& packet,
                           std::optional<std::uint64_t> multipath_sequence) {
  const PacketType type = packet.numbers.type;
  const ControlOptions options = decode_control_options(packet.view, path.identity.number);
  if (options.error && type != PacketType::reset) {
    path.machine.reset(*options.error);
  } else {
    advance_subflow(now, state, path, packet, options);
  }
  const bool was_in_service = path.is_in_service;
  state.paths.update_path(now, path);
  if (!path.is_in_service) {
    return !options.error;
  }
  if (!was_in_service) {
    state.outbox.restart_timers();
  }
  if (options.confirm) {
    state.outbox.handle_confirm(*options.confirm);
  }
  // On a DataAck the MP_SEQ numbers the datagram, so it cannot order control messages.
  if (multipath_sequence && type == PacketType::ack) {
    for (const ReceivedMessage& message : options.messages) {
      handle_message(now, state, message, *multipath_sequence);
    }
    if (options.unsupported_message) {
      state.inbox.queue_rejection(*multipath_sequence, *options.unsupported_message);
    }
  }
  return !options.has_invalid_multipath_option;
}

}  // namespace mpdgram::connection
