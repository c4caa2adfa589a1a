#include "connection/connection_pair.h"

#include <stdexcept>

#include <fmt/format.h>

namespace mpdgram::connection {
namespace {

constexpr SocketAddress kGatewayAddress{{192, 0, 2, 1}, 7000, AddressFamily::ipv4};
/// The last byte of a link's NAT address is its index.
constexpr std::size_t kLinkIndexByte = 3;

wire::MpKey make_key(bool is_robot) {
  return {is_robot ? 1U : 2U, wire::KeyType::experimental,
          wire::KeyData(wire::kExperimentalKeySize, std::byte{is_robot})};
}

void pass_features(const subflow::FeatureNegotiation& sender, wire::PacketType type,
                   subflow::FeatureNegotiation& receiver) {
  if (receiver.handle_options(
          type, wire::collect_bytes([&](auto& writer) { sender.write_options(writer); }))) {
    throw std::logic_error{"feature negotiation failed"};
  }
}

}  // namespace

ConnectionPair::ConnectionPair(const PairConfig& config) : random(config.seed) {
  random.fill_bytes(secret.robot_secret.bytes);
  random.fill_bytes(secret.gateway_secret.bytes);
  subflow::FeatureNegotiation robot_features{true, config.policy.congestion};
  subflow::FeatureNegotiation gateway_features{false, config.policy.congestion};
  pass_features(robot_features, wire::PacketType::request, gateway_features);
  pass_features(gateway_features, wire::PacketType::response, robot_features);

  const PacketNumber number = config.initial_number;
  const auto start_host = [&](Host& host, const FirstSubflow& first) {
    const bool is_robot = &host == &robot;
    const ConnectionConfig connection_config{{.epoch = 1,
                                              .connection_id = ConnectionId{7},
                                              .is_robot = is_robot,
                                              .policy = config.policy,
                                              .random_seed = random.draw_integer()},
                                             make_key(is_robot),
                                             make_key(!is_robot)};
    host.connection =
        std::make_unique<Connection>(now, connection_config, secret, first, host.context, random);
    host.connection->enable_path_events();
  };
  start_host(robot, {{.remote = kGatewayAddress},
                     number,
                     number,
                     number,
                     now - 2 * links[0].delay,
                     robot_features,
                     config.init_cookie});
  start_host(gateway, {{.local = kGatewayAddress, .remote = get_nat_address(0)},
                       number,
                       number,
                       number,
                       now - links[0].delay,
                       gateway_features});
  set_path(0);
}

PathDescription ConnectionPair::describe_path(std::size_t link_index) {
  return {static_cast<PathId>(link_index), fmt::format("link-{}", link_index), {kGatewayAddress}};
}

void ConnectionPair::set_path(std::size_t link_index, std::uint8_t priority) const {
  PathDescription description = describe_path(link_index);
  description.priority = priority;
  robot.connection->set_path(now, description);
}

void ConnectionPair::remove_path(std::size_t link_index) const {
  robot.connection->remove_path(now, static_cast<PathId>(link_index));
}

void ConnectionPair::open_paths(std::size_t path_count) {
  for (std::size_t link_index = 0; link_index < path_count; ++link_index) {
    set_path(link_index);
  }
  if (!wait_for_agreement(path_count, 10s)) {
    throw std::logic_error{fmt::format("{} subflows did not open within 10 s", path_count)};
  }
  advance_time(500ms);
}

void ConnectionPair::advance_time(Duration duration) {
  wait_until([] { return false; }, duration);
}

bool ConnectionPair::wait_until(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint limit = now + timeout;; run_next_event(limit)) {
    poll_outputs(robot);
    poll_outputs(gateway);
    if (const bool is_met = condition(); is_met || now >= limit) {
      return is_met;
    }
  }
}

bool ConnectionPair::wait_for_agreement(std::size_t subflow_count, Duration timeout) {
  return wait_until(
      [&] { return robot.table == gateway.table && robot.table.subflows.size() == subflow_count; },
      timeout);
}

void ConnectionPair::run_next_event(TimePoint limit) {
  const TimePoint arrival_time =
      packets_in_flight_.empty() ? kNever : packets_in_flight_.begin()->first;
  now = std::max(now, std::min({limit, arrival_time, robot.connection->get_next_timeout(),
                                gateway.connection->get_next_timeout()}));
  if (arrival_time <= now) {
    deliver_packet(std::move(packets_in_flight_.extract(packets_in_flight_.begin()).mapped()));
  }
  for (Host* host : {&robot, &gateway}) {
    if (host->connection->get_next_timeout() <= now) {
      host->connection->handle_timeout(now);
    }
  }
}

