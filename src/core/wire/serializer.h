#pragma once

// Serializes plain structures by reflection:
//
// - A number, enumeration, Ordinal, duration or time point is big-endian, with its size in memory.
// - An aggregate or a std::array is its members in order.
// - A std::variant is the index of its alternative in 1 byte, and that alternative.
// - A container, Payload or std::string_view is its length in 4 bytes, and its elements.

#include <array>
#include <bit>
#include <optional>
#include <ranges>
#include <string_view>
#include <variant>

#include <boost/integer.hpp>
#include <boost/mp11/algorithm.hpp>

#include "base/reflection.h"
#include "core/wire/byte_io.h"

namespace mpdgram::wire {
namespace serializer {

using SequenceLength = std::uint32_t;
using VariantIndex = std::uint8_t;

template <typename Value>
concept Scalar = std::is_scalar_v<Value> ||
    (!std::is_aggregate_v<Value> && !std::ranges::range<Value> &&
     std::has_unique_object_representations_v<Value> && sizeof(Value) <= sizeof(std::uint64_t));
template <typename Value>
concept ByteView =
    std::same_as<Value, std::span<const std::byte>> || std::same_as<Value, std::string_view>;
template <typename Value>
concept Array = std::ranges::range<Value> && std::is_aggregate_v<Value>;
template <typename Value>
concept Variant = requires {
  std::variant_size<Value>::value;
};

template <Scalar Value>
using Bits = typename boost::uint_t<8 * sizeof(Value)>::exact;

/// Has the interface of ByteWriter.
struct SizeCounter {
  void write_bytes(std::span<const std::byte> bytes) { size += bytes.size(); }
  template <std::size_t Size>
  void write_integer(std::uint64_t /*value*/) {
    size += Size;
  }

  std::size_t size = 0;
};

}  // namespace serializer

/// `writer` needs space for get_serialized_size bytes.
template <typename Value, typename Writer>
void serialize_value(const Value& value, Writer& writer) {
  const auto write_part = [&](const auto& part) { serialize_value(part, writer); };
  if constexpr (serializer::Variant<Value>) {
    write_part(static_cast<serializer::VariantIndex>(value.index()));
    std::visit(write_part, value);
  } else if constexpr (serializer::Scalar<Value>) {
    writer.template write_integer<sizeof(Value)>(std::bit_cast<serializer::Bits<Value>>(value));
  } else if constexpr (serializer::Array<Value>) {
    std::ranges::for_each(value, write_part);
  } else if constexpr (std::ranges::range<Value>) {
    write_part(static_cast<serializer::SequenceLength>(value.size()));
    if constexpr (serializer::ByteView<Value>) {
      writer.write_bytes(std::as_bytes(std::span{value}));
    } else {
      std::ranges::for_each(value, write_part);
    }
  } else {
    visit_members(value, write_part);
  }
}

template <typename Value>
[[nodiscard]] std::size_t get_serialized_size(const Value& value) {
  serializer::SizeCounter counter;
  serialize_value(value, counter);
  return counter.size;
}

/// Reads values, and passes each scalar and each view to the predicate `Validator`.
template <typename Validator>
class Deserializer {
 public:
  Deserializer(std::span<const std::byte> bytes, Validator is_valid)
      : reader_(bytes), is_valid_(is_valid) {}

  [[nodiscard]] bool is_complete() const {
    return !has_failed_ && !reader_.has_failed() && reader_.get_remaining_size() == 0;
  }

  template <typename Value>
  void read_value(Value& value) {
    const auto read_part = [this](auto& part) { this->read_value(part); };
    if constexpr (serializer::Variant<Value>) {
      constexpr std::size_t kCount = std::variant_size_v<Value>;
      const auto index = reader_.read_integer<serializer::VariantIndex>();
      has_failed_ |= index >= kCount;
      boost::mp11::mp_with_index<kCount>(index % kCount, [&](auto constant) {
        read_part(value.template emplace<decltype(constant)::value>());
      });
    } else if constexpr (std::is_same_v<Value, bool>) {
      value = reader_.read_integer<std::uint8_t>() != 0;
    } else if constexpr (serializer::Scalar<Value>) {
      value = std::bit_cast<Value>(reader_.read_integer<serializer::Bits<Value>>());
      has_failed_ |= !is_valid_(value);
    } else if constexpr (serializer::ByteView<Value>) {
      const auto bytes = reader_.read_bytes(reader_.read_integer<serializer::SequenceLength>());
      value = {reinterpret_cast<const typename Value::value_type*>(bytes.data()), bytes.size()};
      has_failed_ |= !is_valid_(value);
    } else if constexpr (serializer::Array<Value>) {
      std::ranges::for_each(value, read_part);
    } else if constexpr (std::ranges::range<Value>) {
      // A false length allocates no more elements than the input has bytes.
      const auto length = reader_.read_integer<serializer::SequenceLength>();
      has_failed_ |= length > reader_.get_remaining_size();
      while (value.size() < length && !has_failed_ && !reader_.has_failed()) {
        value.push_back({});
        read_part(value.back());
      }
    } else {
      visit_members(value, read_part);
    }
  }

 private:
  ByteReader reader_;
  Validator is_valid_;
  bool has_failed_ = false;
};

/// Returns nothing unless `bytes` are exactly one `Value`, and `is_valid` accepts each scalar and
/// each view in it. The views refer to `bytes`.
template <typename Value, typename Validator>
[[nodiscard]] std::optional<Value> deserialize_value(std::span<const std::byte> bytes,
                                                     Validator is_valid) {
  std::optional<Value> value{std::in_place};
  Deserializer deserializer{bytes, is_valid};
  deserializer.read_value(*value);
  if (!deserializer.is_complete()) {
    value.reset();
  }
  return value;
}

template <typename Value>
[[nodiscard]] std::optional<Value> deserialize_value(std::span<const std::byte> bytes) {
  return deserialize_value<Value>(bytes, [](const auto& /*field*/) { return true; });
}

}  // namespace mpdgram::wire
