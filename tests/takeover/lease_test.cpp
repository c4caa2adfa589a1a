#include "takeover/lease/lease.h"

#include "takeover/lease/lease_server.h"
#include "takeover/offline_robot.h"
#include "takeover/operator/lease_client.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

constexpr RobotIdentity kIdentity{InstanceId{11}, InstallationId{21}};

LeaseRequest make_request(std::uint64_t lease_id, std::string_view name,
                          LeaseAction action = LeaseAction::acquire) {
  return {.lease_id = LeaseId{lease_id},
          .action = action,
          .instance = kIdentity.instance,
          .is_supervisor = name.starts_with("supervisor"),
          .name = name};
}

const LeaseRequest kAliceRequest = make_request(1, "alice");
const LeaseRequest kAliceRelease = make_request(1, "alice", LeaseAction::release);
const LeaseRequest kAliceRenewal = make_request(1, "alice", LeaseAction::renew);
const LeaseRequest kSupervisorRequest = make_request(3, "supervisor-1");
const LeaseRequest kBobRequest = make_request(2, "bob");

class LeaseTest : public testing::Test {
 protected:
  /// Returns the holder after `request`, which arrives at once at `kStart + time`. By default it
  /// names the current term.
  std::string apply_request(Duration time, LeaseRequest request,
                            std::optional<std::uint32_t> term = {}) {
    request.term = term.value_or(lease.get_status(kStart + time).term);
    lease.handle_request(kStart + time, kStart + time, request);
    const LeaseStatus status = lease.get_status(kStart + time);
    return std::string{status.is_held() ? status.operator_name : ""};
  }

  Lease lease{kIdentity, 3s};
};

TEST_F(LeaseTest, ExcludesSecondOperatorUntilExpiry) {
  EXPECT_EQ(apply_request(0s, kAliceRequest), "alice");
  EXPECT_EQ(apply_request(2s, kAliceRequest), "alice");
  EXPECT_EQ(apply_request(5s - 1ns, kBobRequest), "alice");
  EXPECT_EQ(apply_request(5s, kBobRequest), "bob");
  EXPECT_FALSE(lease.admit_command(kStart + 5s, {kAliceRequest.lease_id}));
}

TEST_F(LeaseTest, ExcludesSecondLeaseIdOfSameOperator) {
  apply_request(0s, kAliceRequest);
  apply_request(1s, make_request(9, "alice"));
  EXPECT_TRUE(lease.admit_command(kStart + 1s, {kAliceRequest.lease_id}));
  EXPECT_FALSE(lease.is_held(kStart + 3s));
}

TEST_F(LeaseTest, SupervisorPreemptsLeaseThatItHasNotSeenButNeverRegainsItsOwn) {
  EXPECT_EQ(apply_request(0s, kAliceRequest, 0), "alice");
  EXPECT_EQ(apply_request(1ms, kSupervisorRequest, 0), "supervisor-1");
  EXPECT_EQ(apply_request(2ms, make_request(3, "supervisor-1", LeaseAction::release)), "");
  EXPECT_EQ(apply_request(3ms, kBobRequest), "bob");
  EXPECT_EQ(apply_request(4ms, kSupervisorRequest, 0), "bob");
  EXPECT_EQ(apply_request(4ms, kSupervisorRequest, 1), "bob");
}

TEST_F(LeaseTest, OnlyHolderCanRelease) {
  apply_request(0s, kAliceRequest);
  EXPECT_EQ(apply_request(1s, make_request(1, "bob", LeaseAction::release)), "alice");
  EXPECT_EQ(apply_request(1s, kAliceRelease), "");
}

TEST_F(LeaseTest, IgnoresRequestThatArrivesAfterRelease) {
  apply_request(0s, kAliceRequest);
  apply_request(1s, kAliceRelease);
  EXPECT_EQ(apply_request(1s, kAliceRequest, 0), "");
  EXPECT_EQ(apply_request(1s, kAliceRenewal), "");
}

