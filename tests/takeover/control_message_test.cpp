#include "takeover/control_message.h"

#include "takeover/operator/relay_receiver.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

using namespace std::string_view_literals;

TEST(ControlMessageTest, HasDocumentedEncoding) {
  const std::vector<std::pair<ControlMessage, std::string_view>> cases{
      {Unsupported{.first_byte = 0x31}, "\x30\3\x31"sv},
      {LeaseRequest{SessionId{7},
                    LeaseAction::release,
                    InstanceId{5},
                    4,
                    true,
                    6,
                    true,
                    false,
                    3ms,
                    {{4, MissCause::too_slow}, {3, MissCause::robot_link_full}, 258ms, true},
                    {259, false},
                    "r",
                    {9},
                    4ms,
                    {2, 3, 5, true, false, true, false}},
       "\x31\0\0\0\0\0\0\0\7\2\0\0\0\0\0\0\0\5\0\0\0\4\1\0\0\0\0\0\0\0\6\1\0\0\0\0\3"
       "\4\1\3\2\0\0\1\2\1\0\0\0\0\0\0\1\3\0\0\0\0\1r\0\0\0\1\11"
       "\0\0\0\4\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\3\0\0\0\5\1\0\1\0"sv},
      {LeaseStatus{{InstanceId{5}, InstallationId{4}},
                   true,
                   2,
                   3,
                   SessionId{7},
                   258ms,
                   false,
                   6,
                   3ms,
                   "o",
                   {9},
                   4ms,
                   5,
                   true},
       "\x32\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\4\1\0\0\0\0\0\0\0\2\0\0\0\3\0\0\0\0\0\0\0\7\0\0\1\2\0"
       "\0\0\0\0\0\0\0\6\0\0\0\3\0\0\0\1o\0\0\0\1\11\0\0\0\4\0\0\0\5\1"sv},
      {Command{SessionId{7}, 6, 3, to_payload("p"), 2, 5, false, true, CommandInterval{9}},
       "\x33\0\0\0\0\0\0\0\7\0\0\0\0\0\0\0\6\3\0\0\0\1p\0\2\0\0\0\0\0\0\0\5\0\1\11"sv},
      {RelayedDatagram{5, 6, 4, 3, Priority::low, to_payload("p"), RelayedPart::deferred, true,
                       false, 7},
       "\x34\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\6\0\0\0\4\3\2\0\0\0\1p\2\1\0\0\7"sv},
      {RelayedReset{5, {ResetReason::timeout, true}, 6, 4},
       "\x35\0\0\0\0\0\0\0\5\2\1\0\0\0\0\0\0\0\6\0\0\0\4"sv},
      {GatewayAnswer{RequestProgress::forwarded, true}, "\x36\4\1"sv},
      {RelayedLoss{5, 6, 3}, "\x39\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\6\0\0\0\3"sv},
      {BarrierAnswer{6}, "\x3a\0\0\0\0\0\0\0\6"sv},
      {RelayedGap{}, "\x37"sv},
      {DropReport{Direction::uplink, MissCause::too_large, 5}, "\x38\1\4\0\0\0\5"sv}};
  for (const auto& [message, expected_bytes] : cases) {
    EXPECT_EQ(to_text(encode_control_message(message)), expected_bytes);
    const ControlMessage decoded = decode_control_message(to_payload(expected_bytes)).value();
    EXPECT_EQ(to_text(encode_control_message(decoded)), expected_bytes);
  }
}

TEST(ControlMessageTest, AnswersTruncationOtherVersionUnknownTypeAndInvalidFields) {
  for (const std::string_view bytes : {"\x33\0\0"sv, "\x27"sv, "\x3f"sv, "\x36\5\0"sv,
                                       "\x35\0\0\0\0\0\0\0\5\77\0\0\0\0\0\0\0\0\6\0\0\0\4"sv}) {
    const auto message = decode_control_message(to_payload(bytes));
    ASSERT_FALSE(message) << testing::PrintToString(bytes);
    EXPECT_EQ(message.error().first_byte, bytes.front());
  }
  EXPECT_FALSE(decode_control_message({}));
  EXPECT_FALSE(decode_control_message(encode_control_message(LeaseRequest{.name = "r\n"})));
}

