#include "lab/runner/packed_history.h"

#include <gmock/gmock.h>

#include "base/random_source.h"

namespace mpdgram::runner {
namespace {

using namespace std::chrono_literals;

PackedHistory pack_records(const std::vector<history::Record>& records, Duration resolution) {
  history::History history;
  history::Recorder& recorder = history.add_recorder({history::ProcessRole::gateway});
  for (const history::Record& record : records) {
    recorder.append_record(record);
  }
  return pack_history(history.index_streams(100).value(), resolution);
}

std::vector<history::Record> unpack_records(const PackedHistory& packed, Duration resolution) {
  std::vector<history::Record> records;
  unpack_history(packed, resolution,
                 [&](const history::Record& record) { records.push_back(record); });
  return records;
}

history::Record make_delivery(history::TrueTime time, std::uint32_t robot, std::uint32_t sequence,
                              Duration call_duration) {
  const history::DatagramId datagram{{history::ProcessRole::robot, robot}, robot, sequence};
  return {time, robot,
          history::DeliveryRecord{{1'800'000'000'000, 2}, sequence, call_duration, true, datagram}};
}

TEST(PackedHistoryTest, IsLosslessAtFullResolution) {
  const std::vector<history::Record> records{
      {9h + 1ns, history::kNoRobot, history::TrafficStartRecord{}},
      make_delivery(5s, 1, 7, 301ns),
      {-3ns, 1, history::LogRangeRecord{{4, 0}, RangeKind::gap, 8, ~std::uint64_t{8}}},
      make_delivery(6s, 1, 3, 20ns),
      {1s, 2, history::PathTableRecord{{5, 1}, 0x8000'0000'0000'0000}}};
  EXPECT_EQ(unpack_records(pack_records(records, 1ns), 1ns), records);
}

TEST(PackedHistoryTest, RoundsTimesDownToResolution) {
  EXPECT_THAT(unpack_records(pack_records({make_delivery(59us, 1, 7, 21us)}, 20us), 20us),
              testing::ElementsAre(make_delivery(40us, 1, 7, 20us)));
}

TEST(PackedHistoryTest, NeedsUnderTwoBytesPerDelivery) {
  SeededRandomSource random{1};
  std::vector<history::Record> records;
  for (std::uint32_t sequence = 0; sequence < 1000; ++sequence) {
    for (std::uint32_t robot = 0; robot < 20; ++robot) {
      records.push_back(make_delivery(sequence * 5ms + random.draw_duration(5ms), robot, sequence,
                                      random.draw_duration(1us)));
    }
  }
  EXPECT_LT(pack_records(records, 20us).size(), 2 * records.size());
}

TEST(PackedHistoryTest, RejectsTruncatedInput) {
  PackedHistory packed = pack_records({make_delivery(1s, 1, 7, 1us)}, 1ns);
  packed.resize(packed.size() / 2);
  EXPECT_THROW(unpack_records(packed, 1ns), std::runtime_error);
}

}  // namespace
}  // namespace mpdgram::runner
