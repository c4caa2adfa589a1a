#include "daemon/channels/port_registry.h"

#include <set>

#include <fmt/core.h>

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
    return registry.open_channel(robot_name, config).value().get_socket().get_local_address();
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
    ASSERT_TRUE(registry.load_ports());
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
  const UdpChannel holder = registry.open_channel("r1", config).value();
  EXPECT_NE(get_source(registry, "r1").port, holder.get_socket().get_local_address().port);
}

TEST_F(PortRegistryTest, EqualNameInAnotherFleetDoesNotDisplaceRobot) {
  PortRegistry registry{get_directory()};
  const SocketAddress expected = get_source(registry, "r1");
  ChannelConfig other_config = config;
  ++other_config.forward->port;
  const auto other_channel = PortRegistry{get_directory()}.open_channel("r1", other_config).value();
  EXPECT_EQ(get_source(registry, "r1"), expected);
}

TEST_F(PortRegistryTest, RejectsSavedPortWithTwoOwners) {
  write_file("channel-ports", "r1 0 40000\nr2 0 40000\n");
  EXPECT_THAT(get_error(PortRegistry{get_directory()}.load_ports()),
              HasSubstr("channel-ports:2: port 40000 is repeated"));
}

}  // namespace
}  // namespace mpdgram::daemon
