#include "lab/scenario/loader.h"

#include <gmock/gmock.h>

#include "runtime/io/output_file.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/settings/toml_reader.h"

namespace mpdgram::scenario {
namespace {

using namespace std::chrono_literals;

/// Parses a scenario with 10 robots in which `text` starts on line 5, in the table of the path "p".
Result<Scenario> parse_with_prefix(const std::string& text, const Overrides& overrides = {}) {
  return parse_scenario("duration_s = 30\nrobots = 10\n[[path]]\nname = 'p'\n" + text, "f.toml",
                        overrides);
}

std::string get_error(const Result<Scenario>& result) {
  return result ? "no error" : result.error().message;
}

TEST(TomlParserTest, RejectsDeepKeyButNotManyOrdinaryLines) {
  std::string text;
  for (int line = 0; line < 5000; ++line) {
    text += "[[channel]]\nlisten = '127.0.0.1:1'\n";
  }
  EXPECT_TRUE(parse_toml(text, "a.toml"));
  const auto result = parse_toml(text + std::string(5000, '.'), "a.toml");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::StartsWith("a.toml:10001:"));
}

TEST(LoaderTest, AppliesDefaults) {
  const Scenario scenario = parse_with_prefix("").value();
  EXPECT_EQ(scenario.name, "f");
  EXPECT_EQ(scenario.warmup, 2s);
  EXPECT_EQ(scenario.deadline, 150ms);
  EXPECT_EQ(scenario.gateway_count, 1);
  ASSERT_EQ(scenario.traffic.size(), 1);
  EXPECT_EQ(scenario.traffic[0].rate_pps, 200);
  EXPECT_EQ(scenario.traffic[0].size_bytes.max, 1200);
  EXPECT_EQ(scenario.traffic[0].robots, (RobotRange{0, 10}));
  EXPECT_EQ(scenario.traffic[0].stop, 30s);
}

TEST(LoaderTest, AcceptsFloatsForIntegerKeys) {
  const Scenario scenario =
      parse_with_prefix("[[traffic]]\nburst = [2.0, 5]\nrobots = [1.0, 3e0]").value();
  EXPECT_EQ(scenario.traffic[0].burst, (Interval<std::uint32_t>{2, 5}));
  EXPECT_EQ(scenario.traffic[0].robots, (RobotRange{1, 3}));
}

TEST(LoaderTest, KeepsEveryBitOfTheSeed) {
  const auto scenario =
      parse_scenario("duration_s = 1\nseed = 9007199254740993\npath = [{name = 'p'}]", "f");
  EXPECT_EQ(scenario.value().seed, 9'007'199'254'740'993);
}

TEST(LoaderTest, RescalesRangesAndFleetWideBottlenecks) {
  const Scenario scenario =
      parse_with_prefix(
          "robots = [1, 5]\n"
          "[[bottleneck]]\nname = 'b'\nrate_mbps = 100\ncross_traffic_mbps = 10\n"
          "[[bottleneck]]\nname = 'tower'\nrate_mbps = 20\nrobots_per_instance = 5\n"
          "[[event]]\nat_s = 1\nbottleneck = 'b'\nrate_mbps = 40",
          {.seed = 7, .robot_count = 25})
          .value();
  EXPECT_EQ(scenario.seed, 7);
  EXPECT_EQ(scenario.paths[0].robots, (RobotRange{3, 13}));
  EXPECT_EQ(scenario.bottlenecks[0].rate_mbps, 250);
  EXPECT_EQ(scenario.bottlenecks[0].cross_traffic_mbps, 25);
  EXPECT_EQ(scenario.bottlenecks[1].rate_mbps, 20);
  EXPECT_EQ(scenario.events[0].bottleneck_settings.rate_mbps.up, 100);
}

TEST(LoaderTest, DescribesEvents) {
  const auto scenario = parse_with_prefix(
      "[[event]]\nat_s = 1\npath = 'p'\nrobots = [0, 4]\nstate = 'down'\n[[event]]\nat_s = 2");
  EXPECT_EQ(scenario.value().events[0].description, "p of robots [0, 4): state = down");
  EXPECT_EQ(scenario.value().events[1].description, "all robots: no change");
}

TEST(LoaderTest, NamesFileLineAndKeyOfAnError) {
  const std::map<std::string, std::string> expected_errors{
      {"dealy_ms = 5", "5: dealy_ms: unknown key; expected one of: "},
      {R"("a\u001b[2J" = 5)", R"(5: "a\x1b[2J": unknown key)"},
      {"delay_ms = -1", "5: delay_ms: expected a number from 0 to 60000, but found -1"},
      {"delay_ms = nan", "5: delay_ms: expected a number"},
      {"delay_ms = '5'", "5: delay_ms: expected a number"},
      {"delay_ms = true", "5: delay_ms: expected a number"},
      {"delay_ms = [9, 3]", "5: delay_ms: expected the lower bound first"},
      {"delay_ms = [1, 2, 3]", "5: delay_ms: expected an array of two"},
      {"delay_ms = = 1", "5: "},
      {"mtu_bytes = 1400.5", "5: mtu_bytes: expected an integer"},
      {"robots = [0, 11]", "5: robots: expected an integer from 0 to 10"},
      {"robots = 3", "5: robots: expected a half-open range"},
      {"state = 'off'", "5: state: expected one of up, blackhole, down"},
      {"via = ['b']", R"(5: via: "b" is not defined)"},
      {"trace = 'missing.csv'", "5: trace: missing.csv: cannot read"},
      {"[path.down]\nvia = []", "6: via: unknown key"},
      {"[[path]]\nname = 'p'", R"(6: name: "p" is already defined)"},
      {"[[path]]", "5: path: the key name is required"},
      {"[[paths]]", "5: paths: unknown key"},
      {"[traffic]", "5: traffic: expected [[traffic]] tables"},
      {"[[traffic]]\npriority = 'top'", "6: priority: "},
      {"[[traffic]]\nkeyframe_burst = 9", "5: traffic: the key keyframe_interval_s is required"},
      {"[[bottleneck]]\nname = 'b'\nrate_mbps = 0", "7: rate_mbps: must be greater than 0"},
      {"[[event]]\nat_s = 5\nuntil_s = 5", "7: until_s: must be greater than at_s"},
      {"[[event]]\nat_s = 5\ngateway = 1", "7: gateway: expected an integer from 0 to 0"},
      {"[[event]]\nat_s = 5\naction = 'drain'\npath = 'p'",
       "7: action: this action applies only to a"},
      {"[[event]]\nat_s = 5\naction = 'stall'\nstall_ms = 5",
       "5: event: the key interval_s is required"},
      {"[[zone]]\nname = 'z'\ngateways = [0, 2]", "7: gateways: expected an integer from 0 to 1"},
      {"[[zone]]\nname = 'y'\ngateways = [0, 1]\n[[zone]]\nname = 'z'\ngateways = [0, 1]",
       R"(10: gateways: overlaps zone "y")"},
      {"[[traffic]]\npeer = 'operator'", "6: peer: robot 0 has no [[operator]]"},
      {"[[event]]\nat_s = 5\noperator = 'p'", "7: operator: "},
      {"[[event]]\nat_s = 5\ndelay_ms = 9", "7: delay_ms: unknown key"},
      {"[[event]]\nat_s = 5\npath = 'p'\ngateway = 0", "8: gateway: unknown key"},
  };
  for (const auto& [text, expected_error] : expected_errors) {
    EXPECT_THAT(get_error(parse_with_prefix(text)),
                testing::StartsWith("f.toml:" + expected_error));
  }
}

TEST(LoaderTest, RefusesInputPastItsLimits) {
  std::string events;
  for (int index = 0; index < 21; ++index) {
    events += "[[event]]\nat_s = 1\n";
  }
  EXPECT_THAT(get_error(parse_with_prefix(events, {.robot_count = kMaxRobotCount})),
              testing::HasSubstr("limit of 2000000"));
  EXPECT_THAT(get_error(parse_with_prefix("", {.robot_count = 0})),
              testing::StartsWith("--robots"));
}

TEST(LoaderTest, RefusesPathsThatARobotCannotOpen) {
  std::string paths = "robots = [0, 5]\n";
  for (int index = 0; index < 7; ++index) {
    paths += "[[path]]\nname = 'p" + std::to_string(index) + "'\n";
  }
  EXPECT_TRUE(parse_with_prefix(paths + "[[path]]\nname = 'q'\nrobots = [5, 9]"));
  EXPECT_THAT(get_error(parse_with_prefix(paths + "[[path]]\nname = 'q'\nrobots = [4, 9]")),
              testing::HasSubstr("at most 8 paths"));
  EXPECT_THAT(get_error(parse_with_prefix("[[path]]\nname = '" + std::string(49, 'q') + "'")),
              testing::HasSubstr("at most 48 bytes"));
}

TEST(LoaderTest, RefusesAKeyThatWouldOverflowTheStack) {
  std::string key = "a";
  while (key.size() < 1'000'000) {
    key += ".a";
  }
  EXPECT_THAT(get_error(parse_with_prefix(key + " = 1")),
              testing::StartsWith("f.toml:5: too many dots"));
}

TEST(LoaderTest, ReadsFilesWithByteOrderMarkAndCrlf) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "s.toml";
  ASSERT_TRUE(write_text_file(directory.get_path() / "t.csv", "\uFEFFtime_ms,delay_ms\r\n0,5\r\n"));
  ASSERT_TRUE(write_text_file(
      path, "\uFEFFduration_s = 5\r\n[[path]]\r\nname = 'p'\r\ntrace = 't.csv'\r\n"));
  EXPECT_TRUE(load_scenario(path).value().paths[0].link.up.trace);
}

TEST(LoaderTest, LoadsEveryExampleScenario) {
  int scenario_count = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator{MPDGRAM_SCENARIO_DIRECTORY}) {
    if (entry.path().extension() == ".toml") {
      EXPECT_EQ(get_error(load_scenario(entry.path())), "no error");
      ++scenario_count;
    }
  }
  EXPECT_GT(scenario_count, 0);
}

}  // namespace
}  // namespace mpdgram::scenario
