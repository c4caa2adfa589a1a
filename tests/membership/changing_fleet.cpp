#include "membership/changing_fleet.h"

#include "membership/test_gateways.h"

namespace mpdgram::membership {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kHostPrefix = "host-";
constexpr Duration kResolutionInterval = 200ms;

}  // namespace

ChangingFleet::ChangingFleet(std::size_t host_count, std::uint64_t seed)
    : fleet_({.gateway_count = host_count, .path_delays = {20ms}, .seed = seed}) {
  fleet_.filter = [this](endpoint::TestPacket& packet) { return route_packet(packet); };
}

GatewayAddress ChangingFleet::make_entry(std::size_t host, const PrivateKey& key) {
  return {derive_public_key(key), std::string{kHostPrefix} + std::to_string(host) + ":7000"};
}

void ChangingFleet::start_gateway(std::size_t host, std::vector<PrivateKey> keys,
                                  const SignedList& list) {
  fleet_.gateways[host].config.private_keys = std::move(keys);
  fleet_.start_gateway(host);
  publish_list(host, list);
}

void ChangingFleet::publish_list(std::size_t host, const SignedList& list) {
  if (endpoint::TestGateway& gateway = fleet_.gateways[host];
      gateway.core && list.id.version != 0) {
    gateway.get_core().publish_gateway_list(fleet_.get_time(), list);
    fleet_.flush_node(gateway);
  }
}

void ChangingFleet::start_robot(const std::vector<GatewayAddress>& configured_gateways) {
  robot::RobotCoreConfig& config = fleet_.robots[0].config;
  config.membership =
      std::make_shared<Membership>(configured_gateways, get_test_fleet(),
                                   config.membership ? config.membership->format_text() : "");
  config.first_epoch += 1'000'000;
  config.gateways.clear();
  for (const GatewayAddress& gateway : configured_gateways) {
    config.gateways.push_back({gateway.address, gateway.public_key});
  }
  fleet_.robots[0].paths[0].gateway_addresses.clear();
  fleet_.start_robot(0);
  resolve_gateways();
}

bool ChangingFleet::is_connected() const {
  return !fleet_.robots[0].core->get_statistics(fleet_.get_time()).connections.empty();
}

void ChangingFleet::run_for(Duration duration) {
  endpoint::TestRobot& robot = fleet_.robots[0];
  for (; duration > 0s; duration -= kResolutionInterval) {
    fleet_.run_for(std::min(duration, kResolutionInterval));
    if (robot.core) {
      resolve_gateways();
      for (const auto& event : robot.find_events<Connected>()) {
        connected_keys_.push_back(robot.core->get_peer(event.peer)->public_key);
      }
    }
    robot.events.clear();
  }
}

bool ChangingFleet::route_packet(endpoint::TestPacket& packet) const {
  std::size_t host = packet.get_gateway_index();
  if (packet.is_uplink() && interceptions.contains(host)) {
    host = interceptions.at(host);
    packet.destination = endpoint::get_gateway_address(host);
    // The source port marks the flow, so that only its replies are translated back.
    ++packet.source.port;
  } else if (!packet.is_uplink() && packet.destination != endpoint::get_robot_address(0, 0)) {
    const auto interception =
        std::ranges::find(interceptions, host, [](const auto& entry) { return entry.second; });
    if (interception == interceptions.end()) {
      return false;
    }
    packet.source = endpoint::get_gateway_address(interception->first);
  }
  return !unreachable_hosts.contains(host);
}

void ChangingFleet::resolve_gateways() {
  endpoint::TestRobot& robot = fleet_.robots[0];
  auto& addresses = robot.paths[0].gateway_addresses;
  const std::size_t previous_count = addresses.size();
  while (const Peer* gateway = robot.core->get_peer(static_cast<PeerId>(addresses.size()))) {
    addresses.push_back(
        {endpoint::get_gateway_address(std::stoul(gateway->name.substr(kHostPrefix.size())))});
  }
  if (addresses.size() > previous_count) {
    robot.get_core().set_path(fleet_.get_time(), PathId{0}, robot.paths[0]);
    fleet_.flush_node(robot);
  }
}

}  // namespace mpdgram::membership
