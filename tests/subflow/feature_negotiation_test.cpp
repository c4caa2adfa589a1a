#include "core/subflow/feature_negotiation.h"

#include <gtest/gtest.h>

#include "wire/wire_test_support.h"

namespace mpdgram::subflow {
namespace {

using wire::PacketType;
using wire::parse_hex;
using wire::ResetCause;
using wire::ResetCode;

wire::Bytes get_options(const FeatureNegotiation& features) {
  return wire::collect_bytes([&](wire::ByteWriter& writer) { features.write_options(writer); });
}

class FeatureNegotiationTest : public testing::Test {
 protected:
  void run_handshake() {
    EXPECT_EQ(gateway.handle_options(PacketType::request, get_options(robot)), std::nullopt);
    EXPECT_EQ(robot.handle_options(PacketType::response, get_options(gateway)), std::nullopt);
    EXPECT_EQ(gateway.handle_options(PacketType::ack, get_options(robot)), std::nullopt);
  }

  static wire::Bytes get_answer(FeatureNegotiation& features, const char* options) {
    EXPECT_EQ(features.handle_options(PacketType::ack, parse_hex(options)), std::nullopt);
    return get_options(features);
  }

  FeatureNegotiation robot{true, CongestionKind::delay_target};
  FeatureNegotiation gateway{false, CongestionKind::ccid2};
};

TEST_F(FeatureNegotiationTest, RequestHasTheRequiredChanges) {
  // Multipath Capable, extension, CCID, Sequence Window, ECN Incapable, Send Ack Vector.
  EXPECT_EQ(get_options(robot),
            parse_hex("22040a00 22047805 01 200401f8 200903000000100000 01 20040401 22040601"));
}

TEST_F(FeatureNegotiationTest, CompletesWithinTheHandshake) {
  run_handshake();
  for (const FeatureNegotiation& features : {robot, gateway}) {
    EXPECT_TRUE(features.is_complete());
    EXPECT_EQ(features.get_peer_sequence_window(), kSequenceWindow);
  }
  EXPECT_TRUE(get_options(gateway).empty());
}

TEST_F(FeatureNegotiationTest, ServerPreferenceWins) {
  run_handshake();
  EXPECT_EQ(get_answer(gateway, "2005 01 02f8"), parse_hex("2306 01 f8 f802"));
  EXPECT_EQ(get_answer(robot, "2005 01 02f8"), parse_hex("2306 01 02 f802"));
}

TEST_F(FeatureNegotiationTest, IgnoresLowBitsOfMultipathVersion) {
  run_handshake();
  EXPECT_EQ(get_answer(gateway, "2205 0a 100f"), parse_hex("2105 0a 00 00"));
}

TEST_F(FeatureNegotiationTest, EchoesNonNegotiableValues) {
  run_handshake();
  EXPECT_EQ(get_answer(gateway, "2009 03 000000000400 2005 05 0004"),
            parse_hex("2309 03 000000000400 2305 05 0004"));
  EXPECT_EQ(gateway.get_peer_sequence_window(), 1024U);
}

TEST_F(FeatureNegotiationTest, UnknownOrInvalidChangeGetsEmptyConfirm) {
  run_handshake();
  EXPECT_EQ(get_answer(gateway, "2204 63 01"), parse_hex("2103 63"));
  EXPECT_EQ(get_answer(gateway, "2204 0a 10"), parse_hex("2103 0a"));
  EXPECT_EQ(get_answer(gateway, "2009 03 00000000001f"), parse_hex("2303 03"));
  EXPECT_EQ(get_answer(gateway, "2209 03 000000000400"), parse_hex("2103 03"));
  EXPECT_EQ(gateway.get_peer_sequence_window(), kSequenceWindow);
}

TEST_F(FeatureNegotiationTest, RefusedMandatoryChangeIsMandatoryError) {
  EXPECT_EQ(gateway.handle_options(PacketType::request, parse_hex("01 2004 01 03")),
            (ResetCause{ResetCode::mandatory_error, {32, 1, 3}}));
}

TEST_F(FeatureNegotiationTest, InvalidConfirmIsOptionError) {
  const auto cause = robot.handle_options(PacketType::response, parse_hex("2305 01 03 03"));
  EXPECT_EQ(cause, (ResetCause{ResetCode::option_error, {35, 1, 3}}));
  EXPECT_FALSE(is_version_mismatch(cause.value()));
}

TEST_F(FeatureNegotiationTest, FailsInsteadOfFallingBack) {
  for (const char* options : {"", "22040a00", "22047804", "22040a10 22047804", "22040a00 22047801",
                              "22040a00 22047803"}) {
    EXPECT_TRUE(is_version_mismatch(
        gateway.handle_options(PacketType::request, parse_hex(options)).value()))
        << options;
  }
  for (const char* options : {"", "21030a", "21050a0000 210378"}) {
    EXPECT_TRUE(
        is_version_mismatch(robot.handle_options(PacketType::response, parse_hex(options)).value()))
        << options;
  }
}

TEST_F(FeatureNegotiationTest, AcceptsNewerRobotThatAlsoOffersThisVersion) {
  EXPECT_EQ(gateway.handle_options(PacketType::request, parse_hex("22040a00 2205 78 0605")),
            std::nullopt);
}

}  // namespace
}  // namespace mpdgram::subflow
