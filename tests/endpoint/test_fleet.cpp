#include "endpoint/test_fleet.h"

#include <stdexcept>

#include <fmt/format.h>

#include "core/handshake/handshake_packets.h"

namespace mpdgram::endpoint {
namespace {

// An address is KIND.PATH.INDEX.INDEX.
constexpr std::uint8_t kGatewayKind = 10;
constexpr std::uint8_t kRobotKind = 11;
constexpr std::uint8_t kThirdPartyKind = 12;
constexpr std::size_t kMaxActionsPerInstant = 200'000;

SocketAddress make_address(std::uint8_t kind, std::size_t index, std::size_t path_index) {
  return {.ip = {kind, static_cast<std::uint8_t>(path_index),
                 static_cast<std::uint8_t>(index / 256), static_cast<std::uint8_t>(index)},
          .port = 7000,
          .family = AddressFamily::ipv4};
}

std::size_t get_node_index(const SocketAddress& address) {
  return address.ip[2] * 256U + address.ip[3];
}

}  // namespace

SocketAddress get_gateway_address(std::size_t gateway_index) {
  return make_address(kGatewayKind, gateway_index, 0);
}

SocketAddress get_robot_address(std::size_t robot_index, std::size_t path_index) {
  return make_address(kRobotKind, robot_index, path_index);
}

SocketAddress get_third_party_address(std::size_t host_index) {
  return make_address(kThirdPartyKind, host_index, 0);
}

bool TestPacket::is_uplink() const { return destination.ip[0] == kGatewayKind; }

std::size_t TestPacket::get_path_index() const {
  return (is_uplink() ? source : destination).ip[1];
}

std::size_t TestPacket::get_gateway_index() const {
  return get_node_index(is_uplink() ? destination : source);
}

std::uint16_t TestPacket::get_subflow_id() const {
  return is_uplink() ? parse().header.source_port : parse().header.destination_port;
}

std::vector<ResetReason> TestNode::get_reset_reasons() const {
  std::vector<ResetReason> reasons;
  for (const auto& reset : find_events<Reset>()) {
    reasons.push_back(reset.value.reason);
  }
  return reasons;
}

std::size_t TestNode::count_deliveries(PeerId peer) const {
  return std::ranges::count(deliveries, peer, &Observation<SequenceNumber>::peer);
}

std::size_t TestRobot::get_gateway_index() const {
  const auto connections = find_events<Connected>();
  return static_cast<std::size_t>(connections.at(connections.size() - 1).peer);
}

void RecordingRandomSource::fill_bytes(std::span<std::byte> output) {
  if (output.size() == kKeySize) {
    saved_source_ = source_;
  }
  source_.fill_bytes(output);
}

TestFleet::TestFleet(FleetOptions fleet_options)
    : options(std::move(fleet_options)),
      random(options.seed),
      robots(options.robot_count),
      gateways(options.gateway_count) {
  std::vector<Peer> gateway_peers;
  std::vector<std::vector<SocketAddress>> addresses;
  for (TestGateway& gateway : gateways) {
    gateway.config.private_keys = {crypto::draw_private_key(random)};
    gateway_peers.push_back({fmt::format("gateway-{}:7000", addresses.size()),
                             derive_public_key(gateway.config.private_keys[0])});
    addresses.push_back({get_gateway_address(addresses.size())});
  }
  std::vector<Peer> robot_peers;
  for (TestRobot& robot : robots) {
    robot.config = {.private_key = crypto::draw_private_key(random), .gateways = gateway_peers};
    robot_peers.push_back(
        {fmt::format("robot-{}", robot_peers.size()), derive_public_key(robot.config.private_key)});
    for (std::size_t index = 0; index < options.path_delays.size(); ++index) {
      robot.paths.push_back({fmt::format("path-{}", index), addresses});
    }
  }
  for (TestGateway& gateway : gateways) {
    gateway.config.robots = robot_peers;
  }
}

void TestFleet::start_all(Duration duration) {
  for (std::size_t index = 0; index < gateways.size(); ++index) {
    if (!gateways[index].core) {
      start_gateway(index);
    }
  }
  for (std::size_t index = 0; index < robots.size(); ++index) {
    if (!robots[index].core) {
      start_robot(index);
    }
  }
  run_for(duration);
}

void TestFleet::start_robot(std::size_t index) {
  TestRobot& robot = robots[index];
  robot.config.instance = ++process_count_;
  robot.core = robot::make_robot_core(now_, robot.config, random).value();
  for (std::size_t path_index = 0; path_index < robot.paths.size(); ++path_index) {
    robot.get_core().set_path(now_, static_cast<PathId>(path_index), robot.paths[path_index]);
  }
  flush_node(robot);
}

void TestFleet::start_gateway(std::size_t index) {
  gateways[index].core = gateway::make_gateway_core(now_, gateways[index].config, random).value();
}

void TestFleet::resume_node(TestNode& node) {
  node.is_paused = false;
  for (TestPacket& packet : std::exchange(node.socket_buffer, {})) {
    deliver_packet(std::move(packet));
  }
  flush_node(node);
}

void TestFleet::start_traffic(Duration interval) {
  for (std::size_t index = 0; index < robots.size(); ++index) {
    schedule_action(now_ + random.draw_duration(interval),
                    [=, this] { send_traffic(index, interval); });
  }
}

void TestFleet::run_for(Duration duration) {
  const TimePoint end_time = now_ + duration;
  std::size_t action_count = 0;
  while (!actions_.empty() && actions_.begin()->first <= end_time) {
    const auto action = actions_.extract(actions_.begin());
    action_count = action.key() > now_ ? 0 : action_count + 1;
    if (action_count > kMaxActionsPerInstant) {
      throw std::logic_error{"a timer keeps expiring without time advancing"};
    }
    now_ = action.key();
    action.mapped()();
  }
  now_ = end_time;
}

void TestFleet::schedule_action(TimePoint time, std::function<void()> action) {
  actions_.emplace(time, std::move(action));
}

void TestFleet::deliver_packet(TestPacket packet) {
  const std::size_t index = get_node_index(packet.destination);
  TestNode* node = nullptr;
  if (packet.is_uplink() && index < gateways.size()) {
    node = &gateways[index];
  } else if (packet.destination.ip[0] == kRobotKind && index < robots.size()) {
    node = &robots[index];
  }
  if (node == nullptr) {
    third_party_packets.push_back(std::move(packet));
  } else if (node->is_paused) {
    node->socket_buffer.push_back(std::move(packet));
  } else if (node->core) {
    const Route route{.path = PathId{packet.destination.ip[1]}, .remote = packet.source};
    node->core->handle_packet(now_, {route, now_ - node->socket_delay, packet.bytes});
    flush_node(*node);
  }
}

void TestFleet::flush_node(TestNode& node) {
  read_application_output(node);
  for (LogBatch batch; node.core->poll_log_batch(now_, batch);) {
    node.log_batches.push_back(batch);
    if (node.is_log_durable) {
      node.core->handle_log_commit(now_, batch.batch_id, *node.is_log_durable);
    }
  }
  std::array<std::byte, kMaxPacketSize> buffer{};
  while (const auto transmit = node.core->poll_transmit(now_, buffer)) {
    const SocketAddress source =
        is_robot(node) ? get_robot_address(static_cast<TestRobot*>(&node) - robots.data(),
                                           static_cast<std::size_t>(transmit->route.path))
                       : get_gateway_address(static_cast<TestGateway*>(&node) - gateways.data());
    send_packet(
        {source, transmit->route.remote, {buffer.begin(), buffer.begin() + transmit->size}});
  }
  read_application_output(node);
  arm_timer(node);
}

std::uint64_t TestFleet::count_drops(const TestNode& node, DropReason reason) const {
  return node.core->get_statistics(now_).datagrams.dropped[static_cast<std::size_t>(reason)];
}

crypto::ConnectionSecret TestFleet::recover_secret(const TestPacket& request) const {
  const handshake::RequestContent content = handshake::decode_request(request.parse()).value();
  const crypto::KeyPair key_pair{gateways[request.get_gateway_index()].config.private_keys[0]};
  crypto::NoiseResponder noise{
      content.cipher, handshake::make_prologue(request.parse().header.connection_id), key_pair};
  handshake::open_request(noise, content.message).value();
  handshake::NoiseMessage response{};
  SeededRandomSource ephemeral_source = random.get_state_before_latest_key();
  return handshake::seal_response(noise, {}, response, ephemeral_source);
}

void TestFleet::send_packet(TestPacket packet) {
  constexpr std::uint64_t kResolution = 1'000'000;
  if ((filter && !filter(packet)) ||
      static_cast<double>(random.draw_integer() % kResolution) < options.loss_ratio * kResolution) {
    return;
  }
  const Duration delay = options.path_delays[packet.get_path_index() % options.path_delays.size()] +
                         gateways[packet.get_gateway_index() % gateways.size()].extra_delay;
  schedule_action(now_ + delay, [this, packet = std::move(packet)]() mutable {
    deliver_packet(std::move(packet));
  });
}

void TestFleet::send_traffic(std::size_t robot_index, Duration interval) {
  if (is_traffic_stopped_) {
    return;
  }
  schedule_action(now_ + interval, [=, this] { send_traffic(robot_index, interval); });
  TestRobot& robot = robots[robot_index];
  const std::vector<std::byte> bytes(
      robot.payload_sizes[robot.offered_count % robot.payload_sizes.size()]);
  const std::array<Payload, 1> batch{bytes};
  if (robot.core && !robot.is_paused) {
    (void)robot.get_core().send_batch(
        now_, batch, {.channel = robot.channels[robot.offered_count % robot.channels.size()]});
    ++robot.offered_count;
    flush_node(robot);
  }
  for (TestGateway& gateway : gateways) {
    if (gateway.core && !gateway.is_paused) {
      const auto result =
          gateway.get_core().send_batch(now_, static_cast<PeerId>(robot_index), batch, {});
      gateway.offered_count += result || result.error().reason != RefusalReason::not_connected;
      flush_node(gateway);
    }
  }
}

std::optional<Datagram> TestFleet::read_datagram(TestNode& node) {
  if (node.unread_channels.empty() && node.stalled_channels.empty()) {
    return node.is_reading ? node.core->receive(now_) : std::nullopt;
  }
  while (const auto taken = node.core->take_datagram(now_)) {
    if (node.stalled_channels.contains(taken->datagram.channel)) {
      schedule_action(now_ + taken->datagram.remaining_lifetime, [this, &node, id = taken->id] {
        (void)node.core->release_datagram(id, ReadResult::missed);
        (void)node.core->settle_datagram(id, Disposition::dropped);
        flush_node(node);
      });
      continue;
    }
    const bool is_read = !node.unread_channels.contains(taken->datagram.channel);
    (void)node.core->release_datagram(taken->id, is_read ? ReadResult::read : ReadResult::missed);
    (void)node.core->settle_datagram(taken->id,
                                     is_read ? Disposition::delivered : node.unread_disposition);
    if (is_read) {
      return taken->datagram;
    }
  }
  return std::nullopt;
}

void TestFleet::read_application_output(TestNode& node) {
  while (const auto datagram = read_datagram(node)) {
    const std::pair position{datagram->epoch, datagram->sequence};
    const bool is_one_stream = is_robot(node) && !has_overlapping_downlinks;
    auto& latest_position = latest_deliveries_[{&node, is_one_stream ? PeerId{} : datagram->peer}];
    if (std::exchange(latest_position, position) >= position) {
      throw std::logic_error{"a datagram was delivered out of order"};
    }
    node.deliveries.push_back({now_, datagram->peer, datagram->epoch, datagram->sequence});
    if (delivery_observer) {
      delivery_observer(node, *datagram);
    }
  }
  while (const auto event = node.core->poll_event()) {
    node.events.push_back({now_, event->peer, event->epoch, event->detail});
  }
}

void TestFleet::arm_timer(TestNode& node) {
  const TimePoint timeout = std::max(now_, node.core->get_next_timeout());
  if (timeout >= node.timer) {
    return;
  }
  node.timer = timeout;
  schedule_action(timeout, [this, &node] {
    if (node.timer != now_) {
      return;
    }
    node.timer = kNever;
    if (node.core && !node.is_paused) {
      if (node.core->get_next_timeout() <= now_) {
        node.core->handle_timeout(now_);
      }
      flush_node(node);
    }
  });
}

bool TestFleet::is_robot(const TestNode& node) const {
  const std::less<const void*> is_before;
  return !is_before(&node, robots.data()) && is_before(&node, robots.data() + robots.size());
}

}  // namespace mpdgram::endpoint
