// The linker redirects fdatasync to this file.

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
