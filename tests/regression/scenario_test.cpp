// The product's targets on the repository's scenarios, in virtual time. A threshold follows from a
// promise or from a link's capacity, never from a previous result.

#include <gtest/gtest.h>

#include "base/duration_math.h"
#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

using scenario::Scenario;

/// Half of the deadline is left for the path's own delay.
constexpr double kMaxQueueDelayMs = 80;
/// Control and sensor data leave 0.84 of 1.2 Mbit/s, which is 54% of the video.
constexpr double kMinThinPathVideoRatio = 0.8 * 0.54;

Scenario load_named(const std::string& name, std::uint32_t robot_count, std::uint64_t seed = 101) {
  return scenario::load_scenario(MPDGRAM_SCENARIO_DIRECTORY "/" + name + ".toml",
                                 {seed, robot_count})
      .value();
}

Scenario load_stress(const std::string& name, std::uint32_t robot_count = 6) {
  return load_named("stress/" + name, robot_count);
}

void shorten_scenario(Scenario& scenario, Duration duration) {
  scenario.duration = duration;
  for (scenario::Traffic& traffic : scenario.traffic) {
    traffic.stop = std::min(traffic.stop, duration);
  }
}

/// Two healthy paths with control, sensor and video traffic.
Scenario load_steady() {
  Scenario steady = load_stress("mtu-black-hole", 4);
  steady.events.clear();
  shorten_scenario(steady, 12s);
  return steady;
}

struct Target {
  const char* scenario_name;
  double limit;
};

void PrintTo(const Target& target, std::ostream* stream) { *stream << target.scenario_name; }

/// The limit is the percentage of missed datagrams, of which random loss causes 0.2.
class SingleRobotTest : public testing::TestWithParam<Target> {};

INSTANTIATE_TEST_SUITE_P(Scenarios, SingleRobotTest,
                         testing::Values(Target{"silent-death", 0.35}, Target{"uplink-death", 0.33},
                                         Target{"delay-increase", 0.40},
                                         Target{"loss-increase", 0.45},
                                         Target{"rate-decrease", 0.45},
                                         Target{"alternating-deaths", 0.60}));

TEST_P(SingleRobotTest, MeanOfTenSeedsMeetsTarget) {
  double miss_percent = 0;
  for (std::uint64_t seed = 101; seed <= 110; ++seed) {
    const Report report{
        load_named(std::string{"single-robot/"} + GetParam().scenario_name, 1, seed)};
    miss_percent += 100 * (1 - report.get_on_time_ratio()) / 10;
  }
  EXPECT_LE(miss_percent, GetParam().limit);
}

// The target of 0.25% is 0.2% of random loss, and 3 of the 6,000 datagrams until the second path
// has joined. The noise of the first part exceeds the second, so each has its own test.
TEST(AggregationTest, AtMostThreeDatagramsAreRefusedUntilSecondPathHasJoined) {
  constexpr int kSeedCount = 300;
  double refused_count = 0;
  for (std::uint64_t seed = 101; seed < 101 + kSeedCount; ++seed) {
    Scenario scenario = load_named("single-robot/aggregation", 1, seed);
    shorten_scenario(scenario, 1s);
    refused_count += Report{scenario}.get_number("/refused");
  }
  EXPECT_LE(refused_count / kSeedCount, 3);
}

TEST(AggregationTest, OnlyRandomLossIsMissedOtherwise) {
  double late_refusal_count = 0;
  for (std::uint64_t seed = 101; seed <= 110; ++seed) {
    Scenario scenario = load_named("single-robot/aggregation", 1, seed);
    Scenario lossless = scenario;
    for (scenario::PathSpec& path : lossless.paths) {
      for (const auto direction : emulation::kDirections) {
        path.link[direction].numbers.erase(scenario::LinkKey::loss_percent);
      }
    }
    EXPECT_EQ(Report{lossless}.get_number("/sent_on_time_ratio"), 1) << seed;
    scenario.warmup = 1s;
    const Report report{scenario};
    EXPECT_EQ(report.get_number("/expired"), 0) << seed;
    late_refusal_count += report.get_number("/refused");
  }
  EXPECT_LE(late_refusal_count, 1);
}

TEST(OnsetTest, OwnQueuesOfManyRobotsCauseNoRefusal) {
  // With this seed, many queues grow together by chance.
  Scenario scenario = load_named("single-robot/aggregation", 100, 12);
  scenario.traffic = load_stress("mtu-black-hole", 100).traffic;
  scenario.warmup = 2s;
  shorten_scenario(scenario, 5s);
  EXPECT_GE(Report{scenario}.get_on_time_ratio(), 0.995);
}

/// In these scenarios, one path always has capacity for the load.
class SufficientCapacityTest : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Scenarios, SufficientCapacityTest,
                         testing::Values("asymmetric-delay", "bursty-loss", "cameras", "delay-step",
                                         "heavy-jitter", "messages", "mtu-black-hole",
                                         "parked-robots"));

