#include <gmock/gmock.h>

#include "path/path_fixture.h"

namespace mpdgram::path {
namespace {

class PathLivenessTest : public PathFixture {
 protected:
  Path& path = *paths[0];
  const PathLiveness& liveness = path.get_liveness();
};

TEST_F(PathLivenessTest, IdlePathHasNoTimeout) {
  EXPECT_EQ(liveness.get_timeout(), kNever);
  EXPECT_TRUE(liveness.is_responsive(now + 1h));
  EXPECT_EQ(liveness.get_smoothed_rtt(), 2 * kDelay);
}

TEST_F(PathLivenessTest, BaseRttNeverIncludesClockOffset) {
  EXPECT_EQ(liveness.get_base_rtt(), 2 * kDelay);
  Path new_path{2, history, PathProperties{}, context, 3 * kDelay};
  receive_packet(new_path);
  EXPECT_EQ(new_path.get_liveness().get_base_rtt(), 3 * kDelay);
}

TEST_F(PathLivenessTest, TimeoutFollowsRoundTripAndRequestedDelay) {
  const TimePoint predicted_timeout = liveness.predict_timeout(now, 30ms);
  EXPECT_GT(predicted_timeout, now + 2 * kDelay + 30ms);
  EXPECT_LT(predicted_timeout, now + 2 * kDelay + 33ms);
  send_data(path, 30ms);
  // The prediction omits the time to transmit the packet itself.
  const auto is_transmission_time = testing::AllOf(testing::Ge(0us), testing::Lt(100us));
  EXPECT_THAT(liveness.get_timeout() - predicted_timeout, is_transmission_time);
  now += 5ms;
  send_probe(path);
  EXPECT_THAT(liveness.get_timeout() - (predicted_timeout - 25ms), is_transmission_time);
}

TEST_F(PathLivenessTest, JitterLengthensTimeout) {
  const Duration steady_timeout = liveness.predict_timeout(now, 0s) - now;
  for (int index = 0; index < 50; ++index, now += 50ms) {
    receive_packet(path, kDelay + (index % 2 == 0 ? 8ms : -8ms));
  }
  EXPECT_GT(liveness.predict_timeout(now, 0s) - now, steady_timeout + 8ms);
}

TEST_F(PathLivenessTest, PredictionIgnoresJitterButFollowsDelayStep) {
  const auto measure_round_trip = [this](Duration rtt) {
    send_probe(path);
    now += rtt;
    receive_report(path, path.greatest_sent);
  };
  for (int index = 0; index < 50; ++index) {
    measure_round_trip(2 * kDelay + (index % 2 == 0 ? -4ms : 4ms));
  }
  EXPECT_LT(std::chrono::abs(liveness.predict_rtt() - 2 * kDelay), 1ms);
  measure_round_trip(2 * kDelay + 80ms);
  EXPECT_GT(liveness.predict_rtt(), 2 * kDelay + 50ms);
}

TEST_F(PathLivenessTest, SilentPathBecomesOverdueThenUnresponsiveThenFailed) {
  send_probe(path);
  const TimePoint timeout = liveness.get_timeout();
  EXPECT_EQ(liveness.get_overdue_time(timeout), 0s);
  EXPECT_EQ(liveness.get_overdue_time(timeout + 3ms), 3ms);
  EXPECT_TRUE(liveness.is_responsive(timeout + PathLiveness::kGracePeriod));
  EXPECT_FALSE(liveness.is_responsive(timeout + kDelay + PathLiveness::kGracePeriod));
  EXPECT_FALSE(liveness.has_failed(timeout + 500ms));
  EXPECT_TRUE(liveness.has_failed(timeout + 600ms));
}

TEST_F(PathLivenessTest, AcknowledgementMovesTimeoutToNextPacket) {
  const PacketNumber first = send_data(path);
  const TimePoint first_timeout = liveness.get_timeout();
  now += 10ms;
  const PacketNumber second = send_data(path);
  now += 2 * kDelay - 10ms;
  receive_report(path, first);
  EXPECT_LT(std::chrono::abs(liveness.get_timeout() - first_timeout - 10ms), 1ms);
  now += 10ms;
  receive_report(path, second);
  EXPECT_EQ(liveness.get_timeout(), kNever);
}

TEST_F(PathLivenessTest, ReportWithoutPacketExpiresItBeforeItsRequestedDelay) {
  const PacketNumber number = send_data(path, 100ms);
  now += 2 * kDelay - 1ms;
  receive_report(path, number - 1);
  EXPECT_EQ(liveness.get_overdue_time(now), 0s);
  now += 6ms;
  receive_report(path, number - 1);
  EXPECT_GT(liveness.get_overdue_time(now), 0s);
}

TEST_F(PathLivenessTest, AnswerBehindEarlierPacketsIsNotOverdueWhileTheyArrive) {
  send_probe(path);
  const TimePoint burst_time = now + kDelay - 1ms;
  for (now = burst_time + kDelay; now < burst_time + kDelay + 15ms; now += 1ms) {
    receive_packet(path, now - burst_time);
    EXPECT_EQ(liveness.get_overdue_time(now + 1ms), 0s);
  }
  EXPECT_GT(liveness.get_overdue_time(now + 10ms), 0s);
  receive_packet(path);  // Sent after the answer should have been.
  EXPECT_GT(liveness.get_overdue_time(now), 0s);
}

}  // namespace
}  // namespace mpdgram::path
