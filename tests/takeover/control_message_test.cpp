#include "takeover/control_message.h"

#include "takeover/operator/relay_receiver.h"
#include "takeover/support.h"
#include "wire/wire_test_support.h"

namespace mpdgram::takeover {
namespace {

using wire::parse_hex;
using ErrorKind = wire::DecodeError::Kind;

TEST(ControlMessageTest, HasDocumentedEncoding) {
  const std::vector<std::pair<ControlMessage, std::string>> cases{
      {Unsupported{3, {ErrorKind::unknown_field, 9}, {1, 2, 3}},
       "00 0403 0904 0402 0809 0d03010203"},
      {LeaseRequest{SessionId{7},
                    LeaseAction::release,
                    InstanceId{5},
                    4,
                    true,
                    6,
                    true,
                    true,
                    3ms,
                    {{4, MissCause::too_slow}, {3, MissCause::robot_link_full}, 258ms, true},
                    {259, true},
                    "r",
                    {9},
                    4ms,
                    {2, 3, 5, true, true, true, true},
                    6},
       "01 0407 0802 0c05 1004 1401 1806 1c01 2001 2403 2911 0504 0404 0801 0904 0403 0802 0c8202 "
       "1001 "
       "2d05 048302 0801 310172 350109 3804 3d0e 0402 0803 0c05 1001 1401 1801 1c01 410106"},
      {LeaseStatus{{InstanceId{5}, InstallationId{4}},
                   true,
                   2,
                   3,
                   SessionId{7},
                   258ms,
                   true,
                   6,
                   3ms,
                   "o",
                   {9},
                   4ms,
                   5,
                   true,
                   6,
                   3,
                   LeaseEndReason::expired},
       "02 0504 0405 0804 0801 0c02 1003 1407 188202 1c01 2006 2403 29016f 2d0109 3004 3405 3801 "
       "3d0106 4003 4402"},
      {Command{SessionId{7}, 6, 3, to_payload("p"), 2, 5, true, true, CommandInterval{9}},
       "03 0407 0806 0c03 110170 1402 1805 1c01 2001 2409"},
      {RelayedDatagram{5, 6, 4, 3, Priority::low, to_payload("p"), RelayedPart::deferred, true,
                       true, 7},
       "04 0405 0806 0c04 1003 1402 190170 1c02 2001 2401 2807"},
      {RelayedReset{5, {ResetReason::timeout, true}, 6, 4}, "05 0405 0904 0402 0801 0c06 1004"},
      {GatewayAnswer{RequestProgress::forwarded, true}, "06 0404 0801"},
      {RelayedGap{}, "07"},
      {DropReport{Direction::uplink, MissCause::too_large, 5}, "08 0401 0804 0c05"},
      {RelayedLoss{5, 6, 3}, "09 0405 0806 0c03"},
      {BarrierAnswer{6}, "0a 0406"}};
  for (const auto& [message, text] : cases) {
    const wire::Bytes expected_bytes = parse_hex(text);
    EXPECT_EQ(encode_control_message(message), expected_bytes) << text;
    EXPECT_EQ(encode_control_message(decode_control_message(expected_bytes).value()),
              expected_bytes)
        << text;
  }
}

TEST(ControlMessageTest, AnswerNamesWhatCannotBeDecoded) {
  const std::vector<std::tuple<std::string, std::uint64_t, wire::DecodeError>> cases{
      {"", 0, {}},
      {"03 04", 3, {}},
      {"01 31 02 720a", 1, {}},  // The name "r\n".
      {"ac02", 300, {ErrorKind::unknown_type, 300}},
      {"03 7e01", 3, {ErrorKind::unknown_field, 31}},
      {"06 0405", 6, {ErrorKind::unknown_value, 1}}};
  for (const auto& [text, expected_type, expected_error] : cases) {
    const auto message = decode_control_message(parse_hex(text));
    ASSERT_FALSE(message) << text;
    EXPECT_EQ(message.error().type, expected_type) << text;
    EXPECT_EQ(message.error().error, expected_error) << text;
  }
  EXPECT_THAT(
      describe_unsupported({3, {ErrorKind::unknown_field, 31}, {0, 5, 9}}, "the robot"),
      testing::ContainsRegex("the robot runs mpdgram 0.5.9, .* type 3 .* field 31 is unknown"));
}

TEST(ControlMessageTest, UnknownMissCauseIsOtherAndIsForwarded) {
  const wire::Bytes bytes = parse_hex("08 0401 0840 0c05");
  const DropReport report = decode_message_as<DropReport>(bytes).value();
  EXPECT_EQ(report.cause, MissCause::other);
  EXPECT_EQ(encode_control_message(report), bytes);
}

TEST(ControlMessageTest, LargestHeadersLeaveSpaceForLargestPayloadOfApplication) {
  const std::vector<std::byte> payload(std::size_t{256} * 1024);
  const Command command{
      SessionId{UINT64_MAX}, UINT64_MAX, 255, payload, UINT16_MAX, UINT64_MAX, true, true,
      CommandInterval::max()};
  const RelayedDatagram datagram{
      UINT64_MAX, UINT64_MAX, UINT32_MAX, 255, Priority::low, payload, RelayedPart::deferred,
      true,       true,       UINT16_MAX};
  EXPECT_LE(encode_control_message(command).size(), kMaxMessageSize);
  EXPECT_LE(encode_control_message(datagram).size(), kMaxMessageSize);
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
