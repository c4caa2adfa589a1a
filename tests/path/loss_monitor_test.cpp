#include <gmock/gmock.h>

#include "path/path_fixture.h"

namespace mpdgram::path {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LossMonitorTest : public PathFixture {
 protected:
  std::vector<SendId> take_suspects() {
    std::vector<SendId> suspects;
    monitor.take_suspects([&](SendId send_id) { suspects.push_back(send_id); });
    return suspects;
  }

  /// The Ack Vector of a report in which only the last packet but one is missing.
  static constexpr std::uint64_t kPreviousMissing = ~(1ULL << 62U);

  Path& path = *paths[0];
  LossMonitor& monitor = path.sender.get_loss_monitor();
};

TEST_F(LossMonitorTest, OvertakenPacketIsSuspectedOnce) {
  const PacketNumber first = send_data(path);
  const PacketNumber second = send_data(path);
  now += 2 * kDelay;
  receive_report(path, second, kPreviousMissing);
  EXPECT_THAT(take_suspects(), ElementsAre(first));
  now += 1s;
  receive_report(path, second, kPreviousMissing);
  EXPECT_THAT(take_suspects(), IsEmpty());
}

TEST_F(LossMonitorTest, OvertakenPacketIsNotSuspectedOnPathThatReorders) {
  for (const std::size_t expected_count : {1, 0}) {
    send_data(path);
    const PacketNumber second = send_data(path);
    now += 2 * kDelay;
    receive_report(path, second, kPreviousMissing);
    now += 1ms;
    receive_report(path, second);
    EXPECT_EQ(take_suspects().size(), expected_count);
  }
}

TEST_F(LossMonitorTest, PacketThatReportOmitsIsSuspectedAfterGracePeriod) {
  const PacketNumber number = send_data(path, 100ms);
  now += 2 * kDelay + PathLiveness::kGracePeriod;
  receive_report(path, number - 1);
  EXPECT_THAT(take_suspects(), IsEmpty());
  now += 5ms;
  receive_report(path, number - 1);
  EXPECT_THAT(take_suspects(), ElementsAre(number));
}

TEST_F(LossMonitorTest, PacketThatArrivesAfterItsDeadlineIsSuspected) {
  const PacketNumber number = send_data(path);
  now += kDefaultLifetime + kDelay + 1ms;
  receive_report(path, number);
  EXPECT_THAT(take_suspects(), ElementsAre(number));
}

TEST_F(LossMonitorTest, TimeoutSuspectsOnlyOldPacketsAndOnlyDuringSilence) {
  const PacketNumber first = send_data(path);
  now += 200ms;
  const PacketNumber second = send_data(path);
  EXPECT_EQ(monitor.get_next_timeout(kNever), kNever);
  monitor.handle_timeout(now, kNever);
  EXPECT_THAT(take_suspects(), IsEmpty());

  const TimePoint silence_time = now;
  monitor.handle_timeout(now, silence_time);
  EXPECT_THAT(take_suspects(), ElementsAre(first));
  now = monitor.get_next_timeout(silence_time);
  EXPECT_GT(now, silence_time + 2 * kDelay);
  monitor.handle_timeout(now, silence_time);
  EXPECT_THAT(take_suspects(), ElementsAre(second));
  EXPECT_EQ(monitor.get_next_timeout(silence_time), kNever);
}

TEST_F(LossMonitorTest, ClosingSuspectsDataButNotProbes) {
  const PacketNumber number = send_data(path);
  send_probe(path);
  monitor.handle_path_closed();
  EXPECT_THAT(take_suspects(), ElementsAre(number));
}

}  // namespace
}  // namespace mpdgram::path
