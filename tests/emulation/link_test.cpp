#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "core/wire/multipath_options.h"
#include "emulation/test_network.h"
#include "lab/emulation/virtual_address.h"

namespace mpdgram::emulation {
namespace {

using testing::ElementsAre;

TEST(LinkTest, AddsTransmissionTimeAndDelay) {
  TestNetwork network{"delay_ms = 20\nrate_mbps = 8"};
  network.schedule_packets(3, 0ms, 0ms);
  EXPECT_THAT(get_times_ms(network.collect_arrivals()), ElementsAre(21, 22, 23));
  EXPECT_EQ(network.get_report_value("/paths/p/queue_delay_ms_timeline/0"), 1);
}

TEST(LinkTest, DropsAtTheTailOfAFullQueueAndCountsTheBytesAsSent) {
  TestNetwork network{"delay_ms = 20\nrate_mbps = 8\nqueue_ms = 10.5"};
  network.schedule_packets(50, 0ms, 0ms);
  EXPECT_EQ(network.collect_arrivals().size(), 10);
  EXPECT_EQ(network.get_report_value("/wire_bytes/up"), 50'000);
}

TEST(LinkTest, KeepsQueueCapacityWhenRateChanges) {
  TestNetwork network{
      "delay_ms = 20\nrate_mbps = 8\nqueue_ms = 10.5\n[[event]]\nat_s = 1\npath = 'p'\nrate_mbps = "
      "0.8"};
  network.schedule_packets(50, 2s, 0ms);
  const auto times = get_times_ms(network.collect_arrivals());
  ASSERT_EQ(times.size(), 10);
  EXPECT_EQ(times.back(), 2120);
}

TEST(LinkTest, AppliesRateChangeToQueuedPackets) {
  TestNetwork network{
      "delay_ms = 20\nrate_mbps = 8\n[[event]]\nat_s = 0.0015\npath = 'p'\nrate_mbps = 0.8"};
  network.schedule_packets(3, 0ms, 0ms);
  EXPECT_THAT(get_times_ms(network.collect_arrivals()), ElementsAre(21, 26.5, 36.5));
}

TEST(LinkTest, PreservesOrderWhenDelayFalls) {
  TestNetwork network{
      "delay_ms = 20\n[[event]]\nat_s = 1\nuntil_s = 1.2\npath = 'p'\ndelay_ms = 400"};
  network.schedule_packets(5, 990ms, 200ms);
  EXPECT_THAT(get_times_ms(network.collect_arrivals()), ElementsAre(1010, 1590, 1590, 1610, 1810));
}

TEST(LinkTest, BoundsJitterAndPreservesOrder) {
  TestNetwork network{"delay_ms = 20\njitter_ms = 5"};
  network.schedule_packets(1000, 0ms, 2ms);
  const auto arrivals = network.collect_arrivals();
  EXPECT_TRUE(std::ranges::is_sorted(arrivals, {}, &Packet::send_time));
  std::set<Duration> delays;
  for (const Packet& packet : arrivals) {
    delays.insert(packet.time - packet.send_time);
  }
  EXPECT_EQ(*delays.begin() / 1ms, 20);
  EXPECT_EQ(*delays.rbegin() / 1ms, 24);
}

TEST(LinkTest, LosesTheStatedRatioInBurstsOfTheStatedLength) {
  for (const auto& [loss_burst, expected_length] : {std::pair{1, 1 / 0.9}, std::pair{4, 4.0}}) {
    TestNetwork network{
        fmt::format("delay_ms = 20\nloss_percent = 10\nloss_burst = {}", loss_burst)};
    network.schedule_packets(40'000, 0ms, 100us);
    const auto arrivals = network.collect_arrivals();
    double burst_count = 0;
    for (std::size_t index = 1; index < arrivals.size(); ++index) {
      burst_count += arrivals[index].send_time - arrivals[index - 1].send_time > 100us ? 1 : 0;
    }
    EXPECT_NEAR(arrivals.size(), 36'000, 500);
    EXPECT_NEAR((40'000 - arrivals.size()) / burst_count, expected_length, expected_length / 10);
  }
}

TEST(LinkTest, PolicerPassesItsBurstAndRateWithoutQueueing) {
  TestNetwork network{"delay_ms = 20\npolicer_mbps = 0.8\npolicer_burst_bytes = 20000"};
  network.schedule_packets(1000, 0ms, 1ms);
  const auto arrivals = network.collect_arrivals();
  ASSERT_NEAR(arrivals.size(), 20 + 100, 1);
  EXPECT_EQ(arrivals.back().time - arrivals.back().send_time, 20ms);
}

TEST(LinkTest, ShaperPassesItsBurstAtOnceAndQueuesTheRest) {
  TestNetwork network{"delay_ms = 20\nrate_mbps = 0.8\nshaper_burst_bytes = 3000"};
  network.schedule_packets(5, 0ms, 0ms);
  EXPECT_THAT(get_times_ms(network.collect_arrivals()), ElementsAre(20, 20, 20, 30, 40));
}

TEST(LinkTest, ShaperHoldsItsQueueUntilRateRises) {
  TestNetwork network{
      "delay_ms = 20\nrate_mbps = 8\nshaper_burst_bytes = 2000\n"
      "[[event]]\nat_s = 1\nuntil_s = 1.25\npath = 'p'\nrate_mbps = 0.08"};
  network.schedule_packets(6, 1s, 0ms);
  // The bucket and the 250 ms at 80 kbit/s pass 4.5 packets.
  EXPECT_NEAR(get_times_ms(network.collect_arrivals()).at(5), 1271.5, 0.1);
}

TEST(LinkTest, DropsPacketsAboveTheMtu) {
  TestNetwork network{"delay_ms = 20\nmtu_bytes = 1000"};
  network.schedule_packet(0ms, {}, std::vector<std::byte>(kTestPayloadSize + 1));
  network.schedule_packet(1ms, {}, std::vector<std::byte>(kTestPayloadSize));
  EXPECT_THAT(get_times_ms(network.collect_arrivals()), ElementsAre(21));
}

TEST(LinkTest, LetsLaterPacketsOvertakeAReorderedOne) {
  TestNetwork network{
      "delay_ms = 20\nreorder_percent = 100\n[[event]]\nat_s = 0.001\npath = 'p'\nreorder_percent "
      "= 0"};
  network.schedule_packets(3, 0ms, 1ms);
  EXPECT_THAT(get_times_ms(network.collect_arrivals()), ElementsAre(21, 22, 30));
}

TEST(LinkTest, DuplicatesAndCorruptsTheStatedRatios) {
  TestNetwork network{"delay_ms = 20\nduplicate_percent = 20\ncorrupt_percent = 10"};
  network.schedule_packets(5000, 0ms, 1ms);
  const auto arrivals = network.collect_arrivals();
  const auto corrupted_count =
      std::ranges::count(arrivals, PacketOrigin::corrupted, &Packet::origin);
  EXPECT_NEAR(arrivals.size(), 6000, 100);
  EXPECT_NEAR(corrupted_count, 500, 70);
  EXPECT_EQ(std::ranges::count(arrivals, std::vector<std::byte>(kTestPayloadSize), &Packet::bytes),
            arrivals.size() - corrupted_count);
}

TEST(LinkTest, ReplaysFromAnotherAddressWithinTwoSeconds) {
  TestNetwork network{"delay_ms = 20\nreplay_percent = 100"};
  network.schedule_packets(1, 0ms, 0ms);
  const auto arrivals = network.collect_arrivals();
  ASSERT_EQ(arrivals.size(), 2);
  EXPECT_EQ(arrivals[1].bytes, arrivals[0].bytes);
  EXPECT_LE(arrivals[1].time - arrivals[0].time, 2s);
  EXPECT_NE(get_arrival_route(arrivals[1]), get_arrival_route(arrivals[0]));
  EXPECT_FALSE(find_downlink_flow(0, get_arrival_route(arrivals[1])));
}

TEST(LinkTest, ForgesAWellFormedPacketWithTheNextSequenceNumbers) {
  wire::PacketHeader header{.connection_id = ConnectionId{99}, .sequence_number = 500};
  std::vector<std::byte> bytes(100);
  wire::ByteWriter writer{bytes};
  wire::begin_header(header, writer);
  wire::encode_option(wire::MpSeq{41}, writer);
  wire::finish_header(bytes, writer);
  TestNetwork network{"delay_ms = 20\nforge_percent = 100"};
  network.schedule_packet(0ms, {}, bytes);
  const auto arrivals = network.collect_arrivals();
  ASSERT_EQ(arrivals.size(), 2);
  const auto forgery = wire::parse_packet(arrivals[1].bytes);
  ASSERT_TRUE(forgery);
  ++header.sequence_number;
  EXPECT_EQ(forgery->header, header);
  EXPECT_EQ(wire::find_datagram_sequence(*forgery), 42);
}

}  // namespace
}  // namespace mpdgram::emulation
