#include "lab/checker/promise_windows.h"

#include <gtest/gtest.h>

#include "lab/scenario/loader.h"
#include "lab/scenario/network_builder.h"

namespace mpdgram::checker {
namespace {

using namespace std::chrono_literals;

/// Returns the windows of a robot with the default traffic. `keys` continue the table of path "a".
PromiseWindows make_windows(const std::string& keys) {
  const auto parsed =
      scenario::parse_scenario("duration_s = 30\n[[path]]\nname = 'a'\n" + keys, "f.toml").value();
  const emulation::NetworkConfig network = scenario::make_network_config(parsed);
  std::vector<const emulation::LinkConfig*> links(network.links.size());
  std::ranges::transform(network.links, links.begin(), [](const auto& link) { return &link; });
  return {parsed, network, 0, links, 0s};
}

/// Returns the windows with two good paths, of which "b" gets `event_keys` at 10 s.
PromiseWindows make_windows_with_event(const std::string& event_keys) {
  return make_windows("[[path]]\nname = 'b'\n[[event]]\nat_s = 10\npath = 'b'\n" + event_keys);
}

TEST(PromiseWindowsTest, CoversPathAtTheLimitsOfTheConditions) {
  for (const char* keys :
       {"delay_ms = 50\nloss_percent = 0.5\nrate_mbps = 2.9", "delay_ms = 26\nharq_percent = 10",
        "delay_ms = 25\nhandovers_per_minute = 5",
        "via = ['b']\n[[bottleneck]]\nname = 'b'\nrate_mbps = 9\ncross_traffic_mbps = 6"}) {
    EXPECT_EQ(make_windows(keys).get_phase(2s), PromisePhase::steady) << keys;
  }
}

TEST(PromiseWindowsTest, DoesNotCoverPathBeyondTheConditions) {
  for (const char* keys :
       {"delay_ms = 50\njitter_ms = 1", "loss_percent = 0.6", "rate_mbps = 2.5", "policer_mbps = 2",
        "drx_cycle_ms = 160", "mtu_bytes = 1000", "state = 'blackhole'",
        "via = ['b']\n[[bottleneck]]\nname = 'b'\nrate_mbps = 9\ncross_traffic_mbps = 7"}) {
    EXPECT_EQ(make_windows(keys).get_phase(2s), PromisePhase::none) << keys;
  }
}

TEST(PromiseWindowsTest, DeathOfAnotherPathStartsFailover) {
  const PromiseWindows windows = make_windows_with_event("state = 'blackhole'");
  EXPECT_EQ(windows.get_phase(9849ms), PromisePhase::steady);
  EXPECT_EQ(windows.get_phase(9999ms), PromisePhase::none);
  EXPECT_EQ(windows.get_phase(10s), PromisePhase::failover);
  EXPECT_EQ(windows.get_phase(10'500ms), PromisePhase::steady);
}

TEST(PromiseWindowsTest, FaultThatLeavesFeedbackArrivingExemptsOnlyHalfASecond) {
  for (const char* keys : {"state = 'blackhole'\ndirection = 'up'", "delay_ms = 500",
                           "state = 'blackhole'\nfailure_location = 'gateway'"}) {
    const PromiseWindows windows = make_windows_with_event(keys);
    EXPECT_EQ(windows.get_phase(10'499ms), PromisePhase::none) << keys;
    EXPECT_EQ(windows.get_phase(10'500ms), PromisePhase::steady) << keys;
  }
}

TEST(PromiseWindowsTest, StandbyPathCountsOnlyIfThePreferredPathIsDead) {
  const std::string standby =
      "\n[[event]]\nat_s = 0\npath = 'a'\naction = 'set_priority'\nvalue = 1";
  EXPECT_EQ(make_windows_with_event("state = 'down'" + standby).get_phase(10s),
            PromisePhase::failover);
  EXPECT_EQ(make_windows_with_event("loss_percent = 5" + standby).get_phase(20s),
            PromisePhase::none);
}

TEST(PromiseWindowsTest, CoverageResumesFiveSecondsAfterOutageOrRestart) {
  for (const std::string keys : {"path = 'a'\nstate = 'down'", "gateway = 0\naction = 'kill'"}) {
    const PromiseWindows windows = make_windows("[[event]]\nat_s = 10\nuntil_s = 12\n" + keys);
    EXPECT_EQ(windows.get_phase(9s), PromisePhase::steady) << keys;
    EXPECT_EQ(windows.get_phase(16'999ms), PromisePhase::none) << keys;
    EXPECT_EQ(windows.get_phase(17s), PromisePhase::steady) << keys;
  }
}

}  // namespace
}  // namespace mpdgram::checker
