#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

using testing::ElementsAre;

constexpr Load kScan{.interval = 33ms, .payload_size = 6000};
constexpr Load kLargest{.payload_size = kMaxMessageSize, .priority = Priority::low, .lifetime = 2s};

std::optional<wire::Fragment> find_fragment(const path::OutgoingPacket& packet) {
  return packet.options.datagram.value_or(wire::DatagramOption{}).fragment;
}

class MessageTest : public testing::Test, public TransferPair {
 protected:
  MessageTest() { advance_time(200ms); }
};

TEST_F(MessageTest, HasOneSequenceNumberAndOneOutcomeAtEverySize) {
  for (const std::size_t size : {1400, 1401, 2784, 2785, 65'536}) {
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

TEST_F(MessageTest, LateFragmentsCauseGap) {
  set_delay(0, 200ms);
  set_delay(1, 200ms);
  send_batch(robot, kScan);
  expect_complete_accounting(robot);
  EXPECT_THAT(gateway.get_events<Gap>(), ElementsAre(Gap{0, 1}));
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

TEST_F(BlockedMessageTest, FollowsPayloadLimitThatFalls) {
  update_path(0, {.max_packet_size = 1000});
  filter = [](const Host& /*sender*/, const path::OutgoingPacket& packet) {
    return packet.payload.size() + wire::kDataPacketOverhead + wire::kFragmentOverhead <= 1000;
  };
  expect_complete_accounting(robot);
  EXPECT_EQ(robot.count_outcomes(Outcome::delivered), 1U);
}

TEST_F(BlockedMessageTest, IsAbandonedForHigherPriority) {
  ASSERT_EQ(send_batch(robot, {.payload_size = 100, .priority = Priority::high}), std::nullopt);
  expect_complete_accounting(robot);
  EXPECT_THAT(robot.get_events<LossHint>(), ElementsAre(LossHint{0, 1, 0}));
  EXPECT_THAT(gateway.get_events<Gap>(), ElementsAre(Gap{0, 1}));
  EXPECT_EQ(robot.count_outcomes(Outcome::delivered), 1U);
}

TEST_F(BlockedMessageTest, HasUnknownOutcomeWhenConnectionEnds) {
  robot.transfer->finish();
  advance_time(0s);
  EXPECT_THAT(robot.get_events<OutcomeReport>(),
              ElementsAre(OutcomeReport{0, 1, Outcome::unknown}));
}

class ReassemblerTest : public testing::Test {
 protected:
  std::optional<DropReason> add_fragment(SequenceNumber sequence, wire::Fragment fragment,
                                         std::size_t size = 1000) {
    const auto result = reassembler.add_fragment(sequence, fragment, std::vector<std::byte>(size));
    return result ? std::nullopt : std::optional{result.error()};
  }

  PayloadPool pool;
  receive::Reassembler reassembler{pool};
};

TEST_F(ReassemblerTest, RejectsInconsistentFragments) {
  ASSERT_EQ(add_fragment(0, {1000, 3000}), std::nullopt);
  for (const wire::Fragment fragment :
       {wire::Fragment{1000, 3000}, {1, 3000}, {1999, 3000}, {2001, 3000}, {0, 3001}}) {
    EXPECT_EQ(add_fragment(0, fragment), DropReason::malformed) << fragment.offset;
  }
  EXPECT_EQ(add_fragment(0, {0, 3000}, wire::kMinFragmentSize - 1), DropReason::malformed);
  EXPECT_EQ(add_fragment(0, {3000, 3000}, 0), DropReason::malformed);
  EXPECT_EQ(add_fragment(1, {0, kMaxMessageSize + 1}), DropReason::malformed);
}

TEST_F(ReassemblerTest, BoundsMemory) {
  constexpr std::size_t kCount = receive::Reassembler::kCapacity / kMaxMessageSize;
  for (SequenceNumber sequence = 0; sequence < kCount; ++sequence) {
    ASSERT_EQ(add_fragment(sequence, {0, kMaxMessageSize}), std::nullopt);
  }
  EXPECT_EQ(add_fragment(kCount, {0, kMaxMessageSize}), DropReason::buffer_full);
  reassembler.discard_before(1);
  EXPECT_EQ(add_fragment(kCount, {0, kMaxMessageSize}), std::nullopt);
}

RC_GTEST_FIXTURE_PROP(ReassemblerTest, CompletesExactlyWhenDisjointFragmentsCoverMessage, ()) {
  constexpr std::uint32_t kUnit = wire::kMinFragmentSize;
  const auto size = *rc::gen::inRange<std::uint32_t>(1, 8 * kUnit);
  std::vector<std::byte> expected(size);
  for (unsigned index = 1; index < 40; ++index) {
    const auto offset = kUnit * *rc::gen::inRange<std::uint32_t>(0, (size - 1) / kUnit + 1);
    const auto target = std::span{expected}.subspan(
        offset, std::min(kUnit * *rc::gen::element(1U, 2U, 3U), size - offset));
    const std::vector payload(target.size(), static_cast<std::byte>(index));
    const auto result = reassembler.add_fragment(0, {offset, size}, payload);
    RC_ASSERT(result.has_value() == (std::ranges::max(target) == std::byte{0}));
    if (result) {
      std::ranges::copy(payload, target.begin());
      const bool is_complete = std::ranges::min(expected) != std::byte{0};
      RC_ASSERT(static_cast<bool>(*result) == is_complete);
      const bool is_intact = !is_complete || std::ranges::equal((*result)->get_payload(), expected);
      RC_ASSERT(is_intact);
    }
  }
}

}  // namespace
}  // namespace mpdgram::connection
