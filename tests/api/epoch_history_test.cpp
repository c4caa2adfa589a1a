#include <fstream>

#include <gmock/gmock.h>

#include "api/loopback_fixture.h"
#include "log/diagnostic_recorder.h"
#include "runtime/driver/epoch_history_file.h"
#include "runtime/io/text_file.h"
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

class EpochFileTest : public LoopbackFixture {
 protected:
  static PublicKey make_key(std::size_t index) {
    return {{static_cast<std::byte>(index), static_cast<std::byte>(index >> 8U)}};
  }
  [[nodiscard]] std::string read_file() const {
    return read_optional_text_file(path, SIZE_MAX).value();
  }
  [[nodiscard]] std::shared_ptr<driver::EpochHistoryFile> open_history() const {
    return driver::EpochHistoryFile::open(directory.get_path()).value();
  }
  /// Returns the content of the file once it has the new epoch.
  std::string save_epoch(driver::EpochHistoryFile& history, const PublicKey& key, Epoch epoch) {
    history.record_epoch(key, epoch);
    const std::string line = fmt::format("\n{} {}\n", to_string(key), epoch);
    EXPECT_TRUE(run_until([&] { return read_file().find(line) != std::string::npos; }));
    return read_file();
  }

  std::filesystem::path path = directory.get_path() / "robot-epochs";
};

TEST_F(EpochFileTest, AppendsChangesAndReplacesFileOnceItHasDoubled) {
  constexpr std::size_t kKeyCount = 2000;
  auto history = open_history();
  for (std::size_t index = 0; index < kKeyCount; ++index) {
    history->record_epoch(make_key(index), 1);
  }
  history.reset();
  history = open_history();
  const std::string first_text = save_epoch(*history, make_key(0), 2);
  EXPECT_EQ(save_epoch(*history, make_key(1), 3),
            fmt::format("{}{} 3\n", first_text, to_string(make_key(1))));

  constexpr Epoch kLongEpoch = 1'000'000;
  for (std::size_t index = 0; index < kKeyCount; ++index) {
    history->record_epoch(make_key(index), kLongEpoch);
  }
  history.reset();
  EXPECT_LE(read_file().size(), 2 * first_text.size());
  history = open_history();
  for (std::size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(history->get_highest_epoch(make_key(index)), kLongEpoch);
  }
}

TEST_F(EpochFileTest, TornAppendNeitherLowersNorRaisesAnEpoch) {
  const PublicKey key = make_key(1);
  const PublicKey key_with_leading_digits = make_key(0x6DD7);
  ASSERT_THAT(to_string(key_with_leading_digits), testing::StartsWith("12"));
  const std::string appended_line = fmt::format("{} 5001\n", to_string(key));
  for (std::size_t size = 0; size < appended_line.size() - 1; ++size) {
    for (const std::size_t zero_count : {0, 512}) {
      std::ofstream{path} << to_string(key) << " 5000\n"
                          << appended_line.substr(0, size) << std::string(zero_count, '\0');
      const log::DiagnosticRecorder diagnostics;
      open_history()->record_epoch(key_with_leading_digits, 9);
      const auto history = open_history();
      ASSERT_EQ(history->get_highest_epoch(key), 5000U) << size;
      ASSERT_EQ(history->get_highest_epoch(key_with_leading_digits), 9U) << size;
    }
  }
}

TEST_F(EpochFileTest, RestoresEveryEpochOfTruncatedFile) {
  auto history = open_history();
  save_epoch(*history, make_key(1), 5);
  std::filesystem::resize_file(path, 0);
  history->record_epoch(make_key(2), 6);
  history.reset();
  EXPECT_EQ(open_history()->get_highest_epoch(make_key(1)), 5U);
  EXPECT_EQ(open_history()->get_highest_epoch(make_key(2)), 6U);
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
