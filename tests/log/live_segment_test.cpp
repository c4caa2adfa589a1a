// Operations of an administrator on the files of a running SegmentWriter.

#include <set>
#include <thread>

#include "log/file_size_limit.h"
#include "log/segment_writer_fixture.h"
#include "runtime/io/poller.h"
#include "runtime/log/log_writer.h"
#include "runtime/log/state_lock.h"

namespace mpdgram::log {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::ElementsAre;

class LiveSegmentTest : public SegmentWriterFixture {
 protected:
  fs::path log_directory = directory.get_path() / kLogDirectoryName;
  TemporaryDirectory other_disk;
  fs::path copy_path = other_disk.get_path() / "copy";
};

TEST_F(LiveSegmentTest, MoveToAnotherDiskLosesNoCommit) {
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  fs::copy(log_directory, copy_path);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  fs::remove_all(log_directory);
  fs::create_directory_symlink(copy_path, log_directory);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(2)));
  EXPECT_THAT(read_deliveries(), ElementsAre(0, 1, 2));
}

TEST_F(LiveSegmentTest, MoveAcrossRotationLosesNoCommit) {
  config.max_segment_size = 1000;
  SegmentWriter writer{config};
  SequenceNumber count = 0;
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(count++)));
  fs::copy(log_directory, copy_path);
  while (list_segments().size() < 2) {
    ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(count++)));
  }
  fs::remove_all(log_directory);
  fs::create_directory_symlink(copy_path, log_directory);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(count++)));
  EXPECT_EQ(read_deliveries().size(), std::uint64_t{count});
}

TEST_F(LiveSegmentTest, ClockStepBeforeFirstCommitExpiresNoSegment) {
  for (int run = 0; run < 2; ++run) {
    ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
  }
  config.retention = 24h;
  open_log_writer(config).value().reset();
  fs::last_write_time(list_segments().front(), fs::file_time_type::clock::now() - 48h);
  ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
  EXPECT_EQ(list_segments().size(), 3U);
}

TEST_F(LiveSegmentTest, DeletedSegmentOccupiesNoSpaceWhileCommitsFail) {
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  const fs::path segment = list_segments().front();
  std::optional<FileSizeLimit> limit{std::in_place, 1};
  const auto result = writer.commit_batch({}, make_delivery_batch(1));
  limit.reset();
  ASSERT_FALSE(result);
  fs::remove(segment);
  fs::create_directory(log_directory / ".000.tmp");  // Fails the next segment.
  ASSERT_FALSE(writer.commit_batch({}, make_delivery_batch(2)));
  for (const auto& entry : fs::directory_iterator{"/proc/self/fd"}) {
    EXPECT_FALSE(read_symlink(entry).string().starts_with(segment.string()));
  }
  fs::remove(log_directory / ".000.tmp");
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(3)));
  EXPECT_THAT(read_deliveries(), ElementsAre(0, 3));
}

TEST_F(LiveSegmentTest, ReplacementByOlderCopyBeforeExitLosesNoCommit) {
  std::optional<SegmentWriter> writer{config};
  ASSERT_TRUE(writer->commit_batch({}, make_delivery_batch(0)));
  fs::copy(list_segments().front(), copy_path);
  ASSERT_TRUE(writer->commit_batch({}, make_delivery_batch(1)));
  fs::rename(copy_path, list_segments().front());
  writer.reset();
  EXPECT_THAT(read_deliveries(), ElementsAre(0, 1));
}

TEST_F(LiveSegmentTest, IdleWriterRewritesReplacedOrDeletedSegment) {
  const auto writer = open_log_writer(config).value();
  std::uint64_t batch_count = 0;
  const auto commit_delivery = [&] {
    LogBatch batch = make_delivery_batch(batch_count);
    batch.batch_id = ++batch_count;
    writer->submit_batch(batch);
    ASSERT_TRUE(io::wait_until_readable(writer->get_descriptor(), 30s));
    ASSERT_TRUE(writer->poll_commit());
  };
  for (const bool is_deleted : {false, true}) {
    commit_delivery();
    const fs::path segment = list_segments().back();
    const std::size_t segment_count = list_segments().size();
    fs::copy(segment, copy_path);
    commit_delivery();
    is_deleted ? static_cast<void>(fs::remove(segment)) : fs::rename(copy_path, segment);
    const auto deadline = std::chrono::steady_clock::now() + 20s;
    while (list_segments().size() <= segment_count && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(10ms);
    }
    EXPECT_EQ(read_deliveries().size(), batch_count);
  }
}

