// Back-pressure applies to every priority and lifetime, and Writable ends each would_block.

#include <gtest/gtest.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

class SlowLinkTest : public testing::Test, public TransferPair {
 protected:
  SlowLinkTest() : TransferPair({.path_delays = {25ms}}) {
    robot.links[0].rate_mbps = 2;
    robot.links[0].max_queue_delay = 1s;
    advance_time(1s);
    offer_load(robot, 1s, {.interval = 50ms, .batch_size = 3});
  }

  [[nodiscard]] std::uint64_t count_missed_transmissions() const {
    return get_statistics(robot).datagrams.sent - gateway.deliveries.size();
  }
};

TEST_F(SlowLinkTest, BurstOfSingleHighDatagramsIsRefusedInsteadOfLate) {
  int blocked_count = 0;
  for (int index = 0; index < 200; ++index, advance_time(1us)) {
    blocked_count += send_batch(robot, {.priority = Priority::high}) ? 1 : 0;
  }
  advance_time(2s);
  EXPECT_GT(blocked_count, 170);
  EXPECT_LT(blocked_count, 190);
  EXPECT_EQ(count_missed_transmissions(), 0U);
}

class HighFloodTest : public SlowLinkTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(LifetimesMs, HighFloodTest, testing::Values(100, 150, 2000));

TEST_P(HighFloodTest, SparseChannelPassesFloodOfTheSamePriority) {
  const Load flood{.interval = 2500us, .priority = Priority::high, .lifetime = GetParam() * 1ms};
  std::vector<SendId> stop_ids;
  const std::size_t initial_count = gateway.deliveries.size();
  for (int index = 0; index < 100; ++index) {
    offer_load(robot, 50ms, flood);
    stop_ids.push_back(robot.next_send_id);
    send_batch(robot, {.payload_size = 100, .priority = Priority::high, .channel = 9});
  }
  advance_time(3s);
  EXPECT_EQ(std::ranges::count_if(gateway.deliveries,
                                  [&](const Delivery& delivery) {
                                    return std::ranges::binary_search(stop_ids, delivery.send_id);
                                  }),
            100);
  EXPECT_EQ(count_missed_transmissions(), 0U);
  // The link carries 960 datagrams of the flood in 5 s.
  EXPECT_GT(gateway.deliveries.size() - initial_count, 100 + 0.9 * 960);
}

/// It takes 0.5 s on the link.
constexpr Load kRelayedBatch{
    .batch_size = 100, .priority = Priority::high, .lifetime = 2s, .channel = kReservedChannel};
constexpr Load kStop{.payload_size = 100, .priority = Priority::high, .channel = 9};

TEST_F(SlowLinkTest, LeaseMessagePassesStartedBatch) {
  Load batch = kRelayedBatch;
  batch.channel = 1;
  Load lease_message = kStop;
  lease_message.channel = kReservedChannel;
  const std::size_t initial_count = gateway.deliveries.size();
  ASSERT_EQ(send_batch(robot, batch), std::nullopt);
  advance_time(100ms);
  EXPECT_EQ(send_batch(robot, lease_message), std::nullopt);
  advance_time(2s);
  EXPECT_EQ(gateway.deliveries.size() - initial_count, 100);
  // Without a relay, a datagram of the reserved channel is received as a gap.
  EXPECT_LT(gateway.get_events<Gap>().at(0).first_sequence, gateway.deliveries.back().sequence);
}

TEST_F(SlowLinkTest, StopEndsStartedRelayedBatch) {
  ASSERT_EQ(send_batch(robot, kRelayedBatch), std::nullopt);
  advance_time(100ms);
  const SendId stop_id = robot.next_send_id;
  ASSERT_EQ(send_batch(robot, kStop), std::nullopt);
  advance_time(2s);
  EXPECT_EQ(gateway.deliveries.back().send_id, stop_id);
  expect_complete_accounting(robot);
}

