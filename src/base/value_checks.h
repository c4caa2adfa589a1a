#pragma once

// The checks and error messages that settings, scenarios and traces have in common.

#include <charconv>
#include <cmath>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/error.h"
#include "base/quote.h"

namespace mpdgram {

/// How much of an invalid value an error message repeats.
inline constexpr std::size_t kMaxQuotedValueSize = 80;

[[nodiscard]] inline std::string describe_mismatch(std::string_view expected,
                                                   std::string_view found) {
  return fmt::format("expected {}, but found {}", expected, found);
}

/// The valid values of a numeric setting, including both bounds.
template <typename Number>
struct NumberRange {
  Number min{};
  Number max{};
  bool is_integer = std::is_integral_v<Number>;

  /// Returns false for NaN.
  [[nodiscard]] bool contains(Number value) const {
    return value >= min && value <= max && (!is_integer || std::fmod(value, 1) == 0);
  }

  [[nodiscard]] std::string describe_values() const {
    return fmt::format("{} from {} to {}", is_integer ? "an integer" : "a number", min, max);
  }

  [[nodiscard]] Result<Number> parse_value(std::string_view text) const {
    Number value{};
    const auto [parsed_end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error == std::errc{} && parsed_end == text.end() && contains(value)) {
      return value;
    }
    return make_error("{}", describe_mismatch(describe_values(),
                                              quote_text(text.substr(0, kMaxQuotedValueSize))));
  }
};

}  // namespace mpdgram
