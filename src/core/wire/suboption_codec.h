#pragma once

// The framing of the Multipath option, whose body is `subtype(1) fields`. The suboptions of that
// option are the alternatives of a variant, and the subtype is the index of the alternative.

#include <array>
#include <optional>
#include <variant>

#include <boost/mp11/algorithm.hpp>

#include "core/wire/options.h"

namespace mpdgram::wire {

/// `write_fields(alternative, writer)` writes the bytes after the subtype.
template <typename Variant, typename WriteFields>
void encode_suboption(OptionType type, const Variant& suboption, ByteWriter& writer,
                      WriteFields write_fields) {
  std::array<std::byte, kMaxOptionBodySize> body{};
  ByteWriter body_writer{body};
  body_writer.write_integer<1>(suboption.index());
  std::visit([&](const auto& fields) { write_fields(fields, body_writer); }, suboption);
  encode_option(Option{.type = type, .body = std::span{body}.first(body_writer.get_size())},
                writer);
}

/// `read_fields(alternative, reader)` reads the bytes after the subtype, and returns false if a
/// value is invalid. Missing and surplus bytes are detected here.
template <typename Variant, typename ReadFields>
std::optional<Variant> decode_suboption(OptionType type, const Option& option,
                                        ReadFields read_fields) {
  constexpr std::size_t kSubtypeCount = std::variant_size_v<Variant>;
  ByteReader reader{option.body};
  const auto subtype = reader.read_integer<std::size_t, 1>();
  if (option.type != type || reader.has_failed() || subtype >= kSubtypeCount) {
    return std::nullopt;
  }
  return boost::mp11::mp_with_index<kSubtypeCount>(
      subtype, [&](auto index) -> std::optional<Variant> {
        std::variant_alternative_t<index, Variant> fields;
        if (!read_fields(fields, reader) || reader.has_failed() ||
            reader.get_remaining_size() != 0) {
          return std::nullopt;
        }
        return fields;
      });
}

}  // namespace mpdgram::wire