TEST_F(LeaseTest, PreemptionOutlastsSupervisor) {
  apply_request(0s, kAliceRequest);
  apply_request(1s, kSupervisorRequest);
  apply_request(1s, make_request(3, "supervisor-1", LeaseAction::release));
  EXPECT_EQ(apply_request(1s, kAliceRenewal), "");
  EXPECT_EQ(apply_request(1s, kAliceRequest, 0), "");
  EXPECT_EQ(lease.get_status(kStart + 1s).operator_name, "supervisor-1");
  EXPECT_EQ(lease.get_stored_lease(kStart), std::nullopt);
}

TEST_F(LeaseTest, RenewsExpiredLeaseUnlessAnotherLeaseIdHasHeldIt) {
  apply_request(0s, kAliceRequest);
  EXPECT_EQ(apply_request(10s, kAliceRenewal), "alice");
  apply_request(20s, kBobRequest);
  EXPECT_EQ(apply_request(30s, kAliceRenewal), "");
}

TEST_F(LeaseTest, LatestHolderComesFirstAfterOutageOfRobot) {
  apply_request(0s, kSupervisorRequest);
  lease.handle_reconnect(kStart + 10s);
  EXPECT_EQ(apply_request(10s, kBobRequest), "");
  EXPECT_EQ(apply_request(11s, kBobRequest), "bob");
}

TEST_F(LeaseTest, NextProcessContinuesOnlyLatestLease) {
  apply_request(0s, kAliceRequest);
  apply_request(1s, kSupervisorRequest);
  const StoredLease stored = lease.get_stored_lease(kStart).value();
  lease = {kIdentity, 3s};
  EXPECT_EQ(apply_request(2s, kAliceRenewal), "");
  lease.restore_lease(kStart + 2s, stored);
  EXPECT_TRUE(lease.admit_command(kStart + 2s, {kSupervisorRequest.lease_id}));
  EXPECT_EQ(apply_request(2s, kBobRequest), "supervisor-1");
  EXPECT_EQ(apply_request(9s, kAliceRenewal), "");
}

TEST_F(LeaseTest, NextProcessDoesNotReviveLeaseWithinRoundingOfExpiry) {
  apply_request(1ms, kAliceRequest);
  const StoredLease stored = lease.get_stored_lease(kStart + 3010ms).value();
  lease = {kIdentity, 3s};
  lease.restore_lease(kStart + 3020ms, stored);
  EXPECT_FALSE(lease.is_held(kStart + 3020ms));
}

TEST_F(LeaseTest, NextProcessDoesNotProlongLease) {
  apply_request(0s, kAliceRequest);
  const StoredLease stored = lease.get_stored_lease(kStart).value();
  lease = {kIdentity, 3s};
  lease.restore_lease(kStart + 2s, stored);
  EXPECT_TRUE(lease.is_held(kStart + 3s - 1ns));
  EXPECT_FALSE(lease.is_held(kStart + 3250ms));
  EXPECT_EQ(apply_request(10s, kAliceRenewal), "alice");
}

TEST_F(LeaseTest, ReleaseWaitsForEarlierCommand) {
  apply_request(0s, kAliceRequest);
  LeaseRequest release = kAliceRelease;
  release.command_count = 1;
  EXPECT_EQ(apply_request(1s, release), "alice");
  lease.handle_request(kStart + 1s, kStart + 1s, release, 1);
  EXPECT_FALSE(lease.is_held(kStart + 1s));
}

TEST_F(LeaseTest, RunsFromSendTimeOfRequest) {
  lease.handle_request(kStart + 400ms, kStart, kAliceRequest);
  EXPECT_EQ(lease.get_status(kStart + 400ms).remaining_time, 2600ms);
}

TEST_F(LeaseTest, AcceptsNeitherQueryNorRequestForAnotherInstance) {
  EXPECT_EQ(apply_request(0s, make_request(1, "alice", LeaseAction::query)), "");
  LeaseRequest request = kAliceRequest;
  request.instance = InstanceId{12};
  EXPECT_EQ(apply_request(0s, request), "");
}

