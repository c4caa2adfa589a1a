#include "emulation/test_network.h"

namespace mpdgram::emulation {
namespace {

using testing::ElementsAre;

/// Returns the send times of the packets that survive a failure from 200 to 500 ms on a link with a
/// delay of 120 ms. Each end sends at 50, 150, ..., 550 ms.
PerDirection<std::vector<double>> send_through_failure(const std::string& event_keys) {
  TestNetwork network{
      "delay_ms = 120\n[[event]]\nat_s = 0.2\nuntil_s = 0.5\npath = 'p'\nstate = 'blackhole'\n" +
      event_keys};
  network.schedule_packets(6, 50ms, 100ms);
  network.schedule_packets(6, 50ms, 100ms, kDownlink);
  const auto arrivals = network.collect_arrivals();
  return {get_times_ms(arrivals, &Packet::send_time),
          get_times_ms(arrivals, &Packet::send_time, Direction::down)};
}

TEST(FailureTest, DropsPacketsInFlight) {
  const auto [up, down] = send_through_failure("");
  EXPECT_THAT(up, ElementsAre(50, 550));
  EXPECT_THAT(down, ElementsAre(50, 550));
}

TEST(FailureTest, AffectsOnlyTheStatedDirection) {
  const auto [up, down] = send_through_failure("direction = 'up'");
  EXPECT_THAT(up, ElementsAre(50, 550));
  EXPECT_EQ(down.size(), 6);
}

TEST(FailureTest, AtOneEndDropsOnlyPacketsThatPassThatEnd) {
  const auto at_gateway = send_through_failure("failure_location = 'gateway'");
  EXPECT_THAT(at_gateway.up, ElementsAre(50, 450, 550));
  EXPECT_THAT(at_gateway.down, ElementsAre(50, 150, 550));
  const auto at_robot = send_through_failure("failure_location = 'robot'");
  EXPECT_EQ(at_robot.up, at_gateway.down);
  EXPECT_EQ(at_robot.down, at_gateway.up);
}

TEST(FailureTest, EmptiesTheAccessQueue) {
  TestNetwork network{
      "delay_ms = 20\nrate_mbps = 8\n[[event]]\nat_s = 0.01\nuntil_s = 0.02\npath = 'p'\nstate = "
      "'down'"};
  network.schedule_packets(100, 0ms, 0ms);
  network.schedule_packets(1, 30ms, 0ms);
  EXPECT_THAT(get_times_ms(network.collect_arrivals()), ElementsAre(51));
}

TEST(NatTest, RebindChangesTheMappingAndDropsPacketsToTheOldOne) {
  TestNetwork network{"delay_ms = 20\n[[event]]\nat_s = 1\npath = 'p'\naction = 'rebind'"};
  network.schedule_packets(2, 0s, 2s);
  network.schedule_packets(3, 500ms, 1s, kDownlink);
  network.schedule_packets(1, 3s, 0s, {.mapping = 2, .direction = Direction::down});
  EXPECT_THAT(get_times_ms(network.collect_arrivals(), &Packet::send_time, Direction::down),
              ElementsAre(500, 3000));
}

TEST(NatTest, MappingExpiresWithoutUplinkPackets) {
  TestNetwork network{"delay_ms = 20\nnat_timeout_s = 2"};
  network.schedule_packets(2, 0s, 1s);
  network.schedule_packets(4, 500ms, 1s, kDownlink);
  network.schedule_packets(1, 5s, 0s);
  const auto arrivals = network.collect_arrivals();
  EXPECT_THAT(get_times_ms(arrivals, &Packet::send_time, Direction::down),
              ElementsAre(500, 1500, 2500));
  EXPECT_NE(arrivals.back().flow.mapping, arrivals.front().flow.mapping);
}

}  // namespace
}  // namespace mpdgram::emulation
