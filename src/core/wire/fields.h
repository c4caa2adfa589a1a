#pragma once

// How a message declares its numbered fields. field_codec.h encodes and decodes it, and
// docs/reference/protocol.md has the encoding and the rules for changing a message.
//
//   struct Notice {
//     Phase phase{};
//     Duration rtt{};
//     using Fields = FieldList<Field<1, &Notice::phase>, Field<2, &Notice::rtt, InMilliseconds>>;
//   };
//
// A member may be a number, bool, enumeration, Ordinal, duration, time point or std::bitset; a
// string, view, array or container of bytes; a message, or a std::variant of messages; or a
// std::optional or a container of any of those. A field that is zero or empty is not sent, and an
// absent field is decoded as zero or empty, whatever the member's initializer.
//
// The decoder also calls the message's `bool is_valid() const`, if it has one.

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace mpdgram::wire {

using FieldNumber = std::uint32_t;

/// The default conversion of a field: the member is encoded as it is.
struct Unconverted {};

/// The conversion of a duration that is sent as a whole number of `Unit`, rounded to the nearest.
template <typename Unit>
struct InUnit {
  using Encoded = std::uint32_t;

  template <typename Value>
  static Encoded to_encoded(Value value) {
    const auto count = std::chrono::round<Unit>(value).count();
    return static_cast<Encoded>(std::clamp<std::int64_t>(count, 0, UINT32_MAX));
  }
  template <typename Value>
  static void from_encoded(Encoded count, Value& value) {
    value = Unit{count};
  }
};

using InMilliseconds = InUnit<std::chrono::milliseconds>;

/// A field that a reader skips if it does not know `Number`. Numbers up to 31 take one byte.
template <FieldNumber Number, auto Member, typename Converter = Unconverted>
struct Field {
  using Conversion = Converter;
  static constexpr FieldNumber kNumber = Number;
  static constexpr bool kIsCritical = false;

  static constexpr auto& get_member(auto& message) { return std::invoke(Member, message); }
};

/// A field that must be understood: a reader that does not know `Number` rejects the message.
/// While the member is zero or empty, the field is not sent, and such a reader accepts the message.
template <FieldNumber Number, auto Member, typename Converter = Unconverted>
struct CriticalField : Field<Number, Member, Converter> {
  static constexpr bool kIsCritical = true;
};

/// One field for each member of a message, by increasing number from 1.
template <typename... Fields>
struct FieldList {};

/// Specialize it, with a member `Fields`, for a type that cannot declare its fields itself.
template <typename Message>
struct Schema {};
template <typename Message>
requires requires { typename Message::Fields; }
struct Schema<Message> {
  using Fields = typename Message::Fields;
};

/// The values of a one-byte enumeration. Declare `constexpr EnumRange<E> get_enum_range(E)` in the
/// enumeration's namespace. A wider enumeration is an identifier, and may have any value.
template <typename Enum>
struct EnumRange {
  Enum last{};
  /// Replaces a greater value. Without it, such a value makes the reader reject the message.
  std::optional<Enum> fallback;
};

/// Unknown fields from this number concern one hop, and are never kept in UnknownFields. A field
/// that a relay sets, checks or hides needs such a number, or an older relay would pass it on.
inline constexpr FieldNumber kFirstHopFieldNumber = 64;

/// A message that is forwarded has a member `UnknownFields unknown_fields`, without a Field. The
/// decoder stores the fields there that it skips or replaces with a fallback, and the encoder sends
/// them again. The messages nested in it need that member too.
struct UnknownFields {
  std::vector<std::byte> bytes;
  friend bool operator==(const UnknownFields&, const UnknownFields&) = default;
};

/// Why a message was rejected.
struct DecodeError {
  enum class Kind : std::uint8_t {
    malformed,      ///< No version sends these bytes.
    unknown_type,   ///< `number` is the index of a std::variant that has no such alternative.
    unknown_field,  ///< `number` is that of a CriticalField.
    unknown_value,  ///< The field `number` has a value that its member cannot hold.
  };

  Kind kind = Kind::malformed;
  std::uint64_t number = 0;

  using Fields = FieldList<Field<1, &DecodeError::kind>, Field<2, &DecodeError::number>>;
  friend bool operator==(const DecodeError&, const DecodeError&) = default;
};
constexpr EnumRange<DecodeError::Kind> get_enum_range(DecodeError::Kind /*value*/) {
  return {.last = DecodeError::Kind::unknown_value, .fallback = DecodeError::Kind::malformed};
}

/// Returns a text such as "its field 7 is unknown".
[[nodiscard]] std::string describe_error(const DecodeError& error);

}  // namespace mpdgram::wire
