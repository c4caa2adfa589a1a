#include "lab/simulator/search.h"

#include <set>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "known_issues/expected_failure.h"
#include "lab/scenario/loader.h"
#include "lab/simulator/capacity_scenario.h"
#include "lab/simulator/scenario_generator.h"
#include "lab/simulator/simulator.h"

namespace mpdgram::simulator {
namespace {

TEST(ScenarioGeneratorTest, WritesValidScenariosWithEveryKindOfFault) {
  std::set<scenario::EventKind> kinds;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    const auto parsed = scenario::parse_scenario(generate_scenario(seed).text, "generated.toml");
    ASSERT_TRUE(parsed.has_value()) << "seed " << seed << ": " << parsed.error().message;
    for (const scenario::Event& event : parsed->events) {
      kinds.insert(event.kind);
    }
  }
  kinds.insert(scenario::EventKind::marker);
  EXPECT_EQ(kinds.size(), static_cast<std::size_t>(scenario::EventKind::drain) + 1);
}

TEST(OnTimeGuaranteeTest, AllowsForChanceInProportionToTheSampleSize) {
  EXPECT_EQ(check_on_time_ratio("steady", {100'000, 99'000}), "");
  EXPECT_NE(check_on_time_ratio("steady", {100'000, 98'500}), "");
  EXPECT_EQ(check_on_time_ratio("steady", {1000, 975}), "");
  EXPECT_NE(check_on_time_ratio("steady", {1000, 950}), "");
}

TEST(CapacityCheckTest, FailsWasteUnusedCapacityBrokenFramesAndLateControl) {
  using Json = nlohmann::ordered_json;
  // Half of `data` fits, and exactly that half is sent and delivered.
  const Json ideal_report = Json::parse(R"({
    "offered": 11000, "refused": 5000, "delivered": 6000,
    "traffic": {"control": {"offered": 1000, "delivered": 1000},
                "data": {"offered": 10000, "complete_burst_ratio": 0.5}}})");
  const auto check_with = [&](const char* pointer, double value) {
    Json report = ideal_report;
    report[Json::json_pointer{pointer}] = value;
    return check_capacity_use(report, 0.5);
  };
  EXPECT_EQ(check_capacity_use(ideal_report, 0.5), "");
  EXPECT_EQ(check_with("/refused", 4900), "");
  EXPECT_THAT(check_with("/refused", 4800), testing::StartsWith("wasted capacity"));
  EXPECT_EQ(check_with("/traffic/data/complete_burst_ratio", 0.46), "");
  EXPECT_THAT(check_with("/traffic/data/complete_burst_ratio", 0.44),
              testing::StartsWith("unused capacity"));
  EXPECT_THAT(check_with("/traffic/control/delivered", 950), testing::HasSubstr("(control)"));
}

TEST(CapacityCheckTest, SenderMeasuresDeepTokenBuckets) {
  // Each has policers with buckets of 30 to 100 kB. The scheduler avoids a path after its first
  // losses, so the bucket overflows before the next ones.
  for (const std::uint64_t seed : {143, 5159, 5431, 5679, 20247, 21967, 816'095, 816'183}) {
    EXPECT_EQ(simulate_generated_scenario(seed).failure, "") << "seed " << seed;
  }
}

TEST(GapCheckTest, ExpectsNoGapForTailThatIsQueuedForClosedPort) {
  // The backhaul falls to 66 kbit/s, and the robot changes its source port before the run ends.
  EXPECT_EQ(simulate_generated_scenario(33706, true).failure, "");
}

TEST(GapCheckTest, ExpectsNoGapForTailThatWasSentLateAndIsStillQueued) {
  EXPECT_EQ(simulate_generated_scenario(53'000'051, true).failure, "");
}

TEST(RecoveryCheckTest, InheritedLimitDoesNotCapPathWithoutDelaySamples) {
  // A robot balances soon after its backhaul has recovered, over a path with 80 ms RTT.
  EXPECT_EQ(simulate_generated_scenario(6'201'754, true).failure, "");
}

