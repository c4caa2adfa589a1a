#include <csignal>
#include <fstream>

#include <gmock/gmock.h>

#include "lab/history/history_file.h"
#include "runtime/io/temporary_directory.h"

namespace mpdgram::history {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr ProcessId kProcess{ProcessRole::gateway, 3, 1};
constexpr std::uint64_t kMax = ~std::uint64_t{0};

/// Returns records of every type, with extreme values and times that also go back.
std::vector<Record> make_records(std::size_t count) {
  const ConnectionKey key{kMax, kNoRobot};
  const std::vector<RecordDetail> details{
      OfferRecord{1, 2, 3},
      SendResultRecord{kMax, true, RefusalReason::too_large},
      DeliveryRecord{key, kMax, Duration::min(), false, {kProcess, kNoRobot, kNoRobot}},
      ConnectedRecord{key},
      ResetRecord{key, ResetReason::drained},
      GapRecord{key, {4, 5}},
      OutcomeRecord{key, {kMax, kMax, Outcome::refused, kMax, RefusalReason::no_usable_path}},
      PathTableRecord{key, 6},
      StatisticsRecord{7, 8, 9},
      LogRangeRecord{key, RangeKind::gap, 10, 11},
      TransmissionRecord{ProcessRole::gateway, ConnectionId{kMax}, 12, 13},
      LifecycleRecord{kProcess, Transition::resumed},
      TrafficStartRecord{},
      SkippedOfferRecord{14},
      DelayedPacketRecord{ProcessRole::gateway, 15, 16s}};
  std::vector<Record> records(count);
  for (std::size_t index = 0; index < count; ++index) {
    records[index] = {1h * (index % 5), 0, details[index % details.size()]};
  }
  return records;
}

class HistoryFileTest : public testing::Test {
 public:
  [[nodiscard]] std::unique_ptr<Recorder> write_records() const {
    auto recorder = create_history_file(path, kProcess).value();
    for (const Record& record : records) {
      recorder->append_record(record);
    }
    return recorder;
  }

  [[nodiscard]] std::vector<Record> load_records(Duration clock_offset) {
    EXPECT_TRUE(load_history_file(path, clock_offset, history).has_value());
    const RecordStream* stream = history.index_streams(1).value().by_robot[0].at(0);
    EXPECT_EQ(stream->get_process(), kProcess);
    std::vector<Record> loaded;
    stream->visit_records([&](const Record& record) { loaded.push_back(record); });
    return loaded;
  }

  [[nodiscard]] std::string get_load_error() {
    const Result<void> result = load_history_file(path, {}, history);
    return result ? "" : result.error().message;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "gateway.history";
  std::vector<Record> records = make_records(20000);  // Several blocks.
  History history;
};

TEST_F(HistoryFileTest, KeepsEveryRecordThroughSigkill) {
  const auto write_and_kill = [&] {
    const auto recorder = write_records();
    (void)std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_kill(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(load_records({}), records);
}

TEST_F(HistoryFileTest, AppliesClockOffset) {
  write_records().reset();
  EXPECT_EQ(load_records(-3ms).at(1).time, 1h - 3ms);
}

TEST_F(HistoryFileTest, RejectsTruncatedFile) {
  write_records().reset();
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(get_load_error(), HasSubstr("gateway.history: invalid history block"));
}

TEST_F(HistoryFileTest, RejectsOtherFile) {
  std::ofstream{path} << std::string(std::size_t{1} << 20U, 'x');
  EXPECT_THAT(get_load_error(), HasSubstr("at offset 0"));
}

TEST(HistoryTest, RejectsRobotOutsideScenario) {
  History history;
  history.add_recorder(kProcess).append_record({0s, 5, ConnectedRecord{}});
  EXPECT_FALSE(history.index_streams(5).has_value());
  EXPECT_TRUE(history.index_streams(6).has_value());
}

}  // namespace
}  // namespace mpdgram::history
