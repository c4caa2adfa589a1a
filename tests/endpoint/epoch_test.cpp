// Which epochs a gateway accepts. Only a confirmed handshake may change that.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/robot/handshake_attempt.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

/// Its wall clock is `clock_epoch` at its construction, and follows the time of `fleet`.
class MemoryEpochHistory final : public gateway::EpochHistory {
 public:
  explicit MemoryEpochHistory(const TestFleet& fleet, Epoch clock_epoch = 0)
      : fleet_(fleet), clock_origin_(fleet.get_time() - std::chrono::milliseconds{clock_epoch}) {}

  [[nodiscard]] Epoch get_highest_epoch(const PublicKey& /*robot_key*/) const override {
    return epoch_;
  }
  void record_epoch(const PublicKey& /*robot_key*/, Epoch epoch) override { epoch_ = epoch; }
  [[nodiscard]] Epoch read_clock_epoch() const override {
    return (fleet_.get_time() - clock_origin_) / 1ms;
  }

 private:
  const TestFleet& fleet_;
  TimePoint clock_origin_;
  Epoch epoch_{};
};

class EpochTest : public testing::Test {
 public:
  void SetUp() override {
    fleet.gateways[0].config.epoch_history = &history;
    fleet.robots[0].config.first_epoch = 1000;
    fleet.start_gateway(0);
  }

  /// Sends a Request with the robot's key, whose Response nobody acknowledges.
  void send_request(Epoch epoch) {
    const robot::RobotCoreConfig& config = fleet.robots[0].config;
    const crypto::KeyPair key_pair{config.private_key};
    robot::HandshakeAttempt attempt{
        key_pair, config.gateways[0], {}, {.epoch = epoch}, fleet.random};
    attempt.start_round({{PathId{}, fleet.robots[0].paths[0]}});
    std::vector<std::byte> request(kMaxPacketSize);
    request.resize(attempt.poll_transmit(fleet.get_time(), request).value().size);
    fleet.deliver_packet({get_third_party_address(), get_gateway_address(0), request});
  }

  [[nodiscard]] Epoch get_connected_epoch() const {
    return fleet.gateways[0].core->get_statistics(fleet.get_time()).connections.at(0).epoch;
  }

  TestFleet fleet;
  MemoryEpochHistory history{fleet};
};

TEST_F(EpochTest, UnacknowledgedRequestWithHugeEpochChangesNothing) {
  for (const Epoch epoch :
       {Epoch{1'000'000}, handshake::kMaxRememberedEpoch, handshake::kMaxEpoch}) {
    send_request(epoch);
  }
  EXPECT_EQ(history.get_highest_epoch({}), 0U);
  fleet.start_all(100ms);
  EXPECT_EQ(get_connected_epoch(), 1000U);
  EXPECT_EQ(history.get_highest_epoch({}), 1000U);
}

TEST_F(EpochTest, ReplaysOfAbandonedRequestsDoNotDisplaceHandshake) {
  fleet.start_robot(0);
  for (Epoch epoch = 1; epoch <= 100; ++epoch) {
    send_request(epoch == 1U ? Epoch{999} : epoch);
    fleet.run_for(1ms);
  }
  EXPECT_EQ(get_connected_epoch(), 1000U);
}

TEST_F(EpochTest, ConnectionWithEpochThatCannotBeExceededDoesNotLockRobotOut) {
  fleet.robots[0].config.first_epoch = handshake::kMaxEpoch;
  fleet.start_all();
  ASSERT_EQ(get_connected_epoch(), handshake::kMaxEpoch);
  fleet.robots[0].config.first_epoch = 1000;
  fleet.start_robot(0);
  fleet.run_for(250ms);  // The gateway first probes the old connection.
  EXPECT_EQ(get_connected_epoch(), 1000U);
}

TEST_F(EpochTest, RaisedEpochWaitsUntilItIsReserved) {
  history.record_epoch({}, 5000);
  fleet.robots[0].config.accepts_clock_epoch = false;
  fleet.start_robot(0);
  fleet.robots[0].get_core().set_epoch_limit(1255);
  fleet.run_for(1s);
  EXPECT_TRUE(fleet.robots[0].find_events<Connected>().empty());
  fleet.robots[0].get_core().set_epoch_limit(5255);
  fleet.run_for(100ms);
  EXPECT_EQ(get_connected_epoch(), 5001U);
}

