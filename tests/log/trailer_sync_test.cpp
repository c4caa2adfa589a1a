// The linker redirects fdatasync and statx to this file.

#include <sys/stat.h>

#include <functional>
#include <map>

#include "log/segment_writer_fixture.h"

namespace {

/// The size of each inode at its latest sync.
std::map<ino_t, off_t>& get_synced_sizes() {
  static std::map<ino_t, off_t> sizes;
  return sizes;
}

/// Runs once, during the next sync.
std::function<void()>& get_sync_action() {
  static std::function<void()> action;
  return action;
}

}  // namespace

// NOLINTNEXTLINE: the linker defines this name.
extern "C" int __wrap_fdatasync(int descriptor) {
  if (const auto action = std::exchange(get_sync_action(), {})) {
    action();
  }
  struct stat status {};
  const int result = ::fstat(descriptor, &status);
  get_synced_sizes()[status.st_ino] = status.st_size;
  return result;
}

/// Imitates a file system without creation times, which reuses each inode number.
// NOLINTNEXTLINE: the linker defines this name.
extern "C" int __wrap_statx(int, const char*, int, unsigned, struct statx* status) {
  *status = {.stx_mask = STATX_INO, .stx_ino = 12};
  return 0;
}

namespace mpdgram::log {
namespace {

using TrailerSyncTest = SegmentWriterFixture;

TEST_F(TrailerSyncTest, RotationSyncsTheTrailer) {
  config.max_segment_size = 1;
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  struct stat status {};
  ASSERT_EQ(::stat(list_segments().front().c_str(), &status), 0);
  EXPECT_EQ(get_synced_sizes()[status.st_ino], status.st_size);
}

TEST_F(TrailerSyncTest, StartOfIdleRunIsSynced) {
  config.run = std::make_shared<log::Run>(config.state_directory, std::vector<PublicKey>{});
  SegmentWriter writer{config};
  writer.record_start({});
  struct stat status {};
  ASSERT_EQ(::stat((config.state_directory / "last-run").c_str(), &status), 0);
  EXPECT_EQ(get_synced_sizes()[status.st_ino], status.st_size);
}

using FileIdentityTest = SegmentWriterFixture;

TEST_F(FileIdentityTest, RestoredFileWithoutCreationTimeIsNoOriginal) {
  ASSERT_TRUE(SegmentWriter{config}.commit_batch({}, make_delivery_batch(0)));
  const std::filesystem::path segment = list_segments().front();
  copy(segment, directory.get_path() / "backup");
  remove(segment);
  copy(directory.get_path() / "backup", segment);
  EXPECT_FALSE(inspect_segment(segment)->is_original);
}

using ChangeDuringSyncTest = SegmentWriterFixture;

TEST_F(ChangeDuringSyncTest, OverwriteFailsTheCommitAndEndsTheSegment) {
  namespace fs = std::filesystem;
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  const fs::path segment = list_segments().front();
  const fs::path backup = directory.get_path() / "backup";
  fs::copy(segment, backup);
  get_sync_action() = [&] {
    fs::copy(backup, segment, fs::copy_options::overwrite_existing);
    fs::last_write_time(segment, fs::last_write_time(backup) + std::chrono::seconds{1});
  };
  EXPECT_FALSE(writer.commit_batch({}, make_delivery_batch(1)));
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(2)));
  EXPECT_THAT(read_deliveries(), testing::ElementsAre(0, 2));
}

TEST_F(ChangeDuringSyncTest, NewModificationTimeAloneFailsNoCommit) {
  SegmentWriter writer{config};
  ASSERT_TRUE(writer.commit_batch({}, make_delivery_batch(0)));
  get_sync_action() = [&] { std::filesystem::last_write_time(list_segments().front(), {}); };
  EXPECT_TRUE(writer.commit_batch({}, make_delivery_batch(1)));
  EXPECT_TRUE(writer.commit_batch({}, make_delivery_batch(2)));
  EXPECT_EQ(list_segments().size(), 1U);
}

}  // namespace
}  // namespace mpdgram::log
