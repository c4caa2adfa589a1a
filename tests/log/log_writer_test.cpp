#include "runtime/log/log_writer.h"

#include <future>
#include <thread>

#include <gmock/gmock.h>

#include "base/command_range.h"
#include "base/error.h"
#include "base/logged_send_id.h"
#include "log/synthetic_traffic.h"
#include "runtime/io/poller.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/log/commit_backlog.h"
#include "runtime/log/segment_reader.h"

namespace mpdgram::log {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

class LogWriterTest : public testing::Test {
 public:
  /// Starts a writer whose commit of batch 1 is in progress until `first_result` is set.
  void start_with_stalled_disk(const LogConfig& config) {
    const auto commit = [this](WallTime time, const LogBatch& batch) -> Result<void> {
      commit_times.push_back(time);
      committed_batches.push_back(batch);
      if (batch.batch_id > 1) {
        std::this_thread::sleep_for(commit_duration);
        return {};
      }
      commit_started.set_value();
      return first_result_future.get();
    };
    auto started = commit_started.get_future();
    writer = start_log_writer(config, commit).value();
    submit_batch({});
    started.wait();
  }

  /// Submits `batch` with the next identifier and one more range.
  void submit_batch(LogBatch batch) {
    batch.batch_id = ++batch_count;
    batch.ranges.push_back({.count = 1});
    writer->submit_batch(batch);
    EXPECT_EQ(count_records(batch), 0);
  }

  [[nodiscard]] std::optional<CommitResult> wait_for_result() const {
    EXPECT_TRUE(io::wait_until_readable(writer->get_descriptor(), 30s));
    return writer->poll_commit();
  }

  [[nodiscard]] Statistics get_statistics() const {
    Statistics statistics;
    writer->fill_statistics(statistics);
    return statistics;
  }

