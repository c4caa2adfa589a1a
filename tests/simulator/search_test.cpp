#include "lab/simulator/search.h"

#include <set>

#include <gtest/gtest.h>

#include "lab/scenario/loader.h"
#include "lab/simulator/scenario_generator.h"

namespace mpdgram::lab {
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

constexpr std::uint64_t kSliceSize = 25;

/// The parameter is the first seed of a slice.
using SearchTest = testing::TestWithParam<std::uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, SearchTest, testing::Range<std::uint64_t>(0, 300, kSliceSize));

TEST_P(SearchTest, FindsNoFailure) {
  std::set<std::uint64_t> seeds;
  std::uint64_t delivered_count = 0;
  search_scenarios({GetParam(), kSliceSize, 2}, [&](const SearchResult& result) {
    EXPECT_EQ(result.failure, "") << "mpdgram search --print --seed " << result.seed;
    seeds.insert(result.seed);
    delivered_count += result.delivered_count;
  });
  EXPECT_EQ(seeds.size(), kSliceSize);
  EXPECT_GT(delivered_count, 1000);
}

}  // namespace
}  // namespace mpdgram::lab
