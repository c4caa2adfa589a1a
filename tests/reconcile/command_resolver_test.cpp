#include "base/logged_send_id.h"
#include "log/file_size_limit.h"
#include "reconcile/reconciler_fixture.h"

namespace mpdgram::reconcile {
namespace {

/// An operator's log has the commands 1003 and 1004 as pending, and its robot has got them and two
/// more.
class PendingCommandTest : public ReconcilerTest {
 protected:
  PendingCommandTest() {
    EventRecord pending = encode_pending_commands({1000, 1, 1003, 2});
    pending.connection_id = kOpened.connection_id;
    EXPECT_TRUE(operator_log->commit_batch({}, {.opened = {kOpened}, .events = {pending}}));
    log::SegmentWriter robot_log{
        {.state_directory = directory.get_path() / "driven", .role = Role::robot}};
    EXPECT_TRUE(robot_log.commit_batch(
        {}, {.events = {encode_settled_commands({RangeKind::delivered, 1000, 7})}}));
  }

  void close_operator_log(const std::vector<EventRecord>& events) {
    EXPECT_TRUE(
        operator_log->commit_batch({}, {.closed = {{kOpened.connection_id}}, .events = events}));
    operator_log.reset();
  }

  void fail_operator_commit(const LogBatch& batch) {
    const log::FileSizeLimit limit{0};
    EXPECT_FALSE(operator_log->commit_batch({}, batch));
  }

  std::optional<log::SegmentWriter> operator_log{make_config(Role::robot)};
};

TEST_F(PendingCommandTest, HaveRowsAlthoughTheirConnectionWasClosed) {
  close_operator_log({});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("1003-1007 delivered"));
}

TEST_F(PendingCommandTest, AreForwardedIfRobotSentThemToPlainSocket) {
  {
    log::SegmentWriter robot_log{
        {.state_directory = directory.get_path() / "driven", .role = Role::robot}};
    ASSERT_TRUE(robot_log.commit_batch(
        {}, {.events = {encode_settled_commands({RangeKind::forwarded, 1007, 2}),
                        encode_settled_commands({RangeKind::gap, 1008, 2})}}));
  }
  close_operator_log({});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("1003-1007 delivered", "1007-1009 forwarded",
                                                     "1009-1010 not_delivered"));
}

TEST_F(PendingCommandTest, HaveNoRowsIfRecordWithoutConnectionEndsThem) {
  close_operator_log({encode_pending_commands({1000, 0, 1007, 0})});
  EXPECT_THAT(resolve_ranges(), testing::IsEmpty());
}

TEST_F(PendingCommandTest, HaveRowIfFailedCommitHasLostUnknownOutcome) {
  {
    log::SegmentWriter robot_log{
        {.state_directory = directory.get_path() / "driven", .role = Role::robot}};
    ASSERT_TRUE(robot_log.commit_batch(
        {}, {.events = {encode_settled_commands({RangeKind::gap, 1007, 1})}}));
  }
  fail_operator_commit({.ranges = {make_range(RangeKind::sent, 0, 2, 50)},
                        .events = {encode_command_range({1, 1007, 51, 1})}});
  fail_operator_commit({.events = {encode_command_range({1, 1006, 50, 1})}});
  close_operator_log({encode_pending_commands({1000, 0, 1008, 0})});
  EXPECT_THAT(resolve_ranges(),
              testing::UnorderedElementsAre("1006-1007 delivered", "1007-1008 not_delivered"));
}

TEST_F(PendingCommandTest, HaveOneRowEachIfFailedCommitHasLostSomeTransmissions) {
  ASSERT_TRUE(operator_log->commit_batch({}, {.ranges = {make_range(RangeKind::sent, 0, 1, 50)}}));
  fail_operator_commit(
      {.ranges = {make_range(RangeKind::sent, 1, 3, 50)}, .closed = {{kOpened.connection_id}}});
  // This segment has no connection, and the latest PendingCommands include 1003 and 1004.
  ASSERT_TRUE(operator_log->commit_batch({}, {.events = {encode_command_range({1, 1002, 50, 3})}}));
  operator_log.reset();
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-1 indeterminate", "1002-1005 delivered",
                                                     "1005-1007 delivered"));
}

