#include "core/wire/field_codec.h"

#include <string>

#include <gtest/gtest.h>
#include <boost/container/static_vector.hpp>

#include "mpdgram/datagram.h"

namespace mpdgram::wire {
namespace {

using ErrorKind = DecodeError::Kind;
using ByteVector = std::vector<std::byte>;

enum class StrictMode : std::uint8_t { first, second };
constexpr EnumRange<StrictMode> get_enum_range(StrictMode /*value*/) {
  return {StrictMode::second};
}
enum class TolerantMode : std::uint8_t { first, other, third };
constexpr EnumRange<TolerantMode> get_enum_range(TolerantMode /*value*/) {
  return {.last = TolerantMode::third, .fallback = TolerantMode::other};
}

struct Inner {
  std::uint8_t count = 7;
  std::string name;
  using Fields = FieldList<Field<1, &Inner::count>, Field<2, &Inner::name>>;
  friend bool operator==(const Inner&, const Inner&) = default;
};

struct Modes {
  StrictMode strict{};
  TolerantMode tolerant{};
  using Fields = FieldList<Field<1, &Modes::strict>, Field<2, &Modes::tolerant>>;
  friend bool operator==(const Modes&, const Modes&) = default;
};

struct AllKinds {
  bool flag = false;
  std::int32_t offset = 0;
  double ratio = 0;
  Epoch epoch = 0;
  PeerId peer{};
  TimePoint time;
  Duration rtt{};
  std::string_view view;
  std::array<std::byte, 2> digest{};
  std::bitset<20> bits;
  Inner inner{.count = 0};
  std::optional<Inner> optional_inner;
  std::optional<std::uint32_t> optional_count;
  boost::container::static_vector<Inner, 2> inners;
  std::array<std::uint64_t, 2> table{};
  std::variant<Inner, Modes> choice = Inner{.count = 0};

