// A gateway that takes datagrams, and states later what became of them.

#include <gmock/gmock.h>

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SettlementTest : public testing::Test {
 protected:
  SettlementTest() {
    fleet.start_all();
    gateway.is_reading = false;
    const std::array<Payload, 4> batch{};
    EXPECT_TRUE(robot.get_core().send_batch(fleet.get_time(), batch, {}));
    fleet.flush_node(robot);
    fleet.run_for(80ms);
    while (const auto taken = gateway.core->take_datagram(fleet.get_time())) {
      ids.push_back(taken->id);
    }
  }

  void settle_datagram(std::size_t index, Disposition disposition) {
    if (gateway.core->settle_datagram(ids.at(index), disposition)) {
      fleet.flush_node(gateway);
    }
  }

  /// Returns the robot's outcome of each datagram, in order.
  [[nodiscard]] std::vector<Outcome> list_outcomes() const {
    std::vector<Outcome> outcomes;
    for (const auto& report : robot.find_events<OutcomeReport>()) {
      outcomes.insert(outcomes.end(), report.value.count, report.value.outcome);
    }
    return outcomes;
  }

  /// Returns the gateway's log: "D" for a delivery, "G" for a gap, "-" for no record, and "." for
  /// the record of the connection's end.
  [[nodiscard]] std::string format_log() const {
    std::string text(ids.size(), '-');
    for (const LogBatch& batch : gateway.log_batches) {
      for (const RangeRecord& range : batch.ranges) {
        text.replace(range.first_sequence, range.count, range.count,
                     range.kind == RangeKind::delivered ? 'D' : 'G');
      }
      text.append(batch.closed.size(), '.');
    }
    return text;
  }

  TestFleet fleet;
  TestRobot& robot = fleet.robots[0];
  TestGateway& gateway = fleet.gateways[0];
  std::vector<DeliveryId> ids;
};

TEST(ForwardingTest, RobotsTakeTurnsOfSixteenDatagrams) {
  TestFleet fleet{{.robot_count = 2}};
  fleet.start_all();
  fleet.gateways[0].is_reading = false;
  for (TestRobot& robot : fleet.robots) {
    ASSERT_TRUE(robot.get_core().send_batch(fleet.get_time(), std::array<Payload, 18>{}, {}));
    fleet.flush_node(robot);
  }
  fleet.run_for(80ms);

  std::vector<int> turn_sizes;
  std::optional<PeerId> peer;
  while (const auto taken = fleet.gateways[0].core->take_datagram(fleet.get_time())) {
    if (std::exchange(peer, taken->datagram.peer) != taken->datagram.peer) {
      turn_sizes.push_back(0);
    }
    ++turn_sizes.back();
  }
  EXPECT_THAT(turn_sizes, ElementsAre(16, 16, 2, 2));
}

TEST_F(SettlementTest, OnlyConfirmedDatagramsAreDeliveredWhateverTheOrder) {
  settle_datagram(3, Disposition::delivered);
  settle_datagram(1, Disposition::dropped);
  settle_datagram(2, Disposition::unknown);
  fleet.run_for(1500ms);
  EXPECT_THAT(list_outcomes(), IsEmpty());
  EXPECT_EQ(format_log(), "----");

  settle_datagram(0, Disposition::delivered);
  fleet.run_for(2s);
  EXPECT_THAT(list_outcomes(), ElementsAre(Outcome::delivered, Outcome::unknown, Outcome::unknown,
                                           Outcome::delivered));
  EXPECT_EQ(format_log(), "DG-D");
  EXPECT_EQ(gateway.core->get_statistics(fleet.get_time()).datagrams.missed, 2U);
}

TEST_F(SettlementTest, LogOfEndedConnectionWaitsForItsLastDatagram) {
  gateway.core->abort(fleet.get_time());
  fleet.flush_node(gateway);
  fleet.run_for(10s);
  EXPECT_EQ(format_log(), "----");

  for (std::size_t index = 0; index < ids.size(); ++index) {
    settle_datagram(index, index == 2 ? Disposition::dropped : Disposition::delivered);
  }
  fleet.run_for(2s);
  EXPECT_EQ(format_log(), "DDGD.");
  EXPECT_EQ(gateway.core->get_statistics(fleet.get_time()).datagrams.delivered, 3U);
}

}  // namespace
}  // namespace mpdgram::endpoint