void ConnectionPair::poll_outputs(Host& host) {
  while (host.connection->receive(now)) {
    ++host.delivered_count;
  }
  std::array<std::byte, kMaxPacketSize> buffer{};
  while (const auto transmit = host.connection->poll_transmit(now, buffer)) {
    const wire::Bytes bytes(buffer.begin(), buffer.begin() + transmit->size);
    const Route& route = transmit->route;
    if (&host == &robot) {
      const auto link_index = static_cast<std::size_t>(route.path);
      transmit_packet({true,
                       link_index,
                       {.local = route.remote, .remote = get_nat_address(link_index)},
                       bytes});
    } else {
      transmit_packet({false, route.remote.ip[kLinkIndexByte], route, bytes});
    }
  }
  while (!host.context.events.empty()) {
    const Event event = host.context.events.pop_front();
    if (const auto* table = std::get_if<PathTable>(&event.detail)) {
      host.table = *table;
      ++host.table_event_count;
    }
  }
}

void ConnectionPair::transmit_packet(LinkPacket packet) {
  if (filter && !filter(packet)) {
    return;
  }
  const Link& link = links.at(packet.link_index);
  const double loss_ratio = packet.is_uplink ? link.uplink_loss_ratio : link.downlink_loss_ratio;
  const std::size_t mtu = packet.is_uplink ? link.uplink_mtu : link.downlink_mtu;
  if (packet.route.remote == get_nat_address(packet.link_index) &&
      packet.route.local != link.unreachable_address &&
      packet.bytes.size() + get_ip_udp_header_size(packet.route.remote) <= mtu &&
      static_cast<double>(random.draw_integer() % 1000) >= 1000 * loss_ratio) {
    inject_packet(packet, link.delay + random.draw_duration(link.jitter));
  }
}

void ConnectionPair::inject_packet(const LinkPacket& packet, Duration delay) {
  packets_in_flight_.emplace(now + delay, packet);
}

std::optional<DropReason> ConnectionPair::deliver_packet(LinkPacket packet) {
  const auto view = wire::parse_packet(packet.bytes);
  if (!view) {
    return DropReason::malformed;
  }
  if (packet.is_uplink) {
    return gateway.connection->handle_packet(now, {packet.route, now, packet.bytes}, *view);
  }
  const Route route{.path = static_cast<PathId>(packet.link_index), .remote = packet.route.local};
  return robot.connection->handle_packet(now, {route, now, packet.bytes}, *view);
}

std::optional<RefusalReason> ConnectionPair::send_datagram(Host& sender, std::size_t size) {
  const wire::Bytes bytes(size);
  const Payload payload{bytes};
  const auto refusal = sender.connection->send_batch(now, sender.next_send_id++, {&payload, 1}, {});
  poll_outputs(sender);
  return refusal;
}

std::size_t ConnectionPair::count_missed_datagrams(std::size_t count, std::size_t size) {
  const std::size_t expected_count = robot.delivered_count + gateway.delivered_count + 2 * count;
  for (std::size_t index = 0; index < count; ++index) {
    send_datagram(robot, size);
    send_datagram(gateway, size);
    advance_time(20ms);
  }
  advance_time(kDefaultLifetime);
  return expected_count - robot.delivered_count - gateway.delivered_count;
}

void ConnectionPair::edit_packet(LinkPacket& packet, const PacketEditor& edit) const {
  wire::PacketView view = packet.get_view();
  crypto::PacketKey key{secret,
                        packet.is_uplink ? view.header.source_port : view.header.destination_port,
                        subflow::to_role(packet.is_uplink)};
  if (!key.open_packet(view.header.sequence_number, packet.bytes, view.header_size)) {
    throw std::logic_error{"the packet to edit is not authentic"};
  }
  wire::Bytes options(view.options.begin(), view.options.end());
  edit(view.header, options);
  wire::Bytes bytes = wire::encode_header(view.header, options);
  const std::size_t header_size = bytes.size();
  bytes.insert(bytes.end(), packet.bytes.begin() + view.header_size, packet.bytes.end());
  key.seal_packet(view.header.sequence_number, bytes, header_size);
  packet.bytes = bytes;
}

PathStatistics ConnectionPair::get_path_statistics(const Host& host, std::size_t link_index) const {
  for (const PathStatistics& path : host.connection->get_statistics(now).paths) {
    if (path.name == describe_path(link_index).name) {
      return path;
    }
  }
  throw std::logic_error{fmt::format("link {} has no statistics", link_index)};
}

SocketAddress ConnectionPair::get_nat_address(std::size_t link_index) const {
  return {{198, 51, 100, static_cast<std::uint8_t>(link_index)},
          links.at(link_index).nat_port,
          AddressFamily::ipv4};
}

}  // namespace mpdgram::connection
