#pragma once

// The stored form of a SharedRecord, which earlier releases have also written:
//
// - A number, enumeration, Ordinal or time point is big-endian, with its size in memory.
// - A string is its length in 4 bytes, and its characters.
// - An aggregate is its members in order.

#include <bit>
#include <optional>
#include <string>
#include <vector>

#include <boost/integer.hpp>

#include "base/reflection.h"
#include "core/wire/byte_io.h"

namespace mpdgram::daemon {

template <typename Value>
using RecordBits = typename boost::uint_t<8 * sizeof(Value)>::exact;

template <typename Value>
void append_record_value(const Value& value, std::vector<std::byte>& bytes) {
  if constexpr (std::is_aggregate_v<Value>) {
    visit_members(value, [&](const auto& member) { append_record_value(member, bytes); });
  } else if constexpr (std::same_as<Value, std::string>) {
    append_record_value(static_cast<std::uint32_t>(value.size()), bytes);
    std::ranges::copy(std::as_bytes(std::span{value}), std::back_inserter(bytes));
  } else {
    bytes.resize(bytes.size() + sizeof(Value));
    wire::ByteWriter{std::span{bytes}.last(sizeof(Value))}.write_integer<sizeof(Value)>(
        std::bit_cast<RecordBits<Value>>(value));
  }
}

template <typename Value>
void read_record_value(wire::ByteReader& reader, Value& value) {
  if constexpr (std::is_aggregate_v<Value>) {
    visit_members(value, [&](auto& member) { read_record_value(reader, member); });
  } else if constexpr (std::same_as<Value, std::string>) {
    const auto bytes = reader.read_bytes(reader.read_integer<std::uint32_t>());
    value.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  } else if constexpr (std::same_as<Value, bool>) {
    value = reader.read_integer<std::uint8_t>() != 0;
  } else {
    value = std::bit_cast<Value>(reader.read_integer<RecordBits<Value>>());
  }
}

template <typename Value>
[[nodiscard]] std::vector<std::byte> serialize_record(const Value& value) {
  std::vector<std::byte> bytes;
  append_record_value(value, bytes);
  return bytes;
}

/// Returns nothing unless `bytes` are exactly one `Value`.
template <typename Value>
[[nodiscard]] std::optional<Value> deserialize_record(std::span<const std::byte> bytes) {
  wire::ByteReader reader{bytes};
  Value value{};
  read_record_value(reader, value);
  if (reader.has_failed() || reader.get_remaining_size() > 0) {
    return std::nullopt;
  }
  return value;
}

}  // namespace mpdgram::daemon
