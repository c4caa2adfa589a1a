#include "base/command_range.h"
#include "base/logged_send_id.h"
#include "log/file_size_limit.h"
#include "reconcile/reconciler_fixture.h"

namespace mpdgram::reconcile {
namespace {

/// The robot has logged 5 datagrams, and has then crashed.
class OpenEndTest : public ReconcilerTest {
 protected:
  void write_crashed_log(const std::vector<ConnectionClosedRecord>& closed = {}) {
    const auto path = write_segment(Role::robot, {make_range(RangeKind::sent, 0, 5)}, closed);
    std::filesystem::resize_file(path, std::filesystem::file_size(path) - log::kSegmentTrailerSize);
  }
};

TEST_F(OpenEndTest, IsNotDeliveredAfterCloseOfReceiver) {
  write_crashed_log();
  write_segment(Role::gateway, {make_range(RangeKind::gap, 0, 5)},
                {{kOpened.connection_id, ResetReason::timeout, 5}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 not_delivered"));
  expect_open_ends({"5- not_delivered"});
  EXPECT_EQ(counts, (ResolutionCounts{0, 0, 5}));
}

TEST_F(OpenEndTest, IsIndeterminateWithoutCloseOfReceiver) {
  write_crashed_log();
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 7)});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 delivered", "5-7 delivered"));
  expect_open_ends({"7- indeterminate"});
}

TEST_F(OpenEndTest, FollowsArrivalsThatReceiverCouldNotConfirm) {
  write_crashed_log();
  write_segment(Role::gateway,
                {make_range(RangeKind::delivered, 0, 5), make_range(RangeKind::delivered, 7, 8)},
                {{kOpened.connection_id, ResetReason::timeout, 10}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 delivered", "5-7 indeterminate",
                                                     "7-8 delivered", "8-10 indeterminate"));
  expect_open_ends({"10- not_delivered"});
}

TEST_F(OpenEndTest, FollowsFirstDatagramsThatNeitherEndHasLogged) {
  remove_trailer(write_segment(Role::robot, {}));
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 3, 5)});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-3 indeterminate", "3-5 delivered"));
  expect_open_ends({"5- indeterminate"});
}

TEST_F(OpenEndTest, FollowsConnectionThatOnlyReceiverHasLogged) {
  write_crashed_log();
  ++opened.epoch;
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 3)});
  EXPECT_THAT(resolve_ranges(), testing::UnorderedElementsAre("0-3 received", "0-5 indeterminate"));
  expect_open_ends({"5- indeterminate", "0- indeterminate", "3- indeterminate"});
}

TEST_F(OpenEndTest, CountsNoDatagramOfArchivedSegments) {
  remove(write_segment(Role::robot, {make_range(RangeKind::sent, 0, 500)}));
  opened.is_repeated = true;
  const auto path = write_segment(Role::robot, {});
  resize_file(path, file_size(path) - log::kSegmentTrailerSize);
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 100)},
                {{kOpened.connection_id, ResetReason::timeout, 500}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-100 received"));
  expect_open_ends({"500- not_delivered"});
}

TEST_F(OpenEndTest, FollowsCrashBetweenTwoSegmentsOnceSenderHasRestarted) {
  SimulatedRun run = start_run(Role::robot);
  ASSERT_TRUE(
      run.commit_batch({.opened = {opened}, .ranges = {make_range(RangeKind::sent, 0, 5)}}));
  const auto segment = log::find_segments(directory.get_path())->back();
  rename(segment, directory.get_path() / segment.filename());
  create_directory(segment.parent_path() / ".000.tmp");  // Fails the next segment.
  ASSERT_FALSE(run.commit_batch({.ranges = {make_range(RangeKind::sent, 5, 6)}}));
  run.crash();
  remove(segment.parent_path() / ".000.tmp");
  resolve_ranges();
  expect_open_ends({});
  start_run(Role::robot).stop();
  resolve_ranges();
  expect_open_ends({"5- indeterminate"});
}

