#pragma once

#include <stdexcept>
#include <type_traits>
#include <utility>

#include <fmt/format.h>

#include "mpdgram/result.h"

namespace mpdgram {

/// Returns a failure with a formatted message, convertible to any Result.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code,
                                               fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected{Error{fmt::format(format, std::forward<Arguments>(arguments)...), code}};
}

/// Returns the failure of a check of input.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return make_error(ErrorCode::invalid_argument, format, std::forward<Arguments>(arguments)...);
}

/// Classifies the errno value `error_number`.
[[nodiscard]] ErrorCode to_error_code(int error_number);

/// Returns the first failure among `results`, or success.
template <typename... Values>
[[nodiscard]] Result<void> check_all(const Result<Values>&... results) {
  Result<void> combined;
  const auto merge = [&combined](const auto& result) {
    if (combined && !result) {
      combined = tl::unexpected{result.error()};
    }
  };
  (merge(results), ...);
  return combined;
}

/// Returns the value of `result`, or throws std::runtime_error with its message. For benchmarks and
/// test runs, which any failure ends; the library and the daemons propagate the Result.
template <typename Value>
Value get_or_throw(Result<Value> result) {
  if (!result) {
    throw std::runtime_error{result.error().message};
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

}  // namespace mpdgram
