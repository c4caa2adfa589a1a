#include <sys/fsuid.h>

#include <gmock/gmock.h>

#include "api/loopback_fixture.h"

namespace mpdgram::api {
namespace {

using testing::HasSubstr;

class OpenTest : public LoopbackFixture {
 protected:
  template <typename Value>
  static std::string get_error_message(const Result<Value>& result) {
    return result ? "" : result.error().message;
  }

  RobotConfig& robot_config = add_robot();
  Application& gateway = start_gateway();
};

TEST_F(OpenTest, ErrorNamesInvalidPathSetting) {
  const std::vector<std::pair<std::vector<PathConfig>, std::string>> cases{
      {{}, "needs 1 to 8 paths"},
      {{{.name = "a"}, {.name = "a"}}, "more than one path is named \"a\""},
      {{{.name = "a/b"}}, "path \"a/b\": the name must not"},
      {{{.name = std::string(49, 'a')}}, "longer than 48 bytes"},
      {{{.name = "a", .priority = 16}}, "path \"a\": priority 16"},
      {{{.name = "a", .device = "sixteen-letters0"}}, "longer than 15 characters"},
      {{{.name = "a", .bind = "wwan0"}}, "bind \"wwan0\" is not an IP address"},
      {{{.name = "a", .bind = gateway_config.listen}}, "Address already in use"},
      {{{.name = "a", .via = {"127.0.0.1"}}}, "not of the form HOST:PORT"},
      {{{.name = "a", .via = {"127.0.0.1:0"}}}, "the port must not be 0"},
      {{{.name = "a", .via = {gateway_config.listen, gateway_config.listen}}}, "2 relays for 1"}};
  for (const auto& [paths, expected_message] : cases) {
    robot_config.paths = paths;
    EXPECT_THAT(get_error_message(open_robot(robot_config)), HasSubstr(expected_message));
  }
}

TEST_F(OpenTest, RejectsStateDirectoryOfRunningEndpoint) {
  robot_config.state_directory = gateway_config.state_directory;
  EXPECT_THAT(get_error_message(open_robot(robot_config)),
              HasSubstr(gateway_config.state_directory.string()));
}

using WorkingDirectoryTest = LoopbackFixture;

TEST_F(WorkingDirectoryTest, RelativeStateDirectoriesSurviveChange) {
  const auto initial_directory = std::filesystem::current_path();
  const auto other_directory = directory.get_path() / "other";
  create_directory(other_directory);
  current_path(directory.get_path());
  RobotConfig& config = add_robot();
  config.state_directory = "robot";
  gateway_config.state_directory = "gateway";
  const Application& gateway = start_gateway();
  const Application& robot = connect_robot(config);

  current_path(other_directory);
  EXPECT_TRUE(run_until([&] {
    std::ignore = robot.get_robot().send(to_payload("payload"), kLongLifetime);
    return !gateway.payloads.empty();
  }));
  applications.clear();

  EXPECT_TRUE(std::filesystem::is_empty(other_directory));
  current_path(initial_directory);
}

TEST_F(WorkingDirectoryTest, RelativeStateDirectoryNeedsNoAccessToAncestors) {
  using std::filesystem::perms;
  const auto initial_directory = std::filesystem::current_path();
  const auto working_directory = directory.get_path() / "working";
  create_directory(working_directory);
  permissions(working_directory, perms::all);
  current_path(working_directory);
  permissions(directory.get_path(), perms::none);
  const int initial_user = setfsuid(65534);  // Root could search any directory.

  gateway_config.state_directory = "gateway";
  const bool has_opened = open_gateway(gateway_config).has_value();

  setfsuid(static_cast<uid_t>(initial_user));
  permissions(directory.get_path(), perms::owner_all);
  current_path(initial_directory);
  EXPECT_TRUE(has_opened);
}

TEST_F(OpenTest, RejectsListenAddressInUse) {
  EXPECT_THAT(get_error_message(open_gateway(gateway_config)), HasSubstr("Address already in use"));
}

TEST_F(OpenTest, RejectsDscpAboveSixBits) {
  robot_config.policy.dscp = 64;
  EXPECT_THAT(get_error_message(open_robot(robot_config)), HasSubstr("invalid dscp 64"));
}

TEST_F(OpenTest, RejectsCaptureFileInMissingDirectory) {
  robot_config.capture_file = directory.get_path() / "missing" / "robot.pcap";
  EXPECT_THAT(get_error_message(open_robot(robot_config)), HasSubstr("cannot create capture file"));
}

TEST_F(OpenTest, RobotConnectsWhileFirstDeviceIsAbsent) {
  robot_config.paths = {{.name = "lte", .device = "absent*"}, {.name = "local", .device = "lo"}};
  const Statistics statistics = connect_robot(robot_config).endpoint->get_statistics();
  ASSERT_EQ(statistics.unconnected_paths.size(), 1U);
  EXPECT_EQ(statistics.unconnected_paths[0].name, "lte");
  EXPECT_EQ(statistics.unconnected_paths[0].status, PathStatus::link_down);
}

TEST_F(OpenTest, RobotConnectsByHostName) {
  const std::uint16_t port = gateway.get_gateway().get_listen_address().port;
  robot_config.gateways[0].address = "localhost:" + std::to_string(port);
  EXPECT_TRUE(connect_robot(robot_config).has_event(Connected{}));
}

}  // namespace
}  // namespace mpdgram::api
