#include <fstream>

#include <gmock/gmock.h>

#include "log/file_size_limit.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/log/epoch_store.h"
#include "runtime/log/state_lock.h"

namespace mpdgram::log {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::chrono::system_clock::time_point kWallTime{5000ms};

TEST(StateLockTest, ExcludesSecondEndpointUntilReleased) {
  const TemporaryDirectory directory;
  const auto state_directory = directory.get_path() / "missing" / "state";
  auto lock = lock_state_directory(state_directory).value();
  EXPECT_THAT(lock_state_directory(state_directory).error().message, HasSubstr("in use"));
  lock.reset();
  EXPECT_TRUE(lock_state_directory(state_directory));
}

TEST(StateLockTest, RejectsRegularFile) {
  const TemporaryDirectory directory;
  std::ofstream{directory.get_path() / "file"} << "text";
  EXPECT_THAT(lock_state_directory(directory.get_path() / "file").error().message,
              HasSubstr("Not a directory"));
}

TEST(EpochStoreTest, StartsAtWallTimeWithoutReservation) {
  const TemporaryDirectory directory;
  EXPECT_EQ(EpochStore(directory.get_path(), kWallTime).get_first_epoch(), 5000);
}

TEST(EpochStoreTest, IncreasesAfterRestartWithEarlierWallTime) {
  const TemporaryDirectory directory;
  const Epoch previous_epoch = EpochStore(directory.get_path(), kWallTime).get_first_epoch();
  EXPECT_EQ(EpochStore(directory.get_path(), kWallTime - 1h).get_first_epoch(),
            previous_epoch + EpochStore::kBlockSize);
}

TEST(EpochStoreTest, ExtendsReservationBeyondLatestEpoch) {
  const TemporaryDirectory directory;
  EpochStore(directory.get_path(), kWallTime).update_latest_epoch(1'000'000);
  EXPECT_GT(EpochStore(directory.get_path(), kWallTime).get_first_epoch(), 1'000'000);
}

TEST(EpochStoreTest, IgnoresDamagedReservation) {
  const TemporaryDirectory directory;
  for (const char* content : {"", "text", "-1", "99999999999999999999999"}) {
    std::ofstream{directory.get_path() / "epoch"} << content;
    EXPECT_EQ(EpochStore(directory.get_path(), kWallTime).get_first_epoch(), 5000) << content;
  }
}

TEST(EpochStoreTest, StartsOnFullDiskAndKeepsReservation) {
  const TemporaryDirectory directory;
  std::ofstream{directory.get_path() / "epoch"} << "9000\n";
  std::optional<FileSizeLimit> limit{std::in_place, 0};
  const EpochStore store{directory.get_path(), kWallTime};
  limit.reset();
  EXPECT_EQ(store.get_first_epoch(), 9000);
  EXPECT_TRUE(store.get_error());
  EXPECT_EQ(EpochStore(directory.get_path(), kWallTime).get_first_epoch(), 9000);
}

}  // namespace
}  // namespace mpdgram::log
