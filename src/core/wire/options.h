#pragma once

// Option framing (RFC 4340 section 5.8) and feature negotiation options (section 6).

#include <cstdint>
#include <optional>
#include <span>

#include "core/wire/byte_io.h"
#include "core/wire/packet.h"

namespace mpdgram::wire {

/// Types 38, 39 and 121 to 123 are in transfer_options.h.
enum class OptionType : std::uint8_t {
  padding = 0,
  mandatory = 1,
  change_l = 32,
  confirm_l = 33,
  change_r = 34,
  confirm_r = 35,
  init_cookie = 36,
  multipath = 46,                      ///< See multipath_options.h.
  connection = kConnectionOptionType,  ///< The connection identifier.
  reset_token = 124,                   ///< Authenticates a stateless Reset.
  control = 125,                       ///< See control_options.h.
  handshake = 126,                     ///< Belongs to the first Request and its answer.
};

/// Options with a lower type are one byte long.
inline constexpr std::uint8_t kFirstVariableOptionType = 32;
inline constexpr std::size_t kOptionPrefixSize = 2;
inline constexpr std::size_t kMaxOptionBodySize = 253;

struct Option {
  OptionType type = OptionType::padding;
  /// Whether a Mandatory option directly precedes this one.
  bool is_mandatory = false;
  /// The bytes after the length field.
  std::span<const std::byte> body;
};

/// Iterates over options in order. It skips Padding and folds Mandatory into the next option, so
/// it returns a Mandatory option only if that is last or doubled, which is an Option Error.
class OptionReader {
 public:
  explicit OptionReader(std::span<const std::byte> options) : remaining_(options) {}

  /// Returns nothing at the end of the options, and from an invalid length field on.
  std::optional<Option> read_option() {
    bool is_mandatory = false;
    while (!remaining_.empty()) {
      const auto type = static_cast<OptionType>(remaining_[0]);
      if (static_cast<std::uint8_t>(type) >= kFirstVariableOptionType) {
        return read_variable_option(type, is_mandatory);
      }
      remaining_ = remaining_.subspan(1);
      if (type == OptionType::padding) {
        is_mandatory = false;
      } else if (type == OptionType::mandatory && !is_mandatory && !remaining_.empty()) {
        is_mandatory = true;
      } else {
        return Option{type, is_mandatory, {}};
      }
    }
    return std::nullopt;
  }

 private:
  std::optional<Option> read_variable_option(OptionType type, bool is_mandatory) {
    const auto size = remaining_.size() > 1 ? std::to_integer<std::size_t>(remaining_[1]) : 0;
    if (size < kOptionPrefixSize || size > remaining_.size()) {
      remaining_ = {};
      return std::nullopt;
    }
    const auto body = remaining_.subspan(kOptionPrefixSize, size - kOptionPrefixSize);
    remaining_ = remaining_.subspan(size);
    return Option{type, is_mandatory, body};
  }

  std::span<const std::byte> remaining_;
};

/// Returns the body of the first option with `type` in `options`.
[[nodiscard]] std::optional<std::span<const std::byte>> find_option(
    std::span<const std::byte> options, OptionType type);

/// Writes the type and length of an option. The caller writes the `body_size` bytes that follow.
inline void begin_option(OptionType type, std::size_t body_size, ByteWriter& writer) {
  writer.write_integer<1>(static_cast<std::uint8_t>(type));
  writer.write_integer<1>(kOptionPrefixSize + body_size);
}

/// Writes `option`, after a Mandatory option if it is mandatory.
void encode_option(const Option& option, ByteWriter& writer);

/// Returns the cause of a Reset with `code` (Option Error or Mandatory Error) about `option`.
[[nodiscard]] ResetCause make_option_reset_cause(ResetCode code, const Option& option);

enum class Feature : std::uint8_t {
  ccid = 1,
  allow_short_sequence_numbers = 2,
  sequence_window = 3,
  ecn_incapable = 4,
  ack_ratio = 5,
  send_ack_vector = 6,
  multipath_capable = 10,
  extension = 120,  ///< The version of mpdgram's private options. 0: not supported.
};

/// Change L, Confirm L, Change R or Confirm R.
struct FeatureOption {
  OptionType type = OptionType::change_l;
  Feature feature{};
  std::span<const std::byte> values;
};

[[nodiscard]] constexpr bool is_feature_option(OptionType type) {
  return type >= OptionType::change_l && type <= OptionType::confirm_r;
}

void encode_option(const FeatureOption& option, ByteWriter& writer);
/// Returns nothing if `option` has another type or no feature number.
[[nodiscard]] std::optional<FeatureOption> decode_feature_option(const Option& option);

}  // namespace mpdgram::wire
