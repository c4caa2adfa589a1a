#include "lab/scenario/timeline.h"

#include <set>

#include <gmock/gmock.h>

#include "lab/scenario/loader.h"
#include "lab/scenario/network_builder.h"
#include "takeover/lease_policy.h"

namespace mpdgram::scenario {
namespace {

using namespace std::chrono_literals;
using enum ProcessActionKind;
using testing::ElementsAre;
using testing::FieldsAre;

/// Returns a scenario with 100 robots and the paths "p" and "q", plus the top-level `keys`.
Scenario make_scenario(const std::string& keys) {
  return parse_scenario(
             "duration_s = 30\nrobots = 100\nbottleneck = [{name = 'b', rate_mbps = 9}]\n"
             "path = [{name = 'p', delay_ms = [10, 30]},\n"
             "        {name = 'q', robots = [0, 10], state = 'down', via = ['b']}]\n" +
                 keys,
             "f.toml")
      .value();
}

TEST(TimelineTest, SpreadShiftsBothTimesOfEachRobotEqually) {
  const Scenario scenario = make_scenario("event = [{at_s = 5, until_s = 7, spread_s = 1}]");
  std::set<Duration> times;
  for (std::uint32_t robot = 0; robot < 100; ++robot) {
    const EventWindow window = get_event_window(scenario, 0, robot);
    EXPECT_EQ(window.until, window.at + 2s);
    times.insert(window.at);
  }
  EXPECT_EQ(*times.begin() / 100ms, 50);
  EXPECT_EQ(*times.rbegin() / 100ms, 59);
}

TEST(TimelineTest, EventAffectsOnlyRobotsWithThePathOrTheBottleneck) {
  const Scenario scenario = make_scenario(
      "event = [{at_s = 1, path = 'q'}, {at_s = 1, bottleneck = 'b'},\n"
      "         {at_s = 1, path = 'p', robots = [0, 10]}]");
  for (const Event& event : scenario.events) {
    EXPECT_TRUE(is_robot_affected(scenario, event, 9));
    EXPECT_FALSE(is_robot_affected(scenario, event, 10));
  }
}

TEST(TimelineTest, StallsPauseOnlyARunningProcessWithinTheirWindow) {
  const auto actions = make_process_actions(make_scenario(R"(
    event = [{at_s = 2, until_s = 22, gateway = 0, action = 'stall', stall_ms = [10, 30], interval_s = 0.1},
             {at_s = 10, until_s = 20, gateway = 0, action = 'kill'}])"));
  EXPECT_NEAR(std::ranges::count(actions, pause, &ProcessAction::kind), 10 / 0.12, 25);
  for (std::size_t index = 0; index < actions.size(); index += 2) {
    const ProcessAction& first = actions[index];
    const ProcessAction& second = actions.at(index + 1);
    if (first.kind == kill) {
      EXPECT_EQ(second.kind, start);
      continue;
    }
    EXPECT_EQ(std::pair(first.kind, second.kind), std::pair(pause, resume));
    EXPECT_TRUE(first.time >= 2s && second.time < 22s);
    EXPECT_TRUE(second.time - first.time >= 10ms && second.time - first.time <= 30ms);
  }
}

TEST(TimelineTest, DrivenRobotsHaveThePolicyOfTheDefaultLease) {
  const Scenario scenario = make_scenario(R"(
    profile = 'economy'
    group = [{robots = [0, 3], driven = true}, {robots = [1, 2], weight = 64},
             {robots = [2, 3], driven = false}])");
  EXPECT_EQ(make_robot_schedule(scenario, 0).initial.profile, Profile::resilient);
  EXPECT_EQ(make_robot_schedule(scenario, 0).initial.weight, takeover::kDefaultLeaseWeight);
  EXPECT_EQ(make_robot_schedule(scenario, 1).initial.weight, 64);
  EXPECT_EQ(make_robot_schedule(scenario, 2).initial.profile, Profile::economy);
}

TEST(TimelineTest, RobotSettingsFollowGroupsAndEvents) {
  const Scenario scenario = make_scenario(R"(
    profile = 'economy'
    group = [{robots = [0, 1], weight = 4}]
    event = [{at_s = 1, until_s = 2, path = 'q', state = 'up'},
             {at_s = 1, until_s = 2, path = 'p', action = 'set_priority', value = 1},
             {at_s = 1, until_s = 2, path = 'p', state = 'blackhole'},
             {at_s = 1, until_s = 2, action = 'set_weight', value = 9},
             {at_s = 1, until_s = 2, action = 'set_profile', value = 'low-latency'}])");
  const auto schedule = make_robot_schedule(scenario, 0);
  const RobotSettings initial{Profile::economy, 4, {{0, true, 3}, {1, false, 3}}};
  const RobotSettings changed{Profile::low_latency, 9, {{0, true, 1}, {1, true, 3}}};
  EXPECT_EQ(schedule.initial, initial);
  EXPECT_THAT(schedule.changes, ElementsAre(FieldsAre(1s, changed), FieldsAre(2s, initial)));
  EXPECT_EQ(make_robot_schedule(scenario, 50).initial,
            (RobotSettings{Profile::economy, 1, {{0, true, 3}}}));
}

TEST(TimelineTest, MergesOverlappingProcessEvents) {
  const Scenario scenario = make_scenario(R"(
    event = [{at_s = 1, until_s = 6, gateway = 0, action = 'pause'},
             {at_s = 2, until_s = 4, gateway = 0, action = 'kill'},
             {at_s = 3, until_s = 5, gateway = 0, action = 'kill'},
             {at_s = 7, until_s = 8, gateway = 0, action = 'drain'}])");
  const auto make_action = [](Duration time, ProcessActionKind kind) {
    return ProcessAction{time, ProcessRole::gateway, 0, kind};
  };
  EXPECT_THAT(make_process_actions(scenario),
              ElementsAre(make_action(1s, pause), make_action(2s, kill), make_action(5s, start),
                          make_action(5s, pause), make_action(6s, resume), make_action(7s, drain),
                          make_action(8s, start)));
}

TEST(TimelineTest, RobotWithDelayedStartIgnoresEarlierProcessEvents) {
  const Scenario scenario = make_scenario(R"(
    group = [{robots = [7, 8], start_s = 10}]
    event = [{at_s = 1, until_s = 2, robots = [7, 8], action = 'kill'}])");
  EXPECT_EQ(get_late_start(scenario, 7), 10s);
  EXPECT_FALSE(get_late_start(scenario, 8));
  EXPECT_THAT(make_process_actions(scenario),
              ElementsAre(ProcessAction{10s, ProcessRole::robot, 7, start}));
}

TEST(NetworkBuilderTest, DrawsOneValuePerRobotForBothDirections) {
  std::set<Duration> delays;
  for (const auto& link : make_network_config(make_scenario("")).links) {
    if (link.path == 0) {
      EXPECT_EQ(link.parameters.up.initial.delay, link.parameters.down.initial.delay);
      delays.insert(link.parameters.up.initial.delay);
    }
  }
  EXPECT_NEAR(*delays.begin() / 1ms, 11, 1);
  EXPECT_NEAR(*delays.rbegin() / 1ms, 28, 1);
}

TEST(NetworkBuilderTest, EndOfAnEventKeepsTheValueOfAnOverlappingOne) {
  const auto config = make_network_config(make_scenario(R"(
    event = [{at_s = 2, until_s = 4, path = 'p', jitter_ms = 20},
             {at_s = 1, until_s = 3, path = 'p', jitter_ms = 10}])"));
  std::vector<Duration> jitters;
  std::ranges::transform(config.links[0].parameters.up.changes, std::back_inserter(jitters),
                         [](const auto& change) { return change.value.jitter; });
  EXPECT_THAT(jitters, ElementsAre(10ms, 20ms, 20ms, 0ms));
}

TEST(NetworkBuilderTest, UnlimitedLinkGetsItsQueueFromTheFirstLimitedRate) {
  const auto config =
      make_network_config(make_scenario("event = [{at_s = 1, path = 'p', rate_mbps = 8}]"));
  EXPECT_EQ(config.links[0].parameters.up.changes[0].value.queue_bytes, 200'000);
}

}  // namespace
}  // namespace mpdgram::scenario