TEST_F(OpenEndTest, IsAbsentIfSenderClosedBeforeItsCrash) {
  write_crashed_log({{kOpened.connection_id}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 indeterminate"));
  expect_open_ends({});
}

TEST_F(OpenEndTest, IsAbsentForIdleLinkThatGatewayNamesAsOperator) {
  write_crashed_log();
  opened.peer_name = "operator/alice";
  write_segment(Role::gateway, {}, {{kOpened.connection_id, ResetReason::timeout, 5}});
  resolve_ranges();
  expect_open_ends({});
}

TEST_F(OpenEndTest, IsAbsentForIdleLinkIfAnotherLinkHasTakeover) {
  write_crashed_log();
  opened.gateway_key.bytes[0] ^= std::byte{1};
  EventRecord pending = encode_pending_commands({1000, 1, 1000, 0});
  pending.connection_id = opened.connection_id;
  ASSERT_TRUE(
      log::SegmentWriter{{.state_directory = directory.get_path() / "archive"}}.commit_batch(
          {}, {.opened = {opened}, .events = {pending}}));
  resolve_ranges();
  expect_open_ends({});
}

TEST_F(ReconcilerTest, ListsDatagramsOfFailedCommitThatReceiverHasNotLogged) {
  write_segment(Role::robot, {make_range(RangeKind::sent, 0, 5)});
  opened.is_repeated = true;
  const auto second_path = write_segment(Role::robot, {make_range(RangeKind::sent, 9, 10)});
  write_segment(Role::robot, {make_range(RangeKind::sent, 10, 11)}, {{kOpened.connection_id}});
  write_segment(Role::gateway,
                {make_range(RangeKind::delivered, 0, 5), make_range(RangeKind::delivered, 9, 11)});
  EXPECT_THAT(resolve_ranges(),
              testing::ElementsAre("0-5 delivered", "5-9 indeterminate", "9-11 delivered"));

  remove(second_path);  // An archived segment may have their acknowledgements.
  EXPECT_THAT(resolve_ranges(),
              testing::ElementsAre("0-5 delivered", "9-10 received", "10-11 delivered"));
}

class FailedCommitTest : public ReconcilerTest {
 protected:
  /// Fails one commit for each datagram from `first` up to `end`, and one for `last_batch`.
  void fail_commits(SequenceNumber first, SequenceNumber end, const LogBatch& last_batch = {}) {
    const log::FileSizeLimit limit{0};
    for (SequenceNumber sequence = first; sequence < end; ++sequence) {
      EXPECT_FALSE(writer->commit_batch(
          {}, {.opened = sequence == 0 ? std::vector{kOpened} : decltype(LogBatch::opened){},
               .ranges = {make_range(RangeKind::sent, sequence, sequence + 1)}}));
    }
    EXPECT_FALSE(writer->commit_batch({}, last_batch));
  }

  std::optional<log::SegmentWriter> writer{make_config(Role::robot)};
};

TEST_F(FailedCommitTest, LastDatagramsOfConnectionHaveRows) {
  ASSERT_TRUE(writer->commit_batch(
      {}, {.opened = {kOpened}, .ranges = {make_range(RangeKind::sent, 0, 5)}}));
  fail_commits(5, 10);
  ASSERT_TRUE(writer->commit_batch({}, {.closed = {{kOpened.connection_id}}}));
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 6)},
                {{kOpened.connection_id, ResetReason::timeout, 6}});
  EXPECT_THAT(resolve_ranges(),
              testing::ElementsAre("0-6 delivered", "6-9 not_delivered", "9-10 not_delivered"));
}

TEST_F(FailedCommitTest, FirstDatagramsOfConnectionHaveRows) {
  fail_commits(0, 5);
  ASSERT_TRUE(writer->commit_batch({}, {.ranges = {make_range(RangeKind::sent, 5, 10)}}));
  EXPECT_THAT(resolve_ranges(),
              testing::ElementsAre("0-1 indeterminate", "1-4 indeterminate", "4-10 indeterminate"));
}

TEST_F(FailedCommitTest, DatagramsOfConnectionWithoutSuccessfulCommitHaveRows) {
  fail_commits(0, 5, {.closed = {{kOpened.connection_id}}});
  ASSERT_TRUE(writer->commit_batch({}, {}));
  EXPECT_THAT(resolve_ranges(),
              testing::ElementsAre("0-1 indeterminate", "1-4 indeterminate", "4-5 indeterminate"));
}

TEST_F(FailedCommitTest, DatagramsAfterLostCloseRecordHaveRows) {
  ASSERT_TRUE(writer->commit_batch(
      {}, {.opened = {kOpened}, .ranges = {make_range(RangeKind::sent, 0, 5)}}));
  fail_commits(5, 5, {.closed = {{kOpened.connection_id}}});
  ASSERT_TRUE(writer->commit_batch({}, {}));
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 20)});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 delivered", "5-20 delivered"));
  expect_open_ends({"20- indeterminate"});
}

TEST_F(FailedCommitTest, SendIdOfTwoClientsIsAmbiguous) {
  LogBatch batch;
  for (std::uint64_t sequence = 1; sequence < 7; ++sequence) {
    batch.ranges.push_back({kOpened.connection_id,
                            RangeKind::sent,
                            {},
                            sequence,
                            encode_logged_send_id({1 + sequence % 2, (sequence - 1) / 2}),
                            1});
  }
  fail_commits(0, 1, batch);
  ASSERT_TRUE(writer->commit_batch({}, {.closed = {{kOpened.connection_id}}}));
  resolve_ranges();
  ASSERT_THAT(findings, testing::SizeIs(testing::Gt(1)));
  for (const Finding& finding : findings) {
    EXPECT_EQ(finding.range.first_send_id.has_value(), finding.range.first_sequence == 0);
  }
}

TEST_F(FailedCommitTest, DatagramsHaveRowsIfDiskIsFullUntilExit) {
  ASSERT_TRUE(writer->commit_batch(
      {}, {.opened = {kOpened}, .ranges = {make_range(RangeKind::sent, 0, 5)}}));
  fail_commits(5, 10, {.closed = {{kOpened.connection_id}}});
  create_directory(make_config(Role::robot).state_directory / "log/.000.tmp");
  writer.reset();  // It can write a trailer, as on a full disk, but no new segment.
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 7)},
                {{kOpened.connection_id, ResetReason::timeout, 7}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 delivered", "5-7 delivered"));
  expect_open_ends({"7- not_delivered"});
}

TEST_F(FailedCommitTest, CommandsOfConnectionWithoutSuccessfulCommitHaveRows) {
  EventRecord pending = encode_pending_commands({1000, 1, 1000, 0});
  pending.connection_id = kOpened.connection_id;
  fail_commits(0, 0, {.opened = {kOpened}, .events = {pending}});
  fail_commits(
      0, 0,
      {.closed = {{kOpened.connection_id}}, .events = {encode_command_range({1, 1000, 0, 5, 0})}});
  ASSERT_TRUE(writer->commit_batch({}, {}));
  writer.reset();
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("1000-1005 indeterminate"));
}

}  // namespace
}  // namespace mpdgram::reconcile
