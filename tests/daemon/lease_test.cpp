#include "daemon/takeover/lease.h"

#include "daemon/support.h"
#include "daemon/takeover/lease_client.h"

namespace mpdgram::daemon {
namespace {

constexpr LeaseRequest kAliceRequest{SessionId{1}, false, "alice"};
constexpr LeaseRequest kAliceRelease{SessionId{1}, true, "alice"};
constexpr LeaseRequest kBobRequest{SessionId{2}, false, "bob"};

class LeaseTest : public testing::Test {
 protected:
  /// Returns the holder after `request`, which arrives at once at `kStart + time`.
  std::string apply_request(Duration time, const LeaseRequest& request) {
    lease.handle_request(kStart + time, kStart + time, request);
    return std::string{lease.get_status(kStart + time).operator_name};
  }

  Lease lease{3s};
};

TEST_F(LeaseTest, ExcludesSecondOperatorUntilExpiry) {
  EXPECT_EQ(apply_request(0s, kAliceRequest), "alice");
  EXPECT_EQ(apply_request(2s, kAliceRequest), "alice");
  EXPECT_EQ(apply_request(5s - 1ns, kBobRequest), "alice");
  EXPECT_EQ(apply_request(5s, kBobRequest), "bob");
  EXPECT_FALSE(lease.is_held_by(kStart + 5s, kAliceRequest.session));
}

TEST_F(LeaseTest, ExcludesSecondSessionOfSameOperator) {
  apply_request(0s, kAliceRequest);
  apply_request(1s, {SessionId{9}, false, "alice"});
  EXPECT_TRUE(lease.is_held_by(kStart + 1s, kAliceRequest.session));
  EXPECT_FALSE(lease.is_held(kStart + 3s));
}

TEST_F(LeaseTest, OnlyHolderCanRelease) {
  apply_request(0s, kAliceRequest);
  EXPECT_EQ(apply_request(1s, {kAliceRequest.session, true, "bob"}), "alice");
  EXPECT_EQ(apply_request(1s, kAliceRelease), "");
}

TEST_F(LeaseTest, IgnoresRequestThatArrivesAfterRelease) {
  apply_request(0s, kAliceRequest);
  apply_request(1s, kAliceRelease);
  EXPECT_EQ(apply_request(1s, kAliceRequest), "");
}

TEST_F(LeaseTest, RunsFromSendTimeOfRequest) {
  lease.handle_request(kStart + 400ms, kStart, kAliceRequest);
  EXPECT_EQ(lease.get_status(kStart + 400ms).remaining_time, 2600ms);
}

constexpr LeaseStatus kHeldByAlice{kAliceRequest.session, 3s, "alice"};
constexpr LeaseStatus kHeldByBob{kBobRequest.session, 3s, "bob"};

class LeaseClientTest : public testing::Test {
 protected:
  LeaseClient client{kAliceRequest.session, "r1", kStart + 5s};
};

TEST_F(LeaseClientTest, FailsWithNameOfHolderAtAcquireDeadline) {
  client.handle_status(kStart, kHeldByBob);
  client.handle_tick(kStart + 4s, "silent");
  EXPECT_FALSE(client.is_finished());
  client.handle_tick(kStart + 5s, "silent");
  EXPECT_EQ(get_error(client.get_result()), "cannot take over r1: operator bob holds its lease");
  EXPECT_FALSE(client.get_request());
}

TEST_F(LeaseClientTest, ReacquiresLeaseAfterOutageOfAnyLength) {
  client.handle_status(kStart, kHeldByAlice);
  client.handle_tick(kStart + 3s, "silent");
  EXPECT_FALSE(client.is_holder());
  client.handle_tick(kStart + 1h, "silent");
  client.handle_status(kStart + 1h, kHeldByAlice);
  EXPECT_TRUE(client.is_holder());
}

TEST_F(LeaseClientTest, FailsIfLeasePassesToAnotherOperator) {
  client.handle_status(kStart, kHeldByAlice);
  client.handle_status(kStart + 9s, kHeldByBob);
  EXPECT_TRUE(client.is_finished());
  EXPECT_THAT(get_error(client.get_result()), HasSubstr("passed to operator bob"));
}

TEST_F(LeaseClientTest, RepeatsReleaseUntilRobotConfirms) {
  client.handle_status(kStart, kHeldByAlice);
  client.release_lease(kStart);
  client.handle_status(kStart, kHeldByAlice);
  EXPECT_FALSE(client.is_holder());
  EXPECT_TRUE(client.get_request().value().is_release);
  client.handle_status(kStart, {});
  EXPECT_TRUE(client.is_finished());
  EXPECT_TRUE(client.get_result());
}

}  // namespace
}  // namespace mpdgram::daemon
