#include "connection/connection_fixture.h"

namespace mpdgram::connection {
namespace {

class Ccid2ConformanceTest : public testing::Test, public ConnectionPair {
 protected:
  Ccid2ConformanceTest()
      : ConnectionPair({.policy = {.scheduler = SchedulerKind::round_robin,
                                   .congestion = CongestionKind::ccid2}}) {}

  /// Sends three datagrams on one subflow, of which the first two are lost.
  void send_burst_with_losses() {
    links[0].uplink_loss_ratio = 1;
    send_datagram(robot, 1200);
    send_datagram(robot, 1200);
    links[0].uplink_loss_ratio = 0;
    send_datagram(robot, 1200);
  }
};

TEST_F(Ccid2ConformanceTest, EachSubflowSendsOnlyItsInitialWindow) {
  open_paths(2);
  for (int count = 0; count < 20; ++count) {
    send_datagram(robot, 1200);
    advance_time(1ms);
  }
  EXPECT_EQ(get_path_statistics(robot, 0).datagrams_sent, 3U);
  EXPECT_EQ(get_path_statistics(robot, 1).datagrams_sent, 3U);
}

TEST_F(Ccid2ConformanceTest, LossHalvesWindowOnce) {
  open_paths(1);
  const auto initial_window = get_path_statistics(robot, 0).congestion_window_bytes;
  send_burst_with_losses();
  ASSERT_TRUE(wait_until([&] { return get_path_statistics(robot, 0).packets_lost == 2; }, 1s));
  // The acknowledged datagram may first add half a packet to the three of the initial window.
  const auto window = get_path_statistics(robot, 0).congestion_window_bytes;
  EXPECT_GE(window, initial_window / 2);
  EXPECT_LE(window, initial_window * 7 / 12);
}

TEST_F(Ccid2ConformanceTest, AckVectorReportsLostPacket) {
  open_paths(1);
  send_burst_with_losses();
  advance_time(links[0].delay);
  wire::Bytes runs;
  filter = [&](const LinkPacket& packet) {
    const auto body = wire::find_option(packet.get_view().options, wire::OptionType{38});
    if (body && !packet.is_uplink) {
      runs.assign(body->begin(), body->end());
    }
    return true;
  };
  ASSERT_TRUE(wait_until([&] { return !runs.empty(); }, 1s));
  // Received packets, then two missing ones, then received ones.
  EXPECT_LT(runs.at(0), std::byte{0x40});
  EXPECT_EQ(runs.at(1), std::byte{0xC1});
  EXPECT_LT(runs.at(2), std::byte{0x40});
}

}  // namespace
}  // namespace mpdgram::connection
