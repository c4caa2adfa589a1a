#include "base/quote.h"

#include <array>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/redaction.h"

namespace mpdgram {

std::string quote_text(std::string_view text) {
  // fmt 8 lacks the presentation type `?`, but every version escapes the elements of a range.
  const std::string list = fmt::format("{}", std::array{text});
  return redact_private_keys(list.substr(1, list.size() - 2));
}

}  // namespace mpdgram
