#include <fstream>

#include <gmock/gmock.h>

#include "api/loopback_fixture.h"
#include "log/diagnostic_recorder.h"
#include "runtime/driver/epoch_history_file.h"
#include "runtime/log/epoch_store.h"

namespace mpdgram::api {
namespace {

using EpochHistoryTest = LoopbackFixture;

TEST_F(EpochHistoryTest, RestartedGatewayRaisesEpochOfRobotWithoutDiskAndClock) {
  constexpr Epoch kEpochAheadOfClock = Epoch{1} << 50U;
  const RobotConfig& config = add_robot();
  std::filesystem::create_directory(config.state_directory);
  std::ofstream{config.state_directory / "epoch"} << kEpochAheadOfClock;
  start_gateway();
  const Epoch previous_epoch = connect_robot(config).events.back().epoch;
  ASSERT_GE(previous_epoch, kEpochAheadOfClock);

  applications.clear();
  std::filesystem::remove_all(config.state_directory);
  start_gateway(2);
  EXPECT_GT(connect_robot(config).events.back().epoch, previous_epoch);
}

TEST_F(EpochHistoryTest, ClockEpochIsThatOfRobotWhichStartsNow) {
  const auto history = driver::EpochHistoryFile::open(directory.get_path()).value();
  const Epoch earlier_epoch = history->read_clock_epoch();
  const Epoch first_epoch = log::EpochStore{directory.get_path()}.get_first_epoch();
  EXPECT_LE(earlier_epoch, first_epoch);
  EXPECT_GE(history->read_clock_epoch(), first_epoch);
}

TEST_F(EpochHistoryTest, ReportsAndRetriesFailedWrite) {
  const std::filesystem::path missing_directory = directory.get_path() / "missing";
  const PublicKey robot_key = derive_public_key(generate_private_key());
  const auto history = driver::EpochHistoryFile::open(missing_directory).value();
  history->record_epoch(robot_key, 7);
  ASSERT_TRUE(run_until([&] { return !history->get_error().empty(); }));

  std::filesystem::create_directory(missing_directory);
  ASSERT_TRUE(run_until([&] { return history->get_error().empty(); }));
  EXPECT_EQ(driver::EpochHistoryFile::open(missing_directory).value()->get_highest_epoch(robot_key),
            7U);
}

TEST_F(EpochHistoryTest, GatewayStartsWithUnreadableFile) {
  std::filesystem::create_directories(gateway_config.state_directory / "robot-epochs");
  EXPECT_TRUE(open_gateway(gateway_config));
}

TEST_F(EpochHistoryTest, NamesDamagedLineAndKeepsTheOthers) {
  const log::DiagnosticRecorder diagnostics;
  const PublicKey robot_key = derive_public_key(generate_private_key());
  std::ofstream{directory.get_path() / "robot-epochs"} << "# comment\nnot-a-key 7\n"
                                                       << std::string(4096, '\0') << '\n'
                                                       << to_string(robot_key) << " 9\n";
  const auto history = driver::EpochHistoryFile::open(directory.get_path());
  EXPECT_EQ(history.value()->get_highest_epoch(robot_key), 9U);
  EXPECT_THAT(diagnostics.messages,
              testing::ElementsAre(testing::HasSubstr("robot-epochs:2: expected")));
}

TEST_F(EpochHistoryTest, ForgetsStoredEpochThatNoRobotCanExceed) {
  const PublicKey robot_key = derive_public_key(generate_private_key());
  std::ofstream{directory.get_path() / "robot-epochs"} << to_string(robot_key)
                                                       << " 4611686018427387904\n";
  const auto history = driver::EpochHistoryFile::open(directory.get_path()).value();
  EXPECT_EQ(history->get_highest_epoch(robot_key), 0U);
  history->record_epoch(robot_key, 7);
  EXPECT_EQ(history->get_highest_epoch(robot_key), 7U);
}

}  // namespace
}  // namespace mpdgram::api