TEST_P(SufficientCapacityTest, EveryTrafficClassIsOnTime) {
  const Scenario scenario = load_stress(GetParam(), GetParam() == "cameras" ? 1 : 6);
  const Report report{scenario};
  for (const scenario::Traffic& traffic : scenario.traffic) {
    EXPECT_GE(report.get_on_time_ratio(traffic.name), kPromisedRatio) << traffic.name;
  }
}

TEST(OnsetTest, CommonDelaySpikesKeepThePromise) {
  EXPECT_GE(Report{load_stress("delay-spikes", 60)}.get_on_time_ratio(), kPromisedRatio);
}

/// Expects that `scenario` misses at most 0.3 points more than with only the path at `best_index`,
/// or 2 points more under overload. Events must not affect that path.
void expect_no_worse_than_best_path(Scenario scenario, std::size_t best_index, int seed_count = 1) {
  const auto compute_mean_ratio = [seed_count](Scenario variant) {
    double sum = 0;
    for (int index = 0; index < seed_count; ++index, ++variant.seed) {
      sum += Report{variant}.get_on_time_ratio();
    }
    return sum / seed_count;
  };
  const double multipath_ratio = compute_mean_ratio(scenario);
  scenario.paths = {scenario.paths.at(best_index)};
  scenario.events.clear();
  const double single_path_ratio = compute_mean_ratio(scenario);
  EXPECT_GE(multipath_ratio,
            single_path_ratio - (single_path_ratio < kPromisedRatio ? 0.02 : 0.003));
}

TEST(ExtraPathTest, ThinPathDoesNoHarm) {
  expect_no_worse_than_best_path(load_stress("thin-extra-path"), 1);
}

TEST(ExtraPathTest, FlappingPathDoesNoHarm) {
  expect_no_worse_than_best_path(load_stress("flapping-extra-path"), 0);
}

TEST(ExtraPathTest, LossyPathDoesNoHarm) {
  expect_no_worse_than_best_path(load_stress("bursty-loss"), 1);
}

TEST(ExtraPathTest, SecondPathThroughSameBottleneckDoesNoHarm) {
  Scenario shared = load_steady();
  shared.bottlenecks = {{.name = "tower", .rate_mbps = 5}};
  shared.paths[0].via = shared.paths[1].via = {0};
  expect_no_worse_than_best_path(shared, 0, 20);
}

void expect_orderly_overload(const Report& report) {
  EXPECT_GE(report.get_on_time_ratio("control"), 0.975);
  EXPECT_GE(report.get_on_time_ratio("control"), report.get_on_time_ratio("sensor") - 0.005);
  // If no video has to yield, the links' random losses decide which flow is ahead.
  EXPECT_GT(report.get_on_time_ratio("sensor"), std::min(report.get_on_time_ratio("video"), 0.995));
  EXPECT_GE(report.get_number("/traffic/video/complete_burst_ratio"),
            0.9 * report.get_on_time_ratio("video"));
  EXPECT_GE(report.get_number("/sent_on_time_ratio"), 0.95);
}

TEST(OverloadTest, ThinOrPolicedPathCarriesWhatFits) {
  for (const char* name : {"thin-only-path", "policer"}) {
    SCOPED_TRACE(name);
    const Report report{load_stress(name)};
    expect_orderly_overload(report);
    EXPECT_GE(report.get_on_time_ratio("video"), kMinThinPathVideoRatio);
  }
}

TEST(OverloadTest, ShallowBackhaulDoesNotCollapse) {
  const Report report{load_stress("shallow-backhaul", 20)};
  expect_orderly_overload(report);
  EXPECT_GE(report.get_number("/events/0/on_time_ratio"), 0.27);
}

TEST(OverloadTest, ShallowBackhaulIsSharedFairly) {
  constexpr int kSeedCount = 10;
  double index_sum = 0;
  for (std::uint64_t seed = 101; seed < 101 + kSeedCount; ++seed) {
    index_sum += Report{load_named("stress/shallow-backhaul", 20, seed)}.get_number("/jain_index");
  }
  // The shares deviate from their mean by at most a fifth.
  EXPECT_GE(index_sum / kSeedCount, 0.96);
}

TEST(OverloadTest, BulkFlowDoesNotStarveRobots) {
  const Report report{load_stress("bulk-flow", 8)};
  expect_orderly_overload(report);
  EXPECT_GE(report.get_on_time_ratio("control"), kPromisedRatio);
  // An equal share of the bottleneck would carry a robot's whole load.
  EXPECT_GE(report.get_on_time_ratio(), 0.5);
}

TEST(OverloadTest, WeightLetsDrivenRobotsKeepTheirVideo) {
  const Report report{load_stress("driven-robots", 100)};
  expect_orderly_overload(report);
  EXPECT_GE(report.get_on_time_ratio("driven-video"), 0.9);
  EXPECT_LE(report.get_number("/bottlenecks/backhaul/queue_delay_p99_ms"), kMaxQueueDelayMs);
}

