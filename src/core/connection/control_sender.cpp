#include "core/connection/control_sender.h"

#include <algorithm>

#include "core/connection/subflow_handshake.h"
#include "core/connection/termination.h"

namespace mpdgram::connection {
namespace {

using subflow::ControlPacket;
using subflow::PacketBuilder;
using wire::PacketType;

/// MP_RTT only informs observers, since each end measures its own RTT.
constexpr Duration kRttReportInterval = std::chrono::seconds{30};
/// The size of a join's Response, which a gateway sends only for as many bytes of Requests.
constexpr std::size_t kJoinRequestSize = 160;

Transmit build_subflow_packet(const ConnectionState& state, MultipathSubflow& path,
                              const ControlPacket& packet, const Route& route,
                              std::span<std::byte> buffer) {
  PacketBuilder builder{path, packet, buffer};
  wire::ByteWriter& writer = builder.get_writer();
  if (!path.init_cookie.empty()) {
    wire::encode_option(
        wire::Option{.type = wire::OptionType::init_cookie, .body = path.init_cookie}, writer);
  }
  switch (packet.type) {
    case PacketType::sync:
    case PacketType::sync_ack:
      if (packet.challenge_token) {
        wire::encode_option(wire::AddressChallenge{*packet.challenge_token}, writer);
      }
      break;
    case PacketType::close_request:
    case PacketType::close:
    case PacketType::reset:
      write_termination_options(state, packet, writer);
      break;
    case PacketType::response:
      wire::begin_option(wire::OptionType::init_cookie, sizeof(std::uint64_t), writer);
      writer.write_integer<sizeof(std::uint64_t)>(
          packet.challenge_token.value_or(path.routes.get_token()));
      [[fallthrough]];
    default:
      write_handshake_options(state, path, packet.type, writer);
  }
  return packet.type == PacketType::request && path.pads_requests
             ? builder.finish_padded_packet(route, kJoinRequestSize)
             : builder.finish_packet(route);
}

/// Returns nothing if `route` is not validated, and has sent fewer bytes than `packet` has. A Sync
/// replaces such a Response, and asks the robot for a padded Request.
std::optional<Transmit> build_permitted_packet(const ConnectionState& state, MultipathSubflow& path,
                                               const ControlPacket& packet, const Route& route,
                                               std::span<std::byte> buffer) {
  const auto build_packet = [&](const ControlPacket& candidate) {
    const Transmit transmit = build_subflow_packet(state, path, candidate, route, buffer);
    return path.routes.take_credit(route, transmit.size) ? std::optional{transmit} : std::nullopt;
  };
  const auto transmit = build_packet(packet);
  return transmit || packet.type != PacketType::response ? transmit
                                                         : build_packet({PacketType::sync});
}

std::optional<Transmit> poll_subflow_packet(TimePoint now, const ConnectionState& state,
                                            MultipathSubflow& path, std::span<std::byte> buffer) {
  while (const auto packet = path.machine.poll_packet(now)) {
    Route route = path.routes.get_route();
    if (packet->type == PacketType::request) {
      route.remote = path.join_addresses[path.sent.packet_count % path.join_addresses.size()];
    }
    if (auto transmit = build_permitted_packet(state, path, *packet, route, buffer)) {
      return transmit;
    }
  }
  while (const auto challenge = path.routes.poll_challenge()) {
    const bool is_joining = path.machine.get_state() == subflow::State::respond;
    const ControlPacket packet{.type = is_joining ? PacketType::response : PacketType::sync,
                               .challenge_token = challenge->token};
    if (auto transmit = build_permitted_packet(state, path, packet, challenge->route, buffer)) {
      return transmit;
    }
  }
  return std::nullopt;
}

std::optional<Transmit> poll_rtt_report(TimePoint now, const ConnectionState& state,
                                        MultipathSubflow& path, std::span<std::byte> buffer) {
  if (!path.is_in_service || now < path.next_rtt_report_time) {
    return std::nullopt;
  }
  path.next_rtt_report_time = now + kRttReportInterval;
  PacketBuilder builder{path, {PacketType::ack}, buffer};
  const auto rtt_ms =
      static_cast<std::uint32_t>(state.paths.get_rtt(path) / std::chrono::milliseconds{1});
  wire::encode_option(wire::MpRtt{wire::RttType::smoothed, rtt_ms}, builder.get_writer());
  return builder.finish_packet(path.routes.get_route());
}

std::optional<Transmit> poll_mtu_probe(TimePoint now, ConnectionState& state,
                                       MultipathSubflow& path, std::span<std::byte> buffer) {
  // An MTU black hole also makes a path unresponsive, so that alone does not pause the probes.
  if (!path.is_in_service || !state.paths.has_opened() || now < path.mtu.get_next_timeout() ||
      (path.mtu.is_unanswered() && !state.paths.is_responsive(now, path))) {
    return std::nullopt;
  }
  constexpr std::size_t kMinIpv6Mtu = 1280;
  if (state.transfer.get_largest_passed_size(path.identity.get_slot()) > kMinIpv6Mtu) {
    path.mtu.confirm_tentative_size();
  }
  const Duration rtt = state.paths.get_rtt(path);
  const auto probe_size =
      path.mtu.poll_probe(now, rtt, path.machine.get_sequence().get_next_number());
  state.paths.update_path(now, path);
  if (!probe_size) {
    return std::nullopt;
  }
  PacketBuilder builder{path, {PacketType::sync}, buffer};
  return builder.finish_padded_packet(path.routes.get_route(), *probe_size);
}

std::optional<Transmit> poll_confirmation(TimePoint now, ConnectionState& state,
                                          std::span<std::byte> buffer) {
  if (!state.inbox.has_confirmations()) {
    return std::nullopt;
  }
  // A random choice cannot keep in step with the peer's cycle of retransmissions.
  MultipathSubflow* path = state.paths.select_control_path(
      now, state.inbox.is_peer_retransmitting() ? state.random.draw_integer() : 0);
  if (path == nullptr) {
    return std::nullopt;
  }
  PacketBuilder builder{*path, {PacketType::ack}, buffer};
  state.inbox.write_confirmations(builder.get_writer());
  return builder.finish_packet(path->routes.get_route());
}

/// Encodes a control message for transmission on `path`.
struct MessageEncoder {
  const MultipathSubflow& path;
  wire::ByteWriter& writer;

