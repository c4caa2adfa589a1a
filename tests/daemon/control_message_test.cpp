#include "daemon/takeover/control_message.h"

#include "daemon/support.h"
#include "daemon/takeover/relay_receiver.h"

namespace mpdgram::daemon {
namespace {

using namespace std::string_view_literals;

TEST(ControlMessageTest, HasDocumentedEncoding) {
  const std::vector<std::pair<ControlMessage, std::string_view>> cases{
      {LeaseRequest{SessionId{7}, true, "r"}, "\0\0\0\0\0\0\0\0\7\1r"sv},
      {LeaseStatus{SessionId{7}, 258ms, "o"}, "\1\0\0\0\0\0\0\0\7\0\0\1\2o"sv},
      {Command{SessionId{7}, 3, Priority::low, to_payload("p")}, "\2\0\0\0\0\0\0\0\7\3\2p"sv},
      {RelayedDatagram{5, 6, 3, Fragment::first, to_payload("p")},
       "\3\0\0\0\0\0\0\0\5\0\0\0\0\0\0\0\6\3\1p"sv},
      {RelayedReset{5, ResetReason::timeout}, "\4\0\0\0\0\0\0\0\5\2"sv},
      {UnknownRobot{}, "\5"sv},
      {RelayedGap{}, "\6"sv}};
  for (const auto& [message, expected_bytes] : cases) {
    ControlBuffer buffer;
    EXPECT_EQ(to_text(encode_control_message(message, buffer)), expected_bytes);
    const ControlMessage decoded = decode_control_message(to_payload(expected_bytes)).value();
    EXPECT_EQ(to_text(encode_control_message(decoded, buffer)), expected_bytes);
  }
}

TEST(ControlMessageTest, RejectsTruncationUnknownTypeAndInvalidFields) {
  for (const std::string_view bytes : {""sv, "\2\0\0"sv, "\7"sv, "\0\0\0\0\0\0\0\0\7\0r\n"sv,
                                       "\2\0\0\0\0\0\0\0\7\3\3"sv, "\4\0\0\0\0\0\0\0\5\77"sv}) {
    EXPECT_FALSE(decode_control_message(to_payload(bytes))) << testing::PrintToString(bytes);
  }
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
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, {kStart, kStart}));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 5}, {kStart + 1s, kStart + 1s}));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 6}, {kStart + 1100ms, kStart + 1100ms}));
  const Reset reset{ResetReason::superseded};
  EXPECT_THAT(
      receiver.take_events(),
      ElementsAre(Event{{}, 100, Connected{}}, Event{{}, 100, reset}, Event{{}, 101, Connected{}},
                  Event{{}, 101, reset}, Event{{}, 102, Connected{}}));
  EXPECT_EQ(receiver.get_stream_epoch(), 102U);
}

TEST(RelayReceiverTest, DropsDelayedOlderEpochAfterSilence) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, {kStart, kStart}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 99}, {kStart, kStart + 2s}));
}

TEST(RelayReceiverTest, DropsDelayedDatagramFromBeforeRobotLostItsEpoch) {
  RelayReceiver receiver;
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 100}, {kStart, kStart}));
  EXPECT_TRUE(receiver.handle_datagram({.epoch = 5}, {kStart + 1s, kStart + 1s}));
  EXPECT_FALSE(receiver.handle_datagram({.epoch = 100, .sequence = 1}, {kStart, kStart + 2s}));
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

TEST(RelayReceiverTest, NeverJoinsFragmentsOfDifferentDatagrams) {
  RelayReceiver receiver;
  EXPECT_FALSE(receiver.handle_datagram({1, 0, 1, Fragment::first, to_payload("a")}, {}));
  EXPECT_FALSE(receiver.handle_datagram({1, 1, 1, Fragment::second, to_payload("b")}, {}));
  EXPECT_FALSE(receiver.handle_datagram({1, 2, 1, Fragment::first, to_payload("c")}, {}));
  EXPECT_EQ(
      to_text(receiver.handle_datagram({1, 2, 1, Fragment::second, to_payload("d")}, {}).value()),
      "cd");
}

}  // namespace
}  // namespace mpdgram::daemon