TEST(ControlMessageTest, RejectsPayloadAbovePublicLimit) {
  for (const std::size_t size : {kMaxMessageSize, kMaxMessageSize + 1}) {
    const std::vector<std::byte> payload(size);
    for (const ControlMessage& message : {ControlMessage{Command{.payload = payload}},
                                          ControlMessage{RelayedDatagram{.payload = payload}}}) {
      EXPECT_EQ(decode_control_message(encode_control_message(message)).has_value(),
                size == kMaxMessageSize);
    }
  }
}

TEST(ControlMessageTest, DecodesUnsupportedOfAnyVersion) {
  EXPECT_EQ(decode_message_as<Unsupported>(to_payload("\x40\4\x31"sv)).value().version, 4);
}

TEST(RelayReceiverTest, ReportsGapAndDropsOlderSequenceNumber) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}, kNever));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 13}, {}, kNever));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 13}, {}, kNever));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 11}, {}, kNever));
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Gap{11, 2}}));
}

TEST(RelayReceiverTest, ReportsLossAtStartOfNextConnection) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}, kNever));
  receiver.handle_reset({1, {ResetReason::drained, true}});
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 2, .sequence = 82}, {}, kNever));
  EXPECT_THAT(receiver.take_events(), testing::Contains(Event{{}, 2, Gap{0, 82}}));
}

TEST(RelayReceiverTest, SkippedDatagramsAreNoLoss) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({1, 10, 0xffffffff}, {}, kNever));
  EXPECT_EQ(receiver.take_lost_count(), 0);
  EXPECT_TRUE(receiver.handle_datagram({1, 14, 2}, {}, kNever));
  EXPECT_EQ(receiver.take_lost_count(), 0);
  EXPECT_TRUE(receiver.handle_datagram({1, 20, 6}, {}, kNever));
  EXPECT_EQ(receiver.take_lost_count(), 1);
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Gap{15, 5}}));
}

TEST(RelayReceiverTest, DoesNotWrapAtLargestSequenceNumber) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 9}, {}, kNever));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = ~SequenceNumber{0}}, {}, kNever));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 5}, {}, kNever));
}

TEST(RelayReceiverTest, DropsPreviousGatewayAfterNewerEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}, kNever));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 2, .sequence = 0}, {}, kNever));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 11}, {}, kNever));
  receiver.handle_reset({1, {ResetReason::timeout}});
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Reset{ResetReason::superseded}},
                          Event{{}, 2, Connected{}}));
}

TEST(RelayReceiverTest, ContinuesWithGreaterEpochAfterRobotLostItsEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, kStart, kNever));
  receiver.handle_robot_restart(kStart + 1s, 5);
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 5}, kStart + 1s, kNever));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 6}, kStart + 1100ms, kNever));
  const Reset reset{ResetReason::superseded};
  EXPECT_THAT(
      receiver.take_events(),
      ElementsAre(Event{{}, 100, Connected{}}, Event{{}, 100, reset}, Event{{}, 101, Connected{}},
                  Event{{}, 101, reset}, Event{{}, 102, Connected{}}));
  EXPECT_EQ(receiver.get_stream_epoch(), 102U);
}

TEST(RelayReceiverTest, DropsDelayedOlderEpochAfterSilence) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, kStart, kNever));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 99}, kStart + 2s, kNever));
}

TEST(RelayReceiverTest, DropsDelayedDatagramFromBeforeRobotLostItsEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, kStart, kNever));
  receiver.handle_robot_restart(kStart + 1s, 5);
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 5}, kStart + 1s, kNever));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 100, .sequence = 1}, kStart, kNever));
}

TEST(RelayReceiverTest, ContinuesWithGreaterEpochAfterResetOfOperatorLeg) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}, kNever));
  receiver.end_connection({ResetReason::timeout});
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}, kNever));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 20}, {}, kNever));
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Reset{ResetReason::timeout}},
                          Event{{}, 2, Connected{}}));
}