TEST_F(LiveSegmentTest, RestoreAfterRewriteLosesNoCommit) {
  std::optional<SegmentWriter> writer{config};
  ASSERT_TRUE(writer->commit_batch({}, make_delivery_batch(0)));
  const fs::path segment = list_segments().front();
  fs::copy(segment, copy_path);
  ASSERT_TRUE(writer->commit_batch({}, make_delivery_batch(1)));
  fs::remove(segment);
  ASSERT_TRUE(writer->commit_batch({}, {}));
  for (const std::function<void()>& continue_run : std::vector<std::function<void()>>{
           [&] { writer->retry_writes(); },
           [&] { EXPECT_TRUE(writer->commit_batch({}, make_delivery_batch(2))); },
           [&] { writer.reset(); }}) {
    fs::remove(segment);
    fs::copy(copy_path, segment);
    continue_run();
    EXPECT_THAT(read_deliveries(), testing::Contains(1));
  }
}

TEST_F(LiveSegmentTest, ArchivedSegmentIsFinishedInTheArchive) {
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  fs::rename(list_segments().front(), copy_path);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  EXPECT_THAT(read_deliveries(), ElementsAre(1));
  EXPECT_EQ(inspect_segment(copy_path)->end, SegmentEnd::finished);
}

TEST_F(LiveSegmentTest, CommitAfterTruncationIsReadable) {
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  for (SequenceNumber sequence = 1; sequence < 100; ++sequence) {  // Leaves the header's sector.
    ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(sequence)));
  }
  fs::resize_file(list_segments().front(), 0);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(100)));
  EXPECT_FALSE(read_log(directory.get_path(), [](const Commit& /*commit*/) {}));
  fs::remove(list_segments().front());
  EXPECT_THAT(read_deliveries(), ElementsAre(100));
}

TEST_F(LiveSegmentTest, RecreatedStateDirectoryIsLocked) {
  config.state_directory /= "state";
  config.state_lock = lock_state_directory(config.state_directory).value();
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  fs::rename(config.state_directory, copy_path);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  EXPECT_FALSE(lock_state_directory(config.state_directory));
}

TEST_F(LiveSegmentTest, WritesNothingWhileAnotherEndpointHasTheStateDirectory) {
  config.state_directory /= "state";
  config.state_lock = lock_state_directory(config.state_directory).value();
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  fs::rename(config.state_directory, copy_path);
  auto other_lock = lock_state_directory(config.state_directory).value();
  EXPECT_FALSE(writer.commit_batch({}, make_delivery_batch(1)));
  other_lock.reset();
  EXPECT_TRUE(writer.commit_batch({}, make_delivery_batch(2)));
  EXPECT_THAT(read_deliveries(), ElementsAre(2));
}

TEST_F(LiveSegmentTest, NameIsNotReusedAfterStateDirectoryIsLost) {
  config.state_directory /= "state";
  std::set<fs::path> paths;
  for (int run = 0; run < 2; ++run) {
    ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
    paths.insert(list_segments().front());
    fs::remove_all(config.state_directory);
  }
  EXPECT_EQ(paths.size(), 2U);
}

TEST_F(LiveSegmentTest, UnwritableIndexFileFailsNoCommit) {
  fs::create_directory(directory.get_path() / "next-segment-000");
  EXPECT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
  EXPECT_THAT(read_deliveries(), ElementsAre(0));
}

TEST_F(LiveSegmentTest, FailedSegmentHasNoTrailerUntilItHasSuccessor) {
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  const fs::path segment = list_segments().front();
  std::optional<FileSizeLimit> limit{std::in_place, inspect_segment(segment)->size + 20};
  const auto result = writer.commit_batch({}, make_delivery_batch(1));
  limit.reset();
  ASSERT_FALSE(result);
  EXPECT_EQ(inspect_segment(segment)->end, std::nullopt);
}

TEST_F(LiveSegmentTest, RestoredCopyDoesNotSuspendRetentionOfLaterSegments) {
  for (int run = 0; run < 3; ++run) {
    ASSERT_TRUE(SegmentWriter{config}.commit_batch(read_wall_time() - 72h, make_delivery_batch(0)));
    fs::last_write_time(list_segments().back(), fs::file_time_type::clock::now() - 48h);
  }
  const auto segments = list_segments();
  fs::copy(segments[0], copy_path);
  fs::rename(copy_path, segments[0]);
  config.retention = 24h;
  config.write_times = std::make_shared<SegmentWriteTimes>();
  ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
  EXPECT_TRUE(exists(segments[0]));
  EXPECT_FALSE(exists(segments[1]));
}

TEST_F(LiveSegmentTest, ClockStepExpiresNoSegmentOfAnotherWorker) {
  config.retention = 24h;
  config.max_segment_size = 1;
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  fs::last_write_time(list_segments().front(), fs::file_time_type::clock::now() - 48h);
  config.worker_index = 1;
  ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, {.opened = {make_opened_record(2)}}));
  EXPECT_THAT(read_deliveries(), ElementsAre(0, 1));
}

}  // namespace
}  // namespace mpdgram::log
