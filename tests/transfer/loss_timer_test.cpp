#include <gtest/gtest.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

constexpr Load kCommands{.interval = 20ms, .payload_size = 100, .priority = Priority::high};

/// The parameter tells whether the robot sends. Path 0 has a delay of 15 ms, and path 1 of 35 ms.
class LossTimerTest : public testing::TestWithParam<bool>, public TransferPair {
 protected:
  LossTimerTest() : TransferPair({.policy = {.weight = kMaxWeight}}) {
    advance_time(200ms);
    offer_load(sender, 2s, kCommands);
    advance_time(200ms);
    receiver.deliveries.clear();
  }

  /// Sends one datagram on `slot`, and disables the other path.
  void send_on_path(PathSlot slot, const Load& load = kCommands) {
    for (const PathSlot other : {0, 1}) {
      update_path(other, {.priority = other == slot ? kDefaultPathPriority : std::uint8_t{0},
                          .validated_packet_size = kMaxPacketSize});
    }
    ASSERT_EQ(send_batch(sender, load), std::nullopt);
    advance_time(1ms);
  }

  /// Delays the next datagram on path 0 by `duration`, and lets one on path 1 overtake it.
  void stall_first_path(Duration duration) {
    sender.links[0].busy_until = now + duration;
    send_on_path(0);
    send_on_path(1);
    advance_time(200ms);
  }

  Host& sender = GetParam() ? robot : gateway;
  Host& receiver = get_peer(sender);
};

INSTANTIATE_TEST_SUITE_P(Directions, LossTimerTest, testing::Bool());

TEST_P(LossTimerTest, DatagramOnSilentPathDelaysNoSuccessorUntilItsDeadline) {
  set_loss_ratio(0, 1);
  send_on_path(0);
  send_on_path(1);
  advance_time(200ms);
  ASSERT_EQ(receiver.deliveries.size(), 1);
  EXPECT_LT(receiver.deliveries.front().true_age, 75ms);
}

TEST_P(LossTimerTest, RobotThatIsNotDrivenWaitsForStalledPath) {
  receiver.transfer->set_weight(1);
  stall_first_path(90ms);
  EXPECT_EQ(receiver.deliveries.size(), 2);
}

TEST_P(LossTimerTest, RelayWaitsForDatagramThatCanStillCrossSecondLeg) {
  receiver.transfer->set_weight(1);
  receiver.transfer->get_receiver().set_relay_delay(20ms);
  stall_first_path(85ms);  // The datagram arrives 35 ms before its deadline.
  EXPECT_EQ(receiver.deliveries.size(), 2);
}

TEST_P(LossTimerTest, RelayReleasesSuccessorInTimeForSecondLeg) {
  receiver.transfer->set_weight(1);
  receiver.transfer->get_receiver().set_relay_delay(20ms);
  stall_first_path(120ms);
  ASSERT_EQ(receiver.deliveries.size(), 1);
  // The age bound adds the reverse delay of 15 ms, and a timer may be 8 ms late.
  EXPECT_LT(receiver.deliveries.front().true_age, kDefaultLifetime - 15ms - 20ms - 8ms);
}

TEST_P(LossTimerTest, DatagramOnClosedPathDelaysNoSuccessor) {
  receiver.transfer->set_weight(1);
  set_loss_ratio(0, 1);
  send_on_path(0);
  send_on_path(1);
  close_path(0);
  advance_time(200ms);
  ASSERT_EQ(receiver.deliveries.size(), 1);
  EXPECT_LT(receiver.deliveries.front().true_age, 37ms);
}

TEST_P(LossTimerTest, LaterProbeProvesLoss) {
  receiver.transfer->set_weight(1);
  set_loss_ratio(0, 1);
  send_on_path(0);
  send_on_path(1);
  set_loss_ratio(0, 0);
  sender.transfer->request_probes(read_clock(sender));
  advance_time(200ms);
  ASSERT_EQ(receiver.deliveries.size(), 1);
  EXPECT_LT(receiver.deliveries.front().true_age, 37ms);
}

TEST_P(LossTimerTest, RepeatedStallLosesNothing) {
  stall_first_path(90ms);
  EXPECT_EQ(receiver.deliveries.size(), 1);
  update_path(0, {.validated_packet_size = kMaxPacketSize});
  offer_load(sender, 5s, kCommands);
  advance_time(200ms);
  receiver.deliveries.clear();
  stall_first_path(90ms);
  EXPECT_EQ(receiver.deliveries.size(), 2);
}

TEST_P(LossTimerTest, LongLifetimesOutlastStall) {
  constexpr Load kBulk{.lifetime = 1s};
  sender.links[0].busy_until = now + 300ms;
  send_on_path(0, kBulk);
  send_on_path(1, kBulk);
  advance_time(1s);
  EXPECT_EQ(receiver.deliveries.size(), 2);
}

TEST_P(LossTimerTest, SilenceOfUnusedPathDoesNotCount) {
  send_on_path(0);
  sender.links[1].busy_until = now + 40ms;
  send_on_path(1);
  send_on_path(0);
  advance_time(200ms);
  EXPECT_EQ(receiver.deliveries.size(), 3);
}

TEST_P(LossTimerTest, StallOfAllPathsLosesNothing) {
  sender.links[0].busy_until = sender.links[1].busy_until = now + 70ms;
  send_on_path(1);
  send_on_path(0);
  advance_time(200ms);
  EXPECT_EQ(receiver.deliveries.size(), 2);
}

TEST_P(LossTimerTest, StallOfAllPathsIsNoTransmissionTime) {
  sender.links[0].rate_mbps = sender.links[1].rate_mbps = 4;
  send_on_path(0, {});
  advance_time(10ms);
  sender.links[0].busy_until = sender.links[1].busy_until = now + 90ms;
  send_on_path(1, {});
  send_on_path(0, {});
  advance_time(200ms);
  EXPECT_EQ(receiver.deliveries.size(), 3);
}

TEST_P(LossTimerTest, PathIsNotSilentWhileSocketsHaveUnreadPackets) {
  receiver.context.drain_time = read_clock(receiver);
  stall_first_path(90ms);
  EXPECT_EQ(receiver.deliveries.size(), 2);
}

}  // namespace
}  // namespace mpdgram::connection
