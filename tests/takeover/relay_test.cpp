#include "takeover/relay_fixture.h"

namespace mpdgram::takeover {
namespace {

TEST_F(RelayTest, ForwardsRequestWithAuthenticatedOperatorName) {
  receive_message(kAlice, make_acquisition());
  EXPECT_EQ(robot_side.sent.at(0).peer, kRobot);
  EXPECT_EQ(robot_side.sent.at(0).decode_message<LeaseRequest>().name, "alice");
  EXPECT_EQ(operator_side.sent.at(0).decode_message<GatewayAnswer>().progress,
            RequestProgress::forwarded);
}

TEST_F(RelayTest, ForwardsLowerOfOperatorsLimitAndRateOfItsLeg) {
  ON_CALL(operator_side, get_send_rate).WillByDefault(testing::Return(SendRate{5000}));
  acquire_lease_for_alice();
  for (const auto& [limit, expected_rate] :
       {std::pair{0U, 5000U}, {3000U, 3000U}, {9000U, 5000U}}) {
    LeaseRequest request = make_acquisition();
    request.action = LeaseAction::renew;
    request.operator_rate.bits_per_second = limit;
    receive_message(kAlice, request);
    EXPECT_EQ(robot_side.sent.at(0).decode_message<LeaseRequest>().operator_rate.bits_per_second,
              expected_rate);
  }
}

TEST_F(RelayTest, CommandKeepsItsDeadlineAndPriority) {
  acquire_lease_for_alice();
  receive_message(kAlice, Command{kLeaseId, 0, {1}, to_payload("go")});
  const SentDatagram& sent = robot_side.sent.at(0);
  EXPECT_EQ(to_text(sent.decode_message<Command>().payload), "go");
  EXPECT_EQ(sent.options.capture_time, kStart);
  EXPECT_EQ(sent.options.lifetime, 150ms);
  EXPECT_EQ(sent.options.priority, Priority::low);
}

TEST_F(RelayTest, DropsCommandWithLeaseIdOfAnotherOperator) {
  receive_message(kBob, make_acquisition());
  acquire_lease_for_alice();
  receive_message(kBob, Command{kLeaseId, 0, {1}, to_payload("go")});
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(RelayTest, SeparatesNoticesFromLeaseMessages) {
  acquire_lease_for_alice();
  robot_side.is_refusing = true;
  receive_message(kAlice, Command{kLeaseId});
  EXPECT_EQ(operator_side.sent.at(0).decode_message<RelayedLoss>().count, 1);
  EXPECT_NE(operator_side.sent.at(0).options.subchannel, kControlSendOptions.subchannel);
}

TEST_F(RelayTest, RelaysUplinkToHolderOnly) {
  receive_message(kBob, make_acquisition(LeaseId{8}));
  acquire_lease_for_alice();
  receive_uplink(kRobot, "frame");
  ASSERT_EQ(operator_side.sent.size(), 1);
  EXPECT_EQ(operator_side.sent[0].peer, kAlice);
  EXPECT_EQ(to_text(operator_side.sent[0].decode_message<RelayedDatagram>().payload), "frame");
}

TEST_F(RelayTest, SkipsChannelsThatOperatorDoesNotRead) {
  acquire_lease_for_alice();
  receive_uplink(kRobot, "frame", 3);
  EXPECT_THAT(operator_side.sent, IsEmpty());
  receive_uplink(kRobot, "frame", 2);
  EXPECT_EQ(operator_side.sent.at(0).decode_message<RelayedDatagram>().header.channel, 2);
}

TEST_F(RelayTest, TellsRobotWhatApplicationsAndHolderRead) {
  host.read_channels.set(5);
  ++host.reader_version;
  robot_relay.handle_tick(kStart);
  receive_message(kAlice, make_acquisition());
  EXPECT_THAT(robot_side.read_channels, ElementsAre(5));
  receive_message(kRobot, kAliceHoldsLease);
  EXPECT_THAT(robot_side.read_channels, ElementsAre(2, 5));
  robot_relay.handle_tick(kStart + 3s);
  EXPECT_THAT(robot_side.read_channels, ElementsAre(5));
}

TEST_F(RelayTest, LeaseClosesAllButExemptChannels) {
  EXPECT_TRUE(robot_relay.is_channel_open(kRobot, 1));
  LeaseStatus status = kAliceHoldsLease;
  status.exempt_channels = {9};
  receive_message(kRobot, status);
  EXPECT_FALSE(robot_relay.is_channel_open(kRobot, 1));
  EXPECT_TRUE(robot_relay.is_channel_open(kRobot, 9));
}

TEST_F(RelayTest, KeepsSubchannelsOfOneChannelApart) {
  acquire_lease_for_alice();
  std::vector<int> subchannels;
  for (const std::uint16_t subchannel : {1, 2, 1}) {
    receive_message(kAlice, Command{.lease_id = kLeaseId, .header = {.subchannel = subchannel}});
    subchannels.push_back(robot_side.sent.at(0).options.subchannel);
  }
  EXPECT_THAT(subchannels,
              ElementsAre(subchannels[0], testing::Ne(subchannels[0]), subchannels[0]));
}

TEST_F(RelayTest, OrdersCommandsByTheirOwnChannel) {
  acquire_lease_for_alice();
  std::vector<int> subchannels{kControlSendOptions.subchannel};
  for (const ChannelId channel : {0, 1, 0}) {
    receive_message(kAlice, Command{kLeaseId, 0, {channel}});
    subchannels.push_back(robot_side.sent.at(0).options.subchannel);
  }
  EXPECT_THAT(subchannels, ElementsAre(0, 1, 2, 1));
}

TEST_F(RelayTest, IgnoresOperatorMessagesFromRobot) {
  acquire_lease_for_alice();
  receive_message(kOtherRobot, make_acquisition());
  ASSERT_THAT(robot_side.sent, ElementsAre(testing::Field(&SentDatagram::peer, kOtherRobot)));
  EXPECT_EQ(robot_side.sent[0].decode_message<GatewayAnswer>().progress,
            RequestProgress::not_operator);
  receive_message(kOtherRobot, Command{kLeaseId, 0, {1}, to_payload("go")});
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(RelayTest, RobotCannotReachOperatorOfAnotherRobot) {
  acquire_lease_for_alice();
  receive_message(kOtherRobot, kAliceHoldsLease);
  receive_uplink(kOtherRobot, "frame");
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(RelayTest, RequestDoesNotApplyToNextConnectionOfOperator) {
  acquire_lease_for_alice();
  handle_event({kAlice, 2, Connected{}});
  receive_uplink(kRobot, "frame");
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(RelayTest, StopsRelayingWhenLeaseExpires) {
  acquire_lease_for_alice();
  robot_relay.handle_tick(kStart + 3s);
  receive_uplink(kRobot, "frame");
  EXPECT_THAT(operator_side.sent, IsEmpty());
  EXPECT_THAT(robot_relay.get_lease_holder(kRobot), IsEmpty());
}

TEST_F(RelayTest, RelaysNothingOnNextConnectionWithSameKeyBeforeItsStatus) {
  acquire_lease_for_alice();
  handle_event({kRobot, 2, Connected{}});
  receive_uplink(kRobot, "frame");
  EXPECT_THAT(operator_side.list_messages<RelayedDatagram>(), IsEmpty());
  receive_message(kAlice, Command{kLeaseId});
  EXPECT_THAT(robot_side.sent, IsEmpty());
  EXPECT_THAT(host.events,
              ElementsAre(Event{kRobot, 1, Connected{}}, Event{kRobot, 1, LeaseChange{"alice"}},
                          Event{kRobot, 2, Connected{}}, Event{kRobot, 1, LeaseChange{}}));
}

TEST_F(RelayTest, CommandsWaitForRobotWithStandbyConnection) {
  handle_event({kRobot, 1, Reset{}});
  receive_message(kAlice,
                  LeaseRequest{.lease_id = kLeaseId, .action = LeaseAction::renew, .name = "r1"});
  robot_side.standby_robot = kRobot;
  robot_side.arrived_peers = {kRobot};
  robot_relay.send_notices();
  run_workers();
  EXPECT_EQ(operator_side.sent.back().decode_message<GatewayAnswer>().progress,
            RequestProgress::standby);
  receive_message(kAlice, Command{kLeaseId});
  EXPECT_THAT(robot_side.sent, IsEmpty());
  handle_event({kRobot, 2, Connected{}});
  receive_message(kRobot, kAliceHoldsLease);
  EXPECT_EQ(robot_side.sent.at(0).decode_message<Command>().lease_id, kLeaseId);
}

TEST_F(RelayTest, KeepsDownlinkOpenUntilOperatorHasSwitchedOrLeaseEnds) {
  acquire_lease_for_alice();
  LeaseRequest request = make_acquisition();
  for (const bool is_command_route : {false, true}) {
    request.is_command_route = is_command_route;
    receive_message(kAlice, request);
    EXPECT_EQ(robot_side.downlink_source,
              is_command_route ? DownlinkSource::relay : DownlinkSource::relay_finished);
  }
  robot_relay.handle_tick(kStart + 3s);
  EXPECT_EQ(robot_side.downlink_source, DownlinkSource::applications);
}

TEST_F(RelayTest, EndsStreamOnceWhenRobotHasLeft) {
  acquire_lease_for_alice();
  clear_records();
  receive_slices({0});
  robot_side.departed_robot = kRobot;
  robot_relay.send_notices();
  robot_relay.send_notices();
  run_workers();
  ASSERT_EQ(operator_side.sent.size(), 2);
  EXPECT_TRUE(operator_side.sent[1].decode_message<RelayedReset>().reset.is_planned_move);
}

TEST_F(RelayTest, HidesLeaseIdOfHolderFromOtherOperators) {
  receive_message(kBob, make_acquisition(LeaseId{8}));
  acquire_lease_for_alice();
  ASSERT_EQ(operator_side.sent.size(), 2);
  for (const SentDatagram& sent : operator_side.sent) {
    const auto status =
        decode_message_as<LeaseStatus>(sent.decode_message<RelayedMessage>().message);
    EXPECT_EQ(status.value().lease_id, sent.peer == kAlice ? kLeaseId : LeaseId{});
  }
}

TEST_F(RelayTest, RoleOfKeyDecidesSupervisorFlag) {
  LeaseRequest request = make_acquisition();
  request.is_supervisor = true;
  receive_message(kAlice, request);
  EXPECT_FALSE(robot_side.sent.at(0).decode_message<LeaseRequest>().is_supervisor);
  receive_message(kSupervisor, make_acquisition());
  EXPECT_TRUE(robot_side.sent.at(0).decode_message<LeaseRequest>().is_supervisor);
}

TEST_F(RelayTest, ForwardsCommandOfSupervisorBeforeStatus) {
  acquire_lease_for_alice();
  receive_message(kSupervisor, make_acquisition(LeaseId{8}));
  receive_message(kSupervisor, Command{LeaseId{8}});
  EXPECT_EQ(robot_side.sent.at(0).decode_message<Command>().lease_id, LeaseId{8});
}

TEST_F(RelayTest, AnswersUnknownMessageButNotTheAnswer) {
  handle_delivery(make_delivery(kAlice, kControlChannel, to_payload("\x31")));
  EXPECT_EQ(operator_side.sent.at(0).decode_message<Unsupported>().type, 0x31);
  receive_message(kAlice, Unsupported{});
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

}  // namespace
}  // namespace mpdgram::takeover
