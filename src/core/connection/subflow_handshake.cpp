#include "core/connection/subflow_handshake.h"

#include "core/connection/path_name.h"

namespace mpdgram::connection {
namespace {

using subflow::State;
using subflow::StateMachine;
using wire::PacketType;

wire::ResetCause make_option_error(wire::OptionType type) {
  return {wire::ResetCode::option_error, {static_cast<std::uint8_t>(type)}};
}

subflow::FeatureNegotiation make_features(const ConnectionState& state) {
  return {state.is_robot(), state.config.transfer.policy.congestion};
}

bool has_valid_join_hmac(const ConnectionState& state, const JoinNonces& nonces,
                         const ControlOptions& options) {
  return state.authenticator.verify_message(make_join_hmac_message(nonces.peer, nonces.local),
                                            options.join_hmac);
}

std::optional<wire::ResetCause> handle_join_option(const ConnectionState& state,
                                                   MultipathSubflow& path,
                                                   const wire::PacketHeader& header,
                                                   const ControlOptions& options) {
  if (header.service_code != wire::kServiceCode) {
    return wire::ResetCause{wire::ResetCode::bad_service_code};
  }
  if (!path.nonces || !options.join ||
      options.join->connection_identifier != state.config.local_key.connection_identifier) {
    return make_option_error(wire::OptionType::multipath);
  }
  path.nonces->peer = options.join->nonce;
  if (header.type == PacketType::request) {
    path.address_id = options.join->address_id;
  } else if (!has_valid_join_hmac(state, *path.nonces, options)) {
    return make_option_error(wire::OptionType::multipath);
  }
  return std::nullopt;
}

std::optional<wire::ResetCause> handle_opening_ack(const ConnectionState& state,
                                                   MultipathSubflow& path,
                                                   const ControlOptions& options) {
  if ((path.nonces && !has_valid_join_hmac(state, *path.nonces, options)) ||
      (options.key && *options.key != state.config.peer_key) ||
      options.has_invalid_multipath_option) {
    return make_option_error(wire::OptionType::multipath);
  }
  if (!options.path_info) {
    return make_option_error(wire::OptionType::control);
  }
  path.priority = options.path_info->priority;
  path.is_metered = options.path_info->is_metered;
  path.name = sanitize_path_name({options.path_info->name.data(), options.path_info->name.size()});
  return std::nullopt;
}

std::optional<wire::ResetCause> handle_init_cookie(MultipathSubflow& path,
                                                   const wire::PacketView& view,
                                                   bool is_opening_ack) {
  const auto cookie =
      wire::find_option(view.options, wire::OptionType::init_cookie).value_or(Payload{});
  if (view.header.type == PacketType::response) {
    path.init_cookie.assign(cookie.begin(), cookie.end());
  } else if (is_opening_ack &&
             !path.routes.select_route(wire::ByteReader{cookie}.read_integer<std::uint64_t>(),
                                       view.header.sequence_number)) {
    return wire::ResetCause{wire::ResetCode::bad_init_cookie};
  }
  return std::nullopt;
}

}  // namespace

MultipathSubflow& adopt_first_subflow(TimePoint now, ConnectionState& state,
                                      const FirstSubflow& first) {
  subflow::SequenceState sequence{first.initial_sent, first.greatest_sent + 1};
  sequence.start_receiving(first.received);
  MultipathSubflow& path = state.create_path(
      now, wire::kFirstSubflowId,
      state.is_robot()
          ? StateMachine::start_part_open(now - first.send_time, sequence, first.features)
          : StateMachine::start_respond(first.send_time, sequence, first.features),
      first.route);
  path.init_cookie = first.init_cookie;
  return path;
}

MultipathSubflow& start_join(TimePoint now, ConnectionState& state, std::uint64_t subflow_number,
                             PathId path_id, const std::vector<SocketAddress>& addresses,
                             Duration request_interval) {
  MultipathSubflow& path = state.create_path(
      now, subflow_number,
      StateMachine::start_request(subflow::draw_initial_sequence_number(state.random),
                                  make_features(state), request_interval / std::ssize(addresses)),
      {.path = path_id, .remote = addresses.front()});
  path.join_addresses = addresses;
  path.nonces = JoinNonces{state.draw_nonce()};
  return path;
}

[[gnu::noinline]] void pad_join_requests(TimePoint now, MultipathSubflow& path,
                                         const SocketAddress& remote) {
  if (std::exchange(path.pads_requests, true)) {
    return;
  }
  path.last_receive_time = now;
  std::vector<SocketAddress>& addresses = path.join_addresses;
  if (const auto address = std::ranges::find(addresses, remote); address != addresses.end()) {
    std::swap(*address, addresses[path.sent.packet_count % addresses.size()]);
  }
  path.machine.repeat_request();
}

[[gnu::noinline]] std::optional<DropReason> accept_join(TimePoint now, ConnectionState& state,
                                                        const ReceivedPacket& received,
                                                        const wire::PacketView& view) {
  if (state.is_robot() || !state.paths.has_opened() || state.reset_reason) {
    return DropReason::unknown_connection;
  }
  const ControlOptions options = decode_control_options(view, 0);
  if (!options.subflow_number ||
      static_cast<std::uint16_t>(*options.subflow_number) != view.header.source_port) {
    return DropReason::malformed;
  }
  if (!state.paths.is_unused_number(*options.subflow_number)) {
    return DropReason::replayed;
  }
  const subflow::NumberedPacket request{PacketType::request, view.header.sequence_number};
  crypto::PacketKey key{state.secret, *options.subflow_number, crypto::Role::robot};
  if (!key.open_packet(request.number, received.bytes, view.header_size)) {
    return DropReason::unauthenticated;
  }

  const PacketNumber initial_number = subflow::draw_initial_sequence_number(state.random);
  subflow::SequenceState sequence{initial_number, initial_number};
  sequence.start_receiving(request.number);
  MultipathSubflow& path = state.create_path(
      now, *options.subflow_number,
      StateMachine::start_respond(now, sequence, make_features(state)), received.route);
  path.nonces = JoinNonces{state.draw_nonce()};
  path.routes =
      subflow::RouteValidator{{received.route, state.random.draw_integer()}, received.bytes.size()};
  path.received.count_packet(received.route, received.bytes.size());
  if (options.error) {
    path.machine.reset(*options.error);
    return std::nullopt;
  }
  path.machine.handle_features(request, view.options);
  handle_handshake_options(state, path, view, options);
  path.machine.advance_state(now, request);
  return std::nullopt;
}

void handle_handshake_options(ConnectionState& state, MultipathSubflow& path,
                              const wire::PacketView& view, const ControlOptions& options) {
  const wire::PacketHeader& header = view.header;
  const State subflow_state = path.machine.get_state();
  if (subflow_state > State::open) {
    return;
  }
  const bool is_ack = header.type == PacketType::ack || header.type == PacketType::data_ack;
  std::optional<wire::ResetCause> error;
  if (header.type == PacketType::request || header.type == PacketType::response) {
    error = handle_join_option(state, path, header, options);
  } else if (is_ack && subflow_state == State::respond) {
    error = handle_opening_ack(state, path, options);
  }
  if (!error && path.nonces) {
    error = handle_init_cookie(path, view, is_ack && subflow_state == State::respond);
  }
  if (error) {
    path.machine.reset(*error);
  } else if (is_ack && options.path_info && !state.is_robot()) {
    // The robot repeats its Ack until it is answered.
    path.machine.queue_ack();
  }
}

void write_handshake_options(const ConnectionState& state, const MultipathSubflow& path,
                             PacketType type, wire::ByteWriter& writer) {
  path.machine.get_features().write_options(writer);
  const bool is_opening_ack = path.machine.get_state() == State::part_open;
  if (path.nonces && type != PacketType::ack) {
    // A gateway presents all its addresses as one, with Address ID 0.
    wire::encode_option(
        wire::MpJoin{state.is_robot() ? path.address_id : std::uint8_t{0},
                     state.config.peer_key.connection_identifier, path.nonces->local},
        writer);
  }
  if (type == PacketType::request) {
    wire::encode_option(wire::SubflowNumber{path.identity.number}, writer);
  }
  if (path.nonces && (type == PacketType::response || is_opening_ack)) {
    const HmacMessage message = make_join_hmac_message(path.nonces->local, path.nonces->peer);
    wire::encode_option(state.authenticator.sign_message(message), writer);
  }
  if (is_opening_ack) {
    wire::encode_option(
        wire::PathInfo{path.priority, path.is_metered, {path.name.begin(), path.name.end()}},
        writer);
  }
}

}  // namespace mpdgram::connection
