#include "core/wire/options.h"

#include <gtest/gtest.h>

#include "wire/wire_test_support.h"

namespace mpdgram::wire {
namespace {

template <typename Container>
Container parse_hex_as(const std::string& text) {
  const Bytes bytes = parse_hex(text);
  return {bytes.begin(), bytes.end()};
}

std::optional<MultipathOption> decode_multipath_hex(const std::string& text) {
  return decode_multipath_option(read_options(parse_hex(text)).at(0));
}

TEST(OptionsTest, ReadsOptionsInOrderAndSkipsPadding) {
  const Bytes bytes = parse_hex("00 02 2403aa 00 7e02 00");
  const auto options = read_options(bytes);
  ASSERT_EQ(options.size(), 3U);
  EXPECT_EQ(encode_options(options[0], options[1], options[2]), parse_hex("02 2403aa 7e02"));
  EXPECT_EQ(find_option(bytes, OptionType::init_cookie).value().size(), 1U);
  EXPECT_FALSE(find_option(bytes, OptionType::multipath));
}

TEST(OptionsTest, InvalidLengthEndsTheOptions) {
  for (const char* text : {"02 2401 02", "02 2400 02", "02 2405 0202", "02 24"}) {
    EXPECT_EQ(read_options(parse_hex(text)).size(), 1U) << text;
  }
}

TEST(OptionsTest, MandatoryMarksOnlyTheNextOption) {
  const auto options = read_options(parse_hex("01 2402 2402 01 00 2402"));
  ASSERT_EQ(options.size(), 3U);
  EXPECT_TRUE(options[0].is_mandatory);
  EXPECT_FALSE(options[1].is_mandatory);
  EXPECT_FALSE(options[2].is_mandatory);
}

TEST(OptionsTest, EncodesMultipathCapableChange) {
  const Bytes version = parse_hex("00");
  EXPECT_EQ(
      encode_options(FeatureOption{OptionType::change_r, Feature::multipath_capable, version}),
      parse_hex("22 04 0a 00"));
}

TEST(OptionsTest, MultipathSuboptionsHaveTheRfcLayout) {
  const auto key = parse_hex_as<KeyData>("0001020304050607");
  const std::vector<std::pair<MultipathOption, std::string>> vectors{
      {MpConfirm{parse_hex_as<SuboptionBytes>("2e0904000000000002 2e040901")},
       "2e10 00 2e0904000000000002 2e040901"},
      {MpJoin{2, 0xAABBCCDD, 0x11111111}, "2e0c 01 02 aabbccdd 11111111"},
      {MpFastClose{key}, "2e0b 02 0001020304050607"},
      {MpKey{0xAABBCCDD, KeyType::plain_text, key}, "2e11 03 00 aabbccdd 00 0001020304050607"},
      {MpSeq{1}, "2e09 04 000000000001"},
      {MpHmac{}, "2e17 05" + std::string(40, '0')},
      {MpRtt{RttType::smoothed, 30, 2}, "2e0c 06 03 0000001e 00000002"},
      {MpAddAddress{2, 0x11111111, parse_ip_address("192.0.2.3").value()},
       "2e0c 07 02 11111111 c0000203"},
      {MpAddAddress{2, 0x11111111, parse_socket_address("[2001:db8::1]:5001").value()},
       "2e1a 07 02 11111111 20010db8000000000000000000000001 1389"},
      {MpRemoveAddress{2, 0x11111111}, "2e08 08 02 11111111"},
      {MpPriority{1}, "2e04 09 01"},
      {MpClose{key}, "2e0b 0a 0001020304050607"},
      {MpExperimental{parse_hex_as<SuboptionBytes>("abcd")}, "2e05 0b abcd"}};
  for (const auto& [option, text] : vectors) {
    EXPECT_EQ(encode_options(option), parse_hex(text)) << text;
    EXPECT_EQ(decode_multipath_hex(text), option) << text;
  }
}

TEST(OptionsTest, PrefersExperimentalKeyOfSeveral) {
  const auto option = decode_multipath_hex("2e52 03 00 00000001 ff" + std::string(128, '0') +
                                           "00 0001020304050607");
  EXPECT_EQ(std::get<MpKey>(option.value()),
            (MpKey{1, KeyType::experimental, KeyData(kExperimentalKeySize)}));
}

TEST(OptionsTest, IgnoresReservedPriorityBits) {
  EXPECT_EQ(decode_multipath_hex("2e04 09 f1"), MultipathOption{MpPriority{1}});
}

TEST(OptionsTest, RejectsMalformedMultipathSuboptions) {
  for (const char* text : {"2e02", "2e03 0c", "2e08 04 0000000001", "2e0a 04 00000000000001",
                           "2e04 08 02", "2e0d 07 02 11111111 c0000203 13", "2e08 03 00 aabbccdd",
                           "2e11 03 00 aabbccdd 01 0001020304050607", "2e04 0a 00"}) {
    EXPECT_FALSE(decode_multipath_hex(text)) << text;
  }
}

TEST(OptionsTest, ControlSuboptionsHaveTheDocumentedLayout) {
  const std::vector<std::pair<ControlOption, std::string>> vectors{
      {SubflowNumber{0x10009}, "7d07 00 04898004"},
      {PathInfo{3, true, {'l', 't', 'e'}}, "7d0c 01 0403 0801 0d036c7465"},
      {AddressChallenge{0x0102}, "7d06 02 048202"},
      {Setting{SettingKind::weight, 5, 64}, "7d09 03 0401 0805 0c40"},
      {Setting{SettingKind::relay_delay, 2, 10}, "7d09 03 0402 0802 0c0a"},
      {MoveRequest{MoveCause::imbalance, {250}}, "7d0a 04 0401 0903 04fa01"},
      {MoveRequest{MoveCause::loss, {250, 20, {100, 3}, {7}}},
       "7d16 04 0405 090f 04fa01 0814 0d04 0464 0803 1102 0407"},
      {ReaderNotice{ChannelSet{0x201}}, "7d07 0c 05020102"},
      {ReaderNotice{ChannelSet{}.set(255)}, "7d25 0c 0520" + std::string(62, '0') + "80"},
      {ServiceNotice{kLogService, 2}, "7d0b 0b 048080808008 0802"},
      {HealthReport{258, {1, 0, 0, 2}, {{3, PathStatus::lossy, 40}}},
       "7d1e 0e 048202 0801 0800 0800 0802 0800 0800 0800 0800 0d06 0403 0808 0c28"},
      {OperatorNotice{OperatorPresence::searching, std::chrono::milliseconds{258}},
       "7d08 08 0402 088202"},
      {OperatorNotice{.observer_count = 5}, "7d05 08 0c05"},
      {MoveIntent::leave, "7d05 0a 0402"},
      {PathSummaries{{{258, {1, 2, 3, 6}, {LimitSummary::Kind::policed, 4, 5, 7}, 1428}},
                     {std::chrono::milliseconds{8}, std::chrono::milliseconds{9},
                      std::chrono::milliseconds{150}, 3}},
       "7d2a 0d 051a 048202 0908 0401 0802 0c03 1006 0d08 0402 0804 0c05 1007 10940b "
       "0909 0408 0809 0c9601 1003"},
      {PathSummaries{.reorder_tolerance = std::chrono::milliseconds{17}}, "7d05 0d 0c11"},
      {PhaseNotice{Phase::active, 0, 0, {Timestamp{2000}, std::chrono::milliseconds{150}}},
       "7d0d 06 0401 1106 04d00f 089601"},
      {PhaseNotice{Phase::leaving, 258, 5}, "7d0a 06 0402 088202 0c05"},
      {PhaseNotice{Phase::flushed, 258, 0, {}, 512}, "7d0b 06 0403 088202 148004"},
      {PhaseNotice{.unsettled_channels = ChannelSet{}.set(255)},
       "7d25 06 1920" + std::string(62, '0') + "80"},
      {UnsupportedMessage{200}, "7d06 09 04c801"},
      {GatewayListId{258, {std::byte{9}}}, "7d18 07 048202 0910 09000000000000000000000000000000"},
      {CloseReason{ResetReason::drained}, "7d05 05 0406"}};
  for (const auto& [option, text] : vectors) {
    EXPECT_EQ(encode_options(option), parse_hex(text)) << text;
    EXPECT_EQ(decode_control_option(read_options(parse_hex(text)).at(0)), option) << text;
  }
}

TEST(OptionsTest, RejectsOutOfRangeControlValues) {
  const std::vector<std::string> texts{"7d07 03 0801 0c03",       // Profile 3.
                                       "7d07 03 0401 0801",       // Weight 0.
                                       "7d09 03 0401 0801 0c41",  // Weight 65.
                                       "7d09 03 0403 0801 0c01",  // Setting kind 3.
                                       "7d05 05 0409",            // daemon_lost.
                                       "7d05 01 0410",            // Path priority 16.
                                       "7d04 06 04",              // A field without a value.
                                       "7d05 06 7e01",            // The critical field 31.
                                       "7d46 01 0d41" + std::string(130, '6')};
  for (const std::string& text : texts) {
    EXPECT_FALSE(decode_control_option(read_options(parse_hex(text)).at(0))) << text;
  }
}

TEST(OptionsTest, ControlMessageSkipsUnknownFieldAndReplacesUnknownReason) {
  EXPECT_EQ(decode_control_option(read_options(parse_hex("7d08 05 047f 7d01aa")).at(0)),
            ControlOption{CloseReason{ResetReason::closed_by_peer}});
}

TEST(OptionsTest, PathSummariesOmitOnlyThePathsThatExceedTheOption) {
  const PathSummary typical{200, {2'500'000, 1'000'000, 1'000'000, 9000}, {}, 1500};
  const PathSummary largest{UINT16_MAX,
                            {UINT32_MAX, UINT32_MAX, UINT32_MAX, UINT16_MAX},
                            {LimitSummary::Kind::policed, UINT32_MAX, UINT32_MAX, UINT16_MAX},
                            1500};
  const Duration time = std::chrono::seconds{1};
  for (const auto& [path, expected_count] : {std::pair{typical, 8}, std::pair{largest, 4}}) {
    PathSummaries summaries{.timing = {time, time, time, UINT16_MAX}, .reorder_tolerance = time};
    summaries.paths.assign(kMaxSubflows, path);
    const Bytes bytes = encode_options(ControlOption{summaries});
    summaries.paths.resize(expected_count);
    EXPECT_EQ(decode_control_option(read_options(bytes).at(0)), ControlOption{summaries});
  }
}

}  // namespace
}  // namespace mpdgram::wire
