// Which robots a gateway accepts, and what the others are told.

#include <gmock/gmock.h>

#include "core/crypto/key_pair.h"
#include "core/wire/options.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

void expect_rejection(const TestFleet& fleet, RejectionReason reason, DropReason drop_reason) {
  EXPECT_THAT(fleet.gateways[0].events, IsEmpty());
  EXPECT_THAT(fleet.gateways[0].log_batches, IsEmpty());
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), IsEmpty());
  EXPECT_EQ(fleet.robots[0].find_events<Rejected>().at(0).value.reason, reason);
  EXPECT_GT(fleet.count_drops(fleet.gateways[0], drop_reason), 0U);
}

TEST(AdmissionTest, RejectsUnknownRobot) {
  TestFleet fleet;
  fleet.robots[0].config.private_key = crypto::draw_private_key(fleet.random);
  fleet.start_all(100ms);
  expect_rejection(fleet, RejectionReason::unauthorized, DropReason::unauthorized_key);
}

TEST(AdmissionTest, RejectsRobotWithWrongGatewayKey) {
  TestFleet fleet;
  fleet.gateways[0].config.private_keys = {crypto::draw_private_key(fleet.random)};
  fleet.start_all(2s);
  expect_rejection(fleet, RejectionReason::unauthorized, DropReason::unauthenticated);
}

void offer_unknown_version(TestPacket& packet) {
  wire::OptionReader reader{packet.parse().options};
  while (const auto option = reader.read_option()) {
    const auto change = wire::decode_feature_option(*option);
    if (change && change->feature == wire::Feature::extension) {
      packet.bytes[change->values.data() - packet.bytes.data()] = std::byte{99};
    }
  }
}

TEST(AdmissionTest, RejectsUnsupportedVersion) {
  TestFleet fleet;
  fleet.filter = [](TestPacket& packet) {
    offer_unknown_version(packet);
    return true;
  };
  fleet.start_all(2s);
  expect_rejection(fleet, RejectionReason::unsupported_version, DropReason::unsupported_version);
}

TEST(AdmissionTest, EachGatewayOfAnotherVersionCostsOneRoundTrip) {
  TestFleet fleet{{.robot_count = 20, .gateway_count = 12}};
  fleet.filter = [](TestPacket& packet) {
    if (packet.get_gateway_index() != 0) {
      offer_unknown_version(packet);
    }
    return true;
  };
  fleet.start_all(600ms);
  EXPECT_THAT(fleet.gateways[0].find_events<Connected>(), SizeIs(20));
}

TEST(AdmissionTest, RejectsUnknownProfile) {
  TestFleet fleet;
  fleet.robots[0].config.policy.profile = static_cast<Profile>(9);
  fleet.start_all(100ms);
  expect_rejection(fleet, RejectionReason::unsupported_version, DropReason::unsupported_version);
}

TEST(AdmissionTest, RejectsUnknownCipher) {
  TestFleet fleet;
  fleet.filter = [](TestPacket& packet) {
    if (packet.is_uplink()) {
      const auto body = wire::find_option(packet.parse().options, wire::OptionType::handshake);
      packet.bytes[body.value().data() - packet.bytes.data()] = std::byte{9};
    }
    return true;
  };
  fleet.start_all(2s);
  expect_rejection(fleet, RejectionReason::unsupported_version, DropReason::unsupported_version);
}

TEST(AdmissionTest, FullGatewaySaysSoAndRobotMovesOn) {
  TestFleet fleet{{.robot_count = 20, .gateway_count = 2}};
  fleet.gateways[0].config.max_connections = 3;
  fleet.start_all(300ms);
  EXPECT_THAT(fleet.gateways[0].find_events<Connected>(), SizeIs(3));
  EXPECT_THAT(fleet.gateways[1].find_events<Connected>(), SizeIs(17));
  EXPECT_TRUE(std::ranges::any_of(fleet.robots, [](const TestRobot& robot) {
    return robot.events.at(0).value == EventDetail{Rejected{RejectionReason::full}};
  }));
}

TEST(AdmissionTest, StaleConnectionDoesNotBlockReconnectToFullGateway) {
  TestFleet fleet;
  fleet.gateways[0].config.max_connections = 1;
  fleet.start_all();
  fleet.start_robot(0);
  fleet.run_for(300ms);
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(2));
}

