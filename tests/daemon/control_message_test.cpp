#include "daemon/takeover/control_message.h"

#include "daemon/support.h"
#include "daemon/takeover/relay_receiver.h"

namespace mpdgram::daemon {
namespace {

using namespace std::string_view_literals;

TEST(ControlMessageTest, HasDocumentedEncoding) {
  const std::vector<std::pair<ControlMessage, std::string_view>> cases{
      {Unsupported{.first_byte = 0x21}, "\x10\1\x21"sv},
      {LeaseRequest{SessionId{7},
                    LeaseAction::release,
                    InstanceId{5},
                    true,
                    6,
                    {{4, MissCause::too_slow}, {3, MissCause::robot_link_full}, 258ms, true},
                    {259, false},
                    "r"},
       "\x11\0\0\0\0\0\0\0\7\2\0\0\0\0\0\0\0\5\1\0\0\0\0\0\0\0\6\4\1\3\2\0\0\1\2\1\0\0\0\0\0\0\1\3\0r"sv},
      {LeaseStatus{
           {InstanceId{5}, InstallationId{4}}, true, SessionId{7}, 258ms, false, 6, 3ms, "o"},
       "\x12\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\4\1\0\0\0\0\0\0\0\7\0\0\1\2\0"
       "\0\0\0\0\0\0\0\6\0\0\0\3o"sv},
      {Command{SessionId{7}, 6, 3, to_payload("p")}, "\x13\0\0\0\0\0\0\0\7\0\0\0\0\0\0\0\6\3p"sv},
      {RelayedDatagram{5, 6, 3, Priority::low, to_payload("p")},
       "\x14\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\6\3\2p"sv},
      {RelayedReset{5, ResetReason::timeout}, "\x15\0\0\0\0\0\0\0\5\2"sv},
      {GatewayAnswer{RequestProgress::forwarded, true}, "\x16\4\1"sv},
      {RelayedLoss{5, 6, 3}, "\x19\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\6\0\0\0\3"sv},
      {RelayedGap{}, "\x17"sv},
      {DropReport{Direction::uplink, MissCause::too_large, 5}, "\x18\1\4\0\0\0\5"sv}};
  for (const auto& [message, expected_bytes] : cases) {
    EXPECT_EQ(to_text(encode_control_message(message)), expected_bytes);
    const ControlMessage decoded = decode_control_message(to_payload(expected_bytes)).value();
    EXPECT_EQ(to_text(encode_control_message(decoded)), expected_bytes);
  }
  EXPECT_EQ(encode_control_message(Command{}).size(), Command::kHeaderSize);
}

TEST(ControlMessageTest, AnswersTruncationOtherVersionUnknownTypeAndInvalidFields) {
  for (const std::string_view bytes :
       {"\x13\0\0"sv, "\x27"sv, "\x1f"sv, "\x16\5\0"sv, "\x15\0\0\0\0\0\0\0\5\77"sv}) {
    const auto message = decode_control_message(to_payload(bytes));
    ASSERT_FALSE(message) << testing::PrintToString(bytes);
    EXPECT_EQ(message.error().first_byte, bytes.front());
  }
  EXPECT_FALSE(decode_control_message({}));
  EXPECT_FALSE(decode_control_message(encode_control_message(LeaseRequest{.name = "r\n"})));
}

TEST(ControlMessageTest, DecodesUnsupportedOfAnyVersion) {
  EXPECT_EQ(decode_message_as<Unsupported>(to_payload("\x20\2\x11"sv)).value().version, 2);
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

TEST(RelayReceiverTest, DoesNotWrapAtLargestSequenceNumber) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = ~SequenceNumber{0}}, {}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 5}, {}));
}

TEST(RelayReceiverTest, DropsPreviousGatewayAfterNewerEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 2, .sequence = 0}, {}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 11}, {}));
  receiver.handle_reset({1, ResetReason::timeout});
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Reset{ResetReason::superseded}},
                          Event{{}, 2, Connected{}}));
}

TEST(RelayReceiverTest, ContinuesWithGreaterEpochAfterRobotLostItsEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, kStart));
  receiver.handle_robot_restart(kStart + 1s);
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
  receiver.handle_robot_restart(kStart + 1s);
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 5}, kStart + 1s));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 100, .sequence = 1}, kStart));
}

TEST(RelayReceiverTest, ContinuesWithGreaterEpochAfterResetOfOperatorLeg) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}));
  receiver.end_connection(ResetReason::timeout);
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 1, .sequence = 10}, {}));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 1, .sequence = 20}, {}));
  EXPECT_THAT(receiver.take_events(),
              ElementsAre(Event{{}, 1, Connected{}}, Event{{}, 1, Reset{ResetReason::timeout}},
                          Event{{}, 2, Connected{}}));
}

}  // namespace
}  // namespace mpdgram::daemon
