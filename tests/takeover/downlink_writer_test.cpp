#include "takeover/lease/downlink_writer.h"

#include "known_issues/expected_failure.h"
#include "takeover/offline_robot.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

class DownlinkWriterTest : public testing::Test {
 protected:
  using Position = DownlinkWriter::Position;

  DownlinkWriterTest() {
    writer.start_connection(PeerId{0}, 1);
    writer.start_connection(PeerId{1}, 2);
  }

  static Delivery make_delivery(Epoch epoch, SequenceNumber sequence) {
    return {.epoch = epoch, .sequence = sequence, .deadline = kStart + 1s};
  }

  TimePoint now = kStart;
  OfflineRobot robot{now};
  FakeHost host;
  DownlinkWriter writer{robot.get_endpoint(), host};
};

TEST_F(DownlinkWriterTest, KeepsNumbersOfBothConnectionsOfMoveWithoutTakeover) {
  writer.write_gateway_datagram(now, make_delivery(1, 7), "g");
  writer.write_gap(1, {6, 1}, "g");
  writer.write_gateway_datagram(now, make_delivery(2, 0), "g");
  writer.write_gap(1, {8, 2}, "g");
  writer.write_gateway_datagram(now, make_delivery(2, 1), "g");
  EXPECT_THAT(host.positions, ElementsAre(Position{1, 7}, Position{2, 0}, Position{2, 1}));
  EXPECT_THAT(host.events,
              ElementsAre(Event{PeerId{0}, 1, Gap{6, 1}}, Event{PeerId{0}, 1, Gap{8, 2}}));
  EXPECT_EQ(writer.get_renumbered_end(), Position{});
}

TEST_F(DownlinkWriterTest, CommandOfOldConnectionTakesNumberOfNewOne) {
  writer.write_command(make_delivery(2, 0), "alice");
  writer.write_command(make_delivery(1, 7), "alice");
  writer.write_gap(0, {0, 2}, "alice");
  writer.write_gateway_datagram(now, make_delivery(2, 1), "g");
  writer.write_gateway_datagram(now, make_delivery(2, 9), "g");
  EXPECT_THAT(host.positions,
              ElementsAre(Position{2, 0}, Position{2, 1}, Position{2, 4}, Position{2, 9}));
  EXPECT_THAT(host.events, ElementsAre(Event{PeerId{1}, 2, Gap{2, 2}}));
  EXPECT_EQ(writer.get_renumbered_end(), (Position{2, 5}));
}

TEST_F(DownlinkWriterTest, DeliversNothingAfterEndOfNewerConnection) {
  writer.write_command(make_delivery(2, 0), "alice");
  writer.end_connection(2);
  writer.write_command(make_delivery(1, 7), "alice");
  EXPECT_THAT(host.positions, ElementsAre(Position{2, 0}));
}

TEST_F(DownlinkWriterTest, GatewayDatagramKeepsItsNumberAfterGapOfCommands) {
  writer.write_gateway_datagram(now, make_delivery(2, 0), "g");
  writer.write_gap(0, {0, 1}, "alice");
  writer.write_gateway_datagram(now, make_delivery(2, 1), "g");
  expect_known_issue("A gateway's datagram can have a higher sequence number than its outcome",
                     host.positions.back() == Position{2, 1},
                     fmt::format("it has number {}", host.positions.back().second));
}

}  // namespace
}  // namespace mpdgram::takeover