  void operator()(const auto& message) const { wire::encode_option(message, writer); }

  void operator()(const PriorityUpdate& message) const {
    if (message.subflow_number != path.identity.number) {
      wire::encode_option(wire::SubflowNumber{message.subflow_number}, writer);
    }
    wire::encode_option(wire::MpPriority{message.priority}, writer);
  }
};

std::optional<Transmit> poll_message(TimePoint now, ConnectionState& state,
                                     std::span<std::byte> buffer) {
  if (!state.is_robot()) {
    state.gateway_list.queue_offer();
  }
  ControlOutbox::Entry* entry = state.outbox.find_due_entry(now);
  if (entry == nullptr) {
    return std::nullopt;
  }
  MultipathSubflow* path =
      state.paths.select_control_path(now, entry->timer.get_transmission_count());
  if (path == nullptr) {
    return std::nullopt;
  }
  entry->timer.record_transmission(
      now, subflow::RetransmissionTimer::get_initial_interval(state.paths.get_rtt(*path)));
  PacketBuilder builder{*path, {PacketType::ack}, buffer};
  wire::encode_option(wire::MpSeq{entry->sequence}, builder.get_writer());
  std::visit(MessageEncoder{*path, builder.get_writer()}, entry->message);
  if (const auto hmac_message = make_address_hmac_message(entry->message)) {
    wire::encode_option(state.authenticator.sign_message(*hmac_message), builder.get_writer());
  }
  return builder.finish_packet(path->routes.get_route());
}

}  // namespace

std::optional<Transmit> poll_control_packet(TimePoint now, ConnectionState& state,
                                            std::span<std::byte> buffer) {
  for (MultipathSubflow* path : state.paths.list_paths()) {
    if (auto transmit = poll_subflow_packet(now, state, *path, buffer)) {
      return transmit;
    }
    if (auto transmit = poll_mtu_probe(now, state, *path, buffer)) {
      return transmit;
    }
    if (auto transmit = poll_rtt_report(now, state, *path, buffer)) {
      return transmit;
    }
  }
  if (auto transmit = poll_confirmation(now, state, buffer)) {
    return transmit;
  }
  return poll_message(now, state, buffer);
}

TimePoint get_control_packet_timeout(TimePoint now, const ConnectionState& state) {
  TimePoint earliest = kNever;
  const auto include_timeout = [&](TimePoint timeout) {
    if (timeout > now) {
      earliest = std::min(earliest, timeout);
    }
  };
  include_timeout(state.outbox.get_next_timeout());
  for (const MultipathSubflow* path : state.paths.list_paths()) {
    include_timeout(path->machine.get_next_timeout());
    include_timeout(path->mtu.get_next_timeout());
  }
  return earliest;
}

}  // namespace mpdgram::connection
