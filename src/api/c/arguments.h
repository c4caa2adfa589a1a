#pragma once

// Checked access to the arguments of a C call. `name` is the parameter's name for error messages.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include <fmt/format.h>

#include "api/c/errors.h"
#include "mpdgram/keys.h"

namespace mpdgram::api::c {

template <typename Value>
[[nodiscard]] Value* require_pointer(Value* pointer, const char* name) {
  if (pointer == nullptr) {
    reject_argument(name, "is null");
  }
  return pointer;
}

template <typename Element>
[[nodiscard]] std::span<Element> require_array(Element* elements, std::size_t count,
                                               const char* name) {
  return {count == 0 ? elements : require_pointer(elements, name), count};
}

/// Returns `size`, that of the caller's version of `Struct`, which may lack the newest members.
template <typename Struct>
[[nodiscard]] std::size_t require_size(std::size_t size, const char* name) {
  if (size < sizeof(size) || size > sizeof(Struct) || size % alignof(Struct) != 0) {
    reject_argument(
        name, fmt::format("has struct_size {}, and this library's is {}: it was not initialized "
                          "with its MPDGRAM_*_INIT macro, or the library is older than the header",
                          size, sizeof(Struct)));
  }
  return size;
}

template <typename Struct>
[[nodiscard]] std::size_t require_struct_size(const Struct* value, const char* name) {
  return require_size<Struct>(require_pointer(value, name)->struct_size, name);
}

/// Returns `*value`, with the members that the caller's version lacks taken from `defaults`.
template <typename Struct>
[[nodiscard]] Struct read_versioned(const Struct* value, Struct defaults, const char* name) {
  const std::size_t size = require_struct_size(value, name);
  std::memcpy(&defaults, value, size);
  return defaults;
}

/// Converts `value` to an 8-bit type. It saturates, so that an invalid value stays invalid.
template <typename Narrow>
[[nodiscard]] Narrow narrow_to_byte(std::uint32_t value) {
  static_assert(sizeof(Narrow) == 1);
  return static_cast<Narrow>(std::min<std::uint32_t>(value, UINT8_MAX));
}

template <typename Enum>
[[nodiscard]] Enum require_enumerator(std::uint32_t value, const char* name) {
  const auto enumerator = narrow_to_byte<Enum>(value);
  if (to_string(enumerator) == "invalid") {
    reject_argument(name, fmt::format("has the unknown value {}", value));
  }
  return enumerator;
}

template <typename DurationType>
[[nodiscard]] std::optional<DurationType> read_optional_duration(std::int64_t tick_count) {
  return tick_count == MPDGRAM_UNSET ? std::nullopt : std::optional{DurationType{tick_count}};
}

[[nodiscard]] inline PrivateKey read_private_key(const mpdgram_private_key* key, const char* name) {
  return {std::bit_cast<decltype(PrivateKey::bytes)>(*require_pointer(key, name))};
}

}  // namespace mpdgram::api::c
