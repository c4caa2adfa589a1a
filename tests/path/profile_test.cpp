#include "core/path/profile.h"

#include <cmath>

#include <gtest/gtest.h>

namespace mpdgram::path {
namespace {

TEST(ProfileParametersTest, OnlyResilientHoldsAndSplits) {
  for (const Profile profile : {Profile::resilient, Profile::low_latency, Profile::economy}) {
    const auto parameters = get_profile_parameters({.profile = profile}, false);
    EXPECT_EQ(parameters.max_hold_time > 0s, profile == Profile::resilient) << to_string(profile);
    EXPECT_EQ(parameters.split != Split::none, profile == Profile::resilient) << to_string(profile);
  }
}

TEST(ProfileParametersTest, FeedbackDecreasesFromLowLatencyToEconomy) {
  const auto low_latency = get_profile_parameters({.profile = Profile::low_latency}, false);
  const auto resilient = get_profile_parameters({}, false);
  const auto economy = get_profile_parameters({.profile = Profile::economy}, false);
  EXPECT_LT(low_latency.confirmation_interval, resilient.confirmation_interval);
  EXPECT_LT(resilient.confirmation_interval, economy.confirmation_interval);
  EXPECT_LT(resilient.datagrams_per_idle_probe, economy.datagrams_per_idle_probe);
}

TEST(ProfileParametersTest, DrivenAndHighPriorityTrafficGetMoreFeedbackAndShorterHold) {
  for (const auto& parameters :
       {get_profile_parameters({.weight = 2}, false), get_profile_parameters({}, true)}) {
    EXPECT_LE(parameters.max_hold_time, 8ms);
    EXPECT_LT(parameters.confirmation_interval,
              get_profile_parameters({}, false).confirmation_interval);
  }
}

TEST(ProfileParametersTest, DrivenRobotSplitsOnlyOverEqualDelays) {
  EXPECT_EQ(get_profile_parameters({.weight = 2}, true).split, Split::equal_delay);
  EXPECT_EQ(get_profile_parameters({}, true).split, Split::all);
}

TEST(ProfileParametersTest, NoSplitWithoutReorderBuffer) {
  EXPECT_EQ(get_profile_parameters({.reorder = ReorderKind::none}, false).split, Split::none);
}

TEST(ProfileParametersTest, ReferencePoliciesGetPromptAcknowledgementsWithoutHoldOrProbes) {
  for (const TransportPolicy& policy : {TransportPolicy{.scheduler = SchedulerKind::lowest_rtt},
                                        TransportPolicy{.scheduler = SchedulerKind::round_robin},
                                        TransportPolicy{.congestion = CongestionKind::ccid2}}) {
    const auto parameters = get_profile_parameters(policy, false);
    EXPECT_LT(parameters.max_acknowledgement_delay,
              get_profile_parameters({}, false).max_acknowledgement_delay);
    EXPECT_EQ(parameters.max_hold_time, 0s);
    EXPECT_TRUE(std::isinf(parameters.min_probing_rate));
  }
}

}  // namespace
}  // namespace mpdgram::path
