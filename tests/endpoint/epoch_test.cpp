// Only a confirmed handshake may change which epochs a gateway accepts.

#include <gmock/gmock.h>

#include "core/robot/handshake_attempt.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

class MemoryEpochHistory final : public gateway::EpochHistory {
 public:
  [[nodiscard]] Epoch get_highest_epoch(const PublicKey& /*robot_key*/) const override {
    return epoch_;
  }
  void record_epoch(const PublicKey& /*robot_key*/, Epoch epoch) override { epoch_ = epoch; }

 private:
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

  MemoryEpochHistory history;
  TestFleet fleet;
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
  fleet.run_for(100ms);
  EXPECT_EQ(get_connected_epoch(), 1000U);
}

}  // namespace
}  // namespace mpdgram::endpoint
