#pragma once

// Classifies the types of members for field_codec.h, and maps its scalars to unsigned integers.

#include <bit>
#include <bitset>
#include <concepts>
#include <ranges>
#include <utility>
#include <variant>

#include <boost/mp11/algorithm.hpp>

#include "base/reflection.h"
#include "core/wire/fields.h"
#include "mpdgram/clock.h"
#include "mpdgram/ordinal.h"

namespace mpdgram::wire::codec {

/// A field starts with the varint `number * 4 + flags`.
inline constexpr unsigned kKeyFlagCount = 2;
inline constexpr unsigned kLengthFlag = 1;  ///< A length and bytes follow, instead of a varint.
inline constexpr unsigned kCriticalFlag = 2;

template <typename Value, template <typename...> typename Template>
concept InstanceOf = boost::mp11::mp_similar<Value, Template<int>>::value;

template <typename Value>
inline constexpr bool kIsBitset = false;
template <std::size_t Size>
inline constexpr bool kIsBitset<std::bitset<Size>> = true;

template <typename Value>
concept Message = requires {
  typename Schema<Value>::Fields;
};
template <typename Value>
concept Variant = InstanceOf<Value, std::variant>;
template <typename Value>
concept Optional = InstanceOf<Value, std::optional>;
template <typename Value>
concept Scalar =
    std::is_arithmetic_v<Value> || std::is_enum_v<Value> || InstanceOf<Value, Ordinal> || requires {
  typename Value::period;
};
template <typename Value>
concept Enumeration = std::is_enum_v<Value> && sizeof(Value) == 1;
template <typename Value>
concept Bytes = std::ranges::range<Value> &&
    boost::mp11::mp_contains<boost::mp11::mp_list<std::byte, char, std::uint8_t>,
                             std::ranges::range_value_t<Value>>::value;
template <typename Value>
concept Repeated = std::ranges::range<Value> && !Bytes<Value>;
template <typename Value>
concept FixedSize = requires {
  std::tuple_size<Value>::value;
};
template <typename Value>
concept KeepsUnknownFields = std::same_as<decltype(Value::unknown_fields), UnknownFields>;

template <typename Value, typename... Fields>
consteval bool lists_each_member(FieldList<Fields...> /*fields*/) {
  if constexpr (std::is_aggregate_v<Value>) {
    return count_members<Value>() == sizeof...(Fields) + (KeepsUnknownFields<Value> ? 1 : 0);
  }
  return true;
}

template <typename... Fields>
consteval bool has_increasing_numbers(FieldList<Fields...> /*fields*/) {
  [[maybe_unused]] FieldNumber previous = 0;
  return ((std::exchange(previous, Fields::kNumber) < Fields::kNumber) && ...);
}

/// The fields that the codec reads and writes.
template <typename Value>
struct CheckedSchema {
  using Fields = typename Schema<Value>::Fields;
  static_assert(lists_each_member<Value>(Fields{}), "each member of a message needs one Field");
  static_assert(has_increasing_numbers(Fields{}), "field numbers must increase, from 1");
};

/// A signed value is in zigzag order (0, -1, 1, -2), and a double is its IEEE 754 bits.
template <Scalar Value>
constexpr std::uint64_t to_integer(Value value) {
  if constexpr (requires { value.time_since_epoch(); }) {
    return to_integer(value.time_since_epoch());
  } else if constexpr (requires { value.count(); }) {
    return to_integer(value.count());
  } else if constexpr (std::is_floating_point_v<Value>) {
    return std::bit_cast<std::uint64_t>(value);
  } else if constexpr (std::is_signed_v<Value>) {
    return (static_cast<std::uint64_t>(value) << 1U) ^ (value < 0 ? UINT64_MAX : 0);
  } else {
    return static_cast<std::uint64_t>(value);
  }
}

/// Returns false if `value` cannot hold `integer`.
template <Scalar Value>
constexpr bool assign_integer(std::uint64_t integer, Value& value) {
  if constexpr (requires { typename Value::period; }) {
    std::conditional_t < requires { value.count(); }
    , typename Value::rep, Duration > part{};
    const bool is_assigned = assign_integer(integer, part);
    value = Value{part};
    return is_assigned;
  } else if constexpr (Enumeration<Value>) {
    constexpr EnumRange<Value> kRange = get_enum_range(Value{});
    const bool is_known = integer <= to_integer(kRange.last);
    value = is_known ? static_cast<Value>(integer) : kRange.fallback.value_or(Value{});
    return is_known || kRange.fallback.has_value();
  } else if constexpr (std::is_floating_point_v<Value>) {
    value = std::bit_cast<Value>(integer);
  } else if constexpr (std::is_signed_v<Value>) {
    value = static_cast<Value>((integer >> 1U) ^ (0 - (integer & 1U)));
  } else {
    value = static_cast<Value>(integer);
  }
  return to_integer(value) == integer;
}

}  // namespace mpdgram::wire::codec
