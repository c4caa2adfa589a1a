#pragma once

#include <string>
#include <string_view>

namespace mpdgram {

/// Returns `text` in double quotes, with quotes, unprintable characters and invalid UTF-8 escaped.
[[nodiscard]] std::string quote_text(std::string_view text);

}  // namespace mpdgram
