#include "reconcile/reconciler_fixture.h"

namespace mpdgram::reconcile {
namespace {

/// The gateway has relayed the robot's datagrams 10 to 50 as 100 to 140, and has learned nothing.
class RelayResolverTest : public ReconcilerTest {
 protected:
  void write_logs(bool is_only_copy, const PublicKey& gateway_of_operator = kOpened.gateway_key) {
    write_segment(Role::robot, {make_range(RangeKind::sent, 0, 50, 7)});
    ConnectionOpenedRecord operator_leg = kOpened;
    operator_leg.robot_key.bytes[0] ^= std::byte{0x80};
    operator_leg.gateway_key = gateway_of_operator;
    const RelayedRange range{{get_key_prefix(kOpened.robot_key), kOpened.epoch, 10},
                             {get_key_prefix(operator_leg.robot_key), kOpened.epoch, 100},
                             is_only_copy,
                             40};
    SimulatedRun gateway{make_config(Role::gateway), gateway_keys};
    ASSERT_TRUE(gateway.commit_batch(
        {.opened = gateway_connections, .events = {encode_relayed_range(range)}}));
    log::SegmentWriter operator_log{
        {.state_directory = directory.get_path() / "operator", .role = Role::robot}};
    ASSERT_TRUE(operator_log.commit_batch(
        {}, {.opened = {operator_leg},
             .ranges = {make_range(operator_kind, 0, 110), make_range(RangeKind::gap, 110, 120)},
             .closed = {{kOpened.connection_id, ResetReason::timeout, 130}}}));
  }

  /// Omits the findings about the operator's own leg.
  std::vector<std::string> resolve_uplink() {
    std::vector<std::string> uplink;
    for (std::size_t index = 0; const std::string& description : resolve_ranges()) {
      if (findings[index++].sender == Role::robot) {
        uplink.push_back(description);
      }
    }
    expect_open_ends(expected_open_ends);
    return uplink;
  }

  std::vector<ConnectionOpenedRecord> gateway_connections{kOpened};
  RangeKind operator_kind = RangeKind::delivered;
  std::vector<PublicKey> gateway_keys{kOpened.gateway_key};
  /// The gateway's log lacks the operator's connection.
  std::vector<std::string> expected_open_ends{"130- not_delivered"};
};

TEST_F(RelayResolverTest, ResolvesFromOperatorLog) {
  write_logs(/*is_only_copy=*/true);
  EXPECT_THAT(resolve_uplink(),
              testing::ElementsAre("0-10 indeterminate", "10-20 delivered", "20-30 not_delivered",
                                   "30-40 indeterminate", "40-50 not_delivered"));
  EXPECT_EQ(findings.back().range.first_send_id, 47);
  EXPECT_EQ(counts[static_cast<std::size_t>(Resolution::indeterminate)], 20);
}

TEST_F(RelayResolverTest, IsForwardedIfOperatorSentItToPlainSocket) {
  operator_kind = RangeKind::forwarded;
  write_logs(/*is_only_copy=*/true);
  EXPECT_THAT(resolve_uplink(),
              testing::ElementsAre("0-10 indeterminate", "10-20 forwarded", "20-30 not_delivered",
                                   "30-40 indeterminate", "40-50 not_delivered"));
}

TEST_F(RelayResolverTest, ProvesNoLossIfApplicationOfGatewayMayHaveCopy) {
  write_logs(/*is_only_copy=*/false);
  EXPECT_THAT(resolve_uplink(),
              testing::ElementsAre("0-10 indeterminate", "10-20 delivered", "20-50 indeterminate"));
}

TEST_F(RelayResolverTest, IgnoresLinkToOtherGatewayWithSameEpoch) {
  PublicKey other_key = kOpened.gateway_key;
  other_key.bytes[0] ^= std::byte{0x80};
  write_logs(/*is_only_copy=*/true, other_key);
  expected_open_ends = {};
  EXPECT_THAT(resolve_uplink(), testing::ElementsAre("0-50 indeterminate"));
}

TEST_F(RelayResolverTest, ResolvesIfLegsUseDifferentKeysOfOneGateway) {
  ConnectionOpenedRecord& other = gateway_connections.emplace_back(log::make_opened_record(2));
  other.gateway_key.bytes[0] ^= std::byte{0x80};
  write_logs(/*is_only_copy=*/false, other.gateway_key);
  EXPECT_THAT(resolve_uplink(),
              testing::ElementsAre("0-10 indeterminate", "10-20 delivered", "20-50 indeterminate"));
}

TEST_F(RelayResolverTest, ResolvesFromArchiveIfOperatorUsesPreviousKeyOnAnotherWorker) {
  gateway_keys.emplace_back(kOpened.gateway_key).bytes[0] ^= std::byte{0x80};
  write_logs(/*is_only_copy=*/false, gateway_keys.back());
  rename(make_config(Role::gateway).state_directory / log::kLogDirectoryName,
         directory.get_path() / "archive");
  EXPECT_THAT(resolve_uplink(),
              testing::ElementsAre("0-10 indeterminate", "10-20 delivered", "20-50 indeterminate"));
}

}  // namespace
}  // namespace mpdgram::reconcile
