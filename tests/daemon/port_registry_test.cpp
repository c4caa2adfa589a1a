#include "daemon/channels/port_registry.h"

#include <set>

#include <fmt/format.h>

#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

/// Two sets of this many hashed ports have about 30 in common.
constexpr std::size_t kRobotCount = 1000;

std::vector<Peer> make_robots(const std::string& prefix) {
  std::vector<Peer> robots(kRobotCount);
  for (std::size_t index = 0; index < kRobotCount; ++index) {
    robots[index].name = prefix + std::to_string(index);
  }
  return robots;
}

class PortRegistryTest : public FileTest {
 protected:
  /// Opens and closes the channel of `robot_name`.
  SocketAddress get_source(PortRegistry& registry, const std::string& robot_name) const {
    return registry.open_socket(robot_name, config).value().socket.get_local_address();
  }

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

  io::UdpSocket application =
      io::UdpSocket::open({.local_address = parse_ip_address("127.0.0.1").value()}).value();
  ChannelConfig config{.forward = application.get_local_address()};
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
  PortRegistry registry{get_directory()};
  const SocketAddress first_source = get_source(registry, "robot");
  config.forward->ip[3] = 2;
  EXPECT_NE(get_source(registry, "robot").ip, first_source.ip);
}

TEST_F(PortRegistryTest, NeverGivesLoopbackAddressToAnotherRobotWithoutSavedState) {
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
  const ChannelSocket holder = registry.open_socket("r1", config).value();
  EXPECT_NE(get_source(registry, "r1").port, holder.socket.get_local_address().port);
}

TEST_F(PortRegistryTest, NeverBindsPortOfApplication) {
  PortRegistry registry{get_directory()};
  std::array channels{config, config};
  channels[1].forward->port = get_source(registry, "r1").port;
  EXPECT_NE(registry.open_socket("r1", config, channels).value().socket.get_local_address().port,
            channels[1].forward->port);
}

TEST_F(PortRegistryTest, EqualNameInAnotherFleetDoesNotDisplaceRobot) {
  PortRegistry registry{get_directory()};
  const SocketAddress expected = get_source(registry, "r1");
  ChannelConfig other_config = config;
  ++other_config.forward->port;
  const auto other_channel = PortRegistry{get_directory()}.open_socket("r1", other_config).value();
  EXPECT_EQ(get_source(registry, "r1"), expected);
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
  {
    PortRegistry registry{get_directory()};
    for (int generation = 0; generation < 40; ++generation) {
      registry.assign_ports(make_robots(fmt::format("g{}-", generation)), {&config, 1});
    }
  }
  std::ifstream file{get_directory() / "channel-ports"};
  std::size_t count = 0;
  for (std::string line; std::getline(file, line);) {
    count += line.starts_with("g39-") ? 1 : 0;
  }
  EXPECT_EQ(count, kRobotCount);
}

}  // namespace
}  // namespace mpdgram::daemon