TEST_F(PendingCommandTest, AreOnlyReceivedAfterEndOfSnapshot) {
  const std::filesystem::path original_directory = make_config(Role::robot).state_directory;
  std::filesystem::copy(original_directory, directory.get_path() / "copy",
                        std::filesystem::copy_options::recursive);
  operator_log.reset();
  std::filesystem::remove_all(original_directory);
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 9)});

  EXPECT_THAT(resolve_ranges({.is_snapshot = true}),
              testing::ElementsAre("0-9 received", "1003-1007 received"));
  expect_open_ends({});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-9 delivered", "1003-1007 delivered"));
  expect_open_ends({"1007- indeterminate"});
}

TEST_F(PendingCommandTest, AreOnlyReceivedAfterLastGivenSegment) {
  operator_log.reset();  // Its connection is open, as at a rotation.
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("1003-1007 received"));
}

TEST_F(PendingCommandTest, AreOnlyReceivedAlthoughAnotherLinkHasMoreSegments) {
  operator_log.reset();
  opened.gateway_key.bytes[0] ^= std::byte{1};
  for (int count = 0; count < 2; ++count) {
    ++opened.epoch;
    log::SegmentWriter writer{{.state_directory = directory.get_path() / "gateway-1"}};
    ASSERT_TRUE(writer.commit_batch({}, {.opened = {opened}, .closed = {{opened.connection_id}}}));
  }
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("1003-1007 received"));
}

TEST_F(ReconcilerTest, UnknownCommandThatWasNeverTransmittedIsNotDelivered) {
  log::SegmentWriter writer{make_config(Role::robot)};
  ASSERT_TRUE(writer.commit_batch({}, {.opened = {kOpened},
                                       .ranges = {make_range(RangeKind::sent, 0, 2, 50)},
                                       .closed = {{kOpened.connection_id}}}));
  ASSERT_TRUE(writer.commit_batch({}, {.events = {encode_command_range({1, 1000, 50, 5})}}));
  ASSERT_TRUE(writer.commit_batch(
      {}, {.ranges = {{.kind = RangeKind::refused, .first_send_id = 52, .count = 9}}}));
  EXPECT_THAT(resolve_ranges(),
              testing::UnorderedElementsAre("1000-1002 indeterminate", "1002-1005 not_delivered"));
}

TEST_F(ReconcilerTest, RepeatedCommandRangeCausesNoSecondRow) {
  log::SegmentWriter writer{make_rotating_config(Role::robot)};
  const EventRecord commands = encode_command_range({1, 1000, 50, 5});
  ASSERT_TRUE(writer.commit_batch({}, {.opened = {kOpened}, .events = {commands}}));
  ASSERT_TRUE(writer.commit_batch(
      {}, {.ranges = {{.kind = RangeKind::refused, .first_send_id = 52, .count = 9}},
           .events = {commands}}));
  EXPECT_THAT(resolve_ranges(),
              testing::UnorderedElementsAre("1000-1002 indeterminate", "1002-1005 not_delivered"));
}

TEST_F(ReconcilerTest, CommandsHaveRowsAlthoughSegmentsSeparateTheirRecords) {
  log::SegmentWriter writer{make_rotating_config(Role::robot)};
  ASSERT_TRUE(writer.commit_batch(
      {}, {.opened = {kOpened}, .ranges = {make_range(RangeKind::sent, 0, 2, 50)}}));
  ASSERT_TRUE(writer.commit_batch({}, {.events = {encode_command_range({1, 1000, 50, 5})}}));
  ASSERT_TRUE(writer.commit_batch(
      {}, {.ranges = {{.kind = RangeKind::refused, .first_send_id = 52, .count = 9}}}));
  EXPECT_THAT(resolve_ranges(),
              testing::UnorderedElementsAre("1000-1002 indeterminate", "1002-1005 not_delivered"));
  EXPECT_EQ(log_index.segments.size(), 3);
}