TEST_F(LeaseTest, SupervisorPreemptsOperatorButNoSupervisor) {
  apply_request(0s, kAliceRequest);
  EXPECT_EQ(apply_request(1s, make_request(3, "supervisor-1", LeaseAction::query)), "alice");
  EXPECT_EQ(apply_request(1s, make_request(3, "supervisor-1")), "supervisor-1");
  EXPECT_FALSE(lease.admit_command(kStart + 1s, {kAliceRequest.lease_id}));
  EXPECT_EQ(apply_request(1s, kAliceRequest), "supervisor-1");
  EXPECT_EQ(apply_request(1s, make_request(4, "supervisor-2")), "supervisor-1");
}

const LeaseStatus kHeldByAlice{
    .lease_id = kAliceRequest.lease_id, .remaining_time = 3s, .operator_name = "alice"};
const LeaseStatus kHeldByBob{
    .lease_id = kBobRequest.lease_id, .remaining_time = 3s, .operator_name = "bob"};

TEST(LeaseViewTest, ReportsEachChangeOfLeaseIdOnce) {
  std::vector<std::string> holders;
  FakeHost host;
  LeaseView view{host, "r1",
                 [&](const LeaseChange& change) { holders.push_back(change.operator_name); }};
  LeaseStatus second_lease_id = kHeldByAlice;
  second_lease_id.lease_id = LeaseId{9};
  for (const LeaseStatus& status :
       {LeaseStatus{}, kHeldByAlice, kHeldByAlice, second_lease_id, kHeldByBob}) {
    view.apply_status(kStart, status);
  }
  EXPECT_FALSE(view.expire_lease(kStart + 2s));
  EXPECT_TRUE(view.expire_lease(kStart + 3s));
  EXPECT_THAT(holders, ElementsAre("alice", "alice", "bob", ""));
}

class LeaseEndTest : public LeaseTest {
 protected:
  /// Shows the view the status at `kStart + time`, whose stated send time is `error` too early.
  void show_status(Duration time, Duration error = {}) {
    LeaseStatus status = lease.get_status(kStart + time);
    status.lease_id = withholds_lease_id ? LeaseId{} : status.lease_id;
    view.apply_status(kStart + time - error, status);
  }

  bool withholds_lease_id = false;
  std::vector<std::string> details;
  FakeHost host;
  LeaseView view{host, "r1", [](const LeaseChange& /*change*/) {},
                 [this](const EventRecord& record) { details.push_back(record.detail); }};
};

TEST_F(LeaseEndTest, ExpiryWithinRoundingOfRemainingTimeIsNoRelease) {
  apply_request(0s, kAliceRequest);
  show_status(900us);
  show_status(3s);
  EXPECT_THAT(details, ElementsAre("acquired", "expired"));
}

TEST_F(LeaseEndTest, ExpiryWithEarlySendTimeIsNoRelease) {
  apply_request(0s, kAliceRequest);
  show_status(0s);
  show_status(3s, 200ms);
  EXPECT_THAT(details, ElementsAre("acquired", "expired"));
}

TEST_F(LeaseEndTest, ExpiryIsNoReleaseIfNextOperatorAcquiresAtOnce) {
  apply_request(0s, kAliceRequest);
  show_status(0s);
  apply_request(3s, kBobRequest);
  show_status(3s, 20ms);
  EXPECT_THAT(details, ElementsAre("acquired", "expired", "acquired"));
}

TEST_F(LeaseEndTest, WaitingOperatorDistinguishesExpiryFromRelease) {
  withholds_lease_id = true;
  apply_request(0s, kAliceRequest);
  show_status(0s);
  show_status(3s, 20ms);
  apply_request(4s, kBobRequest);
  show_status(4s);
  apply_request(5s, make_request(2, "bob", LeaseAction::release));
  show_status(5s);
  EXPECT_THAT(details, ElementsAre("acquired", "expired", "acquired", "released"));
}

