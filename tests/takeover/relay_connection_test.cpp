// The relay at the start and the end of a robot's connection.

#include "takeover/relay_fixture.h"

namespace mpdgram::takeover {
namespace {

TEST_F(RelayTest, OpensChannelsOfRobotThatRestartsWithoutLeaseRecord) {
  // The operator has not yet noticed the silence, and the new process sends no status.
  LeaseRequest request = make_renewal();
  request.is_command_route = false;
  receive_message(kAlice, request);
  handle_event({kRobot, 2, Connected{}});
  EXPECT_TRUE(robot_relay.is_channel_open(kRobot, 1));
  robot_side.now += 100ms;
  receive_message(kAlice, request);
  EXPECT_TRUE(robot_relay.is_channel_open(kRobot, 1));
}

TEST_F(RelayTest, RelaysDatagramsThatPrecedeFirstStatusOnlyIfItNamesTheLeaseId) {
  for (const bool is_selected_robot : {false, true}) {
    handle_event({kRobot, is_selected_robot ? 3U : 2U, Connected{}});
    receive_message(kAlice, make_renewal());
    receive_uplink(kRobot, "frame");
    EXPECT_THAT(operator_side.sent, IsEmpty());
    receive_message(kRobot, is_selected_robot ? kAliceHoldsLease : LeaseStatus{});
    EXPECT_EQ(operator_side.list_messages<RelayedDatagram>().size(), is_selected_robot ? 1 : 0);
  }
}

TEST_F(RelayTest, TellsOperatorOfResetAfterLeaseHasExpired) {
  receive_message(kAlice, make_renewal());
  receive_message(kRobot, LeaseStatus{.lease_id = kLeaseId, .operator_name = "alice"});
  handle_event({kRobot, 1, Reset{ResetReason::timeout}});
  run_workers();
  EXPECT_EQ(operator_side.list_messages<RelayedReset>().at(0).reset.reason, ResetReason::timeout);
}

TEST_F(RelayTest, LogsNoExpiryForSilentRobot) {
  acquire_lease_for_alice();
  handle_event({kRobot, 1, Reachability{false}});
  robot_relay.handle_tick(kStart + 3s);
  EXPECT_THAT(robot_relay.get_lease_holder(kRobot), IsEmpty());
  EXPECT_THAT(host.log, testing::Not(HasSubstr("expired")));
}

TEST_F(RelayTest, EndsLeaseBeforeReset) {
  acquire_lease_for_alice();
  host.events.clear();
  handle_event({kRobot, 1, Reset{}});
  EXPECT_THAT(host.events, ElementsAre(Event{kRobot, 1, LeaseChange{}}, Event{kRobot, 1, Reset{}}));
}

TEST_F(RelayTest, ForwardsCommandsWithoutStatusesAfterRobotHasLeft) {
  receive_message(kAlice, make_renewal());
  receive_message(
      kRobot, LeaseStatus{.lease_id = kLeaseId, .remaining_time = 1s, .operator_name = "alice"});
  robot_side.departed_robot = kRobot;
  robot_relay.send_notices();
  robot_relay.handle_tick(kStart + 2s);
  receive_message(kAlice, Command{kLeaseId});
  EXPECT_EQ(robot_side.list_messages<Command>().size(), 1);
}

}  // namespace
}  // namespace mpdgram::takeover
