// No robot or operator gets another's commands, or uses up the gateway's resources.

#include "takeover/relay_fixture.h"

namespace mpdgram::takeover {
namespace {

TEST_F(RelayTest, ConnectionGetsNeitherCommandNorLeaseIdBeforeItsStatusNamesTheLeaseId) {
  acquire_lease_for_alice();
  handle_event({kRobot, 2, Connected{}});
  for (const bool has_status_of_copy : {false, true}) {
    if (has_status_of_copy) {
      receive_message(kRobot, LeaseStatus{.identity = {InstanceId{5}}});
      EXPECT_THAT(robot_side.list_messages<Command>(), IsEmpty());
    }
    LeaseRequest request = make_renewal();
    request.instance = InstanceId{5};
    receive_message(kAlice, request);
    const LeaseRequest forwarded = robot_side.list_messages<LeaseRequest>().at(0);
    EXPECT_EQ(forwarded.lease_id, LeaseId{});
    EXPECT_EQ(forwarded.instance, InstanceId{});
    receive_message(kAlice, Command{kLeaseId});
    EXPECT_THAT(robot_side.list_messages<Command>(), IsEmpty());
  }
}

TEST_F(RelayTest, DropsCommandsOfSupervisorForAnotherInstanceOrAgainstSupervisor) {
  for (const LeaseStatus& status :
       {LeaseStatus{.identity = {InstanceId{5}}}, LeaseStatus{.lease_id = kLeaseId,
                                                  .remaining_time = 3s,
                                                  .is_supervisor = true,
                                                  .operator_name = "sam"}}) {
    receive_message(kRobot, status);
    receive_message(kSupervisor, make_acquisition(LeaseId{8}));
    receive_message(kSupervisor, Command{LeaseId{8}});
    EXPECT_THAT(robot_side.list_messages<Command>(), IsEmpty());
  }
}

TEST_F(RelayTest, LimitsRequestsOfWaitingOperatorButNotThoseThatChangeLease) {
  acquire_lease_for_alice();
  std::size_t forwarded_count = 0;
  for (int index = 0; index < 1000; ++index) {
    receive_message(kBob, make_acquisition(LeaseId{8}));
    forwarded_count += robot_side.sent.size();
  }
  EXPECT_LE(forwarded_count, 10);
  for (const auto& [peer, lease_id] : {std::pair{kAlice, kLeaseId}, {kSupervisor, LeaseId{9}}}) {
    receive_message(peer, make_acquisition(lease_id));
    EXPECT_EQ(robot_side.list_messages<LeaseRequest>().at(0).lease_id, lease_id);
  }
}

TEST_F(RelayTest, LimitsLeaseChangesOfRobotAcrossItsConnections) {
  for (std::uint64_t index = 2; index < 1000; ++index) {
    handle_event({kRobot, index, Connected{}});
    receive_message(kRobot, kAliceHoldsLease);
  }
  const auto is_change = [](const Event& event) {
    return std::holds_alternative<LeaseChange>(event.detail);
  };
  EXPECT_LE(std::ranges::count_if(host.events, is_change), 60);
  robot_side.now += 1s;
  receive_message(kRobot, kAliceHoldsLease);
  EXPECT_EQ(robot_relay.get_lease_holder(kRobot), "alice");
}

TEST_F(RelayTest, KeepsNoBatchForFullOperatorLink) {
  acquire_lease_for_alice();
  receive_slices({0, 1, 2});
  clear_records();
  operator_side.is_refusing = true;
  for (std::uint64_t sequence = 3; sequence <= 300; sequence += 3) {
    receive_slices({sequence, sequence + 1, sequence + 2}, Priority::normal);
  }
  operator_side.is_refusing = false;
  handle_event({kAlice, 1, Writable{}});
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

}  // namespace
}  // namespace mpdgram::takeover
