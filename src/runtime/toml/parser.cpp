#include "runtime/toml/parser.h"

#include "base/error.h"

namespace mpdgram {
namespace {

/// Fails if `text` may have a dotted key that overflows the stack of toml++, which recurses once
/// per part and limits only the nesting of values.
Result<void> check_key_depth(std::string_view text, const std::filesystem::path& path) {
  constexpr std::size_t kOrdinaryDotsPerLine = 16;
  constexpr std::size_t kMaxExcessDotCount = 2000;
  std::size_t line_number = 1;
  std::size_t line_dot_count = 0;
  std::size_t excess_dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      line_dot_count = 0;
    } else if (character == '.' && ++line_dot_count > kOrdinaryDotsPerLine &&
               ++excess_dot_count > kMaxExcessDotCount) {
      return make_error("{}:{}: too many dots; shorten the key or split the line", path.string(),
                        line_number);
    }
  }
  return {};
}

}  // namespace

Result<toml::table> parse_toml(std::string_view text, const std::filesystem::path& path) {
  if (const auto depth = check_key_depth(text, path); !depth) {
    return tl::unexpected{depth.error()};
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

}  // namespace mpdgram