TEST(OverloadTest, QueueStaysShortAndFairThroughLongOutageWithDelayedStarts) {
  const Report report{load_stress("long-outage", 8)};
  expect_orderly_overload(report);
  EXPECT_LE(report.get_number("/bottlenecks/backhaul/queue_delay_p99_ms"), kMaxQueueDelayMs);
  EXPECT_GE(report.get_number("/events/0/on_time_ratio"), 0.27);
  EXPECT_GE(report.get_number("/events/0/jain_index"), 0.97);
}

TEST(SharedBottleneckTest, GatewayFlagsSharedQueueWithinTwoSeconds) {
  Scenario failover = load_stress("driven-robots", 20);
  shorten_scenario(failover, failover.events.at(0).at + 2s);
  const Report report{failover};
  // Half of the subflows cross the backhaul.
  EXPECT_NEAR(report.get_value("/shared_bottleneck/timeline").back().at("gateway_ratio"), 0.5, 0.1);
}

TEST(SharedBottleneckTest, SeparateQueuesAndJitterAreRarelyFlagged) {
  for (const char* name : {"thin-only-path", "heavy-jitter"}) {
    EXPECT_LE(Report{load_stress(name)}.get_number("/shared_bottleneck/flagged_ratio"), 0.01)
        << name;
  }
}

TEST(CoverageGapTest, ConnectionsSurviveAndResumeWithinHalfASecond) {
  Scenario scenario = load_stress("coverage-gap");
  const Report report{scenario};
  scenario.events.clear();
  const double rebalanced_count = Report{scenario}.get_number("/resets/robot/drained");
  for (const auto& [reason, count] : report.get_value("/resets/robot").items()) {
    EXPECT_EQ(count, reason == "drained" ? rebalanced_count : 0) << reason;
  }
  // The gap lasts for 2 of the 28 measured seconds.
  EXPECT_GE(report.get_on_time_ratio(), 1 - 2.5 / 28);
}

Report simulate_profile(Profile profile, Scenario scenario = load_steady()) {
  scenario.profile = profile;
  return Report{scenario};
}

TEST(ProfileTest, OverheadStaysWithinLimit) {
  for (const auto& [profile, limit] : {std::pair{Profile::resilient, 0.30},
                                       {Profile::low_latency, 0.30},
                                       {Profile::economy, 0.15}}) {
    const Report report = simulate_profile(profile);
    EXPECT_LE(report.get_number("/wire_overhead_ratio"), limit) << to_string(profile);
    EXPECT_GE(report.get_on_time_ratio(), kPromisedRatio) << to_string(profile);
  }
}

TEST(ProfileTest, PolicedPathCarriesWhatFitsWithSparseFeedback) {
  const Report report = simulate_profile(Profile::economy, load_stress("policer"));
  expect_orderly_overload(report);
  EXPECT_GE(report.get_on_time_ratio("video"), kMinThinPathVideoRatio);
}

TEST(ProfileTest, DelayStepKeepsThePromiseWithSparseFeedback) {
  const Report report = simulate_profile(Profile::economy, load_stress("delay-step"));
  for (const char* traffic : {"control", "sensor", "video"}) {
    EXPECT_GE(report.get_on_time_ratio(traffic), kPromisedRatio) << traffic;
  }
}

TEST(ProfileTest, LowLatencyMedianIsWithinEightMillisecondsOfBestPath) {
  Scenario best_path = load_steady();
  best_path.paths.resize(1);
  EXPECT_LE(simulate_profile(Profile::low_latency).get_number("/latency_ms/p50"),
            Report{best_path}.get_number("/latency_ms/p50") + 8);
}

TEST(ProfileTest, IdleRobotWithThreePathsCostsUnderOneKilobytePerSecond) {
  Scenario idle = load_stress("parked-robots", 1);
  idle.traffic.at(0).stop = idle.traffic.at(0).start;
  idle.paths.push_back(idle.paths.front());
  idle.paths.back().name = "wifi";
  for (const Profile profile : {Profile::resilient, Profile::low_latency, Profile::economy}) {
    const Report report = simulate_profile(profile, idle);
    const double bytes =
        report.get_number("/wire_bytes/up") + report.get_number("/wire_bytes/down");
    EXPECT_GT(bytes, 0);
    EXPECT_LT(bytes / to_seconds(idle.duration - idle.warmup), 1000) << to_string(profile);
  }
}

TEST(ProfileTest, SwitchAtRunTimeGivesOverheadOfNewProfile) {
  for (const auto& [initial, next] :
       {std::pair{Profile::resilient, Profile::economy}, {Profile::economy, Profile::resilient}}) {
    Scenario switching = load_steady();
    switching.events = {{.kind = scenario::EventKind::set_profile,
                         .at = switching.warmup,
                         .robots = {0, switching.robot_count},
                         .profile = next}};
    const Report report = simulate_profile(initial, switching);
    EXPECT_NEAR(report.get_number("/wire_overhead_ratio"),
                simulate_profile(next).get_number("/wire_overhead_ratio"), 0.01);
    EXPECT_GE(report.get_on_time_ratio(), kPromisedRatio);
  }
}

}  // namespace
}  // namespace mpdgram::simulator
