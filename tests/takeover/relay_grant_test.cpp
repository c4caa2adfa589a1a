// The relay and the holders of grants.

#include "takeover/relay_fixture.h"

namespace mpdgram::takeover {
namespace {

/// Two keys with the name of the enrolled kAlice.
constexpr PeerId kFirstPage{6};
constexpr PeerId kSecondPage{7};

class RelayGrantTest : public RelayTest {
 protected:
  RelayGrantTest() {
    operator_side.grants[kFirstPage] =
        operator_side.grants[kSecondPage] = {"alice", PeerRole::operator_station, {"r1"}};
  }

  void renew_grant(PeerRole role, const std::string& pattern) {
    EXPECT_CALL(operator_side, renew_grant).WillOnce([&](PeerId peer, Payload /*credential*/) {
      operator_side.grants[peer] = {"alice", role, {pattern}};
      return GrantError::none;
    });
    receive_message(kFirstPage, GrantRenewal{5});
    EXPECT_EQ(operator_side.list_messages<GrantAnswer>().at(0).version, 5);
  }
  void grant_lease_to_first_page() {
    receive_message(kFirstPage, make_acquisition());
    receive_message(kRobot, kAliceHoldsLease);
  }
  [[nodiscard]] bool is_command_forwarded(PeerId peer) {
    receive_message(peer, Command{.lease_id = kLeaseId, .payload = to_payload("drive")});
    return !robot_side.list_messages<Command>().empty();
  }
  [[nodiscard]] bool is_uplink_forwarded() {
    receive_uplink(kRobot, "frame");
    return !operator_side.sent.empty();
  }
};

TEST_F(RelayGrantTest, RobotLearnsNameAndRoleOfGrant) {
  operator_side.grants[kFirstPage].role = PeerRole::supervisor;
  receive_message(kFirstPage, make_acquisition());
  const auto request = robot_side.list_messages<LeaseRequest>().at(0);
  EXPECT_EQ(request.name, "alice");
  EXPECT_TRUE(request.is_supervisor);
}

TEST_F(RelayGrantTest, AnswerOutsideGrantDoesNotRevealWhetherRobotExists) {
  for (const char* name : {"r2", "absent"}) {
    receive_message(kFirstPage, LeaseRequest{.name = name, .is_observing = true});
    const auto answer = operator_side.list_messages<GatewayAnswer>().at(0);
    EXPECT_EQ(answer.progress, RequestProgress::not_permitted);
    EXPECT_TRUE(answer.is_outside_grant);
    EXPECT_THAT(robot_side.sent, IsEmpty());
  }
}

TEST_F(RelayGrantTest, HolderWhoseGrantHasEndedMayDoNothing) {
  operator_side.grants.clear();
  receive_message(kFirstPage, make_acquisition());
  EXPECT_THAT(robot_side.sent, IsEmpty());
}

TEST_F(RelayGrantTest, OtherKeysWithHoldersNameLearnNoLeaseIdAndDisturbNothing) {
  grant_lease_to_first_page();
  receive_message(kSecondPage, make_acquisition(LeaseId{8}));
  receive_message(kAlice, make_acquisition(LeaseId{9}));
  receive_message(kRobot, kAliceHoldsLease);
  ASSERT_EQ(operator_side.sent.size(), 3);
  for (const SentDatagram& sent : operator_side.sent) {
    const auto status = sent.decode_relayed<LeaseStatus>();
    EXPECT_EQ(status.lease_id, sent.peer == kFirstPage ? kLeaseId : LeaseId{});
    EXPECT_EQ(status.lease_id_digest, sent.peer == kFirstPage ? 0 : get_lease_id_digest(kLeaseId));
  }
  EXPECT_TRUE(is_command_forwarded(kFirstPage));
  EXPECT_FALSE(is_command_forwarded(kSecondPage));
  ASSERT_TRUE(is_uplink_forwarded());
  EXPECT_EQ(operator_side.sent.at(0).peer, kFirstPage);
}

TEST_F(RelayGrantTest, RenewalWithSameOrMoreRightsInterruptsNothing) {
  grant_lease_to_first_page();
  renew_grant(PeerRole::supervisor, "r*");
  EXPECT_TRUE(is_command_forwarded(kFirstPage));
  EXPECT_TRUE(is_uplink_forwarded());
}

TEST_F(RelayGrantTest, RenewalAsObserverStopsCommandsAtOnce) {
  grant_lease_to_first_page();
  renew_grant(PeerRole::observer, "r1");
  EXPECT_FALSE(is_command_forwarded(kFirstPage));
}

TEST_F(RelayGrantTest, RenewalForOtherRobotsEndsActiveAndParkedSubscriptions) {
  operator_side.grants[kFirstPage].robot_patterns = {"*"};
  receive_message(kFirstPage, LeaseRequest{.name = "r2", .is_observing = true});
  grant_lease_to_first_page();
  renew_grant(PeerRole::operator_station, "r3");
  EXPECT_FALSE(is_uplink_forwarded());
  receive_message(kRobot, kAliceHoldsLease);
  EXPECT_THAT(operator_side.sent, IsEmpty());
  handle_event({kOtherRobot, 1, Connected{}});
  run_workers();
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(RelayGrantTest, NothingLeavesForRobotOutsideGrantWhateverIsStillSubscribed) {
  receive_message(kFirstPage,
                  LeaseRequest{.name = "r1", .read_channels = {2}, .is_observing = true});
  const LeaseStatus status{.observed_channels = {2}};
  receive_message(kRobot, status);
  ASSERT_TRUE(is_uplink_forwarded());
  operator_side.grants[kFirstPage].robot_patterns = {"r2"};
  EXPECT_FALSE(is_uplink_forwarded());
  receive_message(kRobot, status);
  EXPECT_THAT(operator_side.sent, IsEmpty());
}

TEST_F(RelayGrantTest, RateOfVerificationsIsLimited) {
  EXPECT_CALL(operator_side, renew_grant).Times(4);
  for (int count = 0; count < 100; ++count) {
    receive_message(kFirstPage, GrantRenewal{});
    receive_message(kAlice, GrantRenewal{});
    receive_message(kRobot, GrantRenewal{});
  }
}

}  // namespace
}  // namespace mpdgram::takeover
