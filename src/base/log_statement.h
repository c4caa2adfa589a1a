#pragma once

#include <string_view>
#include <type_traits>

#include <fmt/format.h>

namespace mpdgram {

/// The format and the source location of one call that logs a message. Several calls can have the
/// same format, so the location identifies the kind of message.
struct LogStatement {
  fmt::string_view format;
  const char* file_name = nullptr;
  int line_number = 0;
};

template <typename... Arguments>
struct CheckedLogStatement : LogStatement {
  /// Checks `literal` against `Arguments` at compile time.
  // NOLINTNEXTLINE(google-explicit-constructor): the conversion captures the caller's location.
  consteval CheckedLogStatement(const char* literal, const char* caller_file = __builtin_FILE(),
                                int caller_line = __builtin_LINE())
      : LogStatement{std::string_view{literal}, caller_file, caller_line} {
    (void)fmt::format_string<const Arguments&...>{std::string_view{literal}};
  }
};

/// The parameter type of a log function's format, from which `Arguments` are not deduced.
template <typename... Arguments>
using LogFormat = std::type_identity_t<CheckedLogStatement<Arguments...>>;

}  // namespace mpdgram