TEST_F(LeaseEndTest, ReleaseAndPreemptionJustBeforeExpiryAreNoExpiry) {
  apply_request(0s, kAliceRequest);
  show_status(0s);
  apply_request(3s - 1ms, kAliceRelease);
  show_status(3s - 1ms);
  apply_request(4s, kBobRequest);
  show_status(4s);
  apply_request(7s - 1ms, kSupervisorRequest);
  show_status(7s - 1ms);
  EXPECT_THAT(details, ElementsAre("acquired", "released", "acquired", "preempted", "acquired"));
}

TEST_F(LeaseEndTest, ReleaseJustBeforeNextAcquisitionIsNoExpiry) {
  withholds_lease_id = true;
  apply_request(0s, kAliceRequest);
  show_status(0s);
  apply_request(3s - 2ms, kAliceRelease);
  apply_request(3s - 1ms, kSupervisorRequest);
  show_status(3s - 1ms);
  EXPECT_THAT(details, ElementsAre("acquired", "released", "acquired"));
}

TEST_F(LeaseEndTest, ExpiryBeforeSupervisorArrivesIsNoPreemption) {
  apply_request(0s, kAliceRequest);
  show_status(0s);
  apply_request(3s, kSupervisorRequest);
  show_status(3s, 20ms);
  EXPECT_THAT(details, ElementsAre("acquired", "expired", "acquired"));
}

TEST_F(LeaseEndTest, LostStatusesCauseNoExpiry) {
  apply_request(0s, kAliceRequest);
  show_status(0s);
  apply_request(2s, kAliceRenewal);
  EXPECT_TRUE(view.expire_lease(kStart + 3s));
  show_status(4s);
  apply_request(4s, kAliceRelease);
  EXPECT_TRUE(view.expire_lease(kStart + 5s));
  EXPECT_THAT(details, ElementsAre("acquired"));
  show_status(6s);
  EXPECT_THAT(details, ElementsAre("acquired", "released"));
}

TEST_F(LeaseEndTest, RenewalAfterUnseenExpiryShowsIt) {
  apply_request(0s, kAliceRequest);
  show_status(0s);
  apply_request(4s, kAliceRenewal);
  show_status(4s);
  EXPECT_THAT(details, ElementsAre("acquired", "expired", "acquired"));
}

TEST_F(LeaseEndTest, ReasonIsUnknownIfAnotherLeaseHasEndedSince) {
  apply_request(0s, kAliceRequest);
  show_status(0s);
  apply_request(1s, kSupervisorRequest);
  show_status(5s);
  EXPECT_THAT(details, ElementsAre("acquired", "ended"));
}

TEST(LeaseServerTest, ReportsExpiryWhileNoProcessRanOnce) {
  TimePoint now = kStart;
  OfflineRobot robot{now};
  FakeHost host;
  std::optional stored_lease{StoredLease{kAliceRequest.lease_id, "alice", false, now + 3s}};
  const auto run_process = [&] {
    LeaseServer server{{.previous_lease = stored_lease,
                        .store_lease = [&](const auto& stored) { stored_lease = stored; }},
                       robot.get_endpoint(),
                       host};
    server.handle_tick(now);
    return std::exchange(host.log, {});
  };

  EXPECT_EQ(run_process(), "robot: operator alice acquired the lease\n");
  now += 4s;
  EXPECT_EQ(run_process(), "robot: operator alice lost the lease, which expired\n");
  EXPECT_EQ(run_process(), "");
}

class LeaseClientTest : public testing::Test {
 protected:
  FakeHost host;
  LeaseView view{host, "r1", [](const LeaseChange& /*change*/) {}};
  std::string failure;
  LeaseClient client{host, kAliceRequest.lease_id, view, kStart + 5s, failure};
};

TEST_F(LeaseClientTest, FailsWithBlockingReasonAtAcquireDeadline) {
  client.handle_status(kStart, kStart, kHeldByBob);
  client.handle_tick(kStart + 4s, "held");
  EXPECT_FALSE(client.is_finished());
  client.handle_tick(kStart + 5s, "held");
  EXPECT_EQ(failure, "cannot take over r1: held");
  EXPECT_TRUE(client.is_finished());
}

