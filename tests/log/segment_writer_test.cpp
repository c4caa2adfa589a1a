#include "runtime/log/segment_writer.h"

#include <set>

#include <gmock/gmock.h>

#include "log/file_size_limit.h"
#include "log/segment_writer_fixture.h"

namespace mpdgram::log {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

using SegmentWriterTest = SegmentWriterFixture;

TEST_F(SegmentWriterTest, RotatesBySizeIntoSegmentsThatAreReadableAlone) {
  config.max_segment_size = 1;
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  remove(list_segments().front());
  EXPECT_THAT(read_deliveries(), ElementsAre(1));
}

TEST_F(SegmentWriterTest, RotatesByAge) {
  config.max_segment_age = 0s;
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  EXPECT_THAT(list_segments(), SizeIs(2));
}

TEST_F(SegmentWriterTest, ContinuesEachWorkersNumberingAfterRestart) {
  for (const std::size_t worker_index : {0, 1, 0}) {
    config.worker_index = worker_index;
    ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
  }
  std::vector<std::optional<SegmentName>> names;
  std::ranges::transform(list_segments(), std::back_inserter(names), parse_segment_name);
  EXPECT_THAT(names, ElementsAre(SegmentName{0, 0}, SegmentName{0, 1}, SegmentName{1, 0}));
}

TEST_F(SegmentWriterTest, RotatedSegmentGetsNoTrailerUntilItHasSuccessor) {
  config.max_segment_size = 1;
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  const auto segment = list_segments().at(0);
  const auto temporary_path = segment.parent_path() / ".000.tmp";
  create_directory(temporary_path);
  ASSERT_FALSE(writer.commit_batch({}, make_delivery_batch(1)));
  EXPECT_EQ(inspect_segment(segment)->end, std::nullopt);
  remove(temporary_path);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(2)));
  EXPECT_EQ(inspect_segment(segment)->end, SegmentEnd::finished);
}

TEST_F(SegmentWriterTest, RecoversFromFullDiskThatLostTheOpenedRecord) {
  SegmentWriter writer{config};
  std::optional<FileSizeLimit> limit{std::in_place, 50};
  const auto result = writer.commit_batch({}, make_delivery_batch(0));
  limit.reset();
  EXPECT_THAT(result.error().message, HasSubstr("cannot write"));
  EXPECT_THAT(list_segments(), SizeIs(0));
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  EXPECT_THAT(read_deliveries(), ElementsAre(1));
}

TEST_F(SegmentWriterTest, NeverAppendsAfterPartialWrite) {
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  std::optional<FileSizeLimit> limit{std::in_place,
                                     inspect_segment(list_segments().front())->size + 5};
  const auto result = writer.commit_batch({}, make_delivery_batch(1));
  limit.reset();
  EXPECT_FALSE(result);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(2)));
  EXPECT_THAT(read_deliveries(), ElementsAre(0, 2));
}

TEST_F(SegmentWriterTest, StartsNewSegmentWhenLogDirectoryWasDeleted) {
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  remove_all(directory.get_path() / kLogDirectoryName);
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  EXPECT_THAT(read_deliveries(), ElementsAre(0, 1));
}

TEST_F(SegmentWriterTest, NeverReusesNameOfArchivedSegment) {
  ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
  remove_all(directory.get_path() / kLogDirectoryName);
  ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
  EXPECT_THAT(list_segments().front().filename().string(),
              testing::MatchesRegex("000-0000000001-[0-9a-f]{16}.mlog"));
}

// Each change of the size costs a transaction of the file system's journal.
TEST_F(SegmentWriterTest, ChangesFileSizeOncePerBlockAndStaysReadable) {
  constexpr std::size_t kCommitCount = 300;
  SegmentWriter writer{config};
  std::set<std::uintmax_t> file_sizes;
  for (std::size_t index = 0; index < kCommitCount; ++index) {
    ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(index)));
    file_sizes.insert(file_size(list_segments().front()));
    ASSERT_THAT(read_deliveries(), SizeIs(index + 1));
  }
  EXPECT_THAT(file_sizes, ElementsAre(4096, 8192));
}

TEST_F(SegmentWriterTest, ReadsLastFrameThatEndsInZeros) {
  const LogBatch batch{.opened = {{.connection_id = ConnectionId{1}}}};
  ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, batch));
  std::vector<ConnectionOpenedRecord> opened;
  ASSERT_TRUE(
      read_log(directory.get_path(), [&](const Commit& commit) { opened = commit.batch.opened; }));
  EXPECT_EQ(opened, batch.opened);
}

TEST_F(SegmentWriterTest, DeletesNothingWithoutRetention) {
  write_old_segments();
  EXPECT_THAT(read_deliveries(), ElementsAre(0, 1, 2));
}

TEST_F(SegmentWriterTest, KeepsSegmentsWithinRetention) {
  config.retention = 72h;
  write_old_segments();
  EXPECT_THAT(read_deliveries(), ElementsAre(0, 1, 2));
}

TEST_F(SegmentWriterTest, DeletesExpiredSegmentsExceptTheNewest) {
  config.retention = 24h;
  write_old_segments();
  EXPECT_THAT(read_deliveries(), ElementsAre(1, 2));
}

TEST_F(SegmentWriterTest, RobotLogCostsUnderOneBytePerDatagram) {
  constexpr std::size_t kCommitCount = 40;
  constexpr std::size_t kDatagramsPerCommit = 50;
  SegmentWriter writer{config};
  SyntheticFlow flow{make_opened_record(1).connection_id, 0.01, 1};
  LogBatch batch{.opened = {make_opened_record(1)}};
  LogBatch unused_batch;
  flow.add_datagrams(720'000, unused_batch, unused_batch);  // Numbers as after an hour.
  for (std::size_t index = 0; index < kCommitCount; ++index) {
    flow.add_datagrams(kDatagramsPerCommit, batch, unused_batch);
    ASSERT_TRUE(writer.commit_batch(WallTime{1'800'000'000s}, batch));
    clear_records(batch);
  }
  EXPECT_LT(inspect_segment(list_segments().front())->size, kCommitCount * kDatagramsPerCommit);
}

}  // namespace
}  // namespace mpdgram::log
