#include "daemon/channels/port_registry.h"

#include <set>

#include <fmt/format.h>

#include "base/error.h"
#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

/// Two sets of this many hashed ports have about 30 in common.
constexpr std::size_t kRobotCount = 1000;

std::vector<Peer> make_robots(const std::string& prefix, std::size_t count = kRobotCount) {
  std::vector<Peer> robots(count);
  for (std::size_t index = 0; index < count; ++index) {
    robots[index].name = prefix + std::to_string(index);
  }
  return robots;
}

class PortRegistryTest : public FileTest {
 protected:
  /// Returns the source of the channel of `robot_name`, on a host where `used_ports` are bound.
  SocketAddress get_source(PortRegistry& registry, const std::string& robot_name,
                           std::span<const ChannelConfig> channels = {}) const {
    SocketAddress bound;
    const auto bind = [&](const SocketAddress& source) -> Result<void> {
      if (used_ports.contains(source.port)) {
        return make_error(ErrorCode::address_in_use, "in use");
      }
      bound = source;
      return {};
    };
    EXPECT_EQ(get_error(registry.bind_source(robot_name, config, channels, bind)), "");
    return bound;
  }

  void use_robot_addresses() { config.forward = parse_socket_address("127.0.0.1:6000").value(); }

  /// Returns the lines that a registry without saved state saves for `robots`.
  [[nodiscard]] std::set<std::string> list_assignments(const std::vector<Peer>& robots) const {
    PortRegistry{get_directory()}.assign_ports(robots, {&config, 1});
    std::set<std::string> lines;
    std::ifstream file{get_directory() / "channel-ports"};
    for (std::string line; std::getline(file, line);) {
      lines.insert(line);
    }
    return lines;
  }

  ChannelConfig config{.forward = parse_socket_address("192.0.2.1:6000").value()};
  std::set<std::uint16_t> used_ports;
};

TEST_F(PortRegistryTest, NeverGivesPortOfRevokedRobotToAnotherAcrossRestarts) {
  std::set<std::uint16_t> ports;
  for (const std::string prefix : {"first-", "second-", "third-"}) {
    PortRegistry registry{get_directory()};
    for (const Peer& robot : make_robots(prefix)) {
      ports.insert(get_source(registry, robot.name).port);
    }
  }
  EXPECT_EQ(ports.size(), 3 * kRobotCount);
}

TEST_F(PortRegistryTest, SeparatesEqualRobotNamesOfApplicationsOnDifferentAddresses) {
  use_robot_addresses();
  PortRegistry registry{get_directory()};
  const SocketAddress first_source = get_source(registry, "robot");
  config.forward->ip[3] = 2;
  EXPECT_NE(get_source(registry, "robot").ip, first_source.ip);
}

TEST_F(PortRegistryTest, NeverGivesLoopbackAddressToAnotherRobotWithoutSavedState) {
  use_robot_addresses();
  std::set<SocketAddress> sources;
  for (const std::string prefix : {"before-", "after-"}) {
    PortRegistry registry{get_directory()};
    for (const Peer& robot : make_robots(prefix)) {
      sources.insert(get_source(registry, robot.name));
    }
  }
  EXPECT_EQ(sources.size(), 2 * kRobotCount);
}

TEST_F(PortRegistryTest, AppendedRobotsChangeNoPortWithoutSavedState) {
  std::vector<Peer> robots = make_robots("old-");
  const auto previous_assignments = list_assignments(robots);
  std::ranges::move(make_robots("new-"), std::back_inserter(robots));
  EXPECT_GE(previous_assignments.size(), kRobotCount);
  EXPECT_TRUE(std::ranges::includes(list_assignments(robots), previous_assignments));
}

TEST_F(PortRegistryTest, FirstRobotToConnectCannotTakeAssignedPort) {
  const auto assignments = list_assignments(make_robots("assigned-"));
  PortRegistry registry{get_directory()};
  registry.assign_ports(make_robots("assigned-"), {&config, 1});
  for (const Peer& robot : make_robots("connected-")) {
    const std::string suffix = fmt::format(" {}", get_source(registry, robot.name).port);
    EXPECT_TRUE(std::ranges::none_of(assignments,
                                     [&](const auto& line) { return line.ends_with(suffix); }));
  }
}

TEST_F(PortRegistryTest, ReplacesPortThatAnotherSocketHolds) {
  PortRegistry registry{get_directory()};
  const std::uint16_t port = get_source(registry, "r1").port;
  used_ports = {port};
  EXPECT_NE(get_source(registry, "r1").port, port);
  used_ports.clear();
  EXPECT_EQ(get_source(registry, "r1").port, port);
}

