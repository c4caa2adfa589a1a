#include "lab/emulation/trace.h"

#include <map>

#include "emulation/test_network.h"

namespace mpdgram::emulation {
namespace {

TEST(TraceTest, HoldsEachRowUntilTheNextAndLoops) {
  const auto trace =
      parse_trace("delay_ms, \"time_ms\"\r\n\r\n5,1000\r\n7.5,1010\r\n9,1040\r\n", "t");
  ASSERT_TRUE(trace) << trace.error().message;
  EXPECT_EQ(trace->get_sample(9ms).values.delay, 5ms);
  EXPECT_EQ(trace->get_sample(10ms).values.delay, 7500us);
  EXPECT_EQ(trace->get_sample(69ms).values.delay, 9ms);
  EXPECT_EQ(trace->get_sample(70ms).values.delay, 5ms);
  EXPECT_EQ(trace->get_min_delay(), 5ms);
  EXPECT_FALSE(trace->get_mean_bits_per_second());
}

TEST(TraceTest, ReadsSpreadsheetExports) {
  for (const char* text : {"Time_ms;Delay_ms;\n0;7;\n;;", "time_ms\tdelay_ms\n0\t7"}) {
    EXPECT_EQ(parse_trace(text, "t").value().get_min_delay(), 7ms);
  }
  EXPECT_FALSE(parse_trace("time_ms;delay_ms\n0;7,5", "t"));
}

TEST(TraceTest, NamesTheLineAndTheCauseOfAnError) {
  const std::map<std::string, std::string> expected_errors{
      {"", "t:1: expected a header"},
      {"time_ms,dealy_ms\n0,1", "t:1: unknown column"},
      {"delay_ms,loss_percent\n1,1", "t:1: the header needs time_ms"},
      {"time_ms,time_ms\n0,0", "t:1: the column time_ms appears twice"},
      {"time_ms,delay_ms\n0,1,2", "t:2: expected 2 fields"},
      {"time_ms,delay_ms\n,5", "t:2: time_ms: expected a number"},
      {"time_ms,delay_ms\n0,nan", "t:2: delay_ms: expected a number"},
      {"time_ms,delay_ms\n0,5ms", "t:2: delay_ms: expected a number"},
      {"time_ms,loss_percent\n\n0,101", "t:3: loss_percent: expected a number from 0 to 100"},
      {"time_ms,delay_ms\n5,1\n5,1", "t:3: time_ms: 5 is not after"},
      {"time_ms,delay_ms\n0,1\n1e13,1", "t:3: time_ms: the trace exceeds 30 days"},
      {"time_ms,rate_kbps\n0,0\n10,0", "t:1: rate_kbps: the mean"},
  };
  for (const auto& [text, expected_error] : expected_errors) {
    const auto trace = parse_trace(text, "t");
    ASSERT_FALSE(trace) << text;
    EXPECT_THAT(trace.error().message, testing::StartsWith(expected_error));
  }
}

TEST(TraceTest, RateZeroStallsAQueueWhoseCapacityIsFromTheMeanRate) {
  TestNetwork network{make_test_config("delay_ms = 20\nrate_mbps = 99\ntrace = 'trace.csv'",
                                       "time_ms,rate_kbps\n0,0\n500,8000")};
  network.schedule_packets(500, 0s, 0s);
  network.schedule_packets(200, 2s, 10ms, {.robot = 1});
  std::map<std::uint32_t, std::vector<Duration>> delays;
  for (const Packet& packet : network.collect_arrivals()) {
    delays[packet.flow.robot].push_back(packet.time - packet.send_time);
  }
  EXPECT_NEAR(delays[0].size(), 100, 1);
  ASSERT_EQ(delays[1].size(), 200);
  EXPECT_EQ(std::ranges::min(delays[1]), 21ms);
  EXPECT_NEAR(std::ranges::max(delays[1]) / 1ms, 516, 5);
}

TEST(TraceTest, HasOneOffsetPerRobotAndLeavesTheDownlinkAlone) {
  TestNetwork network{
      make_test_config("delay_ms = 50\ntrace = 'trace.csv'\n[[path]]\nname = 'q'\ndelay_ms = "
                       "50\ntrace = 'trace.csv'",
                       "time_ms,delay_ms\n0,10\n500,15")};
  for (const Flow& flow : {Flow{}, Flow{.path = 1}, Flow{.robot = 1}, kDownlink}) {
    network.schedule_packets(100, 0s, 10ms, flow);
  }
  PerDirection<std::map<std::pair<int, int>, std::vector<Duration>>> delays;
  for (const Packet& packet : network.collect_arrivals()) {
    const Flow& flow = packet.flow;
    delays[flow.direction][{flow.robot, flow.path}].push_back(packet.time - packet.send_time);
  }
  EXPECT_EQ(delays.up.at({0, 0}), delays.up.at({0, 1}));
  EXPECT_NE(delays.up.at({0, 0}), delays.up.at({1, 0}));
  EXPECT_THAT(delays.down.at({0, 0}), testing::Each(50ms));
}

}  // namespace
}  // namespace mpdgram::emulation
