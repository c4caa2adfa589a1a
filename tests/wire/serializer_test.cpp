#include "core/wire/serializer.h"

#include <gtest/gtest.h>

#include "mpdgram/datagram.h"
#include "wire/wire_test_support.h"

namespace mpdgram::wire {
namespace {

struct Fields {
  Priority priority = Priority::high;
  Epoch epoch;
  std::chrono::duration<std::uint32_t> duration{};
  std::array<std::uint8_t, 2> pair{};
  std::vector<std::uint16_t> numbers;
  std::string_view name;
  bool flag = false;
  friend bool operator==(const Fields&, const Fields&) = default;
};
using Message = std::variant<std::monostate, Fields>;

const Message kMessage =
    Fields{Priority::low, 7, std::chrono::seconds{9}, {1, 2}, {258}, "ab", true};
const Bytes kEncoding =
    parse_hex("01 02 0000000000000007 00000009 0102 00000001 0102 00000002 6162 01");

TEST(SerializerTest, WritesAndReadsEveryKindOfField) {
  Bytes bytes(get_serialized_size(kMessage));
  ByteWriter writer{bytes};
  serialize_value(kMessage, writer);
  EXPECT_EQ(bytes, kEncoding);
  EXPECT_EQ(deserialize_value<Message>(kEncoding), kMessage);
}

TEST(SerializerTest, RejectsTruncatedOrLongerInputAndUnknownAlternative) {
  for (std::size_t size = 0; size < kEncoding.size(); ++size) {
    EXPECT_FALSE(deserialize_value<Message>(std::span{kEncoding}.first(size))) << size;
  }
  EXPECT_FALSE(deserialize_value<Message>(parse_hex("00 00")));
  EXPECT_FALSE(deserialize_value<Message>(parse_hex("02")));
}

TEST(SerializerTest, RejectsFieldThatValidatorRejects) {
  EXPECT_FALSE(deserialize_value<Message>(kEncoding, []<typename Field>(const Field& /*field*/) {
    return !std::is_same_v<Field, Priority>;
  }));
}

}  // namespace
}  // namespace mpdgram::wire