  using Fields =
      FieldList<Field<1, &AllKinds::flag>, Field<2, &AllKinds::offset>, Field<3, &AllKinds::ratio>,
                Field<4, &AllKinds::epoch>, Field<5, &AllKinds::peer>, Field<6, &AllKinds::time>,
                Field<7, &AllKinds::rtt, InUnit<std::chrono::milliseconds>>,
                Field<8, &AllKinds::view>, Field<9, &AllKinds::digest>, Field<10, &AllKinds::bits>,
                Field<11, &AllKinds::inner>, Field<12, &AllKinds::optional_inner>,
                Field<13, &AllKinds::optional_count>, Field<14, &AllKinds::inners>,
                Field<15, &AllKinds::table>, Field<1000, &AllKinds::choice>>;
  friend bool operator==(const AllKinds&, const AllKinds&) = default;
};

struct OlderMessage {
  std::uint32_t second = 0;
  UnknownFields unknown_fields;
  using Fields = FieldList<Field<2, &OlderMessage::second>>;
  [[nodiscard]] bool is_valid() const { return second != 99; }
};

struct NewerMessage {
  std::string first;
  std::uint32_t second = 0;
  std::vector<Inner> third;
  bool critical = false;
  bool set_by_relay = false;
  using Fields =
      FieldList<Field<1, &NewerMessage::first>, Field<2, &NewerMessage::second>,
                Field<3, &NewerMessage::third>, CriticalField<4, &NewerMessage::critical>,
                Field<kFirstHopFieldNumber, &NewerMessage::set_by_relay>>;
  friend bool operator==(const NewerMessage&, const NewerMessage&) = default;
};

ByteVector make_byte_vector(std::initializer_list<int> values) {
  ByteVector bytes;
  for (const int value : values) {
    bytes.push_back(static_cast<std::byte>(value));
  }
  return bytes;
}

template <typename Message>
std::optional<DecodeError> get_decode_error(std::initializer_list<int> values) {
  const auto message = decode_fields<Message>(make_byte_vector(values));
  return message ? std::nullopt : std::optional{message.error()};
}

TEST(FieldCodecTest, EncodingIsAsDocumented) {
  EXPECT_EQ(encode_fields(Inner{200, "ab"}), make_byte_vector({4, 0xC8, 1, 9, 2, 'a', 'b'}));
  EXPECT_EQ(encode_fields(std::variant<Inner, Modes>{Modes{StrictMode::second}}),
            make_byte_vector({1, 4, 1}));
  EXPECT_EQ(encode_fields(NewerMessage{.critical = true}), make_byte_vector({18, 1}));
}

TEST(FieldCodecTest, EveryKindOfMemberSurvivesRoundTrip) {
  const Inner inner{1, "inner"};
  const AllKinds full{true,
                      -3,
                      0.25,
                      UINT64_MAX,
                      PeerId{70000},
                      TimePoint::min(),
                      std::chrono::milliseconds{300},
                      "view",
                      {std::byte{0}, std::byte{1}},
                      0x80001,
                      inner,
                      Inner{.count = 0},
                      0,
                      {{0, ""}, {2, "two"}},
                      {0, 5},
                      Modes{StrictMode::second, TolerantMode::third}};
  for (const AllKinds& message : {full, AllKinds{}}) {
    const auto bytes = encode_fields(message);
    EXPECT_EQ(decode_fields<AllKinds>(bytes), message);
  }
}

TEST(FieldCodecTest, AbsentFieldIsZeroWhateverTheInitializer) {
  EXPECT_TRUE(encode_fields(Inner{.count = 0}).empty());
  EXPECT_EQ(decode_fields<Inner>({}), Inner{.count = 0});
}

TEST(FieldCodecTest, RelayKeepsUnknownFieldsExceptThoseOfOneHop) {
  NewerMessage message{.first = "a", .second = 1, .third = {{1, "b"}, {}}, .set_by_relay = true};
  auto relayed = decode_fields<OlderMessage>(encode_fields(message));
  ASSERT_TRUE(relayed);
  EXPECT_EQ(relayed->second, 1);
  relayed->second = message.second = 2;
  message.set_by_relay = false;
  EXPECT_EQ(decode_fields<NewerMessage>(encode_fields(*relayed)), message);
}

TEST(FieldCodecTest, UnknownCriticalFieldRejectsMessage) {
  const auto message = decode_fields<OlderMessage>(encode_fields(NewerMessage{.critical = true}));
  ASSERT_FALSE(message);
  EXPECT_EQ(message.error(), (DecodeError{ErrorKind::unknown_field, 4}));
}

TEST(FieldCodecTest, UnknownTypeAndValuesAreNamed) {
  EXPECT_EQ((get_decode_error<std::variant<Inner, Modes>>({0x80, 1})),
            (DecodeError{ErrorKind::unknown_type, 128}));
  EXPECT_EQ(get_decode_error<Modes>({4, 2}), (DecodeError{ErrorKind::unknown_value, 1}));
  EXPECT_EQ(get_decode_error<Inner>({4, 0x80, 2}), (DecodeError{ErrorKind::unknown_value, 1}));
  EXPECT_EQ(get_decode_error<AllKinds>({37, 1, 1}), (DecodeError{ErrorKind::unknown_value, 9}));
  EXPECT_EQ(get_decode_error<AllKinds>({57, 0, 57, 0, 57, 0}),
            (DecodeError{ErrorKind::unknown_value, 14}));
}

TEST(FieldCodecTest, UnknownEnumeratorBecomesFallback) {
  EXPECT_EQ(decode_fields<Modes>(make_byte_vector({8, 0x80, 2})),
            Modes{.tolerant = TolerantMode::other});
}

TEST(FieldCodecTest, TableAndBitsetIgnoreSurplus) {
  const auto message = decode_fields<AllKinds>(
      make_byte_vector({41, 4, 1, 0, 0xF0, 0xFF, 60, 1, 60, 2, 60, 3, 0xA1, 0x1F, 1, 0}));
  EXPECT_EQ(message, (AllKinds{.bits = 1, .table = {1, 2}}));
}

TEST(FieldCodecTest, MalformedBytesAreRejected) {
  const auto is_malformed = [](std::initializer_list<int> values) {
    const auto error = get_decode_error<Inner>(values);
    return error && error->kind == ErrorKind::malformed;
  };
  EXPECT_TRUE(is_malformed({4})) << "no value";
  EXPECT_TRUE(is_malformed({4, 0x80})) << "truncated varint";
  EXPECT_TRUE(is_malformed({9, 2, 'a'})) << "truncated content";
  EXPECT_TRUE(is_malformed({0, 0})) << "number 0";
  EXPECT_TRUE(is_malformed({9, 0, 4, 1})) << "decreasing numbers";
  EXPECT_TRUE(is_malformed({4, 1, 4, 1})) << "repeated scalar";
  EXPECT_TRUE(is_malformed({5, 0})) << "length instead of varint";
  EXPECT_TRUE(is_malformed({8, 0})) << "varint instead of length";
  EXPECT_TRUE(is_malformed({12, 255, 255, 255, 255, 255, 255, 255, 255, 255, 2})) << "65 bits";
  EXPECT_EQ(get_decode_error<OlderMessage>({8, 99}), DecodeError{});
}

TEST(FieldCodecTest, WriterWithoutSpaceFails) {
  std::array<std::byte, 3> buffer{};
  ByteWriter writer{buffer};
  encode_fields(Inner{1, "ab"}, writer);
  EXPECT_TRUE(writer.has_failed());
}

}  // namespace
}  // namespace mpdgram::wire
