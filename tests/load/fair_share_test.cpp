#include "core/gateway/load/fair_share.h"

#include <vector>

#include <gmock/gmock.h>

namespace mpdgram::load {
namespace {

using testing::FieldsAre;

Shares divide_thousand(std::vector<RobotLoad> demands) { return divide_budget(1000, demands); }

TEST(FairShareTest, LimitsNobodyWhileTheDemandsFit) {
  EXPECT_THAT(divide_thousand({{700}, {300, 8, true}}),
              FieldsAre(kUnlimitedShare, kUnlimitedShare, kUnlimitedShare));
  EXPECT_EQ(divide_thousand({}).ordinary, kUnlimitedShare);
}

TEST(FairShareTest, HeavyPeersShareWhatLightOnesLeave) {
  EXPECT_EQ(divide_thousand({{kUnlimitedShare}, {100}, {5000}}).ordinary, 450);
}

TEST(FairShareTest, DrivenPeerComesFirstEvenBeyondItsWeight) {
  std::vector<RobotLoad> demands(100, {200});
  demands.push_back({400, 2, true});
  EXPECT_THAT(divide_thousand(demands), FieldsAre(kUnlimitedShare, 6, kUnlimitedShare));
}

TEST(FairShareTest, HighPriorityIsLimitedOnlyIfItExceedsWhatDrivenPeersLeave) {
  for (const auto& [rate, expected_share] :
       {std::pair{6.0, kUnlimitedShare}, std::pair{20.0, 6.0}}) {
    std::vector<RobotLoad> demands{{20'000, 100}, {400, 2, true}};
    std::vector<RobotLoad> high_priority_demands{{100 * rate, 100}};
    EXPECT_EQ(divide_budget(1000, demands, high_priority_demands).high_priority, expected_share);
  }
}

TEST(FairShareTest, FloodingDrivenPeersLeaveHalfToManyOthers) {
  std::vector<RobotLoad> demands(100, {200});
  demands.push_back({kUnlimitedShare, 2, true});
  demands.push_back({kUnlimitedShare, 8, true});
  EXPECT_THAT(divide_thousand(demands), FieldsAre(50, 5, kUnlimitedShare));
}

}  // namespace
}  // namespace mpdgram::load
