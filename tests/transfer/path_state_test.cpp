#include <set>

#include <gtest/gtest.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

constexpr path::PathProperties kMeteredBackup{.priority = send::kStandbyPriority,
                                              .is_metered = true};

/// The parameter tells whether the robot sends. Path 0 is the faster one.
class PathStateTest : public testing::TestWithParam<bool>, public TransferPair {
 protected:
  PathStateTest() {
    advance_time(200ms);
    offer_load(sender, 1s);
  }

  Host& sender = GetParam() ? robot : gateway;
  Host& receiver = get_peer(sender);
};

INSTANTIATE_TEST_SUITE_P(Directions, PathStateTest, testing::Bool());

TEST_P(PathStateTest, SilentPathLosesItsTrafficDespiteLowestRtt) {
  set_loss_ratio(0, 1);
  offer_load(sender, 100ms);
  EXPECT_EQ(measure_path_share(sender, 0, 5s), 0);
  EXPECT_EQ(get_path_statistics(sender, 0).status, PathStatus::failed);
  EXPECT_EQ(get_path_statistics(sender, 1).status, PathStatus::active);
  expect_complete_accounting(sender);
}

TEST_P(PathStateTest, LossyPathLosesItsTraffic) {
  sender.links[0].loss_ratio = 0.2;
  offer_load(sender, 1s);
  EXPECT_GE(measure_delivery_ratio(sender, 10s), 0.99);
}

TEST_P(PathStateTest, PathBeyondDeadlineLosesItsTrafficAndIsReportedSlow) {
  sender.links[0].delay = 400ms;
  offer_load(sender, 200ms);
  EXPECT_EQ(measure_path_share(sender, 0, 5s), 0);
  EXPECT_EQ(get_path_statistics(sender, 0).status, PathStatus::slow);
}

TEST_P(PathStateTest, FailedPathIsProbedIndefinitelyWithCappedJitteredBackoff) {
  set_loss_ratio(0, 1);
  advance_time(10min);
  std::set<Duration> intervals;
  std::optional<TrueTime> previous_time;
  filter = [&](const Host& host, const path::OutgoingPacket& packet) {
    if (&host == &sender && packet.slot == 0) {
      if (const auto time = std::exchange(previous_time, now)) {
        intervals.insert(std::chrono::round<std::chrono::milliseconds>(now - *time));
      }
    }
    return true;
  };
  advance_time(1min);
  ASSERT_GE(intervals.size(), 5U);
  EXPECT_GE(*intervals.begin(), 200ms);
  EXPECT_LE(*intervals.rbegin(), 10s);
}

TEST_P(PathStateTest, ProbesOfSilentPeerBackOffAndStillFindItsReturn) {
  advance_time(10s);
  set_loss_ratio(0, 1);
  set_loss_ratio(1, 1);
  sender.transfer->request_probes(read_clock(sender));
  advance_time(0ms);
  advance_time(1s);
  sender.links[0].packet_count = 0;
  advance_time(2s);
  EXPECT_LE(sender.links[0].packet_count, 12U);
  set_loss_ratio(1, 0);
  advance_time(400ms);
  EXPECT_EQ(send_batch(sender), std::nullopt);
}

TEST_P(PathStateTest, RecoveredPathIsSelectedAtLowLoad) {
  set_loss_ratio(0, 1);
  offer_load(sender, 1s);
  advance_time(5min);
  set_loss_ratio(0, 0);
  const Load low_load{.interval = 500ms};
  offer_load(sender, 1min, low_load);
  EXPECT_GT(measure_path_share(sender, 0, 20s, low_load), 0.25);
}

TEST_P(PathStateTest, PathsThatWorkInOppositeDirectionsCarryDataAndFeedback) {
  receiver.links[0].loss_ratio = 1;
  sender.links[1].loss_ratio = 1;
  // The receiver learns from the sender's reports that its feedback is lost.
  offer_load(sender, 500ms);
  EXPECT_GE(measure_delivery_ratio(sender, 5s), 0.99);
  expect_complete_accounting(sender);
  EXPECT_EQ(sender.count_outcomes(Outcome::delivered), receiver.deliveries.size());
}

