#include "daemon/takeover/record_serializer.h"

#include <gtest/gtest.h>

#include "mpdgram/datagram.h"
#include "wire/wire_test_support.h"

namespace mpdgram::daemon {
namespace {

struct SampleRecord {
  PeerId peer{};
  Epoch epoch;
  std::string name;
  bool flag = false;
  TimePoint time;
  friend bool operator==(const SampleRecord&, const SampleRecord&) = default;
};

TEST(RecordSerializerTest, KeepsTheFormatOfEarlierReleasesAndNeedsTheExactSize) {
  const SampleRecord record{PeerId{2}, 7, "ab", true, TimePoint{Duration{258}}};
  wire::Bytes bytes =
      wire::parse_hex("00000002 0000000000000007 00000002 6162 01 0000000000000102");
  EXPECT_EQ(serialize_record(record), bytes);
  EXPECT_EQ(deserialize_record<SampleRecord>(bytes), record);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(deserialize_record<SampleRecord>(std::span{bytes}.first(size))) << size;
  }
  bytes.emplace_back();
  EXPECT_FALSE(deserialize_record<SampleRecord>(bytes));
}

}  // namespace
}  // namespace mpdgram::daemon
