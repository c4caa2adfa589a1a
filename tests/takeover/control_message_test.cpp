#include "takeover/control_message.h"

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
      {LeaseRequest{LeaseId{7},
                    LeaseAction::release,
                    InstanceId{5},
                    4,
                    true,
                    6,
                    true,
                    3ms,
                    {{4, MissCause::too_slow}, {3, MissCause::robot_link_full}, 258ms, true},
                    {259, true},
                    "r",
                    {9},
                    4ms,
                    {2, 3, 5, true, true, {{7, 8}}},
                    6,
                    true,
                    {1},
                    {2}},
       "01 0407 0802 0c05 1004 1401 1806 1c01 2403 2911 0504 0404 0801 0904 0403 0802 0c8202 "
       "1001 "
       "2d05 048302 0801 310172 350109 3804 3d10 0402 0803 0c05 1001 1401 2104 0407 0808 410106 "
       "4401 490101 4d0102"},
      {LeaseStatus{{InstanceId{5}, InstallationId{4}},
                   true,
                   2,
                   3,
                   LeaseId{7},
                   258ms,
                   true,
                   6,
                   3ms,
                   "o",
                   {9},
                   4ms,
                   {5},
                   {{7, 8, 1}},
                   {{3, 4}},
                   9,
                   6,
                   3,
                   LeaseEndReason::expired},
       "02 0504 0405 0804 0801 1003 1407 188202 1c01 2006 2403 29016f 2d0109 3004 350105 "
       "3d0106 4003 4402 4802 4d06 0407 0808 0c01 5104 0403 0804 5409"},
      {LeaseStatus{.link_quality = LinkQuality{.paths = {{"a", PathStatus::failed, 5us}}}},
       "02 610a 0508 050161 0807 0c904e"},
      {Command{LeaseId{7}, 6, {3, 2, 5, 4, true, true}, to_payload("p")},
       "03 0407 0806 0d0e 0403 0802 0c05 1004 1401 1801 1c01 110170"},
      {RelayedMessage{5, to_payload("p"), "r"}, "04 0405 090170 0d0172"},
      {RelayedReset{5, {ResetReason::timeout, true}, "r"}, "05 0405 0904 0402 0801 0d0172"},
      {GatewayAnswer{RequestProgress::forwarded, true, "r"}, "06 0407 0801 0d0172"},
      {RelayedDatagram{StreamId{7}, {3, 0, 0, 0, false, false, Priority::high}, to_payload("p"), 2},
       "07 0407 0902 0403 0d0170 1002"},
      {DropReport{Direction::uplink, MissCause::too_large, 5}, "08 0401 0804 0c05"},
      {RelayedLoss{5, 6, 3}, "09 0405 0806 0c03"},
      {Padding{}, "0a"},
      {GrantRenewal{1, to_payload("a")}, "0b0401090161"},
      {GrantAnswer{1, GrantError::expired}, "0c04010807"}};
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
      {"06 0408", 6, {ErrorKind::unknown_value, 1}}};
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
  const StreamHeader header{254, UINT16_MAX, kMaxStreamIndex - 1, kMaxStreamIndex - 1};
  const Command command{LeaseId{UINT64_MAX}, UINT64_MAX, header, payload};
  const RelayedDatagram datagram{StreamId{UINT64_MAX}, header, payload, UINT32_MAX};
  EXPECT_LE(encode_control_message(command).size(), kMaxMessageSize);
  EXPECT_LE(encode_control_message(datagram).size(), kMaxMessageSize);
  EXPECT_LE(prepend_stream_header(header, payload).size(), kMaxMessageSize);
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

}  // namespace
}  // namespace mpdgram::takeover
