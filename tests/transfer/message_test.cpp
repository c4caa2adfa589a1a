#include <gmock/gmock.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Load kScan{.interval = 33ms, .payload_size = 6000};
constexpr Load kLargest{.payload_size = kMaxMessageSize, .priority = Priority::low, .lifetime = 2s};

std::optional<wire::Fragment> find_fragment(const path::OutgoingPacket& packet) {
  return packet.options.datagram.value_or(wire::DatagramOption{}).fragment;
}

std::vector<SendId> list_delivered_ids(const Host& host) {
  std::vector<SendId> ids;
  std::ranges::transform(host.deliveries, std::back_inserter(ids), &Delivery::send_id);
  return ids;
}

class MessageTest : public testing::Test, public TransferPair {
 protected:
  MessageTest() { advance_time(200ms); }
};

TEST_F(MessageTest, HasOneSequenceNumberAndOneOutcomeAtEverySize) {
  for (const std::size_t size : {1400, 1401, 2776, 2777, 65'536}) {
    ASSERT_EQ(send_batch(robot, {.payload_size = size, .lifetime = 2s}), std::nullopt);
    advance_time(200ms);
  }
  ASSERT_EQ(send_batch(robot, kLargest), std::nullopt);
  expect_complete_accounting(robot);
  ASSERT_EQ(gateway.deliveries.size(), 6U);
  EXPECT_EQ(gateway.deliveries.back().sequence, 5U);
  EXPECT_EQ(robot.count_outcomes(Outcome::delivered), 6U);
}

TEST_F(MessageTest, LargestMessagesPassFastLinksWithDefaultLifetime) {
  EXPECT_GT(measure_delivery_ratio(robot, 5s, {.interval = 100ms, .payload_size = kMaxMessageSize}),
            0.9);
}

TEST_F(MessageTest, PayloadThatFitsTakesOnePacket) {
  offer_load(robot, 50ms, {.payload_size = kMaxPayloadSize});
  advance_time(100ms);
  EXPECT_EQ(robot.links[0].datagram_count + robot.links[1].datagram_count, 10U);
}

TEST_F(MessageTest, FragmentsFitEachPath) {
  TransferPair pair{{.policy = {.scheduler = SchedulerKind::round_robin}}};
  constexpr std::array<std::size_t, 2> kLimits{1252, 548};
  pair.update_path(0, {.max_packet_size = kLimits[0]});
  pair.update_path(1, {.max_packet_size = kLimits[1]});
  pair.advance_time(200ms);
  pair.filter = [&](const Host& /*sender*/, const path::OutgoingPacket& packet) {
    EXPECT_LE(packet.payload.size() + wire::kDataPacketOverhead + wire::kFragmentOverhead,
              kLimits.at(packet.slot));
    return true;
  };
  // Later datagrams overtake the fragments on the slower path, which must not cause a gap.
  EXPECT_EQ(pair.measure_delivery_ratio(pair.robot, 1s), 1);
  EXPECT_EQ(pair.measure_delivery_ratio(pair.robot, 1s, {.interval = 10ms, .payload_size = 4000}),
            1);
  EXPECT_GT(pair.robot.links[1].datagram_count, 300U);
}

TEST_F(MessageTest, BatchKeepsItsBoundariesAndPriority) {
  send_batch(robot, {.batch_size = 3, .payload_size = 3000, .priority = Priority::low});
  advance_time(150ms);
  ASSERT_EQ(gateway.deliveries.size(), 3U);
  for (const Delivery& delivery : gateway.deliveries) {
    EXPECT_EQ(delivery.priority, Priority::low);
    EXPECT_EQ(delivery.starts_batch, delivery.sequence == 0);
    EXPECT_EQ(delivery.ends_batch, delivery.sequence == 2);
  }
}

TEST_F(MessageTest, LossOfAnyFragmentIsOneGapThatDelaysNoLaterMessage) {
  for (int lost_index = 0; lost_index < 5; ++lost_index) {
    TransferPair pair{{.path_delays = {15ms}}};
    pair.advance_time(200ms);
    pair.filter = [&, index = 0](const Host& /*sender*/,
                                 const path::OutgoingPacket& packet) mutable {
      return !find_fragment(packet) || index++ != lost_index;
    };
    pair.offer_load(pair.robot, 60ms, kScan);
    pair.expect_complete_accounting(pair.robot);
    EXPECT_THAT(pair.gateway.get_events<Gap>(), ElementsAre(Gap{0, 1}));
    ASSERT_EQ(pair.gateway.deliveries.size(), 1U);
    EXPECT_LT(pair.gateway.deliveries[0].true_age, 20ms);
    EXPECT_EQ(pair.robot.count_outcomes(Outcome::unknown), 1U);
  }
}

TEST_F(MessageTest, ChannelKeepsOrderOfSendCallsWhateverThePriorities) {
  for (int round = 0; round < 100; ++round) {
    for (const Priority priority : {Priority::low, Priority::normal, Priority::high}) {
      send_batch(
          robot,
          {.payload_size = round % 2 == 0 ? 100U : 3000U, .priority = priority, .channel = 1});
      advance_time(2ms);
    }
    advance_time(14ms);
  }
  expect_complete_accounting(robot);
  EXPECT_EQ(gateway.deliveries.size(), 300U);
  EXPECT_TRUE(std::ranges::is_sorted(list_delivered_ids(gateway)));
}

TEST_F(MessageTest, LateFragmentsCauseGap) {
  set_delay(0, 200ms);
  set_delay(1, 200ms);
  send_batch(robot, kScan);
  expect_complete_accounting(robot);
  EXPECT_THAT(gateway.get_events<Gap>(), ElementsAre(Gap{0, 1}));
}

TEST(LongLifetimeTest, ExpectedTrafficDoesNotCountAgainstCongestionWindow) {
  TransferPair pair{{.policy = {.congestion = CongestionKind::ccid2}, .path_delays = {15ms}}};
  pair.advance_time(200ms);
  pair.offer_load(pair.robot, 2s);
  EXPECT_EQ(pair.send_batch(pair.robot, {.payload_size = 500, .lifetime = 2s}), std::nullopt);
}

/// The initial window of CCID 2 blocks a message after its first fragments.
class BlockedMessageTest : public testing::Test, public TransferPair {
 protected:
  BlockedMessageTest()
      : TransferPair({.policy = {.congestion = CongestionKind::ccid2}, .path_delays = {15ms}}) {
    advance_time(200ms);
    EXPECT_EQ(send_batch(robot, kLargest), std::nullopt);
    EXPECT_TRUE(robot.transfer->has_queued_datagrams());
  }
};

TEST(CongestionWindowTest, RefusesBatchThatHasNotStartedWithinHalfOfItsLifetime) {
  TransferPair pair{{.policy = {.congestion = CongestionKind::ccid2}, .path_delays = {15ms}}};
  pair.advance_time(200ms);
  pair.set_loss_ratio(0, 1);
  while (!pair.robot.transfer->has_queued_datagrams()) {
    ASSERT_EQ(pair.send_batch(pair.robot), std::nullopt);
  }
  pair.advance_time(kDefaultLifetime / 2 - 1ms);
  EXPECT_TRUE(pair.robot.transfer->has_queued_datagrams());
  pair.advance_time(2ms);
  EXPECT_FALSE(pair.robot.transfer->has_queued_datagrams());
}

TEST_F(BlockedMessageTest, FollowsPayloadLimitThatFalls) {
  update_path(0, {.max_packet_size = 1000});
  filter = [](const Host& /*sender*/, const path::OutgoingPacket& packet) {
    return packet.payload.size() + wire::kDataPacketOverhead + wire::kFragmentOverhead <= 1000;
  };
  expect_complete_accounting(robot);
  EXPECT_EQ(robot.count_outcomes(Outcome::delivered), 1U);
}

TEST_F(BlockedMessageTest, IsPassedByDatagramsOfOtherChannelsWithShorterLifetimes) {
  advance_time(100ms);
  for (const Priority priority : {Priority::high, Priority::normal, Priority::low}) {
    ASSERT_EQ(send_batch(robot, {.payload_size = 100, .priority = priority, .channel = 9}),
              std::nullopt);
  }
  expect_complete_accounting(robot);
  EXPECT_THAT(list_delivered_ids(gateway), ElementsAre(1U, 2U, 3U, 0U));
  EXPECT_THAT(robot.get_events<LossHint>(), IsEmpty());
}

TEST_F(BlockedMessageTest, IsAbandonedForHigherPriorityOnItsChannel) {
  ASSERT_EQ(send_batch(robot, {.payload_size = 100, .priority = Priority::high, .channel = 2}),
            std::nullopt);
  expect_complete_accounting(robot);
  EXPECT_THAT(robot.get_events<LossHint>(), ElementsAre(LossHint{0, 1, 0}));
  EXPECT_THAT(gateway.get_events<Gap>(), ElementsAre(Gap{0, 1}));
  EXPECT_EQ(robot.count_outcomes(Outcome::unknown), 1U);
  ASSERT_THAT(list_delivered_ids(gateway), ElementsAre(1U));
  EXPECT_LT(gateway.deliveries[0].true_age, 100ms);
}

TEST_F(BlockedMessageTest, PrecedesHigherPriorityOnItsChannelThatCanWait) {
  ASSERT_EQ(send_batch(robot, {.priority = Priority::high, .lifetime = 2s, .channel = 2}),
            std::nullopt);
  expect_complete_accounting(robot);
  EXPECT_THAT(list_delivered_ids(gateway), ElementsAre(0U, 1U));
}

TEST_F(BlockedMessageTest, EarlyLossIsHintedWithItsSequenceNumberAndFreesItsMemory) {
  filter = [index = 0](const Host& /*sender*/, const path::OutgoingPacket& packet) mutable {
    return !find_fragment(packet) || index++ != 20;
  };
  ASSERT_EQ(send_batch(robot, {.payload_size = 100, .priority = Priority::high}), std::nullopt);
  expect_complete_accounting(robot);
  EXPECT_THAT(robot.get_events<LossHint>(), ElementsAre(LossHint{0, 1, 1}));
  EXPECT_THAT(gateway.get_events<Gap>(), ElementsAre(Gap{1, 1}));
  EXPECT_EQ(gateway.context.reassembly_size, 0U);
}

TEST_F(BlockedMessageTest, FragmentsExpireWithoutFurtherPackets) {
  advance_time(100ms);
  filter = [](const Host& /*sender*/, const path::OutgoingPacket& /*packet*/) { return false; };
  advance_time(100ms);
  EXPECT_GT(gateway.context.reassembly_size, 0U);
  advance_time(2s);
  EXPECT_EQ(gateway.context.reassembly_size, 0U);
}

TEST_F(BlockedMessageTest, HasUnknownOutcomeWhenConnectionEnds) {
  robot.transfer->finish(read_clock(robot));
  advance_time(0s);
  EXPECT_THAT(robot.get_events<OutcomeReport>(),
              ElementsAre(OutcomeReport{0, 1, Outcome::unknown}));
}

}  // namespace
}  // namespace mpdgram::connection
