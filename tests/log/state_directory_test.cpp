#include <atomic>
#include <fstream>

#include <gmock/gmock.h>

#include "log/diagnostic_recorder.h"
#include "log/file_size_limit.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/log/background_file_writer.h"
#include "runtime/log/counter_file.h"
#include "runtime/log/epoch_store.h"
#include "runtime/log/free_space.h"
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

TEST(EpochStoreTest, IncreasesAfterQuickRestartsAndLossOfDirectory) {
  const TemporaryDirectory directory;
  Epoch previous_epoch = 0;
  for (int restart_index = 0; restart_index < 3; ++restart_index) {
    previous_epoch = EpochStore{directory.get_path()}.get_first_epoch();
  }
  std::this_thread::sleep_for(2ms);
  EXPECT_GT(EpochStore{TemporaryDirectory{}.get_path()}.get_first_epoch(), previous_epoch);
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

TEST(EpochStoreTest, WithoutWritableDiskAcceptsGatewaysClockOnlyIfOwnIsEvidentlyWrong) {
  const TemporaryDirectory directory;
  const auto now = std::chrono::system_clock::now();
  EXPECT_TRUE(EpochStore(directory.get_path(), now - 1h).accepts_clock_epoch());
  const FileSizeLimit limit{0};
  EXPECT_FALSE(EpochStore(directory.get_path(), now).accepts_clock_epoch());
  EXPECT_TRUE(EpochStore(directory.get_path(), now - 2h).accepts_clock_epoch());
  EXPECT_TRUE(EpochStore(directory.get_path() / "empty", kWallTime).accepts_clock_epoch());
}

TEST(EpochStoreTest, AllowsEpochAheadOfClockOnceItIsReserved) {
  constexpr Epoch kRaisedEpoch = Epoch{1} << 50U;
  const TemporaryDirectory directory;
  EpochStore store{directory.get_path()};
  store.update_latest_epoch(kRaisedEpoch);
  EXPECT_GE(store.get_epoch_limit(), store.get_first_epoch());
  EXPECT_LT(store.get_epoch_limit(), kRaisedEpoch);
  while (store.get_epoch_limit() <= kRaisedEpoch) {
    std::this_thread::sleep_for(1ms);
    store.update_latest_epoch(kRaisedEpoch);
  }
  EXPECT_FALSE(store.get_error());
}

TEST(BackgroundFileWriterTest, WritesAtMostOncePerSecondAndSavesTheLastContent) {
  const TemporaryDirectory directory;
  std::atomic<int> value = 0;
  int write_count = 0;
  const auto start_time = std::chrono::steady_clock::now();
  {
    BackgroundFileWriter writer{directory.get_path() / "file", [&] {
                                  ++write_count;
                                  return std::to_string(value);
                                }};
    while (++value < 100) {
      writer.request_write();
      std::this_thread::sleep_for(2ms);
    }
    writer.request_write();
  }
  EXPECT_LE(write_count, 2 + (std::chrono::steady_clock::now() - start_time) / 1s);
  EXPECT_EQ(read_counter_file(directory.get_path() / "file"), 100);
}

TEST(FreeSpaceMonitorTest, WarnsOnceAndThenStopsTheLogBeforeTheDiskIsFull) {
  const DiagnosticRecorder diagnostics;
  FreeSpaceMonitor monitor{"/state/log"};
  const auto check_space = [&](std::uintmax_t available_mib) {
    return monitor.check_space(
        {.capacity = std::uintmax_t{20'000} << 20U, .available = available_mib << 20U});
  };
  EXPECT_TRUE(check_space(2001) && check_space(1999) && check_space(257));
  EXPECT_THAT(diagnostics.messages, testing::ElementsAre(HasSubstr("only 1999 MiB are free")));
  EXPECT_THAT(check_space(255).error().message, HasSubstr("No space left"));
  EXPECT_TRUE(check_space(257));
}

}  // namespace
}  // namespace mpdgram::log