EventRecord make_pending_record(const PendingCommands& commands) {
  EventRecord record = encode_pending_commands(commands);
  record.connection_id = kOpened.connection_id;
  return record;
}

TEST_F(ReconcilerTest, CommandsHaveRowsAlthoughTheirRecordFollowsCloseAndRotation) {
  const SendId logged_id = encode_logged_send_id({2, 0});
  // The first takeover has the same send identifiers.
  for (const std::uint64_t start : {std::uint64_t{1} << 40U, std::uint64_t{1000}}) {
    ++opened.epoch;
    log::SegmentWriter writer{make_rotating_config(Role::robot)};
    ASSERT_TRUE(writer.commit_batch(
        {}, {.opened = {opened},
             .ranges = {make_range(RangeKind::sent, 0, 2, std::uint64_t{logged_id})},
             .closed = {{opened.connection_id}},
             .events = {make_pending_record({start, 1, start + 2, 0})}}));
    if (start == 1000) {
      ASSERT_TRUE(writer.commit_batch(
          {}, {.events = {encode_command_range({1, start, 50, 2, logged_id})}}));
    }
  }
  EXPECT_THAT(resolve_ranges(),
              testing::ElementsAre("0-2 indeterminate", "1000-1002 indeterminate"));
}

TEST_F(ReconcilerTest, CommandsHaveRowsAlthoughLaterTakeoverSharesTheirSegment) {
  const SendId logged_id = encode_logged_send_id({2, 0});
  constexpr std::uint64_t kLaterStart = std::uint64_t{1} << 40U;
  log::SegmentWriter writer{make_rotating_config(Role::robot)};
  ASSERT_TRUE(writer.commit_batch(
      {}, {.opened = {kOpened},
           .ranges = {make_range(RangeKind::sent, 0, 2, std::uint64_t{logged_id})},
           .closed = {{kOpened.connection_id}},
           .events = {make_pending_record({1000, 1, 1002, 0}),
                      make_pending_record({kLaterStart, 1, kLaterStart, 0})}}));
  ASSERT_TRUE(
      writer.commit_batch({}, {.events = {encode_command_range({1, 1000, 50, 2, logged_id})}}));
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("1000-1002 indeterminate"));
}

TEST_F(ReconcilerTest, OnlyRunningTakeoverHasOpenEndAfterCrash) {
  constexpr std::uint64_t kLaterStart = std::uint64_t{1} << 40U;
  const auto state_directory = directory.get_path() / "operator";
  ASSERT_TRUE(
      log::SegmentWriter({.state_directory = state_directory, .role = Role::robot})
          .commit_batch(
              {}, {.opened = {kOpened},
                   .events = {make_pending_record({1000, 1, 1002, 2}),
                              make_pending_record({kLaterStart, 1, kLaterStart + 5, 0}),
                              make_pending_record({kLaterStart, 1, kLaterStart + 5, 0, true})}}));
  const auto path = log::find_segments(state_directory)->back();
  resize_file(path, file_size(path) - log::kSegmentTrailerSize);
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("1002-1004 indeterminate"));
  expect_open_ends({"1004- indeterminate"});
}

TEST_F(ReconcilerTest, CommandsOfPreviousLinkHaveRowsIfCrashFollowsFailover) {
  for (const std::uint64_t first_pending : {1002U, 1008U}) {
    const auto state_directory = directory.get_path() / fmt::format("gateway-{}", first_pending);
    opened.gateway_key.bytes[0] = static_cast<std::byte>(first_pending);
    ASSERT_TRUE(
        log::SegmentWriter({.state_directory = state_directory, .role = Role::robot})
            .commit_batch({}, {.opened = {opened},
                               .events = {make_pending_record({1000, 1, first_pending, 2})}}));
    const auto path = log::find_segments(state_directory)->back();
    resize_file(path, file_size(path) - log::kSegmentTrailerSize);
  }
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("1002-1010 indeterminate"));
  expect_open_ends({"1010- indeterminate"});
}

}  // namespace
}  // namespace mpdgram::reconcile
