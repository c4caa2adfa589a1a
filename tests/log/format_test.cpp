#include <algorithm>

#include <gmock/gmock.h>
#include <boost/algorithm/hex.hpp>

#include "base/checksum.h"
#include "log/synthetic_traffic.h"
#include "runtime/log/segment_reader.h"

namespace mpdgram::log {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A segment of format version 1. Deployed logs have this format, so it must never change.
constexpr std::string_view kGoldenHex =
    "4d5044474c4f470a0001010002"                // magic, version, role, worker
    "00000000000000031122334455667788a8b73b03"  // index, identifier, checksum
    "0000005f609a31e73d3f"                      // frame header
    "80a4a7da06"                                // time
    "0501878080808080c0e6ab0180a0f1c2b134"      // opened: identifier, epoch
    "0700000000000000000000000000000000000000000000000000000000000000"  // robot key
    "0001000000000000000000000000000000000000000000000000000000000000"  // gateway key
    "027237"                                                            // peer name
    "18c801"                                                            // delivered
    "1902"                                                              // gap
    "0000000fc0874e89f2b4"                                              // frame header
    "81a4a7da06"                                                        // time
    "2c0401"                // refused without a connection
    "22010a05"              // sent
    "0b0905"                // acknowledged
    "0000000ab33a7ad00552"  // frame header
    "82a4a7da06"            // time
    "060102ca01";           // closed
// The same commits in version 2.
constexpr std::string_view kGoldenVersion2Hex =
    "4d5044474c4f470a0002010002"            // magic, version, role, worker
    "00000000000000031122334455667788"      // index, identifier
    "00000000000000998d5cf27f"              // file identity, checksum
    "00000060c8be93ddca6780a0f1c2b134"      // frame header, time
    "4501878080808080c0e6ab0180a0f1c2b134"  // opened, repeated
    "0700000000000000000000000000000000000000000000000000000000000000"  // robot key
    "0001000000000000000000000000000000000000000000000000000000000000"  // gateway key
    "02723718c8011902"                                                  // name, delivered, gap
    "00000010decde50df846e8a7f1c2b134"                                  // frame header, time
    "2c040122010a050b0905"              // refused, sent, acknowledged
    "0000000bee06d7ce18aed0aff1c2b134"  // frame header, time
    "060102ca01"                        // closed
    "112233445566778801";               // trailer
constexpr SegmentHeader kGoldenHeader{Role::gateway, 2, 3, 0x1122334455667788, 0, 1};
constexpr std::size_t kSecondFrameOffset = 138;
constexpr std::size_t kLastFrameOffset = 163;

std::vector<std::byte> get_golden_segment(std::string_view hex = kGoldenHex) {
  const std::string text = boost::algorithm::unhex(std::string{hex});
  const auto bytes = std::as_bytes(std::span{text});
  return {bytes.begin(), bytes.end()};
}

std::vector<std::byte> get_golden_segment_of_version(std::uint8_t version) {
  auto segment = get_golden_segment(kGoldenVersion2Hex);
  segment[9] = std::byte{version};
  const auto header = std::span{segment}.first(kSegmentHeaderSize);
  wire::ByteWriter{header.last(4)}.write_integer<4>(
      compute_checksum(header.first(header.size() - 4)));
  return segment;
}

std::vector<Commit> get_golden_commits() {
  auto opened = make_opened_record(7, "r7");
  opened.is_repeated = true;
  const ConnectionId id = opened.connection_id;
  return {{WallTime{1'800'000'000s},
           {.opened = {opened},
            .ranges = {{id, RangeKind::delivered, {}, 0, 0, 200},
                       {id, RangeKind::gap, {}, 200, 0, 2}}}},
          {WallTime{1'800'000'001s},
           {.ranges = {{{}, RangeKind::refused, RefusalReason::not_connected, 0, 0, 4},
                       {id, RangeKind::sent, {}, 5, 4, 10},
                       {id, RangeKind::acknowledged, {}, 5, 0, 9}}}},
          {WallTime{1'800'000'002s}, {.closed = {{id, ResetReason::timeout, 202}}}}};
}

struct ParsedSegment {
  std::vector<Commit> commits;
  SegmentDamage damage;
};

ParsedSegment collect_commits(std::span<const std::byte> segment) {
  ParsedSegment parsed;
  const auto add_commit = [&](const Commit& commit) { parsed.commits.push_back(commit); };
  parsed.damage = parse_segment(segment, add_commit).value();
  return parsed;
}

TEST(LogFormatTest, WritesGoldenSegmentOfVersion4) {
  constexpr SegmentHeader kHeader{Role::gateway, 2, 3, 0x1122334455667788, 0x99};
  std::vector<std::byte> segment;
  append_segment_header(segment, kHeader);
  CommitEncoder encoder;
  for (const Commit& commit : get_golden_commits()) {
    append_frame(segment, encoder.encode_commit(commit.time, commit.batch));
  }
  std::ranges::copy(make_segment_trailer(kHeader, SegmentEnd::finished),
                    std::back_inserter(segment));
  // These commits differ from version 2 only in the header.
  EXPECT_EQ(segment, get_golden_segment_of_version(4));
}

TEST(LogFormatTest, EncodesForwardedRangeWithTagBit) {
  const LogBatch batch{
      .ranges = {{{}, RangeKind::forwarded, {}, 0, 0, 5}, {{}, RangeKind::delivered, {}, 5, 0, 1}}};
  CommitEncoder encoder;
  const auto payload = encoder.encode_commit({}, batch);
  EXPECT_THAT(get_golden_segment("0058051801"),
              testing::ElementsAreArray(payload.data(), payload.size()));
  std::vector<std::byte> segment;
  append_segment_header(segment, {});
  append_frame(segment, payload);
  EXPECT_EQ(collect_commits(segment).commits.at(0).batch.ranges, batch.ranges);
}

void expect_golden_commits(std::span<const std::byte> segment) {
  const auto [commits, damage] = collect_commits(segment);
  const auto expected_commits = get_golden_commits();
  ASSERT_EQ(commits.size(), expected_commits.size());
  for (std::size_t index = 0; index < commits.size(); ++index) {
    EXPECT_EQ(commits[index].time, expected_commits[index].time);
    EXPECT_EQ(commits[index].batch.opened, expected_commits[index].batch.opened);
    EXPECT_EQ(commits[index].batch.ranges, expected_commits[index].batch.ranges);
    EXPECT_EQ(commits[index].batch.closed, expected_commits[index].batch.closed);
  }
  EXPECT_EQ(damage.torn_size, 0);
}

TEST(LogFormatTest, ReadsGoldenSegmentOfVersion3) {
  expect_golden_commits(get_golden_segment_of_version(3));
}

TEST(LogFormatTest, ReadsGoldenSegmentOfVersion1) {
  EXPECT_EQ(parse_segment_header(get_golden_segment()).value(), kGoldenHeader);
  expect_golden_commits(get_golden_segment());
}

TEST(LogFormatTest, ReadsGoldenSegmentOfVersion2WithOrWithoutPadding) {
  auto segment = get_golden_segment(kGoldenVersion2Hex);
  const SegmentTail tail = parse_segment_tail(**parse_segment_header(segment), segment);
  EXPECT_EQ(tail.end, SegmentEnd::finished);
  segment.resize(tail.content_size);
  expect_golden_commits(segment);
  segment.resize(4096);
  expect_golden_commits(segment);
}

TEST(LogFormatTest, StoresEventWithItsAgeAtTheCommit) {
  const LogBatch batch{.events = {{{}, EventKind::lease, "al", "ended", 1, WallTime{90ms}}}};
  const auto payload = get_golden_segment("640f0502616c05656e646564010a");
  EXPECT_TRUE(std::ranges::equal(CommitEncoder{}.encode_commit(WallTime{100ms}, batch), payload));
  Commit commit;
  ASSERT_TRUE(CommitDecoder{kFormatVersion}.decode_commit(payload, commit));
  EXPECT_EQ(commit.batch.events, batch.events);
}

TEST(LogFormatTest, ReadsWriterRecordWithUnknownField) {
  const WriterRecord record{RunId{1}, RunId{2}, 3, true, {PublicKey{{std::byte{7}}}}};
  const std::string fields = "040108020c031001152007" + std::string(62, '0');
  // The time, an event of kind 64 without a subject, the detail, the count and the age.
  EXPECT_EQ(encode_writer_record(WallTime{100ms}, record),
            get_golden_segment("640f40002a" + fields + "0100"));
  EXPECT_EQ(decode_writer_record(get_golden_segment("640f40002c" + fields + "78090100")), record);
}

TEST(LogFormatTest, SkipsUnknownEventKindAndKeepsUnknownReason) {
  Commit commit;
  ASSERT_TRUE(CommitDecoder{kFormatVersion}.decode_commit(get_golden_segment("64"
                                                                             "0f3f00017a0100"
                                                                             "0e7f05"),
                                                          commit));
  EXPECT_THAT(commit.batch.events, IsEmpty());
  EXPECT_THAT(commit.batch.closed, ElementsAre(ConnectionClosedRecord{{}, ResetReason{0x7F}, 5}));
}

TEST(LogFormatTest, TreatsTruncationAtAnyOffsetAsTornTail) {
  const auto segment = get_golden_segment();
  for (std::size_t size = 0; size < segment.size(); ++size) {
    const auto [commits, damage] = collect_commits(std::span{segment}.first(size));
    EXPECT_THAT(damage.corrupt_ranges, IsEmpty()) << size;
    EXPECT_EQ(commits.size(), (size >= kSecondFrameOffset) + (size >= kLastFrameOffset)) << size;
  }
}

TEST(LogFormatTest, TreatsBlocksOfZerosAsTornTail) {
  for (auto segment : {get_golden_segment(), std::vector<std::byte>{}}) {
    segment.resize(segment.size() + 4096);
    const auto damage = collect_commits(segment).damage;
    EXPECT_THAT(damage.corrupt_ranges, IsEmpty());
    EXPECT_EQ(damage.torn_size, 4096);
  }
}

TEST(LogFormatTest, ReportsAnyFlippedBitOfInnerFrameAndReadsTheOthers) {
  for (std::size_t bit = kSecondFrameOffset * 8; bit < kLastFrameOffset * 8; ++bit) {
    auto segment = get_golden_segment();
    segment[bit / 8] ^= std::byte{1} << (bit % 8);
    const auto [commits, damage] = collect_commits(segment);
    EXPECT_THAT(damage.corrupt_ranges,
                ElementsAre(ByteRange{kSecondFrameOffset, kLastFrameOffset - kSecondFrameOffset}));
    ASSERT_EQ(commits.size(), 2);
    EXPECT_EQ(commits.back().batch.closed, get_golden_commits().back().batch.closed);
  }
}

TEST(LogFormatTest, ReportsCorruptHeader) {
  for (const std::size_t offset : {0, 12}) {
    auto segment = get_golden_segment();
    segment[offset] = std::byte{0};
    EXPECT_THAT(collect_commits(segment).damage.corrupt_ranges,
                ElementsAre(ByteRange{0, segment.size()}));
  }
}

TEST(LogFormatTest, RejectsLaterVersion) {
  auto segment = get_golden_segment();
  segment[9] = std::byte{5};
  const auto header = std::span{segment}.first(kGoldenHeader.get_size());
  wire::ByteWriter{header.last(4)}.write_integer<4>(
      compute_checksum(header.first(header.size() - 4)));
  EXPECT_THAT(parse_segment(segment, {}).error().message, HasSubstr("version is 5"));
}

}  // namespace
}  // namespace mpdgram::log