TEST(RecoveryCheckTest, ExcusesRefusalsInMoveOnlyAfterRecovery) {
  using Json = nlohmann::ordered_json;
  Json report{
      {"timeline", Json(20, Json{{"offered", 20}, {"delivered", 20}, {"refused_in_move", 0}})}};
  report["timeline"][15]["delivered"] = 10;
  EXPECT_THAT(check_recovery(report), testing::EndsWith("the last second"));
  report["timeline"][15]["refused_in_move"] = 10;
  EXPECT_EQ(check_recovery(report), "");
  report["timeline"][5]["delivered"] = 10;
  EXPECT_THAT(check_recovery(report), testing::EndsWith("before a planned move"));
}

constexpr std::uint64_t kSliceSize = 25;

/// The parameter is the first seed of a slice.
using SearchTest = testing::TestWithParam<std::uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, SearchTest, testing::Range<std::uint64_t>(0, 300, kSliceSize));

TEST_P(SearchTest, FindsNoFailure) {
  std::set<std::uint64_t> seeds;
  SearchResult total;
  search_scenarios({GetParam(), kSliceSize, 2}, [&](const SearchResult& result) {
    EXPECT_EQ(result.failure, "") << "mpdgram search --print --seed " << result.seed;
    seeds.insert(result.seed);
    total.steady += result.steady;
    total.failover += result.failover;
  });
  EXPECT_EQ(seeds.size(), kSliceSize);
  EXPECT_GT(total.steady.offered, 10'000);
  EXPECT_EQ(check_on_time_ratio("steady", total.steady), "");
  EXPECT_EQ(check_on_time_ratio("failover", total.failover), "");
}

TEST_P(SearchTest, FindsNoFailureWithOperators) {
  constexpr std::uint64_t kCount = 8;
  std::uint64_t result_count = 0;
  search_scenarios({GetParam(), kCount, 2, true}, [&](const SearchResult& result) {
    EXPECT_EQ(result.failure, "") << "mpdgram search --operators --print --seed " << result.seed;
    ++result_count;
  });
  EXPECT_EQ(result_count, kCount);
}

std::string find_failure_with_operators(std::uint64_t seed) {
  std::string failure;
  search_scenarios({seed, 1, 1, true},
                   [&](const SearchResult& result) { failure = result.failure; });
  return failure;
}

// The window of CCID 2 carries less than the lease messages, which pass a started batch.
TEST(SearchSeedTest, BacklogOfLeaseMessagesDelaysNoOutcome) {
  EXPECT_EQ(find_failure_with_operators(371), "");
}

void expect_no_failures_with_operators(std::initializer_list<std::uint64_t> seeds) {
  for (const std::uint64_t seed : seeds) {
    EXPECT_EQ(find_failure_with_operators(seed), "") << "seed " << seed;
  }
}

TEST(SearchSeedTest, RevokedGatewayDeliversItsReorderBuffer) {
  expect_no_failures_with_operators({8'101'146});
}

TEST(SearchSeedTest, HeldCommandDoesNotComeInsideBatchOfGateway) {
  expect_no_failures_with_operators({770'331});
}

TEST(SearchSeedTest, BatchesWithOneOfferTimeAreDistinct) {
  expect_no_failures_with_operators({2'002'250});
}

TEST(SearchSeedTest, DelayOfStandbyExcludesQueueOfOldConnection) {
  expect_no_failures_with_operators({1800, 910'160, 20'008'840});
}

TEST(SearchSeedTest, LowerMtuDoesNotAttractTrafficToLossyPath) {
  EXPECT_EQ(simulate_generated_scenario(3'400'132, false).failure, "");
}

TEST(SearchSeedTest, JitterSoonAfterStartOfTrafficIsNoOverload) {
  EXPECT_EQ(simulate_generated_scenario(3'300'131, false).failure, "");
}

TEST(SearchSeedTest, RefusalsEndAfterEpisodeOfJitterOrCrossTraffic) {
  std::string failures;
  for (const std::uint64_t seed : {3'400'139, 96'000'435}) {
    const std::string failure = simulate_generated_scenario(seed, false).failure;
    ASSERT_THAT(failure, testing::MatchesRegex("(no recovery.*|under 99% on time.*)?"));
    failures += failure;
  }
  expect_known_issue("Refusals outlast a dip of a shared hop", failures.empty(), failures);
}

TEST(SearchSeedTest, FullRateReturnsAfterCrossTrafficFilledSharedHop) {
  const GeneratedScenario generated = generate_scenario(96'000'435);
  auto scenario = scenario::parse_scenario(generated.text, "generated.toml").value();
  DeliveryCounts counts;
  int unrecovered_count = 0;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    const auto report =
        simulate_scenario(scenario, {.policy = generated.policy, .thread_count = 1}).value();
    EXPECT_TRUE(report.at("violation_examples").empty()) << report.at("violation_examples");
    unrecovered_count += check_recovery(report).empty() ? 0 : 1;
    const auto& timeline = report.at("timeline");
    // The last second has 10 intervals.
    std::for_each(timeline.end() - 10, timeline.end(), [&](const auto& interval) {
      counts += {interval.at("offered"), interval.at("delivered")};
    });
  }
  EXPECT_GT(counts.delivered, 0.99 * counts.offered);
  EXPECT_LE(unrecovered_count, 7);  // About one seed in 10 has the known issue.
}

TEST(SearchSeedTest, SeveralPolicersKeepCapacityAndGuarantee) {
  EXPECT_EQ(simulate_generated_scenario(3'100'143, false).failure, "");
  EXPECT_EQ(simulate_generated_scenario(3'500'012, false).failure, "");
}

TEST(SearchSeedTest, NothingIsLostShortlyAfterPlannedMove) {
  expect_no_failures_with_operators({9'300'116, 71'000'944, 71'000'952});
}

TEST(SearchSeedTest, NothingIsLostAfterPlannedMoveOnTwoPathsWithLittleSlack) {
  expect_no_failures_with_operators({74'000'368, 74'002'360});
}

TEST(SearchSeedTest, NothingIsLostInPlannedMoveWithJitter) {
  expect_no_failures_with_operators({3'000'852, 3'001'976, 5'800'104, 74'001'732, 74'002'176});
}

TEST(SearchSeedTest, NothingIsLostInPlannedMoveOnLegsThatLeaveLittleTime) {
  expect_no_failures_with_operators({1'002'960, 8'602'104, 8'602'604, 8'607'836});
}

TEST(SearchSeedTest, MoveWaitsForLastPacketOfMessage) {
  expect_no_failures_with_operators({1'007'516, 1'008'104});
}

TEST(SearchSeedTest, ObserversAndSwitchesKeepGuarantees) {
  for (const std::uint64_t seed :
       {8, 16, 212, 377, 930, 5255, 5897, 7'000'016, 7'003'632, 7'008'752}) {
    search_scenarios({.first_seed = seed, .scenario_count = 1, .has_observers = true},
                     [](const SearchResult& result) {
                       EXPECT_EQ(result.failure, "") << "seed " << result.seed;
                     });
  }
}

TEST(SearchSeedTest, ExpiredMessageBehindLeaseMessagesHasItsOutcomeInTime) {
  expect_no_failures_with_operators({61'001'814, 61'002'906});
}

TEST(SearchSeedTest, InheritedPolicerRefusesNoRelayedDatagram) {
  expect_no_failures_with_operators({71'001'840});
}

TEST(SearchSeedTest, HoldLeavesSecondLegItsTime) {
  expect_no_failures_with_operators({2044, 91'000'032, 20'000'084, 20'007'756});
}

TEST(SearchSeedTest, OperatorsLinkKeepsItsRateInPlannedMove) {
  expect_no_failures_with_operators({911'380, 20'009'840, 20'011'944, 20'015'200});
}

TEST(SearchSeedTest, RateThatJitterHasDistortedLosesNothingAfterMove) {
  expect_no_failures_with_operators({4'000'140, 41'001'964});
}

TEST(SearchSeedTest, EndOfOldDownlinkFollowsConnectedOfNewGateway) {
  expect_no_failures_with_operators({52'000'168});
}

TEST(SearchSeedTest, PlannedMoveRefusesNoDatagramThatCouldWait) {
  const std::string text = generate_search_scenario({.has_operators = true}, 52'001'496).text;
  auto scenario = scenario::parse_scenario(text, "move.toml").value();
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    const auto examples =
        simulate_scenario(scenario, {.thread_count = 1}).value().at("violation_examples");
    EXPECT_TRUE(examples.empty()) << "seed " << scenario.seed << ": " << examples;
  }
}

TEST(SearchSeedTest, LifetimeFromNearerGatewayKeepsQueueOfMessageShort) {
  expect_no_failures_with_operators({7'300'588, 20'001'708, 20'011'564, 20'014'124});
}

}  // namespace
}  // namespace mpdgram::simulator
