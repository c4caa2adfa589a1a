#include "core/send/scheduler.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace mpdgram::send {
namespace {

using testing::ElementsAre;

constexpr std::array kKinds{SchedulerKind::deadline, SchedulerKind::lowest_rtt,
                            SchedulerKind::round_robin};

path::PathEstimate make_path(PathSlot slot, Duration delay) {
  return {.slot = slot,
          .smoothed_rtt = delay,
          .base_delay = delay,
          .predicted_delay = delay,
          .jitter = 1ms};
}

class SchedulerTest : public testing::Test {
 protected:
  /// Returns how many of 100 datagrams each path gets, if the paths are confirmed in turn.
  [[nodiscard]] std::vector<int> count_selections(
      SchedulerKind kind = SchedulerKind::deadline) const {
    Scheduler scheduler{kind};
    std::vector<int> counts(2);
    for (int index = 0; index < 100; ++index) {
      PathEstimates estimates{fast, slow};
      estimates.at(index % 2).confirmation_time = TimePoint{};
      scheduler.remove_unusable(estimates, requirements);
      remove_unless_all(estimates, [](const auto& path) { return !path.limit.has_window; });
      scheduler.keep_preferred(estimates, requirements);
      ++counts.at(scheduler.select_path(estimates));
    }
    return counts;
  }

  path::PathEstimate fast = make_path(0, 30ms);
  path::PathEstimate slow = make_path(1, 50ms);
  SendRequirements requirements{.payload_size = 1200};
};

TEST_F(SchedulerTest, HealthyPathsShareTraffic) {
  EXPECT_THAT(count_selections(), testing::Each(testing::Ge(30)));
}

TEST_F(SchedulerTest, EarliestArrivalWinsWithoutSplitting) {
  requirements.split = path::Split::none;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
  fast.predicted_delay = 60ms;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
}

TEST_F(SchedulerTest, EqualDelaySplitSharesOnlyWithinJitter) {
  requirements.split = path::Split::equal_delay;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
  fast.jitter = slow.jitter = 8ms;
  EXPECT_THAT(count_selections(), testing::Each(testing::Ge(30)));
}

TEST_F(SchedulerTest, MessageLeavesPathWithLittleSlackEarlierThanDatagram) {
  fast = make_path(0, 70ms);
  slow = make_path(1, 110ms);
  EXPECT_THAT(count_selections(), testing::Each(testing::Ge(30)));
  requirements.payload_size = kMaxPayloadSize;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
}

TEST_F(SchedulerTest, AvoidsPathWithOverdueFeedback) {
  fast.overdue_time = 10ms;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
}

TEST_F(SchedulerTest, TimeoutMovesTrafficToJitteryOrStandbyPathAtOnce) {
  fast.overdue_time = 1us;
  fast.jitter = slow.jitter = 15ms;
  requirements.remaining_lifetime = 105ms;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
  slow.priority = kStandbyPriority;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
}

TEST_F(SchedulerTest, TimeoutOutweighsOtherPathsOutagesOnPathThatHasThemToo) {
  fast.overdue_time = 1us;
  slow.outage_risk = 0.04;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
  fast.outage_risk = 0.01;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
}

TEST_F(SchedulerTest, AvoidsFullLinkOnlyIfItsRateVariesAndNoTimeoutHasPassed) {
  fast.load_ratio = 1;
  EXPECT_THAT(count_selections(), testing::Each(testing::Ge(30)));
  fast.mean_excess_delay = 50ms;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
  slow.overdue_time = 1us;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
}

TEST_F(SchedulerTest, AvoidsLossierPath) {
  fast.min_loss_ratio = 0.05;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
  slow.min_loss_ratio = 0.3;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
}

TEST_F(SchedulerTest, AvoidsPathThatIsTooSlowForRemainingLifetime) {
  requirements.remaining_lifetime = 48ms;
  fast.min_loss_ratio = 0.05;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
}

TEST_F(SchedulerTest, AvoidsPathNotValidatedForPayloadSize) {
  fast.is_size_validated = false;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
}

TEST_F(SchedulerTest, FullWindowOverflowsToSecondaryPathButNotToSilentOne) {
  slow.priority = kSecondaryPriority;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
  fast.limit.has_window = false;
  EXPECT_THAT(count_selections(), ElementsAre(0, 100));
  slow.overdue_time = 200ms;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
}

TEST_F(SchedulerTest, StandbyPathReplacesSilentPathButNotFullOne) {
  fast.priority = kStandbyPriority;
  slow.limit.has_window = false;
  for (const SchedulerKind kind : kKinds) {
    EXPECT_THAT(count_selections(kind), ElementsAre(0, 100));
  }
  slow.overdue_time = 200ms;
  EXPECT_THAT(count_selections(), ElementsAre(100, 0));
}

TEST_F(SchedulerTest, EverySchedulerPrefersHigherPathPriority) {
  slow.priority = kDefaultPathPriority + 1;
  for (const SchedulerKind kind : kKinds) {
    EXPECT_THAT(count_selections(kind), ElementsAre(0, 100));
  }
}

TEST_F(SchedulerTest, ReferenceSchedulersIgnoreLossAndOverdueFeedback) {
  fast.min_loss_ratio = 0.5;
  fast.overdue_time = 200ms;
  EXPECT_THAT(count_selections(SchedulerKind::lowest_rtt), ElementsAre(100, 0));
  EXPECT_THAT(count_selections(SchedulerKind::round_robin), ElementsAre(50, 50));
}

RC_GTEST_PROP(SchedulerProperty, SelectsRemainingCandidateForAnyEstimates, ()) {
  const auto draw_duration = [] { return *rc::gen::inRange(0, 5000) * 1ms; };
  PathEstimates paths;
  for (const int slot :
       *rc::gen::nonEmpty(rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 8)))) {
    if (std::ranges::count(paths, slot, &path::PathEstimate::slot) == 0) {
      path::PathEstimate& path = paths.emplace_back(make_path(slot, draw_duration()));
      path.priority = *rc::gen::inRange(1, 16);
      path.predicted_delay += draw_duration();
      path.overdue_time = draw_duration() - draw_duration();
      path.min_loss_ratio = *rc::gen::inRange(0, 101) / 100.0;
    }
  }
  const SendRequirements requirements{.remaining_lifetime = draw_duration(),
                                      .split = static_cast<path::Split>(*rc::gen::inRange(0, 3))};
  for (const SchedulerKind kind : kKinds) {
    Scheduler scheduler{kind};
    PathEstimates estimates = paths;
    scheduler.remove_unusable(estimates, requirements);
    scheduler.keep_preferred(estimates, requirements);
    RC_ASSERT(!estimates.empty());
    const PathSlot slot = scheduler.select_path(estimates);
    RC_ASSERT(std::ranges::count(estimates, slot, &path::PathEstimate::slot) == 1);
  }
}

}  // namespace
}  // namespace mpdgram::send