  std::promise<void> commit_started;
  std::promise<Result<void>> first_result;
  std::future<Result<void>> first_result_future = first_result.get_future();
  std::vector<LogBatch> committed_batches;
  std::vector<WallTime> commit_times;
  std::chrono::milliseconds commit_duration{0};
  std::uint64_t batch_count = 0;
  std::unique_ptr<LogWriter> writer;
};

TEST_F(LogWriterTest, GroupsBatchesThatWaitForTheDisk) {
  start_with_stalled_disk({.commit_timeout = 1h});
  submit_batch({});
  submit_batch({});
  EXPECT_EQ(writer->poll_commit(), std::nullopt);
  EXPECT_GT(get_statistics().log_delay, 0s);

  first_result.set_value({});
  for (const std::uint64_t batch_id : {1, 2, 3}) {
    EXPECT_EQ(wait_for_result(), (CommitResult{batch_id, true}));
  }
  EXPECT_FALSE(io::wait_until_readable(writer->get_descriptor(), 0s));
  EXPECT_EQ(get_statistics().log_delay, 0s);
  ASSERT_THAT(committed_batches, SizeIs(2));
  EXPECT_THAT(committed_batches[1].ranges, SizeIs(2));
}

TEST_F(LogWriterTest, RecordsKeepTheirTimesBehindStalledDisk) {
  start_with_stalled_disk({.commit_timeout = 1h});
  submit_batch({});
  const WallTime submit_time = read_wall_time();
  std::this_thread::sleep_for(1100ms);
  submit_batch({});
  first_result.set_value({});
  writer.reset();
  ASSERT_THAT(commit_times, SizeIs(3));
  EXPECT_LE(commit_times[1], submit_time);
}

TEST_F(LogWriterTest, SlowDiskCatchesUpInFewCommitsAfterStall) {
  commit_duration = 80ms;
  start_with_stalled_disk({.commit_timeout = 1h});
  std::this_thread::sleep_for(1s);
  for (int index = 0; index < 11; ++index) {
    std::this_thread::sleep_for(210ms);
    submit_batch({});
  }
  first_result.set_value({});
  writer.reset();
  EXPECT_LE(committed_batches.size(), 9U);
}

TEST_F(LogWriterTest, CommitTimeoutNeedsNoFurtherBatch) {
  start_with_stalled_disk({.commit_timeout = 1ms});
  std::this_thread::sleep_for(2ms);
  EXPECT_THAT(get_statistics().log_error, HasSubstr("too slow"));
  first_result.set_value({});
}

TEST_F(LogWriterTest, ReportsFailureUntilACommitSucceeds) {
  start_with_stalled_disk({});
  first_result.set_value(make_error("disk full"));
  EXPECT_EQ(wait_for_result(), (CommitResult{1, false}));
  EXPECT_EQ(get_statistics().log_error, "disk full");

  submit_batch({});
  EXPECT_EQ(wait_for_result(), (CommitResult{2, true}));
  EXPECT_EQ(get_statistics().log_error, "");
  EXPECT_EQ(get_statistics().log_failed_commits, 1);
}

TEST_F(LogWriterTest, IdleWriterNoticesThatTheDiskWorksAgain) {
  const TemporaryDirectory directory;
  const auto obstacle = directory.get_path() / kLogDirectoryName / ".000.tmp";
  create_directories(obstacle);
  writer = open_log_writer({.state_directory = directory.get_path()}).value();
  submit_batch({});
  EXPECT_EQ(wait_for_result(), (CommitResult{1, false}));
  std::this_thread::sleep_for(1200ms);
  EXPECT_NE(get_statistics().log_error, "");

  remove(obstacle);
  for (int index = 0; index < 300 && !get_statistics().log_error.empty(); ++index) {
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(get_statistics().log_error, "");
  writer.reset();
}

TEST_F(LogWriterTest, FailsBatchesAfterCommitTimeoutAndStillWritesThem) {
  start_with_stalled_disk({.commit_timeout = 1ms});
  std::this_thread::sleep_for(2ms);
  submit_batch({});
  EXPECT_EQ(writer->poll_commit(), (CommitResult{1, false}));
  EXPECT_EQ(writer->poll_commit(), (CommitResult{2, false}));
  EXPECT_THAT(get_statistics().log_error, HasSubstr("too slow"));

  first_result.set_value({});
  writer.reset();
  ASSERT_THAT(committed_batches, SizeIs(2));
  EXPECT_THAT(committed_batches[1].ranges, SizeIs(1));
}

TEST_F(LogWriterTest, DiscardsFullBacklogExceptChangesOfOpenConnections) {
  const ConnectionClosedRecord earlier_closed{make_opened_record(3).connection_id};
  start_with_stalled_disk({.max_backlog_records = 4});
  submit_batch({.opened = {make_opened_record(1), make_opened_record(2)},
                .closed = {{make_opened_record(1).connection_id}, earlier_closed}});
  EXPECT_EQ(writer->poll_commit(), (CommitResult{1, false}));
  EXPECT_EQ(writer->poll_commit(), (CommitResult{2, false}));
  submit_batch({});

  first_result.set_value({});
  EXPECT_EQ(wait_for_result(), (CommitResult{3, true}));
  EXPECT_THAT(committed_batches.back().opened, ElementsAre(make_opened_record(2)));
  EXPECT_THAT(committed_batches.back().ranges, SizeIs(1));
  EXPECT_THAT(committed_batches.back().closed, ElementsAre(earlier_closed));
}

TEST(CommitBacklogTest, DiscardKeepsNewestCommandRanges) {
  LogBatch batch;
  for (std::uint64_t index = 0; index <= kMaxRetainedCommandRangeCount; ++index) {
    batch.events.push_back(encode_command_range({1, index, index, 1}));
    batch.events.push_back(encode_pending_commands({}));
  }
  CommitBacklog backlog;
  backlog.add_batch({}, batch, false);
  backlog.discard_records();
  Commit commit;
  backlog.take_commit(commit);
  ASSERT_EQ(commit.batch.events.size(), kMaxRetainedCommandRangeCount);
  EXPECT_EQ(commit.batch.events.front(), encode_command_range({1, 1, 1, 1}));
}

TEST(CommitBacklogTest, DiscardKeepsFirstAndLastSentRecordWithTheirConnection) {
  const ConnectionOpenedRecord opened = make_opened_record(1);
  LogBatch batch{.opened = {opened}, .closed = {{opened.connection_id}}};
  for (std::uint64_t index = 0; index < 4; ++index) {
    batch.ranges.push_back({opened.connection_id, RangeKind::sent, {}, index, index, 1});
    batch.ranges.push_back({opened.connection_id, RangeKind::delivered, {}, index, 0, 1});
  }
  const std::vector expected{batch.ranges[0], batch.ranges[6]};
  CommitBacklog backlog;
  backlog.add_batch({}, batch, false);
  backlog.discard_records();
  Commit commit;
  backlog.take_commit(commit);
  EXPECT_EQ(commit.batch.ranges, expected);
  EXPECT_THAT(commit.batch.opened, ElementsAre(opened));
  EXPECT_THAT(commit.batch.closed, SizeIs(1));
}

TEST_F(LogWriterTest, FullBacklogFirstLosesOnlySendIdsOfClients) {
  start_with_stalled_disk({.commit_timeout = 1h, .max_backlog_records = 20});
  LogBatch batch;
  for (std::uint64_t index = 0; index < 30; ++index) {
    batch.ranges.push_back({ConnectionId{1 + index / 10},
                            RangeKind::sent,
                            {},
                            index,
                            encode_logged_send_id({2, 250 * index}),
                            1});
  }
  submit_batch(batch);
  first_result.set_value({});
  EXPECT_EQ(wait_for_result(), (CommitResult{1, true}));
  ASSERT_EQ(wait_for_result(), (CommitResult{2, true}));
  ASSERT_THAT(committed_batches.back().ranges, SizeIs(4));
  EXPECT_EQ(committed_batches.back().ranges[1],
            (RangeRecord{ConnectionId{2},
                         RangeKind::sent,
                         {},
                         10,
                         encode_logged_send_id({DaemonSendId::kUnknownClient}),
                         10}));
}

TEST_F(LogWriterTest, CommitsSubmittedBatchesOnDestruction) {
  const TemporaryDirectory directory;
  writer = open_log_writer({.state_directory = directory.get_path()}).value();
  for (int index = 0; index < 100; ++index) {
    submit_batch({});
  }
  writer.reset();
  std::size_t range_count = 0;
  EXPECT_TRUE(read_log(directory.get_path(),
                       [&](const Commit& commit) { range_count += commit.batch.ranges.size(); }));
  EXPECT_EQ(range_count, 100);
}

TEST_F(LogWriterTest, MergesBatchesWithinMinimumIntervalAndCommitsThemAtTheEnd) {
  const auto commit = [this](WallTime /*time*/, const LogBatch& batch) -> Result<void> {
    committed_batches.push_back(batch);
    return {};
  };
  writer = start_log_writer({}, commit, [] { return 1h; }).value();
  submit_batch({});
  ASSERT_TRUE(wait_for_result());
  submit_batch({});
  EXPECT_FALSE(io::wait_until_readable(writer->get_descriptor(), 20ms));
  submit_batch({});
  writer.reset();
  ASSERT_THAT(committed_batches, SizeIs(2));
  EXPECT_THAT(committed_batches.back().ranges, SizeIs(2));
}

TEST_F(LogWriterTest, NewConnectionEndsMinimumInterval) {
  const auto commit = [](WallTime /*time*/, const LogBatch& /*batch*/) { return Result<void>{}; };
  writer = start_log_writer({}, commit, [] { return 1h; }).value();
  submit_batch({});
  ASSERT_TRUE(wait_for_result());
  LogBatch opening_batch{.batch_id = 2, .opened = {{}}};
  writer->submit_batch(opening_batch);
  EXPECT_TRUE(wait_for_result());
}

TEST_F(LogWriterTest, ReportsBatchThatIsMergedWithEventsWithoutIdentifier) {
  start_with_stalled_disk({});
  submit_batch({});
  LogBatch event_batch{.events = {{}}};
  writer->submit_batch(event_batch);
  first_result.set_value({});
  EXPECT_EQ(wait_for_result(), (CommitResult{1, true}));
  EXPECT_EQ(wait_for_result(), (CommitResult{2, true}));
  EXPECT_EQ(writer->poll_commit(), std::nullopt);
  EXPECT_THAT(committed_batches.back().events, SizeIs(1));
}

}  // namespace
}  // namespace mpdgram::log