TEST_F(SlowLinkTest, RelayedBatchThatWouldBlockRepeatedStopIsRefusedWhole) {
  Load short_batch = kRelayedBatch;
  short_batch.batch_size = 5;
  offer_load(robot, 50ms, {.interval = 50ms, .priority = Priority::high, .channel = kStop.channel});
  EXPECT_EQ(send_batch(robot, kRelayedBatch), RefusalReason::would_block);
  EXPECT_EQ(send_batch(robot, short_batch), std::nullopt);
  advance_time(1s);
  EXPECT_EQ(send_batch(robot, kRelayedBatch), std::nullopt);
}

TEST_F(SlowLinkTest, WritableFollowsDatagramThatEvenTheIdleLinkCannotCarry) {
  for (const Load& load : {Load{.capture_age = 97ms}, Load{.lifetime = 53ms}}) {
    robot.events.clear();
    ASSERT_EQ(send_batch(robot, load), RefusalReason::would_block);
    advance_time(100ms);
    EXPECT_EQ(robot.get_events<Writable>().size(), 1U);
  }
}

TEST_F(SlowLinkTest, WritableDoesNotWaitForLowerPriorityThatWasRefusedLater) {
  ASSERT_EQ(send_batch(robot, {.payload_size = 200'000, .lifetime = 2s}), std::nullopt);
  ASSERT_EQ(send_batch(robot, {.batch_size = 100, .priority = Priority::high}),
            RefusalReason::would_block);
  ASSERT_EQ(send_batch(robot, {.priority = Priority::low}), RefusalReason::would_block);
  advance_time(100ms);
  EXPECT_EQ(robot.get_events<Writable>().size(), 1U);
  advance_time(2s);
  EXPECT_EQ(robot.get_events<Writable>().size(), 2U);
}

TEST_F(SlowLinkTest, WritableFollowsWhenTheConnectionEnds) {
  ASSERT_EQ(send_batch(robot, {.batch_size = 100}), RefusalReason::would_block);
  robot.transfer->finish(read_clock(robot));
  while (!robot.context.events.empty()) {
    robot.events.push_back(robot.context.events.pop_front().detail);
  }
  EXPECT_EQ(robot.get_events<Writable>().size(), 1U);
}

TEST(SendBufferTest, BacklogOfFastLinkFitsTheSocketOfTheRobot) {
  TransferPair pair{{.path_delays = {1ms}}};
  Link& link = pair.robot.links[0];
  link.rate_mbps = 100;
  link.max_queue_delay = 80 * 120us;  // The buffer holds 80 packets of the full size.
  pair.advance_time(1s);
  EXPECT_EQ(
      pair.measure_delivery_ratio(pair.robot, 5s, {.interval = 500ms, .payload_size = 256 << 10}),
      1);
}

TEST(ReorderNoneTest, KeyframeThatFitsOnePathIsNotSplit) {
  TransferPair pair{{.policy = {.reorder = ReorderKind::none}, .path_delays = {10ms, 30ms}}};
  pair.robot.links[0].rate_mbps = pair.robot.links[1].rate_mbps = 5;
  pair.advance_time(1s);
  pair.offer_load(pair.robot, 1s, {.interval = 100ms, .batch_size = 6});
  EXPECT_EQ(pair.measure_delivery_ratio(pair.robot, 5s, {.interval = 500ms, .batch_size = 35}), 1);
}

TEST(QueueLengthTest, SmallDatagramsFillOnlyBoundedQueueWhichShorterLifetimesStillEnter) {
  TransferPair pair;
  pair.advance_time(1s);
  pair.robot.is_suspended = true;
  while (!pair.send_batch(pair.robot, {.batch_size = 100, .payload_size = 32, .lifetime = 2s})) {
  }
  EXPECT_LT(pair.robot.accepted_ids.size(), 20'000U);
  EXPECT_EQ(pair.send_batch(pair.robot, {.channel = 9}), std::nullopt);
}

}  // namespace
}  // namespace mpdgram::connection