TEST_P(PathStateTest, BackupCarriesTrafficOnlyWhilePreferredPathIsDown) {
  update_path(1, kMeteredBackup);
  EXPECT_EQ(measure_path_share(sender, 1, 2s), 0);
  EXPECT_EQ(get_path_statistics(sender, 1).status, PathStatus::standby);
  set_loss_ratio(0, 1);
  offer_load(sender, 200ms);
  EXPECT_GE(measure_delivery_ratio(sender, 5s), 0.99);
  set_loss_ratio(0, 0);
  offer_load(sender, 2s);
  EXPECT_EQ(measure_path_share(sender, 1, 2s), 0);
}

TEST_P(PathStateTest, MeteredBackupCarriesFewProbes) {
  update_path(1, kMeteredBackup);
  offer_load(sender, 1s);
  const auto take_packet_count = [this] {
    return std::exchange(robot.links[1].packet_count, 0) +
           std::exchange(gateway.links[1].packet_count, 0);
  };
  take_packet_count();
  const auto datagram_count = get_path_statistics(sender, 1).datagrams_sent;
  offer_load(sender, 10s);
  EXPECT_EQ(get_path_statistics(sender, 1).datagrams_sent, datagram_count);
  EXPECT_LE(take_packet_count(), 50U);
  advance_time(100s);
  const std::size_t idle_packet_count = take_packet_count();
  EXPECT_LE(idle_packet_count, 100U);
  EXPECT_GE(idle_packet_count, 10U) << "a NAT mapping needs an exchange every 20 s";
}

TEST_P(PathStateTest, LossIsCountedOnItsOwnPathOnly) {
  int remaining_drop_count = 2;
  filter = [&](const Host& /*host*/, const path::OutgoingPacket& packet) {
    return !packet.datagram_sequence || packet.slot != 1 || remaining_drop_count-- <= 0;
  };
  offer_load(sender, 2s);
  EXPECT_EQ(get_path_statistics(sender, 0).packets_lost, 0U);
  EXPECT_EQ(get_path_statistics(sender, 1).packets_lost, 2U);
  EXPECT_EQ(get_statistics(receiver).datagrams.missed, 2U);
}

TEST_P(PathStateTest, LostProbesCountAsPathLossAndCauseNoGap) {
  advance_time(200ms);
  sender.links[1].loss_ratio = 0.5;
  advance_time(2min);
  EXPECT_GT(get_path_statistics(sender, 1).packets_lost, 0U);
  sender.links[1].loss_ratio = 0;
  EXPECT_EQ(measure_delivery_ratio(sender, 1s), 1);
  EXPECT_TRUE(receiver.get_events<Gap>().empty());
}

TEST_P(PathStateTest, ProfileSwitchTakesEffectWithoutLoss) {
  const auto run_profile = [this](Profile profile) {
    robot.transfer->set_profile(profile);
    gateway.transfer->set_profile(profile);
    offer_load(sender, 500ms);
    receiver.links[0].packet_count = receiver.links[1].packet_count = 0;
    const double fast_path_share = measure_path_share(sender, 0, 2s);
    return std::pair{fast_path_share,
                     receiver.links[0].packet_count + receiver.links[1].packet_count};
  };
  const std::size_t economy_feedback_count = run_profile(Profile::economy).second;
  EXPECT_GT(run_profile(Profile::low_latency).first, 0.95);
  const auto [resilient_share, resilient_feedback_count] = run_profile(Profile::resilient);
  EXPECT_NEAR(resilient_share, 0.5, 0.2);
  EXPECT_LT(2 * economy_feedback_count, resilient_feedback_count);
  expect_complete_accounting(sender);
  EXPECT_EQ(receiver.deliveries.size(), sender.next_send_id);
}

}  // namespace
}  // namespace mpdgram::connection
