#include "core/wire/options.h"

namespace mpdgram::wire {

std::optional<std::span<const std::byte>> find_option(std::span<const std::byte> options,
                                                      OptionType type) {
  OptionReader reader{options};
  while (const auto option = reader.read_option()) {
    if (option->type == type) {
      return option->body;
    }
  }
  return std::nullopt;
}

void encode_option(const Option& option, ByteWriter& writer) {
  if (option.is_mandatory) {
    writer.write_integer<1>(static_cast<std::uint8_t>(OptionType::mandatory));
  }
  if (const auto type = static_cast<std::uint8_t>(option.type); type < kFirstVariableOptionType) {
    writer.write_integer<1>(type);
    return;
  }
  begin_option(option.type, option.body.size(), writer);
  writer.write_bytes(option.body);
}

ResetCause make_option_reset_cause(ResetCode code, const Option& option) {
  ByteReader reader{option.body};
  return {code,
          {static_cast<std::uint8_t>(option.type), reader.read_integer<std::uint8_t>(),
           reader.read_integer<std::uint8_t>()}};
}

void encode_option(const FeatureOption& option, ByteWriter& writer) {
  begin_option(option.type, 1 + option.values.size(), writer);
  writer.write_integer<1>(static_cast<std::uint8_t>(option.feature));
  writer.write_bytes(option.values);
}

std::optional<FeatureOption> decode_feature_option(const Option& option) {
  if (!is_feature_option(option.type) || option.body.empty()) {
    return std::nullopt;
  }
  return FeatureOption{option.type, static_cast<Feature>(option.body[0]), option.body.subspan(1)};
}

}  // namespace mpdgram::wire