TEST_F(LeaseClientTest, ReacquiresLeaseAfterOutageOfAnyLength) {
  client.handle_status(kStart, kStart, kHeldByAlice);
  client.handle_tick(kStart + 3s, "silent");
  EXPECT_FALSE(client.is_holder());
  client.handle_tick(kStart + 1h, "silent");
  client.handle_status(kStart + 1h, kStart + 1h, kHeldByAlice);
  EXPECT_TRUE(client.is_holder());
}

TEST_F(LeaseClientTest, ExpiryEndsTheTakeoverOfAHostThatDoesNotResume) {
  host.resumes_lease = false;
  client.handle_status(kStart, kStart, kHeldByAlice);
  // As after a pause of the process, no tick precedes this status.
  client.handle_status(kStart + 10s, kStart + 10s, kHeldByAlice);
  EXPECT_TRUE(client.is_finished());
  EXPECT_THAT(failure, testing::HasSubstr("the lease has expired"));
}

TEST_F(LeaseClientTest, HoldsNoLeaseThatHasExpiredInTransit) {
  client.handle_status(kStart + kHeldByAlice.remaining_time, kStart, kHeldByAlice);
  EXPECT_FALSE(client.is_holder());
  EXPECT_FALSE(client.is_finished());
}

TEST_F(LeaseClientTest, FailsIfLeasePassesToAnotherOperator) {
  client.handle_status(kStart, kStart, kHeldByAlice);
  client.handle_status(kStart + 9s, kStart + 9s, kHeldByBob);
  EXPECT_TRUE(client.is_finished());
  EXPECT_THAT(failure, HasSubstr("passed to operator bob"));
}

TEST_F(LeaseClientTest, ReportsRenameIfGatewayWithholdsLeaseIdOfSameTerm) {
  LeaseStatus status = kHeldByAlice;
  client.handle_status(kStart, kStart, status);
  status.lease_id = {};
  client.handle_status(kStart, kStart, status);
  EXPECT_THAT(failure, HasSubstr("a gateway has another name"));
}

TEST_F(LeaseClientTest, ReportsNoRenameForLaterTermOfSameName) {
  LeaseStatus status = kHeldByAlice;
  client.handle_status(kStart, kStart, status);
  status.lease_id = {};
  ++status.term;
  client.handle_status(kStart + 9s, kStart + 9s, status);
  EXPECT_THAT(failure, HasSubstr("passed to operator alice"));
}

TEST_F(LeaseClientTest, FailsIfSupervisorHasComeAndGone) {
  client.handle_status(kStart, kStart, kHeldByAlice);
  client.handle_tick(kStart + 3s, "silent");
  EXPECT_EQ(client.get_action(), LeaseAction::renew);
  client.handle_status(kStart + 9s, kStart + 9s, {.is_supervisor = true, .operator_name = "sue"});
  EXPECT_THAT(failure, HasSubstr("was taken by supervisor sue"));
}

TEST_F(LeaseClientTest, RepeatsReleaseUntilRobotConfirms) {
  client.handle_status(kStart, kStart, kHeldByAlice);
  client.release_lease(kStart, kStart);
  client.handle_status(kStart, kStart, kHeldByAlice);
  EXPECT_FALSE(client.is_holder());
  EXPECT_EQ(client.get_action(), LeaseAction::release);
  client.handle_status(kStart, kStart, {});
  EXPECT_TRUE(client.is_finished());
  EXPECT_EQ(failure, "");
}

TEST_F(LeaseClientTest, StatusFromBeforeAcquisitionConfirmsNoRelease) {
  LeaseStatus status = kHeldByBob;
  status.closed_lease_digest = 0;
  client.start_acquiring();
  client.release_lease(kStart, kStart);
  client.handle_status(kStart, kStart, status);
  EXPECT_FALSE(client.is_finished());
  status.closed_lease_digest = get_lease_id_digest(kAliceRequest.lease_id);
  client.handle_status(kStart, kStart, status);
  EXPECT_FALSE(client.needs_requests());
}

}  // namespace
}  // namespace mpdgram::takeover