TEST(AdmissionTest, RevocationEndsConnectionUntilRobotIsAuthorizedAgain) {
  TestFleet fleet{{.robot_count = 2}};
  TestGateway& gateway = fleet.gateways[0];
  fleet.start_traffic(10ms);
  fleet.start_all();
  ASSERT_TRUE(gateway.get_core().set_robots(fleet.get_time(), {gateway.config.robots[1]}));
  const std::size_t delivery_count = gateway.count_deliveries(PeerId{0});
  fleet.flush_node(gateway);
  fleet.run_for(2s);
  EXPECT_EQ(gateway.count_deliveries(PeerId{0}), delivery_count);
  EXPECT_THAT(gateway.get_reset_reasons(), ElementsAre(ResetReason::revoked));
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), ElementsAre(ResetReason::revoked));
  EXPECT_EQ(gateway.get_core().find_robot("robot-0"), std::nullopt);

  ASSERT_TRUE(gateway.get_core().set_robots(fleet.get_time(), gateway.config.robots));
  fleet.run_for(2500ms);
  EXPECT_GT(gateway.count_deliveries(PeerId{0}), delivery_count);
  EXPECT_EQ(gateway.get_core().find_robot("robot-0"), PeerId{0});
}

TEST(AdmissionTest, RevocationCancelsAnsweredHandshake) {
  TestFleet fleet;
  fleet.start_all(20ms);
  ASSERT_TRUE(fleet.gateways[0].get_core().set_robots(fleet.get_time(), {}));
  fleet.run_for(2s);
  expect_rejection(fleet, RejectionReason::unauthorized, DropReason::unauthorized_key);
}

TEST(AdmissionTest, InvalidRobotListChangesNothing) {
  TestFleet fleet{{.robot_count = 2}};
  fleet.start_all();
  gateway::GatewayCore& gateway = fleet.gateways[0].get_core();
  const std::vector<Peer>& robots = fleet.gateways[0].config.robots;
  EXPECT_FALSE(gateway.set_robots(fleet.get_time(), {robots[0], {"other", robots[0].public_key}}));
  EXPECT_FALSE(gateway.set_robots(fleet.get_time(), {robots[0], {robots[0].name, PublicKey{}}}));
  fleet.run_for(1s);
  EXPECT_THAT(fleet.gateways[0].get_reset_reasons(), IsEmpty());
  EXPECT_EQ(gateway.find_robot("robot-1"), PeerId{1});
}

TEST(AdmissionTest, GatewayKeyIsReplacedWithOverlap) {
  TestFleet fleet{{.robot_count = 2}};
  fleet.start_traffic(10ms);
  fleet.start_all(3s);
  std::vector<PrivateKey>& keys = fleet.gateways[0].config.private_keys;
  keys.insert(keys.begin(), crypto::draw_private_key(fleet.random));
  fleet.start_gateway(0);
  fleet.robots[1].config.gateways[0].public_key = derive_public_key(keys[0]);
  fleet.robots[1].config.first_epoch = 100;
  fleet.start_robot(1);
  fleet.run_for(1s);
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), ElementsAre(ResetReason::peer_restarted));
  EXPECT_THAT(fleet.gateways[0].core->get_statistics(fleet.get_time()).connections, SizeIs(2));

  keys.pop_back();
  fleet.start_gateway(0);
  fleet.run_for(8s);
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), SizeIs(2));
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), SizeIs(2));
  EXPECT_THAT(fleet.robots[1].find_events<Connected>(), SizeIs(3));
}

TEST(AdmissionTest, SaturatedWorkerPostponesStormButNotFailover) {
  const auto count_connections = [](const TestFleet& fleet) {
    return fleet.gateways[0].find_events<Connected>().size();
  };
  TestFleet failover{{.robot_count = 250}};
  TestFleet mass_reconnect{{.robot_count = 500}};
  for (TestFleet* fleet : {&failover, &mass_reconnect}) {
    fleet->gateways[0].socket_delay = 10ms;
    fleet->start_all(300ms);
  }
  EXPECT_EQ(count_connections(failover), 250U);
  EXPECT_LT(count_connections(mass_reconnect), 150U);
  mass_reconnect.gateways[0].socket_delay = 0ms;
  mass_reconnect.run_for(700ms);
  EXPECT_EQ(count_connections(mass_reconnect), 500U);
}

TEST(AdmissionTest, ThreeThousandRobotsConnectToOneWorkerWithinThreeSeconds) {
  TestFleet fleet{{.robot_count = 3000, .loss_ratio = 0.002}};
  fleet.start_all(3s);
  EXPECT_EQ(std::ranges::count_if(
                fleet.robots,
                [](const TestRobot& robot) { return robot.find_events<Connected>().size() == 1; }),
            3000);
  EXPECT_THAT(fleet.gateways[0].get_reset_reasons(), IsEmpty());
}

}  // namespace
}  // namespace mpdgram::endpoint
