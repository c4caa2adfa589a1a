#include "lab/runner/run_plan.h"

#include <fstream>
#include <numeric>

#include <gmock/gmock.h>

#include "lab/runner/process_plan.h"
#include "lab/runner/run_settings.h"
#include "lab/scenario/loader.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram::runner {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

constexpr std::string_view kScenario = R"(
name = "plan"
duration_s = 10
robots = 10
gateways = 3
[[path]]
name = "lte"
delay_ms = 10
)";

constexpr std::string_view kHostList = R"(
192.0.2.1 emulator
192.0.2.2 gateway,emulator
192.0.2.3 robot
192.0.2.4 robot,gateway
)";

class RunPlanTest : public testing::Test {
 public:
  [[nodiscard]] Result<std::vector<Host>> load_hosts(std::string_view text) const {
    std::ofstream{directory.get_path() / "hosts.txt"} << text;
    return load_host_list(directory.get_path() / "hosts.txt");
  }

  [[nodiscard]] Result<RunPlan> make_plan(const RunOptions& options,
                                          std::string_view further_tables = "") const {
    const auto path = directory.get_path() / "scenario.toml";
    std::ofstream{path} << kScenario << further_tables;
    return make_run_plan(scenario::load_scenario(path).value(), path, {}, options);
  }

  TemporaryDirectory directory;
  std::vector<Host> hosts = load_hosts(kHostList).value();
};

TEST_F(RunPlanTest, ReadsHostListAsEditorsSaveIt) {
  EXPECT_THAT(load_hosts("\xEF\xBB\xBF# c\r\n\r\na\temulator, gateway\r\nb robot # c").value(),
              ElementsAre(Host{"a", true, true, false}, Host{"b", false, false, true}));
}

TEST_F(RunPlanTest, HostListErrorsNameFileLineAndCause) {
  EXPECT_THAT(load_hosts("a robot\nb").error().message, HasSubstr("hosts.txt:2: expected HOST"));
  EXPECT_THAT(load_hosts("a relay").error().message, HasSubstr(":1: unknown role \"relay\""));
  EXPECT_THAT(load_hosts("a robot\na gateway").error().message, HasSubstr("listed twice"));
  EXPECT_THAT(load_hosts("a robot,emulator").error().message, HasSubstr("the role gateway"));
}

TEST_F(RunPlanTest, SpreadsEachRoleOverItsHosts) {
  const RunPlan second = make_plan({.hosts = hosts, .host_index = 1}).value();
  EXPECT_EQ(second.local_gateways, (std::vector{0U, 2U}));
  EXPECT_EQ(second.local_robots.size(), 0);
  EXPECT_EQ(second.local_emulator, 1);
  const RunPlan last = make_plan({.hosts = hosts, .host_index = 3}).value();
  EXPECT_EQ(last.local_gateways, std::vector{1U});
  EXPECT_EQ(last.local_robots, (std::vector{1U, 3U, 5U, 7U, 9U}));
  EXPECT_EQ(last.local_emulator, std::nullopt);
  EXPECT_EQ(to_string(last.gateway_addresses[1]), "192.0.2.4:6102");
  EXPECT_EQ(to_string(last.get_listen_address(last.gateway_addresses[1])), "0.0.0.0:6102");
}

TEST_F(RunPlanTest, HostsWithBothRolesEmulateTheLinksOfTheirOwnRobots) {
  hosts =
      load_hosts("192.0.2.1 robot,emulator\n192.0.2.2 gateway\n192.0.2.3 robot,emulator").value();
  const HostPlacement placement =
      make_plan({.emulator_worker_count = 2, .hosts = hosts, .host_index = 2})
          ->get_local_placement();
  EXPECT_THAT(placement.robots, ElementsAre(2, 3, 6, 7));
  EXPECT_EQ(placement.emulated_robots, placement.robots);
}

TEST_F(RunPlanTest, ExternalFaultsReplaceOnlyTheActionsOnGateways) {
  constexpr std::string_view kEvents =
      "[[event]]\nat_s = 2\ngateway = 1\naction = 'kill'\n"
      "[[event]]\nat_s = 2\nrobots = [1, 2]\naction = 'kill'";
  RunOptions options{.hosts = hosts, .host_index = 3};
  EXPECT_EQ(plan_processes(make_plan(options, kEvents).value()).back().actions.size(), 1U);
  options.has_external_gateway_faults = true;
  const auto processes = plan_processes(make_plan(options, kEvents).value());
  EXPECT_EQ(processes.front().actions.size(), 1U);
  EXPECT_EQ(processes.back().actions.size(), 0U);
}

TEST_F(RunPlanTest, InterleavesWholeTowersOverEmulators) {
  const RunPlan plan =
      make_plan({.hosts = hosts},
                "via = ['t']\n[[bottleneck]]\nname = 't'\nrate_mbps = 9\nrobots_per_instance = 3")
          .value();
  std::string emulator_indices;
  for (std::uint32_t robot = 0; robot < 10; ++robot) {
    emulator_indices += std::to_string(plan.get_emulator_index(robot));
  }
  EXPECT_EQ(emulator_indices, "0001110001");
}

TEST_F(RunPlanTest, RejectsHostIndexAndPortsOutOfRange) {
  EXPECT_THAT(make_plan({.hosts = hosts, .host_index = 4}).error().message, HasSubstr("index 4"));
  EXPECT_THAT(make_plan({.hosts = hosts, .base_port = 32760}).error().message, HasSubstr("ports"));
}

TEST_F(RunPlanTest, SettingsChecksumCoversOnlyWhatHostsMustShare) {
  const auto get_checksum = [&](const RunOptions& options, std::string_view further_tables) {
    return compute_settings_checksum(make_plan(options, further_tables).value());
  };
  const std::uint32_t checksum = get_checksum({.hosts = hosts}, "");
  EXPECT_EQ(get_checksum({.robots_per_process = 5, .hosts = hosts, .host_index = 2}, "# c\r\n"),
            checksum);
  EXPECT_NE(get_checksum({.emulator_worker_count = 3, .hosts = hosts}, ""), checksum);
  EXPECT_NE(get_checksum({.hosts = hosts}, "loss_percent = 1"), checksum);
}

TEST_F(RunPlanTest, PacksOnlyRobotsWithEqualProcessFaults) {
  const auto processes =
      plan_processes(make_plan({.robots_per_process = 4},
                               "[[event]]\nat_s = 2\nuntil_s = 4\nrobots = [1, 3]\naction = 'kill'")
                         .value());
  const auto has_indices = [](std::uint32_t begin, std::uint32_t end) {
    std::vector<std::uint32_t> indices(end - begin);
    std::iota(indices.begin(), indices.end(), begin);
    return Field(&ProcessPlan::indices, indices);
  };
  ASSERT_THAT(processes, ElementsAre(has_indices(0, 1), has_indices(1, 3), has_indices(3, 7),
                                     has_indices(7, 10), has_indices(0, 1), has_indices(1, 2),
                                     has_indices(2, 3)));
  EXPECT_TRUE(processes[1].is_started_at(1s));
  EXPECT_FALSE(processes[1].is_started_at(3s));
  EXPECT_TRUE(processes[1].is_started_at(5s));
}

}  // namespace
}  // namespace mpdgram::runner
