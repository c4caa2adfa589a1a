#include "takeover/control_message.h"

#include "takeover/operator/relay_receiver.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

using namespace std::string_view_literals;

TEST(ControlMessageTest, HasDocumentedEncoding) {
  const std::vector<std::pair<ControlMessage, std::string_view>> cases{
      {Unsupported{.first_byte = 0x31}, "\x20\2\x31"sv},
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
                    {9}},
       "\x21\0\0\0\0\0\0\0\7\2\0\0\0\0\0\0\0\5\0\0\0\4\1\0\0\0\0\0\0\0\6\1\0\0\0\0\3"
       "\4\1\3\2\0\0\1\2\1\0\0\0\0\0\0\1\3\0\0\0\0\1r\0\0\0\1\11"sv},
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
                   {9}},
       "\x22\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\4\1\0\0\0\0\0\0\0\2\0\0\0\3\0\0\0\0\0\0\0\7\0\0\1\2\0"
       "\0\0\0\0\0\0\0\6\0\0\0\3\0\0\0\1o\0\0\0\1\11"sv},
      {Command{SessionId{7}, 6, 3, to_payload("p")},
       "\x23\0\0\0\0\0\0\0\7\0\0\0\0\0\0\0\6\3\0\0\0\1p"sv},
      {RelayedDatagram{5, 6, 4, 3, Priority::low, to_payload("p")},
       "\x24\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\6\0\0\0\4\3\2\0\0\0\1p"sv},
      {RelayedReset{5, {ResetReason::timeout, true}}, "\x25\0\0\0\0\0\0\0\5\2\1"sv},
      {GatewayAnswer{RequestProgress::forwarded, true}, "\x26\4\1"sv},
      {RelayedLoss{5, 6, 3}, "\x29\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\6\0\0\0\3"sv},
      {BarrierAnswer{6}, "\x2a\0\0\0\0\0\0\0\6"sv},
      {RelayedGap{}, "\x27"sv},
      {DropReport{Direction::uplink, MissCause::too_large, 5}, "\x28\1\4\0\0\0\5"sv}};
  for (const auto& [message, expected_bytes] : cases) {
    EXPECT_EQ(to_text(encode_control_message(message)), expected_bytes);
    const ControlMessage decoded = decode_control_message(to_payload(expected_bytes)).value();
    EXPECT_EQ(to_text(encode_control_message(decoded)), expected_bytes);
  }
}

TEST(ControlMessageTest, AnswersTruncationOtherVersionUnknownTypeAndInvalidFields) {
  for (const std::string_view bytes :
       {"\x23\0\0"sv, "\x17"sv, "\x2f"sv, "\x26\5\0"sv, "\x25\0\0\0\0\0\0\0\5\77\0"sv}) {
    const auto message = decode_control_message(to_payload(bytes));
    ASSERT_FALSE(message) << testing::PrintToString(bytes);
    EXPECT_EQ(message.error().first_byte, bytes.front());
  }
  EXPECT_FALSE(decode_control_message({}));
  EXPECT_FALSE(decode_control_message(encode_control_message(LeaseRequest{.name = "r\n"})));
}

TEST(ControlMessageTest, DecodesUnsupportedOfAnyVersion) {
  EXPECT_EQ(decode_message_as<Unsupported>(to_payload("\x30\3\x21"sv)).value().version, 3);
}

TEST(RelayReceiverTest, ReportsGapAndDropsOlderSequenceNumber) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 13}, {}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 13}, {}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 11}, {}));
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Gap{11, 2}}));
}

TEST(RelayReceiverTest, SkippedDatagramsAreNoLoss) {
  RelayReceiver receiver;
  EXPECT_EQ(receiver.handle_datagram({1, 10, 0xffffffff}, {}), 0);
  EXPECT_EQ(receiver.handle_datagram({1, 14, 2}, {}), 0);
  EXPECT_EQ(receiver.handle_datagram({1, 20, 6}, {}), 1);
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Gap{15, 5}}));
}

TEST(RelayReceiverTest, DoesNotWrapAtLargestSequenceNumber) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 9}, {}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = ~SequenceNumber{0}}, {}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 5}, {}));
}

TEST(RelayReceiverTest, DropsPreviousGatewayAfterNewerEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 2, .sequence = 0}, {}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 11}, {}));
  receiver.handle_reset({1, {ResetReason::timeout}});
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Reset{ResetReason::superseded}},
                          Event{{}, 2, Connected{}}));
}

TEST(RelayReceiverTest, ContinuesWithGreaterEpochAfterRobotLostItsEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, kStart));
  receiver.handle_robot_restart(kStart + 1s, 5);
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 5}, kStart + 1s));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 6}, kStart + 1100ms));
  const Reset reset{ResetReason::superseded};
  EXPECT_THAT(
      receiver.take_events(),
      ElementsAre(Event{{}, 100, Connected{}}, Event{{}, 100, reset}, Event{{}, 101, Connected{}},
                  Event{{}, 101, reset}, Event{{}, 102, Connected{}}));
  EXPECT_EQ(receiver.get_stream_epoch(), 102U);
}

TEST(RelayReceiverTest, DropsDelayedOlderEpochAfterSilence) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, kStart));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 99}, kStart + 2s));
}

TEST(RelayReceiverTest, DropsDelayedDatagramFromBeforeRobotLostItsEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, kStart));
  receiver.handle_robot_restart(kStart + 1s, 5);
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 5}, kStart + 1s));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 100, .sequence = 1}, kStart));
}

TEST(RelayReceiverTest, ContinuesWithGreaterEpochAfterResetOfOperatorLeg) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}));
  receiver.end_connection({ResetReason::timeout});
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 20}, {}));
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Reset{ResetReason::timeout}},
                          Event{{}, 2, Connected{}}));
}

}  // namespace
}  // namespace mpdgram::takeover
