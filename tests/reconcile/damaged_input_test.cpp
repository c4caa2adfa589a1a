#include <fstream>

#include "log/file_size_limit.h"
#include "reconcile/reconciler_fixture.h"

namespace mpdgram::reconcile {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class DamagedInputTest : public ReconcilerTest {
 protected:
  void damage_byte(std::size_t offset) const {
    std::fstream{segment}.seekp(static_cast<std::streamoff>(offset)).put('x');
  }

  /// Returns the end of the first corrupt range.
  std::size_t damage_frame(std::size_t offset) {
    damage_byte(offset);
    resolve_ranges();
    const log::ByteRange range = log_index.input.corrupt_ranges.at(0).bytes;
    return range.offset + range.size;
  }

  void add_intact_segment() {
    ++opened.epoch;
    write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 5)});
  }

  std::filesystem::path segment = write_segment(
      Role::gateway,
      {make_range(RangeKind::delivered, 0, 10), make_range(RangeKind::delivered, 10, 20)});
};

TEST_F(DamagedInputTest, EachOfTheFirstFramesCostsOnlyItsOwnRecords) {
  const auto backup = directory.get_path() / "backup";
  copy_file(segment, backup);
  std::size_t offset = log::kSegmentHeaderSize;
  for (int frame_index = 0; frame_index < 2; ++frame_index) {
    copy_file(backup, segment, std::filesystem::copy_options::overwrite_existing);
    offset = damage_frame(offset);
    EXPECT_THAT(resolve_ranges(), ElementsAre("0-20 received"));
    EXPECT_THAT(log_index.input.corrupt_ranges, SizeIs(1));
  }
}

TEST_F(DamagedInputTest, FramesWithoutTheirOpeningCountAsCorrupt) {
  const std::size_t end_offset = damage_frame(damage_frame(damage_frame(log::kSegmentHeaderSize)));
  EXPECT_EQ(end_offset, file_size(segment) - log::kSegmentTrailerSize);
}

TEST_F(DamagedInputTest, IntactCopyReplacesCorruptOne) {
  copy_file(segment, directory.get_path() / "second-copy.mlog");
  damage_byte(file_size(segment) - 60);
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-20 received"));
  EXPECT_TRUE(log_index.input.has_damage());
}

TEST_F(DamagedInputTest, GapWithoutSentRecordIsListed) {
  write_segment(Role::gateway, {make_range(RangeKind::gap, 20, 25)},
                {{opened.connection_id, ResetReason::closed, 25}});
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-20 received", "20-25 not_delivered"));
}

TEST_F(DamagedInputTest, DamagedVersionIsCorruption) {
  damage_byte(8);
  add_intact_segment();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-5 received"));
  EXPECT_THAT(log_index.input.corrupt_ranges, SizeIs(1));
}

TEST_F(DamagedInputTest, UnreadableSegmentIsReportedAndSkipped) {
  damage_byte(8);
  damage_byte(12);
  add_intact_segment();
  EXPECT_THAT(resolve_ranges(), ElementsAre("0-5 received"));
  EXPECT_THAT(format_summary(log_index.input, counts), testing::HasSubstr(segment.string()));
  EXPECT_TRUE(log_index.input.has_damage());
}

TEST_F(DamagedInputTest, FailedTrailerIsWrittenWhenTheDiskRecovers) {
  const log::LogConfig config = make_config(Role::robot);
  log::SegmentWriter writer{config};
  const LogBatch batch{.opened = {opened}};
  ASSERT_TRUE(writer.commit_batch({}, batch));
  std::optional<log::FileSizeLimit> limit{std::in_place, 1};
  const auto result = writer.commit_batch({}, batch);
  limit.reset();
  ASSERT_FALSE(result);
  ASSERT_TRUE(writer.commit_batch({}, batch));
  EXPECT_EQ(log::inspect_segment(log::find_segments(config.state_directory)->front())->end,
            log::SegmentEnd::finished);
}

}  // namespace
}  // namespace mpdgram::reconcile
