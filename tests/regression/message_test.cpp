// Long messages beside control traffic, with default settings, in virtual time.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/loader.h"
#include "regression/simulation_report.h"

namespace mpdgram::simulator {
namespace {

constexpr std::string_view kOneLink = "{name = 'a', delay_ms = 15, rate_mbps = 5, queue_ms = 1000}";
constexpr std::string_view kTwoLinks =
    "{name = 'a', delay_ms = 15, rate_mbps = 5}, {name = 'b', delay_ms = 15, rate_mbps = 5}";
constexpr std::string_view kNearAndDistantLink =
    "{name = 'a', delay_ms = 15, rate_mbps = 4}, {name = 'b', delay_ms = 250, rate_mbps = 10}";

/// Sends 256 KiB every 2 s, which take 0.44 s at 5 Mbit/s. The arguments are TOML text.
Report simulate_messages(std::string_view paths, std::string_view control_keys,
                         std::string_view message_keys) {
  const std::string text = fmt::format(
      R"(
    duration_s = 21
    warmup_s = 0
    robots = 2
    path = [{}]
    traffic = [{{name = "control", rate_pps = 100, {}}},
               {{name = "message", rate_pps = 0.5, size_bytes = 262144, lifetime_ms = 2000, start_s = 1, {}}}])",
      paths, control_keys, message_keys);
  return Report{scenario::parse_scenario(text, "message.toml").value()};
}

TEST(LongMessageTest, NeitherDelaysControlNorIsLostToIt) {
  for (const std::string_view paths : {kOneLink, kTwoLinks, kNearAndDistantLink}) {
    for (const auto& [control_priority, message_priority] :
         {std::pair{"high", "low"}, {"high", "high"}, {"normal", "normal"}}) {
      SCOPED_TRACE(fmt::format("{}, {} beside {}", paths, message_priority, control_priority));
      const Report report = simulate_messages(
          paths, fmt::format("size_bytes = 200, priority = '{}'", control_priority),
          fmt::format("priority = '{}'", message_priority));
      EXPECT_GE(report.get_on_time_ratio("control"), kPromisedRatio);
      EXPECT_GE(report.get_on_time_ratio("message"), 0.9);
    }
  }
}

TEST(LongMessageTest, JitterDoesNotInflateRateAtWhichItIsPaced) {
  const Report report{scenario::parse_scenario(R"(
    duration_s = 40
    robots = 4
    path = [{name = "a", delay_ms = 15, jitter_ms = 25, rate_mbps = 8},
            {name = "b", delay_ms = 35, jitter_ms = 25, rate_mbps = 8}]
    traffic = [{name = "control", priority = "high", rate_pps = 20, size_bytes = 200},
               {name = "video", priority = "low", rate_pps = 150, burst = 5},
               {name = "message", rate_pps = 0.5, size_bytes = 262144, lifetime_ms = 2000}])",
                                               "jitter.toml")
                          .value()};
  EXPECT_GE(report.get_on_time_ratio("control"), 0.995);
  EXPECT_GE(report.get_on_time_ratio("message"), 0.8);
}

TEST(LongMessageTest, LeavesTimeForControlWithShortLifetime) {
  for (const int lifetime_ms : {50, 40}) {  // The round trip takes 30 ms of that.
    SCOPED_TRACE(lifetime_ms);
    const Report report = simulate_messages(
        kOneLink, fmt::format("size_bytes = 200, priority = 'high', lifetime_ms = {}", lifetime_ms),
        "priority = 'normal'");
    EXPECT_GE(report.get_on_time_ratio("control"), kPromisedRatio);
    EXPECT_GE(report.get_on_time_ratio("message"), 0.9);
  }
}

TEST(LongMessageTest, YieldsToHigherPriorityOnItsChannel) {
  const Report report =
      simulate_messages(kOneLink, "size_bytes = 200, priority = 'high'", "channel = 0");
  EXPECT_GE(report.get_on_time_ratio("control"), kPromisedRatio);
}

TEST(LongMessageTest, IsRefusedIfShorterLifetimesLeaveTooLittleCapacity) {
  const Report report = simulate_messages("{name = 'a', delay_ms = 15, rate_mbps = 1.8}",
                                          "size_bytes = 1200", "priority = 'normal'");
  EXPECT_GE(report.get_on_time_ratio("control"), kPromisedRatio);
  EXPECT_GE(report.get_number("/traffic/message/refused"),
            0.9 * report.get_number("/traffic/message/offered"));
}

}  // namespace
}  // namespace mpdgram::simulator
