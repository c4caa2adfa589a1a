// The linker redirects fdatasync to this file.

#include <sys/stat.h>

#include <map>

#include "log/segment_writer_fixture.h"

namespace {

/// The size of each inode at its latest sync.
std::map<ino_t, off_t>& get_synced_sizes() {
  static std::map<ino_t, off_t> sizes;
  return sizes;
}

}  // namespace

// NOLINTNEXTLINE: the linker defines this name.
extern "C" int __wrap_fdatasync(int descriptor) {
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

}  // namespace
}  // namespace mpdgram::log