TEST_F(PortRegistryTest, NeverBindsPortOfApplication) {
  PortRegistry registry{get_directory()};
  std::array channels{config, config};
  channels[1].forward->port = get_source(registry, "r1").port;
  EXPECT_NE(get_source(registry, "r1", channels).port, channels[1].forward->port);
}

TEST_F(PortRegistryTest, EqualNameInAnotherFleetDoesNotDisplaceRobot) {
  use_robot_addresses();
  PortRegistry registry{get_directory()};
  const SocketAddress expected = get_source(registry, "r1");
  ++config.forward->port;
  EXPECT_NE(get_source(registry, "r1").ip, expected.ip);
}

TEST_F(PortRegistryTest, KeepsIntactLinesOfDamagedFile) {
  PortRegistry first_registry{get_directory() / "other"};
  const std::uint16_t port = get_source(first_registry, "r1").port;
  write_file("channel-ports",
             fmt::format("{1}\nr2 0 {0}\nr1 0 {0}\nr3 0", port, std::string(99, 0)));
  PortRegistry registry{get_directory()};
  EXPECT_NE(get_source(registry, "r1").port, port);
}

TEST_F(PortRegistryTest, ReusesPortsOfRemovedRobotsWhenFewAreLeft) {
  PortRegistry registry{get_directory()};
  for (int generation = 0; generation < 40; ++generation) {
    const std::vector<Peer> robots = make_robots(fmt::format("g{}-", generation));
    registry.assign_ports(robots, {&config, 1});
    std::set<std::uint16_t> ports;
    for (const Peer& robot : robots) {
      ports.insert(get_source(registry, robot.name).port);
    }
    EXPECT_EQ(ports.size(), kRobotCount);
  }
}

TEST_F(PortRegistryTest, RobotsWithOwnAddressesReserveNoPorts) {
  use_robot_addresses();
  const std::vector<Peer> robots = make_robots("robot-", 40'000);
  std::set<SocketAddress> sources;
  {
    PortRegistry registry{get_directory()};
    registry.assign_ports(robots, {&config, 1});
    for (const Peer& robot : robots) {
      sources.insert(get_source(registry, robot.name));
    }
  }
  EXPECT_EQ(sources.size(), robots.size());
  EXPECT_FALSE(exists(get_directory() / "channel-ports"));
}

TEST_F(PortRegistryTest, EnrolledRobotsWithEqualHashesGetDifferentSources) {
  config.source_network = Ipv4Network{.address = 0x0a400000, .host_mask = 3};
  const std::vector<Peer> robots = make_robots("robot-");
  PortRegistry registry{get_directory()};
  registry.assign_ports(robots, {&config, 1});
  std::set<SocketAddress> sources;
  for (const Peer& robot : robots) {
    sources.insert(get_source(registry, robot.name));
  }
  EXPECT_EQ(sources.size(), robots.size());
}

TEST_F(PortRegistryTest, RobotWithOwnAddressKeepsPortThatEarlierReleaseSaved) {
  use_robot_addresses();
  PortRegistry first_registry{get_directory() / "other"};
  used_ports = {get_source(first_registry, "r1").port};
  const SocketAddress expected = get_source(first_registry, "r1");
  used_ports.clear();
  write_file("channel-ports", fmt::format("r1 0 {}\n", expected.port));
  PortRegistry registry{get_directory()};
  EXPECT_EQ(get_source(registry, "r1"), expected);
}

TEST_F(PortRegistryTest, LeastRecentlyUsedPortChangesOwnerIfNoneIsFree) {
  std::string text;
  for (int port = 32768; port <= 65535; ++port) {
    text += fmt::format("saved-{0} 0 {0}\n", port);
  }
  write_file("channel-ports", text);
  std::map<std::string, std::uint16_t> ports;
  std::set<std::uint16_t> distinct_ports;
  {
    PortRegistry registry{get_directory()};
    for (const Peer& robot : make_robots("new-")) {
      distinct_ports.insert(ports[robot.name] = get_source(registry, robot.name).port);
    }
  }
  EXPECT_EQ(distinct_ports.size(), kRobotCount);
  PortRegistry restarted{get_directory()};
  for (const auto& [name, port] : ports) {
    EXPECT_EQ(get_source(restarted, name).port, port);
  }
}

}  // namespace
}  // namespace mpdgram::daemon
