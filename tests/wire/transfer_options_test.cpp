#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/duration_math.h"
#include "core/wire/truncated_number.h"
#include "wire/transfer_options_support.h"
#include "wire/wire_test_support.h"

namespace mpdgram::wire {
namespace {

TransferOptions reencode_options(const TransferOptions& options) {
  return decode_from_bytes(encode_to_bytes(options)).value();
}

RC_GTEST_PROP(TransferOptionProperty, DatagramOptionRoundTrips, (std::uint64_t seed)) {
  TransferOptionGenerator generator{seed};
  const TransferOptions options{generator.draw_bits<Timestamp>(32), generator.draw_datagram()};
  RC_ASSERT(reencode_options(options) == options);
}

RC_GTEST_PROP(TransferOptionProperty, FeedbackRoundTrips, (std::uint64_t seed)) {
  const TransferOptions options = TransferOptionGenerator{seed}.draw_feedback();
  RC_ASSERT(reencode_options(options) == options);
}

RC_GTEST_PROP(TransferOptionProperty, ShortenedAckVectorKeepsLatestStates, (std::uint64_t seed)) {
  const std::uint64_t bitmap = std::mt19937_64{seed}();
  const AckVector decoded = reencode_options({.ack_vector = {bitmap, 64}}).ack_vector;
  RC_ASSERT(decoded.length >= 16);
  const unsigned dropped_count = 64U - decoded.length;
  RC_ASSERT(decoded.bitmap == (bitmap >> dropped_count << dropped_count));
}

RC_GTEST_PROP(TransferOptionProperty, RoundingNeverLowersLifetime, ()) {
  const Duration lifetime{*rc::gen::inRange(kMinLifetime.count(), kMaxLifetime.count() + 1)};
  const Duration excess =
      reencode_options({.datagram = DatagramOption{.lifetime = lifetime}}).datagram->lifetime -
      lifetime;
  RC_ASSERT(excess >= 0us && excess < 50us);
}

RC_GTEST_PROP(TransferOptionProperty, ArbitraryBodyYieldsValidSlotsAndVectors,
              (const std::vector<std::uint8_t>& body)) {
  TransferOptions options;
  for (unsigned type = 0; type < 256; ++type) {
    decode_transfer_option(type, std::as_bytes(std::span{body}), options);
  }
  RC_ASSERT(options.ack_vector.length <= 64);
  for (const OtherPathReport& report : options.other_paths) {
    RC_ASSERT(report.slot < kMaxSubflows && report.ack_vector.length <= 64);
  }
  RC_ASSERT(std::ranges::max(options.datagram.value_or(DatagramOption{}).predecessor_slots) <
            kMaxSubflows);
}

RC_GTEST_PROP(TransferOptionProperty, TruncatedNumberExpandsWithinHalfItsRange,
              (std::uint64_t reference, std::int16_t short_distance, std::int32_t long_distance)) {
  const std::uint64_t near = reference + short_distance;
  const std::uint64_t far = reference + long_distance;
  RC_ASSERT(expand_number<16>(near & 0xFFFFU, reference) == near);
  RC_ASSERT(expand_number<32>(far & 0xFFFF'FFFFU, reference) == far);
}

TEST(TransferOptionTest, DatagramOptionHasDocumentedLayout) {
  const TransferOptions options{
      Timestamp{0x01020304},
      DatagramOption{
          Timestamp{0x0A0B0C0D}, 150ms, 9, {1, 0, 0, 0, 7}, 6ms, Priority::low, true, false, true}};
  EXPECT_EQ(encode_to_bytes(options), parse_hex("79 11 01020304 0A0B0C0D 0BB8 09 7001 06 85"));
}

// The example of RFC 4340 section 11.4.
TEST(TransferOptionTest, DecodesAckVectorOfRfc) {
  EXPECT_EQ(decode_from_bytes(parse_hex("26 07 00 C0 03 40 05")).value().ack_vector,
            (AckVector{0b1'0'1111'1'111111ULL << 51U, 13}));
}

TEST(TransferOptionTest, FeedbackOptionHasDocumentedLayout) {
  const TransferOptions options{
      .send_time = Timestamp{0x01020304},
      .feedback = FeedbackOption{true, false, {ArrivalAgeTicks{5}, kUnknownArrivalAge}},
      .other_paths = {{1, 0x0A0B, {~0ULL, 64}, {ArrivalAgeTicks{7}}}}};
  EXPECT_EQ(encode_to_bytes(options),
            parse_hex("7A 0B 01020304 82 0005 FFFF 7B 0A 05 21 0A0B 01 0007 3F"));
}

TEST(TransferOptionTest, LongAcknowledgementDelayIsRoundedDown) {
  for (const auto& [delay, expected] :
       {std::pair{250ms, 250ms}, {299ms, 250ms}, {300ms, 300ms}, {420ms, 400ms}, {9000ms, 500ms}}) {
    const TransferOptions options{.datagram = DatagramOption{.acknowledgement_delay = delay}};
    EXPECT_EQ(reencode_options(options).datagram->acknowledgement_delay, expected);
  }
}

TEST(TransferOptionTest, LargestFeedbackFitsSizeLimit) {
  const AckVector alternating{0xAAAA'AAAA'AAAA'AAAA, 64};
  TransferOptions options{.feedback = FeedbackOption{},
                          .ack_vector = alternating,
                          .progress = SenderProgress{},
                          .latest_wall_time = 1s};
  options.shares_queue = true;
  options.other_paths.resize(kMaxOtherPathReports, {.ack_vector = alternating,
                                                    .arrival_ages = ArrivalAges(kMaxArrivalAges)});
  options.feedback->arrival_ages.resize(kMaxArrivalAges);
  options.receive_limit = {1, 1};
  options.delivery_report.entries.resize(kMaxDeliveryRuns);
  EXPECT_LE(encode_to_bytes(options).size(), kMaxTransferOptionsSize);
  EXPECT_EQ(reencode_options(options).other_paths.size(), kMaxOtherPathReports);
}

TEST(TransferOptionTest, TruncatedOptionIsRejectedAndNotStored) {
  for (const TransferOptions& original :
       {TransferOptions{.datagram = DatagramOption{}},
        TransferOptions{.feedback = FeedbackOption{}},
        TransferOptions{.other_paths = {{.ack_vector = {0, 1}}}},
        TransferOptions{.progress = SenderProgress{}},
        TransferOptions{.delivery_report = {0, {1, 2}}}, TransferOptions{.latest_wall_time = 1s},

        TransferOptions{.receive_limit = ReceiveLimit{50, 20}}}) {
    const Bytes bytes = encode_to_bytes(original);
    TransferOptions options;
    EXPECT_FALSE(decode_transfer_option(std::to_integer<std::uint8_t>(bytes[0]),
                                        std::span{bytes}.subspan(2, bytes.size() - 3), options));
    EXPECT_EQ(options, TransferOptions{});
  }
}

}  // namespace
}  // namespace mpdgram::wire
