// A second event while a planned move holds the uplink for a paused reader of the old gateway.

#include <gmock/gmock.h>

#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

constexpr SendOptions kTelemetry{.channel = 3, .lifetime = 2s};
constexpr SendOptions kControl{.channel = 1};

class UplinkHoldTest : public testing::Test {
 protected:
  UplinkHoldTest() {
    fleet.start_all(4s);
    old_gateway = &fleet.gateways[robot.get_gateway_index()];
    old_gateway->is_reading = false;
    fleet.delivery_observer = [this](TestNode& /*node*/, const Datagram& datagram) {
      if (datagram.channel == kTelemetry.channel) {
        first_new_delivery_time = std::min(first_new_delivery_time, fleet.get_time());
      }
    };
    run_traffic(100ms);
    old_gateway->core->close(fleet.get_time());
    while (robot.find_events<Connected>().size() < 2) {
      run_traffic(10ms);
    }
    new_gateway = &fleet.gateways[robot.get_gateway_index()];
  }

  [[nodiscard]] SendResult send_datagram(const SendOptions& options) {
    const SendResult result =
        robot.get_core().send_batch(fleet.get_time(), std::array<Payload, 1>{}, options);
    fleet.flush_node(robot);
    return result;
  }

  /// The old gateway's reader takes telemetry only in resume_reader.
  void run_traffic(Duration duration) {
    for (const TimePoint end = fleet.get_time() + duration; fleet.get_time() < end;) {
      accepted_count += send_datagram(kTelemetry) ? 1 : 0;
      accepted_count += send_datagram(kControl) ? 1 : 0;
      fleet.run_for(10ms);
      while (const auto taken = old_gateway->core != nullptr
                                    ? old_gateway->core->take_datagram(fleet.get_time())
                                    : std::nullopt) {
        unread_ids.push_back(taken->id);
        if (taken->id.channel != kTelemetry.channel) {
          read_datagram(unread_ids.back());
          unread_ids.pop_back();
        }
      }
    }
  }

  void read_datagram(const DeliveryId& id) const {
    (void)old_gateway->core->release_datagram(id, ReadResult::read);
    (void)old_gateway->core->settle_datagram(id, Disposition::delivered);
  }

  void resume_reader() {
    ASSERT_FALSE(unread_ids.empty());
    EXPECT_EQ(first_new_delivery_time, kNever);
    for (const DeliveryId& id : std::exchange(unread_ids, {})) {
      read_datagram(id);
    }
    fleet.flush_node(*old_gateway);
  }

  /// The robot must have a third connection, which carries telemetry as soon as the order allows.
  void expect_hold_until_read() {
    run_traffic(800ms);
    EXPECT_EQ(robot.find_events<Connected>().size(), 3U);
    resume_reader();
    run_traffic(50ms);
    EXPECT_NE(first_new_delivery_time, kNever);
  }

  TestFleet fleet{{.gateway_count = 3, .path_delays = {10ms}}};
  TestRobot& robot = fleet.robots[0];
  TestGateway* old_gateway = nullptr;
  TestGateway* new_gateway = nullptr;
  std::vector<DeliveryId> unread_ids;
  std::uint64_t accepted_count = 0;
  TimePoint first_new_delivery_time = kNever;
};

TEST_F(UplinkHoldTest, HoldOutlastsFailover) {
  new_gateway->core.reset();
  expect_hold_until_read();
}

TEST_F(UplinkHoldTest, HoldOutlastsRestartOfNewGateway) {
  fleet.start_gateway(robot.get_gateway_index());
  expect_hold_until_read();
}

TEST_F(UplinkHoldTest, HoldOutlastsMoveFromSilentDrainingGateway) {
  new_gateway->core->close(fleet.get_time());
  fleet.flush_node(*new_gateway);
  run_traffic(50ms);
  new_gateway->is_paused = true;
  run_traffic(800ms);
  EXPECT_EQ(robot.find_events<Connected>().size(), 3U);
  resume_reader();
  run_traffic(2s);
  EXPECT_NE(first_new_delivery_time, kNever);
}

TEST_F(UplinkHoldTest, CloseRefusesHeldBatchesBeforeReset) {
  run_traffic(200ms);
  robot.core->close(fleet.get_time());
  EXPECT_EQ(send_datagram(kTelemetry).error().reason, RefusalReason::not_connected);
  fleet.run_for(800ms);
  resume_reader();
  fleet.run_for(3s);
  EXPECT_TRUE(robot.core->is_closed());
  EXPECT_EQ(first_new_delivery_time, kNever);
  std::uint64_t outcome_count = 0;
  for (const auto& report : robot.find_events<OutcomeReport>()) {
    outcome_count += report.value.count;
  }
  EXPECT_EQ(outcome_count, accepted_count);
  EXPECT_TRUE(std::holds_alternative<Reset>(robot.events.back().value));
}

TEST_F(UplinkHoldTest, WritableFollowsAtReleaseOfRefusedChannel) {
  old_gateway->core.reset();
  TimePoint refusal_time = kNever;
  for (int step = 0; step < 10 && refusal_time == kNever; ++step) {
    fleet.run_for(10ms);
    if (const auto result = send_datagram({.channel = kControl.channel, .lifetime = 50ms});
        !result) {
      ASSERT_EQ(result.error().reason, RefusalReason::would_block);
      refusal_time = fleet.get_time();
    }
  }
  fleet.run_for(kDefaultLifetime);
  const auto events = robot.find_events<Writable>();
  ASSERT_FALSE(events.empty());
  EXPECT_GT(events.back().time, refusal_time);
  EXPECT_TRUE(send_datagram({.channel = kControl.channel, .lifetime = 50ms}));
}

TEST(UnreadDrainTest, MoveIsUnplannedIfClosingGatewayNoLongerReceives) {
  for (const bool is_reading : {true, false}) {
    TestFleet fleet{{.gateway_count = 2}};
    fleet.start_all();
    fleet.start_traffic(10ms);
    fleet.run_for(1s);
    TestGateway& gateway = fleet.gateways[fleet.robots[0].get_gateway_index()];
    gateway.is_reading = is_reading;
    gateway.core->close(fleet.get_time());
    fleet.flush_node(gateway);
    fleet.run_for(5s);
    const auto resets = fleet.robots[0].find_events<Reset>();
    ASSERT_EQ(resets.size(), 1U);
    EXPECT_EQ(resets[0].value, (Reset{ResetReason::drained, is_reading}));
  }
}

}  // namespace
}  // namespace mpdgram::endpoint