TEST_F(EpochTest, EpochWithMarginWaitsUntilItIsReserved) {
  history.record_epoch({}, 5000);
  fleet.start_robot(0);
  fleet.robots[0].get_core().set_epoch_limit(5255);
  fleet.run_for(1s);
  EXPECT_TRUE(fleet.robots[0].find_events<Connected>().empty());
  fleet.robots[0].get_core().set_epoch_limit(10'255);
  fleet.run_for(100ms);
  EXPECT_GT(get_connected_epoch(), 9900U);
  EXPECT_LE(get_connected_epoch(), 10'001U);
}

TEST_F(EpochTest, RobotThatDeclinesGatewaysClockKeepsItsEpoch) {
  fleet.robots[0].config.accepts_clock_epoch = false;
  fleet.run_for(60s);
  fleet.start_all();
  EXPECT_EQ(get_connected_epoch(), 1000U);
}

constexpr Epoch kClockEpoch = 100'000;

/// Returns the epochs of a robot that starts twice, and meets another gateway each time.
std::vector<Epoch> connect_to_two_gateways(const std::array<Epoch, 2>& first_epochs,
                                           Duration path_delay = 15ms) {
  TestFleet fleet{{.gateway_count = 2, .path_delays = {path_delay}}};
  std::array histories{MemoryEpochHistory{fleet, kClockEpoch},
                       MemoryEpochHistory{fleet, kClockEpoch}};
  for (std::size_t index = 0; index < 2; ++index) {
    fleet.gateways[index].config.epoch_history = &histories.at(index);
    fleet.robots[0].config.first_epoch = first_epochs.at(index);
    fleet.start_gateway(index);
    fleet.start_robot(0);
    fleet.run_for(5s);
    EXPECT_EQ(fleet.count_drops(fleet.gateways[index], DropReason::stale_epoch), 0U);
    fleet.gateways[index].core.reset();
  }
  std::vector<Epoch> epochs;
  for (const auto& event : fleet.robots[0].find_events<Connected>()) {
    epochs.push_back(event.epoch);
  }
  return epochs;
}

TEST(ClockEpochTest, EpochIncreasesAtAnotherGatewayAfterLossOfDiskAndClock) {
  for (const Duration path_delay : {15ms, 600ms}) {
    for (const auto& first_epochs :
         {std::array<Epoch, 2>{kClockEpoch, 1}, {kClockEpoch, kClockEpoch}, {1000, 1000}}) {
      const std::vector<Epoch> epochs = connect_to_two_gateways(first_epochs, path_delay);
      ASSERT_EQ(epochs.size(), 2U);
      EXPECT_GT(epochs[1], epochs[0]);
    }
  }
}

TEST(ClockEpochTest, RobotWithCorrectClockKeepsItsEpoch) {
  EXPECT_THAT(connect_to_two_gateways({kClockEpoch, kClockEpoch + 5000}),
              testing::ElementsAre(testing::Le(kClockEpoch + 1), testing::Le(kClockEpoch + 5001)));
}

TEST(ClockEpochTest, FirstGatewayRaisesEpochAboveThoseOfLaterMovesAfterClockWasAhead) {
  TestFleet fleet{{.gateway_count = 2}};
  std::array histories{MemoryEpochHistory{fleet, kClockEpoch},
                       MemoryEpochHistory{fleet, kClockEpoch}};
  fleet.gateways[0].config.epoch_history = &histories.front();
  fleet.gateways[1].config.epoch_history = &histories.back();
  TestRobot& robot = fleet.robots[0];
  robot.config.first_epoch = 10 * kClockEpoch;
  fleet.start_all();
  const std::size_t first_index = robot.get_gateway_index();
  // A coverage gap consumes epochs, and the robot ends it at the other gateway.
  fleet.filter = [](const TestPacket& /*packet*/) { return false; };
  fleet.gateways[first_index].core.reset();
  fleet.run_for(60s);
  fleet.filter = nullptr;
  fleet.run_for(5s);
  ASSERT_NE(robot.get_gateway_index(), first_index);
  const Epoch previous_epoch = robot.find_events<Connected>().back().epoch;

  fleet.start_gateway(first_index);
  robot.config.first_epoch = histories.front().read_clock_epoch();
  fleet.start_robot(0);
  fleet.run_for(1s);
  ASSERT_EQ(robot.get_gateway_index(), first_index);
  EXPECT_GT(robot.find_events<Connected>().back().epoch, previous_epoch);
}

// No protocol can avoid the lower epoch: see journal/epoch-order-without-coordinator.md.
TEST(ClockEpochTest, LowerEpochAfterClockWasAheadIsRaisedAtEarlierGateway) {
  TestFleet fleet{{.gateway_count = 2}};
  std::array histories{MemoryEpochHistory{fleet, kClockEpoch},
                       MemoryEpochHistory{fleet, kClockEpoch}};
  fleet.gateways[0].config.epoch_history = &histories.front();
  fleet.gateways[1].config.epoch_history = &histories.back();
  TestRobot& robot = fleet.robots[0];
  robot.config.first_epoch = 10 * kClockEpoch;
  fleet.start_all();
  const std::size_t first_index = robot.get_gateway_index();
  fleet.gateways[first_index].core.reset();
  robot.config.first_epoch = histories.front().read_clock_epoch();
  fleet.start_robot(0);
  fleet.run_for(3s);
  fleet.start_gateway(first_index);
  fleet.gateways[1 - first_index].core.reset();
  fleet.run_for(3s);

  const auto connections = robot.find_events<Connected>();
  ASSERT_EQ(connections.size(), 3U);
  EXPECT_NE(connections[1].peer, connections[0].peer);
  EXPECT_LT(connections[1].epoch, connections[0].epoch);
  EXPECT_EQ(connections[2].peer, connections[0].peer);
  EXPECT_GT(connections[2].epoch, connections[0].epoch);
}

}  // namespace
}  // namespace mpdgram::endpoint