/// The message 11 on channel 1, whose deadline is kStart, has left a placeholder after datagram 10.
class DeferredMessageTest : public testing::Test {
 protected:
  DeferredMessageTest() {
    EXPECT_EQ(receive_part(1, 10, 0), 10);
    EXPECT_TRUE(receive_part(1, 11, 1, RelayedPart::placeholder));
    EXPECT_THAT(receiver.take_events(), ElementsAre(Event{{}, 1, Connected{}}));
  }

  /// Returns the datagram's number in the stream, or nothing if it is dropped.
  std::optional<SequenceNumber> receive_part(Epoch epoch, SequenceNumber sequence,
                                             ChannelId channel,
                                             RelayedPart part = RelayedPart::datagram) {
    const RelayedDatagram datagram{
        .epoch = epoch, .sequence = sequence, .channel = channel, .part = part};
    return receiver.handle_datagram(datagram, {}, kStart)
               ? std::optional{receiver.get_stream_sequence()}
               : std::nullopt;
  }
  std::optional<SequenceNumber> receive_message() {
    return receive_part(1, 11, 1, RelayedPart::deferred);
  }

  RelayReceiver receiver;
};

TEST_F(DeferredMessageTest, GetsItsNumberOnceOnArrival) {
  EXPECT_EQ(receive_part(1, 12, 0), 11);
  EXPECT_EQ(receive_message(), 12);
  EXPECT_EQ(receive_message(), std::nullopt);
  EXPECT_EQ(receive_part(1, 13, 0), 13);
  EXPECT_THAT(receiver.take_events(), IsEmpty());
}

TEST_F(DeferredMessageTest, BecomesGapAfterItsDeadline) {
  receiver.expire_messages(kStart + 1ms);
  EXPECT_THAT(receiver.take_events(), ElementsAre(Event{{}, 1, Gap{11, 1}}));
  EXPECT_EQ(receive_message(), std::nullopt);
}

TEST_F(DeferredMessageTest, BecomesGapBeforeLaterDatagramOfItsChannel) {
  EXPECT_EQ(receive_part(1, 12, 1), 12);
  EXPECT_THAT(receiver.take_events(), ElementsAre(Event{{}, 1, Gap{11, 1}}));
  EXPECT_EQ(receive_message(), std::nullopt);
}

TEST_F(DeferredMessageTest, NextTakeoverRepeatsNoPositionWhileStreamIsAheadOfRobot) {
  receiver.handle_reset({1, {ResetReason::drained, true}});
  EXPECT_EQ(receive_part(2, 0, 0), 0);
  EXPECT_EQ(receiver.get_raised_epoch(), 0);
  EXPECT_EQ(receive_message(), 1);
  const auto get_position = [](const RelayReceiver& stream) {
    return std::pair{stream.get_stream_epoch(), stream.get_stream_sequence()};
  };
  RelayReceiver successor{receiver.get_raised_epoch()};
  EXPECT_TRUE(successor.handle_datagram({.epoch = 2, .sequence = 1}, {}, kNever));
  EXPECT_GT(get_position(successor), get_position(receiver));

  EXPECT_TRUE(receive_part(2, 1, kControlChannel));
  EXPECT_EQ(receiver.get_raised_epoch(), 0);
  EXPECT_EQ(receive_part(2, 2, 0), 2);
}

TEST_F(DeferredMessageTest, ArrivesInNextEpochAfterPlannedMove) {
  const Reset reset{ResetReason::drained, true};
  receiver.handle_reset({1, reset});
  EXPECT_FALSE(receiver.is_receiving(1));
  EXPECT_EQ(receive_part(2, 0, 0), 0);
  EXPECT_EQ(receive_message(), 1);
  EXPECT_EQ(receiver.get_stream_epoch(), 2);
  EXPECT_THAT(receiver.take_events(), ElementsAre(Event{{}, 2, Connected{}}, Event{{}, 1, reset}));
  EXPECT_TRUE(receive_part(2, 1, kControlChannel));
  EXPECT_EQ(receive_part(2, 2, 0), 2);
}

TEST_F(DeferredMessageTest, IsDroppedAfterOtherReset) {
  receiver.handle_reset({1, {ResetReason::timeout}});
  EXPECT_EQ(receive_message(), std::nullopt);
}

}  // namespace
}  // namespace mpdgram::takeover
