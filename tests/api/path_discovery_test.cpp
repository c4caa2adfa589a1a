#include "runtime/paths/path_discovery.h"

#include <gmock/gmock.h>

#include "runtime/driver/path_binder.h"

namespace mpdgram::api {
namespace {

using robot::LinkState;
using testing::ElementsAre;
using testing::Pair;

const SocketAddress kIpv4Gateway = parse_socket_address("192.0.2.1:7000").value();
const SocketAddress kIpv6Gateway = parse_socket_address("[2001:db8::1]:7000").value();
const SocketAddress kIpv4Source = parse_ip_address("192.168.8.100").value();

class PathDiscoveryTest : public testing::Test {
 protected:
  io::Interface& add_interface(const std::string& name) {
    const auto index = static_cast<unsigned>(network.interfaces.size() + 1);
    return network.interfaces.emplace_back(io::Interface{
        .name = name, .index = index, .is_running = true, .addresses = {kIpv4Source}});
  }

  [[nodiscard]] paths::DiscoveredPaths discover_configured_paths(
      std::vector<PathConfig> paths) const {
    const RobotConfig config{.gateways = {{.address = "gateway.test:7000"}},
                             .paths = std::move(paths)};
    return paths::discover_paths(paths::make_path_selectors(config).value(), network);
  }

  [[nodiscard]] std::map<std::string, LinkState> discover_states(
      std::vector<PathConfig> paths) const {
    std::map<std::string, LinkState> states;
    for (const auto& [binding, path] : discover_configured_paths(std::move(paths))) {
      states[path.properties.name] = path.properties.link_state;
    }
    return states;
  }

  paths::NetworkView network{.addresses = {{"gateway.test:7000", {kIpv6Gateway, kIpv4Gateway}}},
                             .is_local_address = [](const SocketAddress&) { return true; },
                             .has_route = [](const io::RouteQuery&) { return true; }};
};

TEST_F(PathDiscoveryTest, PatternYieldsOnePathPerMatchingInterface) {
  for (const char* name : {"eth0", "wwan0", "wwan1"}) {
    add_interface(name);
  }
  EXPECT_THAT(discover_states({{"lte", "wwan*"}}),
              ElementsAre(Pair("lte/wwan0", LinkState::up), Pair("lte/wwan1", LinkState::up)));
}

TEST_F(PathDiscoveryTest, PatternSkipsInterfaceThatAnotherPathNames) {
  add_interface("wwan0");
  add_interface("wwan1");
  EXPECT_THAT(discover_states({{"lte", "wwan*"}, {"backup", "wwan1"}}),
              ElementsAre(Pair("backup", LinkState::up), Pair("lte/wwan0", LinkState::up)));
}

TEST_F(PathDiscoveryTest, PathIsDownWithoutInterfaceCarrierOrAddress) {
  add_interface("wlan0").is_running = false;
  add_interface("wlan1").addresses.clear();
  EXPECT_THAT(discover_states({{"lte", "wwan*"}, {"wifi", "wlan*"}}),
              ElementsAre(Pair("lte", LinkState::down), Pair("wifi/wlan0", LinkState::down),
                          Pair("wifi/wlan1", LinkState::down)));
}

TEST_F(PathDiscoveryTest, PathIsDownWhileBindAddressIsNotLocal) {
  network.is_local_address = [](const SocketAddress&) { return false; };
  EXPECT_THAT(discover_states({{.name = "lte", .bind = "192.0.2.9"}}),
              ElementsAre(Pair("lte", LinkState::down)));
}

TEST_F(PathDiscoveryTest, ChecksRoutePerInterface) {
  const unsigned routed_index = add_interface("wwan0").index;
  add_interface("wwan1");
  network.has_route = [=](const io::RouteQuery& query) {
    return query.interface_index == routed_index;
  };
  EXPECT_THAT(
      discover_states({{"lte", "wwan*"}}),
      ElementsAre(Pair("lte/wwan0", LinkState::up), Pair("lte/wwan1", LinkState::no_route)));
}

TEST_F(PathDiscoveryTest, CandidatesHaveAddressFamiliesOfInterface) {
  io::Interface& interface = add_interface("wwan0");
  EXPECT_THAT(
      discover_configured_paths({{"lte", "wwan0"}}).begin()->second.properties.gateway_addresses,
      ElementsAre(ElementsAre(kIpv4Gateway)));
  interface.addresses.push_back(parse_ip_address("fd00::2").value());
  EXPECT_THAT(
      discover_configured_paths({{"lte", "wwan0"}}).begin()->second.properties.gateway_addresses,
      ElementsAre(ElementsAre(kIpv6Gateway, kIpv4Gateway)));
}

TEST_F(PathDiscoveryTest, FindsRouteThatOnlyOneSourceAddressSelects) {
  const SocketAddress routed_source = parse_ip_address("10.0.0.2").value();
  add_interface("wwan0").addresses.push_back(routed_source);
  network.has_route = [=](const io::RouteQuery& query) { return query.source == routed_source; };
  const auto path = discover_configured_paths({{"lte", "wwan0"}}).begin()->second;
  EXPECT_EQ(path.properties.link_state, LinkState::up);
  EXPECT_THAT(path.routing.source_addresses,
              ElementsAre(Pair(kIpv4Gateway, ElementsAre(routed_source))));
  EXPECT_THAT(discover_states({{"lte", "wwan0", "192.168.8.100"}}),
              ElementsAre(Pair("lte", LinkState::no_route)));
}

TEST_F(PathDiscoveryTest, DeviceThatHasVanishedSinceItsDiscoveryIsNoError) {
  add_interface("vanished0");
  SeededRandomSource random{1};
  const robot::RobotCoreConfig config{
      .private_key = generate_private_key(),
      .gateways = {{"gateway.test:7000", derive_public_key(generate_private_key())}}};
  const auto core = robot::make_robot_core({}, config, random).value();
  io::Poller poller = io::Poller::open().value();
  driver::SocketTable sockets{poller, {}, 8, nullptr};
  paths::PathRegistry registry{*core};
  driver::PathBinder binder{*core, sockets, registry, 0};
  EXPECT_TRUE(binder.update_paths({}, discover_configured_paths({{"lte", "vanished0"}})));
  EXPECT_EQ(core->get_statistics({}).unconnected_paths.at(0).status, PathStatus::socket_error);
}

}  // namespace
}  // namespace mpdgram::api
