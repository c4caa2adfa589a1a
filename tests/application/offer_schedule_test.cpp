#include "lab/application/offer_schedule.h"

#include <map>

#include <gtest/gtest.h>

namespace mpdgram::application {
namespace {

using namespace std::chrono_literals;

class OfferScheduleTest : public testing::Test {
 public:
  /// Returns the burst sizes of `robot` from `first_time` on, by time.
  [[nodiscard]] std::map<Duration, std::uint32_t> list_offers(std::uint32_t robot,
                                                              Duration first_time = {}) const {
    OfferSchedule schedule{scenario, history::ProcessRole::robot};
    schedule.add_robot(robot, first_time);
    std::map<Duration, std::uint32_t> offers;
    while (schedule.get_next_time() != Duration::max()) {
      const ScheduledOffer offer = schedule.pop_offer();
      offers[offer.time] += offer.count;
    }
    return offers;
  }

  [[nodiscard]] std::uint32_t count_datagrams(std::uint32_t robot) const {
    std::uint32_t total = 0;
    for (const auto& [time, count] : list_offers(robot)) {
      total += count;
    }
    return total;
  }

  scenario::Scenario scenario{.traffic = {{.rate_pps = 150, .robots = {0, 2}, .stop = 100s}}};
  scenario::Traffic& traffic = scenario.traffic[0];
};

TEST_F(OfferScheduleTest, AddsKeyframesOnTopOfRate) {
  traffic.burst = {5, 5};
  traffic.keyframe_interval = 2s;
  traffic.keyframe_burst = 25;
  EXPECT_EQ(count_datagrams(0), 15000 + (50 * 25));
}

TEST_F(OfferScheduleTest, KeepsMeanRateWithVariableBursts) {
  traffic.burst = {1, 4};
  EXPECT_NEAR(count_datagrams(0), 15000, 300);
}

TEST_F(OfferScheduleTest, OffersOnlyBetweenStartAndStop) {
  traffic.start = 98s;
  EXPECT_EQ(count_datagrams(0), 300);
  EXPECT_GE(list_offers(0).begin()->first, 98s);
}

TEST_F(OfferScheduleTest, OffersOnlyForRobotRangeAndDirection) {
  EXPECT_EQ(count_datagrams(2), 0);
  traffic.direction = scenario::Direction::down;
  EXPECT_EQ(count_datagrams(0), 0);
}

TEST_F(OfferScheduleTest, GivesEachRobotItsOwnPhase) {
  EXPECT_NE(list_offers(0).begin()->first, list_offers(1).begin()->first);
}

TEST_F(OfferScheduleTest, ContinuesAfterRestartWithoutCatchingUp) {
  traffic.burst = {1, 4};
  auto expected_offers = list_offers(0);
  expected_offers.erase(expected_offers.begin(), expected_offers.lower_bound(40s));
  EXPECT_EQ(list_offers(0, 40s), expected_offers);
}

}  // namespace
}  // namespace mpdgram::application
