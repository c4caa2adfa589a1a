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

/// Offers one datagram on each of the channels 1 and 9 every 20 ms, and drains the robot's gateway
/// after 3 s. `send` must be callable with the SendOptions.
void run_drain_with_two_channels(TestFleet& fleet, Duration channel_9_lifetime, const auto& send) {
  for (int step = 0; step < 300; ++step) {
    if (step == 150) {
      TestGateway& gateway = fleet.gateways[fleet.robots[0].get_gateway_index()];
      gateway.core->close(fleet.get_time());
      fleet.flush_node(gateway);
    }
    send(SendOptions{.channel = 1});
    send(SendOptions{.channel = 9, .lifetime = channel_9_lifetime});
    fleet.run_for(20ms);
  }
  ASSERT_EQ(fleet.robots[0].find_events<Connected>().size(), 2U);
}

TEST(StalledChannelTest, PlannedMoveHoldsOnlyThatChannel) {
  TestFleet fleet{{.gateway_count = 2, .path_delays = {15ms}}};
  fleet.start_all();
  TestRobot& robot = fleet.robots[0];
  fleet.gateways[robot.get_gateway_index()].stalled_channels = {9};
  std::map<ChannelId, std::vector<TimePoint>> delivery_times;
  fleet.delivery_observer = [&](TestNode& /*node*/, const Datagram& datagram) {
    delivery_times[datagram.channel].push_back(fleet.get_time());
  };
  run_drain_with_two_channels(fleet, 500ms, [&](const SendOptions& options) {
    EXPECT_TRUE(robot.get_core().send_batch(fleet.get_time(), std::array<Payload, 1>{}, options) ||
                options.channel == 9);
    fleet.flush_node(robot);
  });
  const std::vector<TimePoint>& times = delivery_times[1];
  ASSERT_EQ(times.size(), 300U);
  for (std::size_t index = 1; index < times.size(); ++index) {
    EXPECT_LT(times[index] - times[index - 1], 60ms);
  }
  // The stalled application could still read its last datagram until that expires.
  EXPECT_GE(delivery_times[9].at(0) - robot.find_events<Connected>().back().time, 480ms);
}

TEST(StalledChannelTest, PlannedMoveKeepsOutcomesOfOtherChannels) {
  TestFleet fleet{{.gateway_count = 2, .path_delays = {15ms}}};
  fleet.start_all();
  fleet.robots[0].stalled_channels = {9};
  TestGateway& gateway = fleet.gateways[fleet.robots[0].get_gateway_index()];
  run_drain_with_two_channels(fleet, 2s, [&](const SendOptions& options) {
    (void)gateway.get_core().send_batch(fleet.get_time(), PeerId{}, std::array<Payload, 1>{},
                                        options);
    fleet.flush_node(gateway);
  });
  fleet.run_for(5s);
  std::size_t delivered_count = 0;
  for (const auto& report : gateway.find_events<OutcomeReport>()) {
    delivered_count += report.value.outcome == Outcome::delivered ? report.value.count : 0;
  }
  EXPECT_EQ(delivered_count, fleet.robots[0].deliveries.size());
}

// An operator's endpoint is a driven robot with one gateway.
TEST(StalledChannelTest, OperatorReportsToDrainingGatewayBeforeReceiptTimeout) {
  TestFleet fleet{{.path_delays = {15ms}}};
  fleet.robots[0].config.policy.weight = kMaxWeight;
  fleet.robots[0].stalled_channels = {9};
  fleet.start_all();
  TestGateway& gateway = fleet.gateways[0];
  std::map<SendId, TimePoint> send_times;
  for (int step = 0; step < 75; ++step) {
    for (const SendOptions& options : {SendOptions{.channel = 9, .lifetime = 2s}, SendOptions{}}) {
      const SendResult result = gateway.get_core().send_batch(fleet.get_time(), PeerId{},
                                                              std::array<Payload, 1>{}, options);
      send_times[result.value()] = fleet.get_time();
    }
    fleet.flush_node(gateway);
    fleet.run_for(20ms);
  }
  gateway.core->close(fleet.get_time());
  fleet.flush_node(gateway);
  fleet.run_for(5s);

  std::size_t delivered_count = 0;
  for (const auto& [time, peer, epoch, report] : gateway.find_events<OutcomeReport>()) {
    delivered_count += report.outcome == Outcome::delivered ? report.count : 0;
    EXPECT_LT(time - send_times.at(report.first_send_id), 2350ms);
  }
  EXPECT_EQ(delivered_count, 75U);
}

TEST(StalledChannelTest, DrivenRobotWaitsForOutcomeOfSecondLeg) {
  TestFleet fleet{{.gateway_count = 2, .path_delays = {15ms}}};
  TestRobot& robot = fleet.robots[0];
  robot.config.policy.weight = kMaxWeight;
  fleet.start_all();
  TestGateway& gateway = fleet.gateways[robot.get_gateway_index()];
  gateway.is_reading = false;
  ASSERT_TRUE(
      robot.get_core().send_batch(fleet.get_time(), std::array<Payload, 1>{}, {.lifetime = 2s}));
  fleet.flush_node(robot);
  fleet.run_for(100ms);
  const DeliveryId id = gateway.core->take_datagram(fleet.get_time()).value().id;
  gateway.core->close(fleet.get_time());
  fleet.flush_node(gateway);
  fleet.run_for(3s);
  (void)gateway.core->settle_datagram(id, Disposition::delivered);
  fleet.flush_node(gateway);
  fleet.run_for(2s);

  ASSERT_EQ(robot.find_events<OutcomeReport>().size(), 1U);
  EXPECT_EQ(robot.find_events<OutcomeReport>()[0].value.outcome, Outcome::delivered);
}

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
