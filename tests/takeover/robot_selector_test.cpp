#include "takeover/operator/robot_selector.h"

#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

constexpr RobotIdentity kOriginal{InstanceId{1}, InstallationId{10}};
constexpr RobotIdentity kRestarted{InstanceId{2}, InstallationId{10}};
constexpr RobotIdentity kClone{InstanceId{3}, InstallationId{30}};

class RobotSelectorTest : public testing::Test {
 protected:
  /// Each of `identities` answers every 100 ms for `duration`.
  void receive_answers(std::initializer_list<RobotIdentity> identities, Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 100ms) {
      for (const RobotIdentity& identity : identities) {
        selector.record_status(now, now - 60ms, {.identity = identity}, is_bound);
      }
    }
  }

  TimePoint now = kStart;
  RobotSelector selector;
  bool is_bound = true;
};

TEST_F(RobotSelectorTest, ReportsTwoRobotsUntilOneStopsAndThenSelectsTheOther) {
  is_bound = false;
  receive_answers({kClone, kOriginal}, 5s);
  EXPECT_TRUE(selector.has_duplicate(now));
  EXPECT_TRUE(selector.is_ambiguous());
  receive_answers({kOriginal}, 5s);
  EXPECT_EQ(selector.get_selected_instance(), kOriginal.instance);
  EXPECT_FALSE(selector.has_duplicate(now) || selector.is_ambiguous());
}

TEST_F(RobotSelectorTest, WaitsForSilentRobotWhileItsDuplicatesAnswer) {
  receive_answers({kOriginal}, 200ms);
  receive_answers({kOriginal, kClone, kRestarted}, 200ms);
  EXPECT_TRUE(selector.has_duplicate(now));
  receive_answers({kClone, kRestarted}, 60s);
  EXPECT_EQ(selector.get_selected_instance(), kOriginal.instance);
  EXPECT_FALSE(selector.is_replaced());
}

TEST_F(RobotSelectorTest, DetectsRobotsThatAnswerInTurns) {
  for (const RobotIdentity& identity : {kOriginal, kClone, kOriginal}) {
    EXPECT_FALSE(selector.has_duplicate(now));
    receive_answers({identity}, 1s);
    EXPECT_FALSE(selector.is_replaced());
  }
  EXPECT_TRUE(selector.has_duplicate(now));
}

TEST_F(RobotSelectorTest, FollowsRestartWithoutReportingDuplicate) {
  receive_answers({kOriginal}, 1s);
  receive_answers({kRestarted}, 1s);
  EXPECT_EQ(selector.get_selected_instance(), kRestarted.instance);
  EXPECT_FALSE(selector.has_duplicate(now));
}

TEST_F(RobotSelectorTest, ReportsReplacementByAnotherInstallation) {
  receive_answers({kOriginal}, 1s);
  receive_answers({kClone}, 4s);
  EXPECT_EQ(selector.get_selected_instance(), kOriginal.instance);
  EXPECT_TRUE(selector.is_replaced());
}

TEST_F(RobotSelectorTest, KeepsSelectionAmongManyInstances) {
  receive_answers({kOriginal}, 1s);
  for (std::uint64_t number = 100; number < 200; ++number) {
    receive_answers({{InstanceId{number}, kClone.installation}}, 100ms);
  }
  EXPECT_EQ(selector.get_selected_instance(), kOriginal.instance);
}

TEST_F(RobotSelectorTest, DuplicateReplacesRobotOnlyWhileThatIsRevoked) {
  receive_answers({kOriginal, kClone}, 1s);
  selector.record_revocation();
  receive_answers({kOriginal, kClone}, 1s);  // Another gateway still admits it.
  receive_answers({kClone}, 4s);
  EXPECT_FALSE(selector.is_replaced());
  selector.record_revocation();
  EXPECT_TRUE(selector.is_replaced());
}

}  // namespace
}  // namespace mpdgram::takeover
