#pragma once

#include <utility>

#include <fmt/format.h>

#include "mpdgram/result.h"

namespace mpdgram {

/// Returns a failure with a formatted message, convertible to any Result.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected{Error{fmt::format(format, std::forward<Arguments>(arguments)...)}};
}

}  // namespace mpdgram
