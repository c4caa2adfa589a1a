#include "lab/runner/host_report.h"

#include <sstream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace mpdgram::runner {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(HostLoadTest, ParsesTheTotalsOfAllProcessors) {
  std::istringstream statistics{"cpu  1 2 4 8 16 32 64 128 256 512\ncpu0 9 9 9 9 9 9 9 9 9 9\n"};
  const ProcessorTicks ticks = parse_processor_ticks(statistics);
  EXPECT_EQ(ticks.busy, 1 + 2 + 4 + 32 + 64);
  EXPECT_EQ(ticks.idle, 8 + 16);
  EXPECT_EQ(ticks.steal, 128);
}

TEST(HostLoadTest, RepeatedStallsAreStarvationButOnePauseIsNot) {
  HostLoad load{.duration = seconds{30}};
  load.add_timer_lateness(milliseconds{-5});
  load.add_timer_lateness(milliseconds{19});
  load.add_timer_lateness(seconds{5});
  EXPECT_EQ(load.stall_count, 1U);
  EXPECT_EQ(load.longest_stall, seconds{5});
  EXPECT_FALSE(load.is_starved());
  for (int index = 0; index < 10; ++index) {
    load.add_timer_lateness(milliseconds{40});
  }
  EXPECT_TRUE(load.is_starved());
}

TEST(HostReportTest, AttributesEachMissToOneHostOfEachRole) {
  const std::vector<checker::RobotTraffic> robots{
      {.flows = {{.offered = 60, .delivered = 60}, {.offered = 40, .delivered = 39}},
       .gateways = {{0, {.offered = 100, .delivered = 99}}}},
      {.flows = {{.offered = 100, .delivered = 70}},
       .gateways = {{0, {.offered = 50, .delivered = 30}}, {1, {.offered = 50, .delivered = 40}}}}};
  const HostLoad stolen_load{.duration = seconds{1}, .ticks = {.busy = 25, .steal = 75}};
  const std::vector<HostSummary> hosts{
      {.placement = {.name = "a", .robots = {0, 1}, .emulated_robots = {0}}},
      {.placement = {.name = "b", .gateways = {0}}},
      {.placement = {.name = "c", .gateways = {1}, .emulated_robots = {1}},
       .load = nlohmann::json(stolen_load).get<HostLoad>(),
       .emulator_health = {.late_packet_count = 7}}};

  const nlohmann::ordered_json details = describe_hosts(hosts, robots);
  EXPECT_EQ(details[0]["roles"]["robot"]["missed"], 31);
  EXPECT_EQ(details[0]["roles"]["emulator"]["missed"], 1);
  EXPECT_EQ(details[2]["roles"]["emulator"]["missed"], 30);
  EXPECT_EQ(details[1]["roles"]["gateway"]["missed"], 21);
  EXPECT_EQ(details[2]["roles"]["gateway"]["missed"], 10);
  EXPECT_EQ(details[1]["roles"].size(), 1U);
  EXPECT_EQ(details[2]["roles"]["emulator"]["late_packets"], 7);
  EXPECT_THAT(describe_starved_hosts(details),
              ElementsAre("host 2 (c) was starved: 0.0% stalled (longest 0 ms), 75% stolen, "
                          "25% busy"));
  EXPECT_THAT(format_worst_hosts(details),
              HasSubstr("emulators     99.00% on time on the median host, 70.00% on host 2 (c)"));
}

TEST(HostReportTest, EmulatorBacklogIsStarvationWithoutAnyStall) {
  const auto make_host = [](const char* name, double lateness_ms) {
    return HostSummary{.placement = {.name = name, .emulated_robots = {0}},
                       .emulator_health = {.max_lateness_ms = lateness_ms}};
  };
  const std::vector hosts{make_host("a", 120), make_host("b", 711)};
  EXPECT_THAT(describe_starved_hosts(describe_hosts(hosts, {})),
              ElementsAre("host 1 (b) was starved: 0.0% stalled (longest 0 ms), 0% stolen, "
                          "0% busy, emulator up to 711 ms late"));
}

}  // namespace
}  // namespace mpdgram::runner
